package jubileetest_test

import (
	"fmt"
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
	require.Equal(t, []jubilee.TransactionID{id}, session.GetUnknownCommits())
}

// The timeout of an hour makes the test binary time out if a call waits for its deadline.
func TestInjectedUnknownOutcomeAffectsOneCommit(t *testing.T) {
	options := jubilee.Options{DefaultTimeout: time.Hour}
	cluster := jubileetest.NewCluster(t, jubileetest.Options{Client: options})
	second, err := cluster.NewClient(options)
	require.NoError(t, err)
	defer second.Close()
	for index := range 40 {
		shouldCommit, session := index%2 == 0, []*jubilee.Client{cluster.Client, second}[index/2%2].NewSession()
		key := fmt.Sprint("key/", index)
		request := jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.AddCounter(key, "count", 1), jubilee.AddCounter("total", "count", 1)}}
		cluster.InjectUnknownOutcome(shouldCommit)
		result, err := session.Commit(t.Context(), request)
		require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
		require.NotErrorIs(t, err, jubilee.ErrNotCommitted)
		read, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
		require.NoError(t, err)
		require.Equal(t, shouldCommit, read.Items[0].Exists)

		request.ID = result.ID
		_, err = session.Commit(t.Context(), request)
		require.NoError(t, err)
		read, err = session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys("total")})
		require.NoError(t, err)
		require.EqualValues(t, index+1, read.Items[0].Counters["count"])
	}
}

// BenchmarkStartCluster times the start, a first commit and the close.
func BenchmarkStartCluster(b *testing.B) {
	for _, shardCount := range []int{4, 2000} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) {
			for b.Loop() {
				cluster, err := jubileetest.StartCluster(jubileetest.Options{ShardCount: shardCount})
				require.NoError(b, err)
				_, err = cluster.Client.NewSession().Commit(b.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("key", nil)}})
				require.NoError(b, err)
				require.NoError(b, cluster.Close())
			}
		})
	}
}

func TestInjectedOutcomesApplyInOrder(t *testing.T) {
	cluster := jubileetest.NewCluster(t, jubileetest.Options{Client: jubilee.Options{DefaultTimeout: time.Hour}})
	request := jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("key", nil)}}
	committed, err := cluster.Client.NewSession().Commit(t.Context(), request)
	require.NoError(t, err)
	injections := []bool{true, false, false, true}
	for _, shouldCommit := range injections {
		cluster.InjectUnknownOutcome(shouldCommit)
	}
	for index, shouldCommit := range injections {
		_, err = cluster.Client.NewSession().Commit(t.Context(), jubilee.CommitRequest{ID: committed.ID, Writes: request.Writes})
		require.NoError(t, err, "a retry of a committed ID does not reach the commit point")
		session := cluster.Client.NewSession()
		result, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(fmt.Sprint(index), nil)}})
		require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
		settled, err := session.Settle(t.Context(), result.ID)
		require.NoError(t, err)
		require.Equal(t, shouldCommit, settled.Outcome == jubilee.OutcomeCommitted, "injection %d", index)
	}
}
