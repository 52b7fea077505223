package keyscan

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/protocol/record"
)

// Position is the point of a scan after startAfter in shard. The scan has ended if shard is not below the shard count.
type Position struct {
	shard      int
	startAfter string
}

// A cursor has a checksum, the shard and the key.
const checksumBytes, shardBytes = 8, 2

// computeChecksum also binds a cursor to its scan. With another shard count it would skip keys.
func (s Scan) computeChecksum(content []byte) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%d %d/%d %q %s", s.shardCount, s.partitionIndex, s.partitionCount, s.prefix, content))
}

// FormatCursor returns the text that ParseCursor accepts.
func (s Scan) FormatCursor(position Position) string {
	content := append(binary.BigEndian.AppendUint16(nil, uint16(position.shard)), position.startAfter...)
	// The letter keeps a cursor from looking like a flag.
	return "k" + base64.RawURLEncoding.EncodeToString(append(binary.BigEndian.AppendUint64(nil, s.computeChecksum(content)), content...))
}

// ParseCursor returns the start of the scan for an empty cursor.
func (s Scan) ParseCursor(cursor string) (Position, error) {
	if cursor == "" {
		return Position{shard: s.partitionIndex}, nil
	}
	decoded, err := base64.RawURLEncoding.DecodeString(cursor[1:])
	if cursor[0] == 'k' && err == nil && len(decoded) >= checksumBytes+shardBytes && len(decoded) <= checksumBytes+shardBytes+record.MaxNameBytes {
		content := decoded[checksumBytes:]
		position := Position{shard: int(binary.BigEndian.Uint16(content)), startAfter: string(content[shardBytes:])}
		if binary.BigEndian.Uint64(decoded) == s.computeChecksum(content) && position.shard%s.partitionCount == s.partitionIndex {
			return position, nil
		}
	}
	return Position{}, fmt.Errorf("%w: cursor %.32q is not from a key scan with this prefix, partition and shard count", record.ErrInvalidArgument, cursor)
}
