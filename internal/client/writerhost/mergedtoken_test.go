package writerhost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/continuity"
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

func TestTokenKeepsNineUnverifiedPositions(t *testing.T) {
	var unverified []continuity.Evidence
	for shard := range uint32(9) {
		unverified = append(unverified, continuity.Evidence{Shard: shard, Position: continuity.Position{Term: 1}})
	}
	exported := exportRequirements(t, unverified)
	knownbug.ExpectFailure(t, "merged-token-misses-rollback", func(t require.TestingT) { require.ElementsMatch(t, unverified, exported) })
}
