package postgres_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/kv"
)

func TestReleasesThatSkipTheStandbyAfterARestartAreRefused(t *testing.T) {
	t.Parallel()
	primary, standby, config := startSynchronousPair(t)
	// The search_path below makes this function replace the built-in one.
	primary.ExecuteSQL(`CREATE FUNCTION current_setting(name text) RETURNS text LANGUAGE sql
		RETURN pg_catalog.current_setting(CASE name WHEN 'server_version_num' THEN 'test.version' ELSE name END)`)
	urlPrefix := config.Servers[0].URL + "&search_path=public,pg_catalog&test.version="
	for _, version := range []string{"160009", "160010", "170005", "180000"} {
		config.Servers[0].URL = urlPrefix + version
		require.NoError(t, executeOperation(openStore(t, config), kv.Get), version)
	}
	for _, version := range []string{"150012", "160000", "160008", "170000", "170004"} {
		config.Servers[0].URL = urlPrefix + version
		requireRefusal(t, config, "upgrade to 16.9, 17.5")
	}
	standby.Crash()
	changeSetting(t, primary, "synchronous_standby_names", "")
	waitForValue(t, primary, "SELECT count(*) FROM pg_stat_replication", "0")
	require.NoError(t, executeOperation(openStore(t, config), kv.Get), "17.4 is safe without standbys")
}

func TestPromotedPrimaryIsRefusedWhileItsStandbyIsAsynchronous(t *testing.T) {
	t.Parallel()
	primary, promoted, config := startSynchronousPair(t)
	store := openStore(t, config)
	waitUntilWritable(t, store)
	primary.Crash()
	promoted.ExecuteSQL("SELECT pg_promote()")
	waitUntilWritable(t, store)

	promoted.StartStandby()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.ErrorContains(c, executeOperation(store, kv.CompareAndSwap), "synchronous_standby_names is empty")
	}, waitTimeout, pollInterval)
	changeSetting(t, promoted, "synchronous_standby_names", "*")
	waitUntilWritable(t, store)
	require.NoError(t, store.GetLoss())
}

func TestReplicationClientThatReplaysNoLogIsAccepted(t *testing.T) {
	t.Parallel()
	primary := storeserver.StartPostgres(t)
	archiver, err := pgconn.Connect(t.Context(), primary.URL+"&replication=true&password="+primary.Password)
	require.NoError(t, err)
	defer archiver.Close(t.Context())
	waitForValue(t, primary, "SELECT state FROM pg_stat_replication", "startup")
	require.NoError(t, executeOperation(openStore(t, newConfig(primary)), kv.Get))

	archiver.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION " + primary.ExecuteSQL("SELECT pg_current_wal_flush_lsn()")})
	require.NoError(t, archiver.Frontend().Flush())
	waitForValue(t, primary, "SELECT state FROM pg_stat_replication", "streaming")
	require.NoError(t, executeOperation(openStore(t, newConfig(primary)), kv.Get))
}
