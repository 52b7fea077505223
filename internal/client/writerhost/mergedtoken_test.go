package writerhost

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// exportRequirements returns the evidence in the token of a session that has merged unverified.
func exportRequirements(t *testing.T, unverified []continuity.Evidence) (exported []continuity.Evidence) {
	host, session := &Host{cluster: Cluster{Tokens: token.NewCodec([]byte("secret"), "cluster")}}, &writer.Session{}
	for _, evidence := range unverified {
		session.Evidence.AddRequirement(writer.Requirement{SignedEvidence: token.SignedEvidence{Evidence: evidence}, ClusterID: "cluster"})
	}
	text := host.FormatToken(session)
	require.Regexp(t, `^[\w.-]{100,807}$`, text, "a cookie, URL or header must hold it without escaping")
	_, elements, err := host.cluster.Tokens.ParseWithEvidence(nil, text)
	require.NoError(t, err)
	for _, element := range elements {
		exported = append(exported, element.Evidence)
	}
	return exported
}

func TestTokenKeepsUnverifiedPositions(t *testing.T) {
	for _, isDeferred := range []bool{false, true} {
		unverified := []continuity.Evidence{
			{Shard: 1, IsDeferred: isDeferred, Position: continuity.Position{Term: 2, LeaderID: 1, CommitIndex: 5}}, // The next implies it.
			{Shard: 1, IsDeferred: isDeferred, Position: continuity.Position{Term: 2, LeaderID: 1, CommitIndex: 6}},
			{Shard: 1, IsDeferred: isDeferred, Position: continuity.Position{Term: 2, LeaderID: 2, CommitIndex: 7}},
			{Shard: 1, IsDeferred: isDeferred, Position: continuity.Position{Term: 3, LeaderID: 1, CommitIndex: 8}},
			{Shard: 2, IsDeferred: isDeferred, Position: continuity.Position{Term: 2, LeaderID: 1, CommitIndex: 6}},
		}
		require.ElementsMatch(t, unverified[1:], exportRequirements(t, unverified))
	}
}

func TestUnknownCommitsAndUnverifiedPositionsShareTheSizeOfAToken(t *testing.T) {
	for positionCount := range 17 {
		for unknownCount := 1; unknownCount <= 10; unknownCount++ {
			host, session := &Host{cluster: Cluster{Tokens: token.NewCodec([]byte("secret"), "cluster")}}, &writer.Session{}
			for shard := range uint32(positionCount) {
				evidence := continuity.Evidence{Shard: shard, Position: continuity.Position{Term: 2, LeaderID: 1, CommitIndex: 5}}
				session.Evidence.AddRequirement(writer.Requirement{SignedEvidence: token.SignedEvidence{Evidence: evidence}, ClusterID: "cluster"})
			}
			for index := range uint64(unknownCount) {
				session.AddUnknownID(record.NewID(1, 0, index))
			}
			text := host.FormatToken(session)
			require.LessOrEqual(t, len(text), 807)
			history, err := host.cluster.Tokens.ParseHistory(nil, text)
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(history.Evidence), min(positionCount, 7))
			if unknownCount <= 4 || !slices.Contains(history.UnknownIDs, token.OmittedID) {
				require.Equal(t, session.GetUnknownIDs(), history.UnknownIDs)
			}
		}
	}
}

func TestMergeWithADeferredPositionDefersNoOtherCheck(t *testing.T) {
	for _, deferredIndex := range []uint64{4, 5, 6} {
		position := continuity.Evidence{Shard: 1, Position: continuity.Position{Term: 2, LeaderID: 1, CommitIndex: 5}}
		deferred, expected := position, position
		deferred.IsDeferred, deferred.CommitIndex, expected.CommitIndex = true, deferredIndex, max(5, deferredIndex)
		require.Equal(t, []continuity.Evidence{expected}, exportRequirements(t, []continuity.Evidence{position, deferred}))
		require.Equal(t, []continuity.Evidence{expected}, exportRequirements(t, []continuity.Evidence{deferred, position}))
	}
}

