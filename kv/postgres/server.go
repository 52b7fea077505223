package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/kv"
)

const (
	connectTimeout = 5 * time.Second
	// monitorInterval bounds the time for which a reloaded, unsafe setting goes unnoticed.
	monitorInterval = time.Second
	// callTimeout is the timeout of a call that writes little, and equals transaction_timeout in timeoutSQL.
	callTimeout = 5 * time.Second
)

// sessionSQL fixes the isolation level, and plans each statement once, as index lookups, although
// the table may be empty at that time. handleNotice needs warnings.
const sessionSQL = `SET client_min_messages = warning; SET default_transaction_isolation = 'read committed'; SET plan_cache_mode = force_generic_plan;
	SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off; SET jit = off`

// timeoutSQL makes the server end the work of an agent that has paused or vanished in the middle of a batch.
// Its row locks would block every other agent, whose abandoned backends would then exhaust max_connections.
// None of these timeouts interrupts a commit that waits for a standby. transaction_timeout needs
// PostgreSQL 17; terminateStalledSQL works in every release.
const timeoutSQL = `SET lock_timeout = '2s'; SELECT set_config(name, '5s', false) FROM pg_settings WHERE name = 'transaction_timeout';
	SET tcp_keepalives_idle = '2s'; SET tcp_keepalives_interval = '1s'; SET tcp_keepalives_count = 3; SET tcp_user_timeout = '5s'`

// server is the adapter.Server of one primary.
type server struct {
	name        string
	quotedTable string
	shardCount  int
	statements  statements
	pool        *pgxpool.Pool
	// verifyTargetAttributes implements the URL's target_session_attrs, or is nil.
	verifyTargetAttributes     pgconn.ValidateConnectFunc
	allowsAsynchronousStandbys bool
	generation                 atomic.Pointer[generation]
	commits                    commitLog
	provenReloadID             atomic.Value // The latest string with which proveStandbyWait has succeeded.
	lastHost                   atomic.Pointer[pgconn.FallbackConfig]
}

type connectableKey struct{}

// markConnectable lets ctx open connections. pgx dials with a context of its own only to cancel a
// statement that timed out, which must not happen: canceling a commit that waits for a synchronous
// standby makes it visible without being replicated.
func markConnectable(ctx context.Context) context.Context {
	return context.WithValue(ctx, connectableKey{}, true)
}

func newServer(config *Config, index int) (*server, error) {
	s := &server{name: fmt.Sprintf("PostgreSQL server %d", index+1), quotedTable: pgx.Identifier{config.Table}.Sanitize()}
	s.statements, s.shardCount = newStatements(s.quotedTable), config.ShardCount
	s.commits.counts = map[int64]int64{}
	s.generation.Store(&generation{})
	poolConfig, err := pgxpool.ParseConfig(config.Servers[index].URL)
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", s.name, kv.ErrMisconfigured, err)
	}
	connectionConfig := poolConfig.ConnConfig
	if password := config.Servers[index].Password; password != "" {
		connectionConfig.Password = password
	}
	dialer, err := applyClientParameters(&connectionConfig.Config)
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", s.name, kv.ErrMisconfigured, err)
	}
	connectionConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if ctx.Value(connectableKey{}) == nil {
			return nil, errors.ErrUnsupported
		}
		return dialer.DialContext(ctx, network, address)
	}
	s.allowsAsynchronousStandbys = config.AllowAsynchronousStandbys
	s.verifyTargetAttributes, connectionConfig.ValidateConnect = connectionConfig.ValidateConnect, s.newHostValidator(false)
	connectionConfig.OnNotice = handleNotice
	connectionConfig.ConnectTimeout = cmp.Or(connectionConfig.ConnectTimeout, connectTimeout)
	poolConfig.BeforeClose = func(connection *pgx.Conn) {
		if connection.IsClosed() { // After a timeout, pgx would keep the pool's slot for 15 s, waiting for a dead host.
			connection.PgConn().Conn().Close()
		}
	}
	poolConfig.MinConns, poolConfig.MinIdleConns, poolConfig.MaxConns = 0, 0, maxConnectionCount
	poolConfig.BeforeConnect = func(_ context.Context, config *pgx.ConnConfig) error {
		s.orderHosts(config, s.lastHost.Load())
		return nil
	}
	s.pool, err = pgxpool.NewWithConfig(context.Background(), poolConfig)
	return s, err
}

