package record

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
)

// ID is a transaction ID: the two big-endian halves of a UUIDv7 (T3).
type ID struct{ High, Low uint64 }

// NewID returns the UUIDv7 with the time timeMs, in Unix milliseconds, and the given random bits.
func NewID(timeMs int64, randomHigh, randomLow uint64) ID {
	return ID{High: uint64(timeMs)<<16 | 0x7000 | randomHigh&0xfff, Low: 1<<63 | randomLow>>2}
}

// ConvertUUID returns the ID with the bytes of value.
func ConvertUUID(value uuid.UUID) ID {
	return ID{High: binary.BigEndian.Uint64(value[:8]), Low: binary.BigEndian.Uint64(value[8:])}
}

// UUID returns the bytes of id.
func (id ID) UUID() (value uuid.UUID) {
	binary.BigEndian.PutUint64(value[:8], id.High)
	binary.BigEndian.PutUint64(value[8:], id.Low)
	return value
}

func (id ID) String() string { return id.UUID().String() }

// IsValid reports whether id has the version and variant bits of a UUIDv7.
func (id ID) IsValid() bool { return id.High>>12&0xf == 7 && id.Low>>62 == 2 }

// GetTimeMs returns the time in id, in Unix milliseconds.
func (id ID) GetTimeMs() int64 { return int64(id.High >> 16) }

// Compare orders IDs by age, oldest first.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.High, other.High), cmp.Compare(id.Low, other.Low))
}

// getShardOffset hashes all bits of id except the low 32. It spreads the IDs of generators that
// end a UUID with a constant.
func (id ID) getShardOffset() uint64 {
	bytes := id.UUID()
	return xxhash.Sum64(bytes[:12]) >> 1
}

// GetShard returns the shard of the status key of id.
func (id ID) GetShard(shardCount int) int {
	return int((id.getShardOffset() + id.Low&math.MaxUint32) % uint64(shardCount))
}

// MoveToShard adjusts the low 32 bits of id so that its status key is on shard.
func (id ID) MoveToShard(shard, shardCount int) ID {
	id.Low &^= 1 << 31 // The addition cannot carry into the hashed bits.
	id.Low += uint64((shard - id.GetShard(shardCount) + shardCount) % shardCount)
	return id
}

// GetKeyShard returns the shard of an item's key.
func GetKeyShard(key string, shardCount int) int {
	return int(xxhash.Sum64String(key) % uint64(shardCount))
}

// FinalAttemptNumber is the number of the final attempt, which is above all others (T4). Its nonce is 0.
const FinalAttemptNumber = math.MaxUint32

// Attempt is one attempt of a transaction ID (T4). Numbers start at 1.
type Attempt struct {
	ID     ID
	Number uint32
	Nonce  uint64
}

// GetFinalAttempt returns the final attempt of id.
func GetFinalAttempt(id ID) Attempt { return Attempt{ID: id, Number: FinalAttemptNumber} }

// Compare orders two attempts of one ID.
func (a Attempt) Compare(other Attempt) int {
	//mutation:T4.order replace other.Nonce => a.Nonce
	return cmp.Or(cmp.Compare(a.Number, other.Number), cmp.Compare(a.Nonce, other.Nonce))
}

func (a Attempt) String() string { return fmt.Sprintf("%s#%d.%x", a.ID, a.Number, a.Nonce) }

// Encode returns the form of a that messages and records carry.
func (a Attempt) Encode() *AttemptRef {
	return &AttemptRef{IdHigh: a.ID.High, IdLow: a.ID.Low, Number: a.Number, Nonce: a.Nonce}
}

// Decode returns the attempt that r encodes. A nil r has an invalid ID.
func (r *AttemptRef) Decode() Attempt {
	return Attempt{ID: ID{High: r.GetIdHigh(), Low: r.GetIdLow()}, Number: r.GetNumber(), Nonce: r.GetNonce()}
}