func TestUnverifiedPositionExpiresWithItsKey(t *testing.T) {
	oldSecret, newSecret := []byte("old"), []byte("new")
	for _, expected := range []continuity.Evidence{
		{TableVersion: 9},
		{TableVersion: 9, Shard: 1, Position: continuity.Position{Term: 2, LeaderID: 1, CommitIndex: 5}},
		{Shard: 8191, IsDeferred: true, Position: continuity.Position{HistoryID: 1 << 51, Generation: 1<<51 + 3, Term: 1<<51 + 1e6, CommitIndex: 1 << 40}},
	} {
		codec := token.NewCodec(oldSecret, "cluster")
		host, text := &Host{cluster: Cluster{Tokens: codec}}, codec.FormatWithEvidence(7, token.SignedEvidence{Evidence: expected})
		// resumeAndExport replaces text, and returns the evidence that it had.
		resumeAndExport := func(isRefused bool) (actual []continuity.Evidence) {
			timestamp, elements, err := codec.ParseWithEvidence(nil, text)
			require.NoError(t, err)
			require.EqualValues(t, 7, timestamp)
			session := &writer.Session{}
			session.RaiseToken(timestamp)
			for _, element := range elements {
				if element.Evidence != (continuity.Evidence{}) {
					actual = append(actual, element.Evidence)
					session.Evidence.AddRequirement(writer.Requirement{SignedEvidence: element, ClusterID: "cluster", IsRefused: isRefused})
				}
			}
			text = host.FormatToken(session)
			return actual
		}
		codec.SetSecrets([][]byte{newSecret, oldSecret})
		for range 3 {
			require.Equal(t, []continuity.Evidence{expected}, resumeAndExport(false))
		}
		unverifiedText := text
		resumeAndExport(true)

		codec.SetSecrets([][]byte{newSecret})
		_, err := codec.Parse(text)
		require.ErrorIs(t, err, token.ErrInvalid, "a refused position keeps its key")
		text = unverifiedText
		require.Empty(t, resumeAndExport(false))
	}
}

func generatePositions(count uint32) (positions []continuity.Evidence) {
	for shard := range count {
		positions = append(positions, continuity.Evidence{Shard: shard, Position: continuity.Position{Term: 1}})
	}
	return positions
}

func TestTokenKeepsUpToFifteenUnverifiedPositions(t *testing.T) {
	for count := range uint32(15) {
		unverified := generatePositions(count + 1)
		require.ElementsMatch(t, unverified, exportRequirements(t, unverified))
		for index := range unverified {
			unverified[index].IsDeferred = true
			require.ElementsMatch(t, unverified, exportRequirements(t, unverified))
		}
	}
}

func TestTokenKeepsSixteenUnverifiedPositions(t *testing.T) {
	unverified := generatePositions(16)
	exported := exportRequirements(t, unverified)
	knownbug.ExpectFailure(t, "merged-token-misses-rollback", func(t require.TestingT) { require.ElementsMatch(t, unverified, exported) })
}

func TestTokenKeepsEightUnverifiedPositionsDuringARotation(t *testing.T) {
	for oldKeyCount := range 9 {
		codec := token.NewCodec([]byte("old"), "cluster")
		oldKey := codec.GetCurrentKey()
		codec.SetSecrets([][]byte{[]byte("new"), []byte("old")})
		host, session := &Host{cluster: Cluster{Tokens: codec}}, &writer.Session{}
		session.RaiseToken(7)
		var expected []token.SignedEvidence
		for shard := range 8 {
			evidence := token.SignedEvidence{Evidence: continuity.Evidence{Shard: uint32(shard), Position: continuity.Position{Term: 1}}, Key: codec.GetCurrentKey()}
			if shard < oldKeyCount {
				evidence.Key = oldKey
			}
			expected = append(expected, evidence)
			session.Evidence.AddRequirement(writer.Requirement{SignedEvidence: evidence, ClusterID: "cluster"})
		}
		text := host.FormatToken(session)
		require.LessOrEqual(t, len(text), 807)
		for _, secrets := range [][][]byte{{[]byte("new"), []byte("old")}, {[]byte("new")}} {
			codec.SetSecrets(secrets)
			timestamp, actual, err := codec.ParseWithEvidence(nil, text)
			require.NoError(t, err)
			require.EqualValues(t, 7, timestamp)
			require.ElementsMatch(t, getShards(expected), getShards(actual), "oldKeyCount %d, %d keys", oldKeyCount, len(secrets))
			expected = expected[min(oldKeyCount, len(expected)):]
		}
	}
}

func getShards(elements []token.SignedEvidence) (shards []uint32) {
	for _, element := range elements {
		shards = append(shards, element.Shard)
	}
	return shards
}
