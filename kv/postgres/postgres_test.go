package postgres_test

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/kvtest"
	"jubilee.example/jubilee/kv/postgres"
)

const (
	shardCount   = 4
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
)

func newConfig(servers ...*storeserver.Server) postgres.Config {
	config := postgres.Config{ShardCount: shardCount, CreatesTable: true}
	for _, server := range servers {
		config.Servers = append(config.Servers, postgres.Server{URL: server.URL, Password: server.Password})
	}
	return config
}

func openStore(t *testing.T, config postgres.Config) *postgres.Store {
	store, err := postgres.Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func requireRefusal(t *testing.T, config postgres.Config, expectedText string) {
	t.Helper()
	_, err := postgres.Open(t.Context(), config)
	require.ErrorIs(t, err, kv.ErrMisconfigured)
	require.ErrorContains(t, err, expectedText)
	require.NotContains(t, err.Error(), config.Servers[0].Password)
}

func executeOperation(store kv.Store, kind kv.OperationKind) error {
	completion := make(chan error, 1)
	store.Submit(0, kv.Batch{Operations: []kv.Operation{{Kind: kind, Key: "key"}}}, func(_ []kv.Result, err error) { completion <- err })
	return <-completion
}

// changeSetting returns when new sessions have the value.
func changeSetting(t *testing.T, server *storeserver.Server, name, value string) {
	server.ExecuteSQL("ALTER SYSTEM SET "+name+" = '"+value+"'", "SELECT pg_reload_conf()")
	require.Eventually(t, func() bool { return server.ExecuteSQL("SHOW "+name) == value }, waitTimeout, pollInterval)
}

func TestConformance(t *testing.T) {
	t.Parallel()
	first := storeserver.StartPostgres(t, "default_transaction_isolation=serializable")
	kvtest.Run(t, kvtest.Config{Store: openStore(t, newConfig(first, storeserver.StartPostgres(t))), ShardCount: shardCount})
	require.Equal(t, "jubilee", first.ExecuteSQL("SELECT string_agg(tablename, ',') FROM pg_tables WHERE schemaname = 'public'"))
}

func TestLinearizableAcrossCrashes(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server := storeserver.StartPostgres(t)
	server.CheckLinearizabilityAcrossCrashes(shardCount, openStore(t, newConfig(server)), openStore(t, newConfig(server)))
}

func TestUnsafeSettingsAreRefusedAtOpenAndAfterReload(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server := storeserver.StartPostgres(t)
	store := openStore(t, newConfig(server))
	for _, name := range []string{"fsync", "full_page_writes", "synchronous_commit"} {
		changeSetting(t, server, name, "off")
		requireRefusal(t, newConfig(server), name+" is off")
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			err := executeOperation(store, kv.Get)
			require.ErrorIs(c, err, kv.ErrMisconfigured)
		}, waitTimeout, pollInterval)
		changeSetting(t, server, name, "on")
		err := executeOperation(store, kv.Get)
		require.NoError(t, err)
	}
	server.ExecuteSQL("ALTER TABLE jubilee SET UNLOGGED")
	requireRefusal(t, newConfig(server), "unlogged")
}

func TestWrongAccessIsRefused(t *testing.T) {
	t.Parallel()
	server := storeserver.StartPostgres(t)
	config := newConfig(server)
	config.CreatesTable = false
	requireRefusal(t, config, `table "jubilee" does not exist`)

	server.ExecuteSQL("CREATE TABLE jubilee AS SELECT 'unrelated' AS name")
	requireRefusal(t, newConfig(server), "column")
	require.Equal(t, "unrelated", server.ExecuteSQL("SELECT string_agg(name, ',') FROM jubilee"))

	config.Servers[0].Password = "incorrect-secret"
	requireRefusal(t, config, "password authentication failed")
}

func TestStandbys(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	primary := storeserver.StartPostgres(t)
	standby := primary.StartStandby()
	require.Eventually(t, func() bool { return primary.ExecuteSQL("SELECT count(*) FROM pg_stat_replication") == "1" }, waitTimeout, pollInterval)
	_, err := postgres.Open(t.Context(), newConfig(standby))
	require.ErrorContains(t, err, "is a standby")

	// The checks must work for a role that cannot see the details of replication.
	primary.ExecuteSQL("CREATE ROLE application LOGIN PASSWORD '"+primary.Password+"'", "GRANT CREATE ON SCHEMA public TO application")
	config := newConfig(primary)
	config.Servers[0].URL += "&user=application"
	requireRefusal(t, config, "synchronous_standby_names is empty")
	config.AllowAsynchronousStandbys = true
	openStore(t, config)

	changeSetting(t, primary, "synchronous_standby_names", "*")
	config.AllowAsynchronousStandbys = false
	store := openStore(t, config)
	config.Servers[0].URL += "&synchronous_commit=local"
	requireRefusal(t, config, "synchronous_commit is local")

	// A write that timed out must stay invisible until the standby has it.
	var cancelRequestCount atomic.Int64
	writer := openStore(t, startProxy(t, primary, func(upstream io.Writer, client io.Reader) {
		first, _ := pgproto3.NewBackend(io.TeeReader(client, upstream), nil).ReceiveStartupMessage()
		if _, isCancelRequest := first.(*pgproto3.CancelRequest); isCancelRequest {
			cancelRequestCount.Add(1)
		}
		_, _ = io.Copy(upstream, client)
	}))
	require.NoError(t, executeOperation(store, kv.Get))
	require.NoError(t, executeOperation(writer, kv.Get))
	standby.Crash()
	require.ErrorIs(t, executeOperation(writer, kv.CompareAndSwap), kv.ErrUnavailable)
	writer.Close() // It waits for the cleanup of the connection, in which pgx would cancel the commit.
	require.Zero(t, cancelRequestCount.Load())
	require.Equal(t, "0", primary.ExecuteSQL("SELECT count(*) FROM jubilee WHERE key = 'key'"))

	// A restart makes it visible, so the adapter must not read until the standby has caught up.
	primary.Crash()
	primary.Start()
	err = executeOperation(store, kv.Get)
	require.ErrorIs(t, err, kv.ErrUnavailable)
	standby.Start()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		err := executeOperation(store, kv.Get)
		require.NoError(c, err)
	}, waitTimeout, pollInterval)
}
