package jubileetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

func TestInvalidOptionsAreRefused(t *testing.T) {
	for _, options := range []jubileetest.Options{{ShardCount: -1}, {IDRetention: -1}, {Client: jubilee.Options{MaxInFlight: -1}}} {
		_, err := jubileetest.StartCluster(options)
		require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
	}
}

func TestIDsExpireAfterTheRetention(t *testing.T) {
	cluster, err := jubileetest.StartCluster(jubileetest.Options{ShardCount: 1, IDRetention: time.Second})
	require.NoError(t, err)
	defer cluster.Close()
	session := cluster.Client.NewSession()
	id, err := cluster.Client.NewTransactionID(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		result, err := session.GetOutcome(t.Context(), id)
		return err == nil && result.Outcome == jubilee.OutcomeExpired
	}, time.Minute, 50*time.Millisecond)

	_, err = session.Commit(t.Context(), jubilee.CommitRequest{ID: id, Writes: []jubilee.Write{jubilee.PutValue("key", nil)}})
	require.ErrorIs(t, err, jubilee.ErrIDOutOfRange)
	require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
	require.Empty(t, session.GetUnknownCommits())
}
