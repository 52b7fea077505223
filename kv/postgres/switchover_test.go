package postgres_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/postgres"
)

// startSynchronousPair returns a configuration that lists the primary, and then its standby. The table exists.
func startSynchronousPair(t *testing.T) (primary, standby *storeserver.Server, config postgres.Config) {
	primary = storeserver.StartPostgres(t)
	config = newConfig(primary)
	openStore(t, config).Close()
	standby = primary.StartStandby()
	changeSetting(t, primary, "synchronous_standby_names", "*")
	waitForValue(t, primary, "SELECT sync_state FROM pg_stat_replication", "sync")
	config.CreatesTable = false
	config.Servers[0].URL = fmt.Sprintf("postgres://postgres@%s,%s/postgres?sslmode=disable", getAddress(t, primary), getAddress(t, standby))
	return primary, standby, config
}

func waitForValue(t *testing.T, server *storeserver.Server, query, expected string) {
	t.Helper()
	require.Eventually(t, func() bool { return server.ExecuteSQL(query) == expected }, waitTimeout, pollInterval)
}

func submitOperation(t *testing.T, store kv.Store, operation kv.Operation) (kv.Result, error) {
	results, err := wait.ForCallback(t.Context(), func(done func([]kv.Result, error)) {
		store.Submit(0, kv.Batch{Operations: []kv.Operation{operation}}, done)
	})
	if err != nil {
		return kv.Result{}, err
	}
	return results[0], nil
}

// Each store has a connection to the old primary, and has written nothing since the promotion.
func TestReplacedPrimaryServesNoRead(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for _, isReadOnly := range []bool{true, false} {
		t.Run(fmt.Sprint("isReadOnly=", isReadOnly), func(t *testing.T) {
			t.Parallel()
			primary, standby, config := startSynchronousPair(t)
			reader, scanner, swapper := openStore(t, config), openStore(t, config), openStore(t, config)
			for _, store := range []kv.Store{reader, scanner, swapper} {
				require.NoError(t, executeOperation(store, kv.Get))
			}
			_, err := submitOperation(t, swapper, kv.Operation{Kind: kv.CompareAndDelete, Key: "other", ExpectedVersion: 1})
			require.NoError(t, err)
			if isReadOnly {
				changeSetting(t, primary, "default_transaction_read_only", "on")
			}
			const version = 1
			standby.ExecuteSQL("SELECT pg_promote()", fmt.Sprintf("INSERT INTO jubilee OVERRIDING SYSTEM VALUE VALUES (%d, 0, 'key', 'new')", version))
			var calls sync.WaitGroup
			requireCurrentResult := func(name string, call func() (isCurrent bool, err error)) {
				calls.Go(func() {
					assert.Eventually(t, func() bool {
						isCurrent, err := call()
						assert.True(t, isCurrent || err != nil, "%s returned the state of the old primary", name)
						return err == nil
					}, waitTimeout, pollInterval, name)
				})
			}
			requireCurrentResult("Get", func() (bool, error) {
				result, err := submitOperation(t, reader, kv.Operation{Kind: kv.Get, Key: "key"})
				return result.Version != 0, err
			})
			requireCurrentResult("Scan", func() (bool, error) {
				page, err := executeScan(t, scanner, kv.ScanRequest{Limit: 1})
				return len(page.Entries) == 1, err
			})
			requireCurrentResult("CompareAndSwap", func() (bool, error) {
				_, err := submitOperation(t, swapper, kv.Operation{Kind: kv.CompareAndSwap, Key: "key", ExpectedVersion: version})
				return standby.ExecuteSQL("SELECT length(value) FROM jubilee WHERE key = 'key'") == "0", err
			})
			calls.Wait()
			require.NoError(t, swapper.GetLoss())
		})
	}
}

func TestFailoverThatLosesOneWriteIsDetected(t *testing.T) {
	t.Parallel()
	primary, standby, config := startSynchronousPair(t)
	store := openStore(t, config)
	_, err := submitOperation(t, store, kv.Operation{Kind: kv.CompareAndSwap, Key: "replicated"})
	require.NoError(t, err)
	standby.Crash()
	changeSetting(t, primary, "synchronous_standby_names", "")
	waitUntilWritable(t, store)
	require.NoError(t, store.GetLoss())
	primary.Crash()
	standby.Start()
	standby.ExecuteSQL("SELECT pg_promote()")
	require.Eventually(t, func() bool { return executeOperation(store, kv.Get) == nil }, waitTimeout, pollInterval)
	require.ErrorContains(t, store.GetLoss(), "commits that it has acknowledged")
}