// prepareServer creates the table if config says so, and makes the checks of a first session. pgx tries no
// host after one that lacks the role or the database, as a reinstalled one does, so each host is tried first in turn.
func (s *server) prepareServer(ctx context.Context, config *Config) error {
	err := s.openFirstSession(ctx, config, s.lastHost.Load())
	hosts := listHosts(&s.pool.Config().ConnConfig.Config)
	for _, host := range hosts {
		if len(hosts) > 1 && errors.Is(err, kv.ErrMisconfigured) && !config.CreatesTable && s.openFirstSession(ctx, config, host) == nil {
			return nil
		}
	}
	return err
}

func (s *server) openFirstSession(ctx context.Context, config *Config, firstHost *pgconn.FallbackConfig) error {
	connectionConfig := s.pool.Config().ConnConfig
	connectionConfig.ValidateConnect = s.newHostValidator(config.CreatesTable)
	ctx, cancel := context.WithTimeout(markConnectable(ctx), time.Duration(2+len(connectionConfig.Fallbacks))*connectTimeout)
	defer cancel()
	s.orderHosts(connectionConfig, firstHost)
	connection, err := pgx.ConnectConfig(ctx, connectionConfig)
	if err == nil {
		connection.Close(ctx)
	}
	return s.describeError(err)
}

// newHostValidator returns what runs on each new connection. After an error, pgx tries the next host of the URL.
func (s *server) newHostValidator(createsTable bool) pgconn.ValidateConnectFunc {
	return func(ctx context.Context, connection *pgconn.PgConn) error {
		err := s.verifyHost(ctx, connection)
		if err == nil && createsTable {
			err = connection.Exec(ctx, s.statements.createTable).Close()
		}
		if err == nil {
			err = s.prepareSession(ctx, connection)
		}
		if err != nil {
			return s.newHostError(err)
		}
		return nil
	}
}

// monitorSettings closes every connection when a setting becomes unsafe or the host read-only. New ones try each host.
func (s *server) monitorSettings(ctx context.Context) {
	for wait.ForDuration(ctx, monitorInterval) == nil {
		checkContext, cancel := context.WithTimeout(markConnectable(ctx), connectTimeout)
		err := s.pool.AcquireFunc(checkContext, func(connection *pgxpool.Conn) error {
			if err := s.verifySettings(checkContext, connection.Conn().PgConn()); err != nil {
				return err
			}
			_, err := queryAsSessionUser(checkContext, connection.Conn().PgConn(), terminateStalledSQL)
			return err
		})
		if cancel(); errors.Is(err, kv.ErrMisconfigured) || errors.Is(err, errNotPrimary) {
			s.pool.Reset()
		}
		if _, isFromServer := errors.AsType[*pgconn.PgError](err); isFromServer && errors.Is(err, kv.ErrMisconfigured) {
			_ = s.prepareServer(ctx, &Config{}) // Another host may accept the role. Otherwise the calls report the error.
		}
	}
}

// hostError is the reason for leaving a host that has accepted the role.
type hostError struct{ error }

func (e hostError) Unwrap() error { return e.error }

func (s *server) newHostError(err error) error { return hostError{s.classifyError(err)} }

// classifyError marks the errors of the server that only an operator can resolve.
func (s *server) classifyError(err error) error {
	if failure, isFromServer := errors.AsType[*pgconn.PgError](err); isFromServer {
		// The classes are authorization, unknown database, unknown schema, and access rule violation.
		switch class := failure.Code[:min(2, len(failure.Code))]; {
		case failure.Code == "42P01":
			return fmt.Errorf("%w: table %s does not exist: the servers or the prefix differ from those at initialization", kv.ErrMisconfigured, s.quotedTable)
		case class == "28" || class == "3D" || class == "3F" || class == "42":
			return fmt.Errorf("%w: %w", kv.ErrMisconfigured, failure)
		}
	}
	return err
}

// describeError names the server. Among the attempts of a connection, those that got past authentication
// decide whether an operator must act: pgx repeats them in plain text, which pg_hba.conf may reject.
func (s *server) describeError(err error) error {
	if err == nil {
		return nil
	}
	if unsafe, isUnsafe := errors.AsType[unsafeError](err); isUnsafe {
		err = unsafe // Without the repetition for each address that was tried.
	} else if _, isAuthenticated := errors.AsType[hostError](err); !isAuthenticated {
		err = s.classifyError(err)
	}
	if strings.Contains(err.Error(), "\n") {
		err = singleLineError{err}
	}
	return fmt.Errorf("%s: %w", s.name, err)
}

// singleLineError keeps pgx's list of failed addresses from breaking a table or a log line.
type singleLineError struct{ error }

func (e singleLineError) Error() string { return strings.Join(strings.Fields(e.error.Error()), " ") }

func (e singleLineError) Unwrap() error { return e.error }
