package commitgossip

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/continuity"
)

var knownCommit = Commit{Position: continuity.Position{HistoryID: 1, Generation: 2, Term: 5, CommitIndex: 100, StartIndex: 50, PreviousTerm: 4, LeaderID: 7}, Checksum: 9}

func TestOnlyContradictoryCommitsOfOneGenerationAreAFork(t *testing.T) {
	for name, expected := range map[string]Commit{
		"same leader":      {Position: continuity.Position{HistoryID: 1, Generation: 2, Term: 5, CommitIndex: 200, StartIndex: 50, LeaderID: 7}},
		"successor":        {Position: continuity.Position{HistoryID: 1, Generation: 2, Term: 6, CommitIndex: 200, StartIndex: 101, PreviousTerm: 5}},
		"unknown term":     {Position: continuity.Position{HistoryID: 1, Generation: 2, Term: 8, CommitIndex: 200, StartIndex: 101}},
		"later generation": {Position: continuity.Position{HistoryID: 1, Generation: 3, Term: 4, CommitIndex: 60, StartIndex: 60}},
		"later history":    {Position: continuity.Position{HistoryID: 9, Generation: 9, Term: 10, CommitIndex: 1, StartIndex: 1}},
		"other leader":     {Position: continuity.Position{HistoryID: 1, Generation: 2, Term: 5, CommitIndex: 200, StartIndex: 50, LeaderID: 8}, IsForked: true},
		"reused index":     {Position: continuity.Position{HistoryID: 1, Generation: 2, Term: 6, CommitIndex: 200, StartIndex: 100, PreviousTerm: 5}, IsForked: true},
		"skipped term":     {Position: continuity.Position{HistoryID: 1, Generation: 2, Term: 6, CommitIndex: 200, StartIndex: 101, PreviousTerm: 4}, IsForked: true},
	} {
		later, table := expected, NewTable(2)
		later.IsForked = false
		for shard, commits := range [][]Commit{{knownCommit, later, later}, {later, knownCommit, {}}} {
			for _, commit := range commits {
				table.AddCommit(shard, commit)
			}
			require.Equal(t, expected, table.GetLatestCommit(shard), name)
		}
	}
}

func TestCommitsOfTwoGenerationsAreAForkOnlyIfEveryEarlierQuorumHasALaterVoter(t *testing.T) {
	for name, test := range map[string]struct {
		earlierVoters, laterVoters [MaxVoterCount]uint64
		generationDistance         uint64
		isForked                   bool
	}{
		"demotion":            {[MaxVoterCount]uint64{1, 2, 3}, [MaxVoterCount]uint64{1, 2}, 1, true},
		"promotion":           {[MaxVoterCount]uint64{1, 2}, [MaxVoterCount]uint64{1, 2, 3}, 1, true},
		"one moved":           {[MaxVoterCount]uint64{1, 2, 3}, [MaxVoterCount]uint64{1, 2, 4}, 4, true},
		"one of two remains":  {[MaxVoterCount]uint64{1, 2}, [MaxVoterCount]uint64{1, 4, 5}, 8, true},
		"two moved":           {[MaxVoterCount]uint64{1, 2, 3}, [MaxVoterCount]uint64{1, 4, 5}, 8, false},
		"both moved":          {[MaxVoterCount]uint64{1, 2}, [MaxVoterCount]uint64{3, 4}, 8, false},
		"unknown voters":      {[MaxVoterCount]uint64{}, [MaxVoterCount]uint64{1, 2}, 1, false},
		"history without IDs": {[MaxVoterCount]uint64{1, 2, 3}, [MaxVoterCount]uint64{1, 2}, 1 << 20, false},
	} {
		for _, term := range []uint64{knownCommit.Term - 1, knownCommit.Term, knownCommit.Term + 1} {
			earlier, later := knownCommit, knownCommit
			earlier.Voters, later.Voters = test.earlierVoters, test.laterVoters
			later.Generation, later.Term, later.LeaderID = later.Generation+test.generationDistance, term, later.LeaderID+1
			table := NewTable(2)
			for shard, commits := range [][]Commit{{earlier, later}, {later, earlier}} {
				table.AddCommit(shard, commits[0])
				table.AddCommit(shard, commits[1])
				require.Equal(t, test.isForked, table.GetLatestCommit(shard).IsForked, "%s, term %d", name, term)
			}
		}
	}
}

func TestForkOutlastsAConfigurationButNotAHistory(t *testing.T) {
	table, commit := NewTable(1), knownCommit
	commit.Voters, commit.IsForked = [MaxVoterCount]uint64{1, 2, 3}, true
	table.AddCommit(0, commit)
	commit.Generation, commit.IsForked = commit.Generation+1, false
	table.AddCommit(0, commit)
	require.True(t, table.GetLatestCommit(0).IsForked)
	commit.HistoryID, commit.Generation = 9, 9
	table.AddCommit(0, commit)
	require.False(t, table.GetLatestCommit(0).IsForked)
}

func TestOnlyAnIntactFileIsLoaded(t *testing.T) {
	table, encoded := loadFixture(t, "known-commits")
	require.Equal(t, knownCommit, table.GetLatestCommit(1))
	require.Len(t, encoded, 2*57+8)

	expected := knownCommit
	expected.Voters = [MaxVoterCount]uint64{3, 400}
	table, encoded = loadFixture(t, "known-commits-with-voters")
	require.Equal(t, expected, table.GetLatestCommit(1))
	require.Equal(t, encoded, table.EncodeCommits())
}

// loadFixture first checks that no truncated or modified copy has an effect.
func loadFixture(t *testing.T, name string) (*Table, []byte) {
	encoded, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	table := NewTable(2)
	for index := range encoded {
		table.AddEncodedCommits(encoded[:index])
		encoded[index]++
		table.AddEncodedCommits(encoded)
		encoded[index]--
	}
	require.Equal(t, NewTable(2).EncodeCommits(), table.EncodeCommits())
	table.AddEncodedCommits(encoded)
	return table, encoded
}

func TestFileKeepsFiveVoters(t *testing.T) {
	saved, loaded := NewTable(2), NewTable(2)
	expected := Commit{Position: continuity.Position{Term: 1, CommitIndex: 2}, Voters: [MaxVoterCount]uint64{1, 2, 3, 4, 5}}
	saved.AddCommit(1, expected)
	loaded.AddEncodedCommits(saved.EncodeCommits())
	require.Equal(t, expected, loaded.GetLatestCommit(1))
}