func TestCanceledWaitForTheStandbyIsNoAcknowledgment(t *testing.T) {
	t.Parallel()
	primary, standby, config := startSynchronousPair(t)
	changeSetting(t, primary, "client_min_messages", "error")
	store, completion := openStore(t, config), make(chan error, 1)
	reader := openStore(t, config)
	require.NoError(t, executeOperation(store, kv.Get))
	require.NoError(t, executeOperation(reader, kv.Get))
	standby.Crash()
	requireUnavailable := func(target kv.Store, kind kv.OperationKind) {
		go func() { completion <- executeOperation(target, kind) }()
		require.Eventually(t, func() bool {
			primary.ExecuteSQL("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
			return len(completion) > 0
		}, waitTimeout, pollInterval)
		require.ErrorIs(t, <-completion, kv.ErrUnavailable, "operation kind %d", kind)
	}
	requireUnavailable(store, kv.CompareAndSwap)
	requireUnavailable(reader, kv.GetRelaxed) // The primary shows that write, which a failover would lose.
}

func TestWaitingCommitsAreDetectedUnderAnotherRole(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	primary, standby, config := startSynchronousPair(t)
	primary.ExecuteSQL("CREATE ROLE boards", "CREATE ROLE application LOGIN IN ROLE boards PASSWORD '"+primary.Password+"'",
		"ALTER ROLE application SET role = boards", "GRANT ALL ON jubilee TO boards")
	config.Servers[0].URL += "&user=application"
	store := openStore(t, config)
	require.NoError(t, executeOperation(store, kv.Get))
	standby.Crash()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.ErrorContains(c, executeOperation(store, kv.CompareAndSwap), "waiting for a synchronous standby")
	}, waitTimeout, pollInterval)
}

func TestSequenceBelowTheStoredVersionsIsRefused(t *testing.T) {
	t.Parallel()
	server := storeserver.StartPostgres(t)
	openStore(t, newConfig(server)).Close()
	server.ExecuteSQL("ALTER TABLE jubilee ALTER version RESTART")
	const repair = "SELECT setval('public.jubilee_version_seq', max(version) + 1000000000) FROM jubilee"
	requireRefusal(t, newConfig(server), repair)
	server.ExecuteSQL(repair)
	require.NoError(t, executeOperation(openStore(t, newConfig(server)), kv.CompareAndSwap))
}

func TestReinstalledFirstHostIsPassedOver(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	empty, primary := storeserver.StartPostgres(t), storeserver.StartPostgres(t)
	config := newConfig(primary)
	openStore(t, config).Close()
	config.CreatesTable = false
	config.Servers[0].URL = fmt.Sprintf("postgres://postgres@%s,%s/postgres?sslmode=disable", getAddress(t, empty), getAddress(t, primary))
	require.NoError(t, executeOperation(openStore(t, config), kv.Get), "the first host refuses the password")
	empty.ExecuteSQL("ALTER ROLE postgres PASSWORD '" + primary.Password + "'")
	require.NoError(t, executeOperation(openStore(t, config), kv.Get), "the first host lacks the table")

	primary.StartStandby()
	waitForValue(t, primary, "SELECT sync_state FROM pg_stat_replication", "async")
	requireRefusal(t, config, "synchronous_standby_names is empty")
}

func TestNoSessionStartsWhileACommitIsStalled(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server := storeserver.StartPostgres(t)
	store := openStore(t, newConfig(server))
	// No timeout interrupts a sync of the log. This trigger makes a commit as unresponsive.
	server.ExecuteSQL(`CREATE FUNCTION stall_commit() RETURNS trigger LANGUAGE plpgsql AS
		$$BEGIN PERFORM set_config(name, '0', true) FROM pg_settings WHERE name = 'transaction_timeout'; PERFORM pg_sleep(600); END$$`,
		"CREATE CONSTRAINT TRIGGER stall_commit AFTER INSERT ON jubilee INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.shard = 0) EXECUTE FUNCTION stall_commit()")
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.ErrorContains(c, executeOperation(store, kv.CompareAndSwap), "waiting for the disk")
	}, waitTimeout, pollInterval)
}
