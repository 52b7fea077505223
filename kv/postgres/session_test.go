package postgres

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
)

// openServer returns a server with no monitor, whose URL lists firstAddress before the address of second.
func openServer(t *testing.T, firstAddress string, second *storeserver.Server) *server {
	config := &Config{ShardCount: 1, Table: "jubilee", CreatesTable: true, AllowAsynchronousStandbys: true, Servers: []Server{
		{URL: strings.Replace(second.URL, "@", "@"+firstAddress+",", 1), Password: second.Password},
	}}
	s, err := newServer(config, 0)
	require.NoError(t, err)
	t.Cleanup(s.pool.Close)
	require.NoError(t, s.prepareServer(t.Context(), config))
	return s
}

func TestResultFromAnEarlierPrimaryIsDiscarded(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	primary := storeserver.StartPostgres(t)
	primary.ExecuteSQL(newStatements("jubilee").createTable)
	standby := primary.StartStandby()
	s := openServer(t, "127.0.0.1:"+primary.ExecuteSQL("SHOW port"), standby)
	var batch pgx.Batch
	batch.Queue("SELECT").Exec(func(pgconn.CommandTag) error { // The connection to the old primary is in use meanwhile.
		primary.ExecuteSQL("ALTER ROLE postgres SET default_transaction_read_only = on")
		standby.ExecuteSQL("SELECT pg_promote()", "SET default_transaction_read_only = off", "ALTER ROLE postgres RESET ALL")
		_, err := s.Execute(t.Context(), []adapter.Operation{{Operation: kv.Operation{Kind: kv.CompareAndSwap, Key: "key"}}}, nil)
		return err
	})
	require.ErrorIs(t, s.sendBatch(t.Context(), &batch, &barrierResult{}), errReplaced)
}

// Another session gets its table lock between the commit of a batch and its final read. The standby confirms that commit, but not the
// other session's, which the primary shows as it would after a canceled wait.
func TestReadAfterAWriteReturnsNoUnconfirmedCommit(t *testing.T) {
	t.Parallel()
	primary := storeserver.StartPostgres(t)
	standby := primary.StartStandby()
	s := openServer(t, "127.0.0.1:"+primary.ExecuteSQL("SHOW port"), primary)
	other, err := s.pool.Acquire(markConnectable(t.Context()))
	require.NoError(t, err)
	defer other.Release()
	const disableTimeoutsSQL = "SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('lock_timeout', 'transaction_timeout')"
	_, err = s.pool.Exec(markConnectable(t.Context()), disableTimeoutsSQL)
	require.NoError(t, err)
	_, err = other.Exec(t.Context(), disableTimeoutsSQL+"; SET synchronous_commit = local")
	require.NoError(t, err)
	waitUntilTrue := func(condition string) {
		require.Eventually(t, func() bool { return primary.ExecuteSQL("SELECT "+condition) == "t" }, time.Minute, 20*time.Millisecond, condition)
	}
	primary.ExecuteSQL("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
	waitUntilTrue("sync_state = 'sync' FROM pg_stat_replication")
	primary.ExecuteSQL("CHECKPOINT") // The checkpointer enables the waits.
	_, err = s.Execute(t.Context(), []adapter.Operation{{Operation: kv.Operation{Kind: kv.Get, Key: "written"}}}, nil)
	require.NoError(t, err, "the first batch after a reload makes further commits")
	standby.Crash()

	completion, lockCompletion := make(chan error, 1), make(chan error, 1)
	var results []kv.Result
	go func() {
		var err error
		results, err = s.Execute(t.Context(), []adapter.Operation{
			{Operation: kv.Operation{Kind: kv.Get, Key: "unconfirmed"}}, {Operation: kv.Operation{Kind: kv.CompareAndSwap, Key: "written"}},
		}, []adapter.Operation{{Operation: kv.Operation{Kind: kv.Get, Key: "written"}}})
		completion <- err
	}()
	waitUntilTrue("true FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	go func() {
		_, err := other.Exec(t.Context(), "BEGIN; LOCK TABLE jubilee")
		lockCompletion <- err
	}()
	waitUntilTrue("true FROM pg_stat_activity WHERE wait_event = 'relation'")
	standby.Start()
	require.NoError(t, <-lockCompletion)
	standby.Crash()
	_, err = other.Exec(t.Context(), "INSERT INTO jubilee (shard, key, value) VALUES (0, 'unconfirmed', ''); COMMIT")
	require.NoError(t, err)
	require.NoError(t, <-completion)
	require.Zero(t, results[0].Version)
	require.NotZero(t, results[2].Version)
}

func TestSilentFirstHostIsTriedOnlyOnce(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var connectionCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connectionCount.Add(1)
			t.Cleanup(func() { connection.Close() })
		}
	}()
	s := openServer(t, listener.Addr().String(), storeserver.StartPostgres(t))
	for range 2 {
		require.NoError(t, s.pool.Ping(markConnectable(t.Context())))
		s.pool.Reset()
	}
	require.EqualValues(t, 1, connectionCount.Load())
}

// With sslmode=prefer, pgx tries a host that verifyHost has refused again in plain text, which a hostssl rule rejects.
func TestRejectedPlainTextAttemptDoesNotHideTheCause(t *testing.T) {
	s, rejection := &server{}, &pgconn.PgError{Code: "28000"}
	for _, cause := range []error{errNotPrimary, errors.New("the standby is down")} {
		err := s.describeError(errors.Join(hostError{cause}, rejection))
		require.ErrorIs(t, err, cause)
		require.NotErrorIs(t, err, kv.ErrMisconfigured)
	}
	require.ErrorContains(t, s.describeError(errors.Join(hostError{unsafeError("fsync is off")}, rejection)), "fsync is off")
	missingTable := fmt.Errorf("connect: %w", errors.Join(hostError{errNotPrimary}, rejection, s.newHostError(&pgconn.PgError{Code: "42P01"}), rejection))
	require.ErrorIs(t, s.describeError(missingTable), kv.ErrMisconfigured)
	require.ErrorIs(t, s.describeError(rejection), kv.ErrMisconfigured)
}
