package postgres

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/storeserver"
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
	require.ErrorIs(t, s.sendBatch(t.Context(), &batch), errReplaced)
}

func TestSilentFirstHostIsTriedOnlyOnce(t *testing.T) {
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
