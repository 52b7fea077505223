package witness

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// EncodeCommits returns the big-endian fields of the latest Commit of each shard, and then their XXH64.
func (t *Table) EncodeCommits() []byte {
	commits := make([]Commit, len(t.shards))
	for shard := range commits {
		commits[shard] = t.GetLatestCommit(shard)
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, commits) // Every field has a fixed size.
	return binary.BigEndian.AppendUint64(encoded, xxhash.Sum64(encoded))
}

// AddEncodedCommits has no effect unless encoded is an intact result of EncodeCommits for the same number of shards.
// It also accepts the earlier format, whose commits end before Voters.
func (t *Table) AddEncodedCommits(encoded []byte) {
	byteCount, commitBytes := len(encoded)-8, binary.Size(Commit{})
	if byteCount != len(t.shards)*commitBytes {
		commitBytes -= binary.Size(Commit{}.Voters)
	}
	if byteCount != len(t.shards)*commitBytes || binary.BigEndian.Uint64(encoded[byteCount:]) != xxhash.Sum64(encoded[:byteCount]) {
		return
	}
	for shard := range t.shards {
		var commit Commit
		padded := make([]byte, binary.Size(commit))
		copy(padded, encoded[shard*commitBytes:][:commitBytes])
		_, _ = binary.Decode(padded, binary.BigEndian, &commit) // The size is that of commit.
		t.AddCommit(shard, commit)
	}
}
