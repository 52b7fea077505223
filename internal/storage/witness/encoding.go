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
func (t *Table) AddEncodedCommits(encoded []byte) {
	commits := make([]Commit, len(t.shards))
	byteCount, err := binary.Decode(encoded, binary.BigEndian, commits)
	if err != nil || len(encoded) != byteCount+8 || binary.BigEndian.Uint64(encoded[byteCount:]) != xxhash.Sum64(encoded[:byteCount]) {
		return
	}
	for shard, commit := range commits {
		t.AddCommit(shard, commit)
	}
}
