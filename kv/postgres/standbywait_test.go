package postgres

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
)

// A paused checkpointer stands for one in a slow sync. The setting is enabled twice, so that an earlier proof exists.
func TestNoResultBeforeCommitsWaitForTheStandby(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	primary := storeserver.StartPostgres(t)
	primary.StartStandby()
	s := openServer(t, "127.0.0.1:"+primary.ExecuteSQL("SHOW port"), primary)
	execute := func(kind kv.OperationKind) error {
		_, err := s.Execute(t.Context(), []adapter.Operation{{Operation: kv.Operation{Kind: kind, Key: "key"}}}, nil)
		return err
	}
	setStandbyNames := func(names, expectedState string) {
		primary.ExecuteSQL("ALTER SYSTEM SET synchronous_standby_names = '"+names+"'", "SELECT pg_reload_conf()")
		require.Eventually(t, func() bool { return primary.ExecuteSQL("SELECT sync_state FROM pg_stat_replication") == expectedState }, time.Minute, 20*time.Millisecond)
	}
	checkpointerID, err := strconv.Atoi(primary.ExecuteSQL("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"))
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Kill(checkpointerID, syscall.SIGCONT)) }()

	for _, kind := range []kv.OperationKind{kv.CompareAndSwap, kv.Get} {
		setStandbyNames("", "async")
		primary.ExecuteSQL("CHECKPOINT")
		require.NoError(t, execute(kind))

		require.NoError(t, syscall.Kill(checkpointerID, syscall.SIGSTOP))
		setStandbyNames("*", "sync")
		require.ErrorIs(t, execute(kind), errStandbysSkipped, "an open session")
		require.ErrorIs(t, s.prepareServer(t.Context(), &Config{}), errStandbysSkipped, "a new session")

		require.NoError(t, syscall.Kill(checkpointerID, syscall.SIGCONT))
		primary.ExecuteSQL("CHECKPOINT")
		require.NoError(t, execute(kind))
	}

	primary.ExecuteSQL("SELECT pg_reload_conf()")
	require.NoError(t, execute(kv.CompareAndSwap), "a reload that changes nothing fails no call")
	var timeout string
	require.NoError(t, s.pool.QueryRow(t.Context(), "SHOW statement_timeout").Scan(&timeout))
	require.Equal(t, "0", timeout)
}

// Each commit may wait for the standby for more than half of connectTimeout.
func TestNewSessionMakesOneCommitThatWaitsForTheStandby(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	primary := storeserver.StartPostgres(t)
	primary.StartStandby()
	s := openServer(t, "127.0.0.1:"+primary.ExecuteSQL("SHOW port"), primary)
	primary.ExecuteSQL("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
	require.Eventually(t, func() bool { return primary.ExecuteSQL("SELECT sync_state FROM pg_stat_replication") == "sync" }, time.Minute, 20*time.Millisecond)
	primary.ExecuteSQL("CHECKPOINT")
	for _, expectedCount := range []string{"2", "3"} { // The first session also has to prove the wait.
		require.NoError(t, s.prepareServer(t.Context(), &Config{}))
		require.Equal(t, expectedCount, primary.ExecuteSQL("SELECT sum(('x' || encode(value, 'hex'))::bit(64)::bigint) FROM jubilee WHERE shard < 0"))
	}
}
