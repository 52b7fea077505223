package witness

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

var knownCommit = Commit{HistoryID: 1, Generation: 2, Term: 5, Index: 100, StartIndex: 50, PreviousTerm: 4, LeaderID: 7, Checksum: 9}

func TestOnlyContradictoryCommitsOfOneGenerationAreAFork(t *testing.T) {
	for name, expected := range map[string]Commit{
		"same leader":      {HistoryID: 1, Generation: 2, Term: 5, Index: 200, StartIndex: 50, LeaderID: 7},
		"successor":        {HistoryID: 1, Generation: 2, Term: 6, Index: 200, StartIndex: 101, PreviousTerm: 5},
		"unknown term":     {HistoryID: 1, Generation: 2, Term: 8, Index: 200, StartIndex: 101},
		"later generation": {HistoryID: 1, Generation: 3, Term: 4, Index: 60, StartIndex: 60},
		"later history":    {HistoryID: 9, Generation: 9, Term: 10, Index: 1, StartIndex: 1},
		"other leader":     {HistoryID: 1, Generation: 2, Term: 5, Index: 200, StartIndex: 50, LeaderID: 8, IsForked: true},
		"reused index":     {HistoryID: 1, Generation: 2, Term: 6, Index: 200, StartIndex: 100, PreviousTerm: 5, IsForked: true},
		"skipped term":     {HistoryID: 1, Generation: 2, Term: 6, Index: 200, StartIndex: 101, PreviousTerm: 4, IsForked: true},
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

func TestOnlyAnIntactFileIsLoaded(t *testing.T) {
	encoded, err := os.ReadFile("testdata/known-commits")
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
	require.Equal(t, knownCommit, table.GetLatestCommit(1))
	require.Equal(t, encoded, table.EncodeCommits())
}
