package commitgossip

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// defaultVoterCount is the number of encoded voters, unless a commit has more.
const defaultVoterCount = 3

// listFields returns pointers to the encoded fields, in their order.
func (c *Commit) listFields(voterCount int) []any {
	return []any{
		&c.HistoryID, &c.Generation, &c.Term, &c.CommitIndex, &c.StartIndex, &c.PreviousTerm, &c.LeaderID,
		&c.Checksum, &c.IsForked, c.Voters[:voterCount],
	}
}

func (c *Commit) appendFields(encoded []byte, voterCount int) []byte {
	for _, field := range c.listFields(voterCount) {
		encoded, _ = binary.Append(encoded, binary.BigEndian, field) // Every field has a fixed size.
	}
	return encoded
}

// EncodeCommits returns the big-endian fields of the latest Commit of each shard, and then their XXH64.
func (t *Table) EncodeCommits() (encoded []byte) {
	commits, voterCount := make([]Commit, len(t.shards)), defaultVoterCount
	for shard := range commits {
		commits[shard] = t.GetLatestCommit(shard)
		if commits[shard].Voters[defaultVoterCount] != 0 {
			voterCount = MaxVoterCount
		}
	}
	for shard := range commits {
		encoded = commits[shard].appendFields(encoded, voterCount)
	}
	return binary.BigEndian.AppendUint64(encoded, xxhash.Sum64(encoded))
}

// AddEncodedCommits has no effect unless encoded is an intact result of EncodeCommits for the same number of shards.
// It also accepts the earlier format, whose commits have no voters.
func (t *Table) AddEncodedCommits(encoded []byte) {
	voterCounts, byteCount := []int{0, defaultVoterCount, MaxVoterCount}, len(encoded)-8
	formatIndex := slices.IndexFunc(voterCounts, func(voterCount int) bool {
		return byteCount == len(t.shards)*len(new(Commit).appendFields(nil, voterCount))
	})
	if formatIndex < 0 || binary.BigEndian.Uint64(encoded[byteCount:]) != xxhash.Sum64(encoded[:byteCount]) {
		return
	}
	for shard := range t.shards {
		var commit Commit
		for _, field := range commit.listFields(voterCounts[formatIndex]) {
			fieldBytes, _ := binary.Decode(encoded, binary.BigEndian, field) // The total size has been verified.
			encoded = encoded[fieldBytes:]
		}
		t.AddCommit(shard, commit)
	}
}
