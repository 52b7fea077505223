package token

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/protocol/hlc"
)

var codec = NewCodec([]byte("secret"), "cluster")

var evidence = continuity.Evidence{TableVersion: 1, Shard: 2, IsDeferred: true, Position: continuity.Position{HistoryID: 3, Generation: 4, Term: 5, LeaderID: 6, CommitIndex: 1 << 40}}

func TestTokensHaveOneSizeAndMerge(t *testing.T) {
	for _, expected := range []uint64{0, 1, 1 << 40, hlc.MaxValid} {
		text := codec.Format(expected)
		require.Len(t, text, TextBytes)
		actual, err := codec.Parse(codec.Format(expected/2) + ", " + text + ",," + codec.Format(0))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestEveryAlterationIsRefused(t *testing.T) {
	requireAlterationsRefused(t, codec.Format(1<<40))
	requireAlterationsRefused(t, codec.FormatWithEvidence(1<<40, SignedEvidence{Evidence: evidence}))
}

func TestTokensOfBothFormatsMerge(t *testing.T) {
	text := codec.FormatWithEvidence(7, SignedEvidence{Evidence: evidence})
	require.Len(t, text, EvidenceTextBytes)
	timestamp, actual, err := codec.ParseWithEvidence(nil, codec.Format(9)+","+text)
	require.NoError(t, err)
	require.EqualValues(t, 9, timestamp)
	require.Len(t, actual, 1)
	require.Equal(t, evidence, actual[0].Evidence)
}

func TestElementsOfOneTokenMerge(t *testing.T) {
	first, second := codec.FormatWithEvidence(7, SignedEvidence{Evidence: evidence}), codec.FormatWithEvidence(9, SignedEvidence{})
	timestamp, actual, err := codec.ParseWithEvidence(nil, first+ElementSeparator+second+", "+first)
	require.NoError(t, err)
	require.EqualValues(t, 9, timestamp)
	require.Len(t, actual, 3)
	_, err = codec.Parse(first + ElementSeparator + NewCodec([]byte("other"), "cluster").Format(1))
	require.ErrorIs(t, err, ErrInvalid)
}

func TestEvidencePairHasTheSameTokenSize(t *testing.T) {
	const historyID = 1 << 51 // A Unix time in microseconds.
	first := continuity.Evidence{TableVersion: 10000, Shard: 255, IsDeferred: true, Position: continuity.Position{
		HistoryID: historyID, Generation: historyID + 100, Term: historyID + 10000, LeaderID: 1<<32 - 1, CommitIndex: 1 << 34,
	}}
	second := first
	second.Shard, second.IsDeferred, second.LeaderID = 254, false, 7
	requirePositions := func(expected ...continuity.Evidence) {
		text := codec.FormatWithEvidencePair(7, SignedEvidence{Evidence: first}, second)
		require.Len(t, text, EvidenceTextBytes)
		_, actual, err := codec.ParseWithEvidence(nil, text)
		require.NoError(t, err)
		require.Len(t, actual, len(expected))
		for index := range expected {
			require.Equal(t, expected[index], actual[index].Evidence)
		}
	}
	requirePositions(first, second)
	second.CommitIndex = 1 << 63
	requirePositions(first)
	second.Position = continuity.Position{Term: 1, CommitIndex: 1}
	requirePositions(first, second)
}

func requireAlterationsRefused(t *testing.T, valid string) {
	invalid := []string{
		valid[1:], valid + "A", valid + ",x", strings.Repeat(valid+",", MaxJoinedBytes/TextBytes), codec.Format(hlc.MaxValid + 1),
		NewCodec([]byte("other"), "cluster").Format(1), NewCodec([]byte("secret"), "other").Format(1),
	}
	for index := range valid {
		for replacement := range 256 {
			if altered := []byte(valid); altered[index] != byte(replacement) {
				altered[index] = byte(replacement)
				invalid = append(invalid, string(altered))
			}
		}
	}
	for _, text := range invalid {
		_, err := codec.Parse(text)
		require.ErrorIs(t, err, ErrInvalid)
		require.NotContains(t, err.Error(), valid[12:])
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"", ",", codec.Format(7), codec.Format(7) + " ," + codec.Format(9), strings.Repeat("\n", TextBytes)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		timestamp, err := codec.Parse(text)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
		} else if timestamp != 0 {
			require.Contains(t, text, codec.Format(timestamp))
		}
	})
}
