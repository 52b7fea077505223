package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"jubilee.example/jubilee/kv"
)

// errNotPrimary does not match kv.ErrMisconfigured, because every host is in this state during a failover.
var errNotPrimary = errors.New("not a writable primary")

// unsafeError is a reason why a server can lose an acknowledged write or return a stale read.
type unsafeError string

func (e unsafeError) Error() string { return kv.ErrMisconfigured.Error() + ": " + string(e) }

func (e unsafeError) Unwrap() error { return kv.ErrMisconfigured }

// Each query returns the description of a problem, or NULL. None needs a privilege.
const (
	roleSQL = `SELECT CASE
		WHEN pg_is_in_recovery() THEN 'the server is a standby, whose reads can be stale'
		WHEN current_setting('transaction_read_only') = 'on' THEN 'the server is read-only (default_transaction_read_only)'
		END`

	settingsSQL = `SELECT CASE
		WHEN current_setting('fsync') <> 'on' THEN 'fsync is off, so a power failure loses acknowledged writes'
		WHEN current_setting('full_page_writes') <> 'on' THEN 'full_page_writes is off, so a power failure can corrupt pages'
		WHEN current_setting('synchronous_commit') = 'off'
			OR current_setting('synchronous_commit') IN ('local', 'remote_write') AND current_setting('synchronous_standby_names') <> ''
		THEN format('synchronous_commit is %s, so a crash or a failover loses acknowledged writes; run ALTER ROLE %I SET synchronous_commit = on',
			current_setting('synchronous_commit'), session_user)
		WHEN current_setting('synchronous_standby_names') <> '' AND current_setting('server_version_num')::integer < 170005
			AND current_setting('server_version_num')::integer NOT BETWEEN 160009 AND 169999
		THEN format('PostgreSQL %s can commit without its synchronous standbys after a restart, so a failover loses acknowledged writes; '
			'upgrade to 16.9, 17.5 or a later release of these or newer series', current_setting('server_version'))
		WHEN EXISTS (SELECT FROM pg_class WHERE relpersistence <> 'p'
			AND oid IN (to_regclass($1), to_regclass(CASE WHEN to_regclass($1) IS NOT NULL THEN pg_get_serial_sequence($1, 'version') END)))
		THEN format('table %s or its sequence is unlogged, so a crash empties it', $1)
		END`

	// A logical subscriber is connected to a database, and a physical standby is not. A standby that is catching up counts
	// as disconnected, and a backup tool replays nothing. Without pg_read_all_stats, state and replay_lsn are NULL.
	standbysSQL = `SELECT 'a standby is connected but synchronous_standby_names is empty, so a failover loses acknowledged writes; '
			'make replication synchronous or, if no standby is ever promoted, set store.allow_asynchronous_standbys (--allow-asynchronous-standbys)'
		FROM pg_stat_replication sender JOIN pg_stat_activity activity USING (pid)
		WHERE current_setting('synchronous_standby_names') = '' AND activity.datid IS NULL
			AND (sender.state IS NULL OR sender.state = 'streaming' AND sender.replay_lsn IS NOT NULL)
			AND activity.application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_streaming_backup', 'barman_receive_wal') LIMIT 1`

	// A backend keeps waiting for a standby, or for the disk, after its client has gone.
	replicationProgressSQL = `SELECT format('commits have been waiting for %s for more than 3 s', CASE wait_event WHEN 'SyncRep' THEN 'a synchronous standby' ELSE 'the disk' END)
		FROM pg_stat_activity WHERE usename = session_user AND query_start < now() - interval '3 s'
			AND (wait_event = 'SyncRep' OR wait_event_type <> 'Client' AND query LIKE '` + writeMarker + `%') LIMIT 1`
)

// terminateStalledSQL ends each session of this adapter that blocks another while it waits for its agent, after callTimeout.
const terminateStalledSQL = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
	WHERE usename = session_user AND wait_event_type = 'Client' AND xact_start < now() - interval '5 s' AND query LIKE '` + writeMarker + `%'
		AND pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity WHERE usename = session_user AND wait_event_type = 'Lock')`

// queryAsSessionUser is queryValue for pg_stat_activity, which hides the login role's sessions from a role that it has set.
func queryAsSessionUser(ctx context.Context, connection *pgconn.PgConn, query string) (string, error) {
	results, err := connection.Exec(ctx, "SET LOCAL ROLE NONE; "+query).ReadAll()
	if err != nil || len(results[1].Rows) == 0 {
		return "", err
	}
	return string(results[1].Rows[0][0]), nil
}

// queryValue returns "" if the query returns NULL or no row.
func queryValue(ctx context.Context, connection *pgconn.PgConn, query string, parameters ...[]byte) (string, error) {
	result := connection.ExecParams(ctx, query, parameters, nil, nil, nil).Read()
	if result.Err != nil || len(result.Rows) == 0 {
		return "", result.Err
	}
	return string(result.Rows[0][0]), nil
}

func (s *server) verifyHost(ctx context.Context, connection *pgconn.PgConn) error {
	if err := s.verifySettings(ctx, connection); err != nil {
		return err
	}
	if s.verifyTargetAttributes == nil {
		return nil
	}
	err := s.verifyTargetAttributes(ctx, connection)
	if _, isPreference := errors.AsType[*pgconn.NotPreferredError](err); isPreference {
		return nil
	} else if _, isFromServer := errors.AsType[*pgconn.PgError](err); err != nil && !isFromServer && ctx.Err() == nil && !connection.IsClosed() {
		return fmt.Errorf("%w: target_session_attrs excludes the primary; use read-write, primary or any", kv.ErrMisconfigured)
	}
	return err
}

// verifySettings runs on each new connection, and periodically.
func (s *server) verifySettings(ctx context.Context, connection *pgconn.PgConn) error {
	if problem, err := queryValue(ctx, connection, roleSQL); err != nil {
		return err
	} else if problem != "" {
		return fmt.Errorf("%w: %s", errNotPrimary, problem)
	}
	if err := verifyQuery(ctx, connection, settingsSQL, []byte(s.quotedTable)); err != nil || s.allowsAsynchronousStandbys {
		return err
	}
	return verifyQuery(ctx, connection, standbysSQL)
}

// verifyQuery returns an unsafeError if query describes a problem.
func verifyQuery(ctx context.Context, connection *pgconn.PgConn, query string, parameters ...[]byte) error {
	problem, err := queryValue(ctx, connection, query, parameters...)
	if problem != "" {
		return unsafeError(problem)
	}
	return err
}

// verifyReplicationProgress keeps new connections from adding to the backends that wait for a lost
// standby or a stalled disk, until they would exhaust max_connections.
func verifyReplicationProgress(ctx context.Context, connection *pgconn.PgConn) error {
	problem, err := queryAsSessionUser(ctx, connection, replicationProgressSQL)
	if problem != "" {
		return errors.New(problem)
	}
	return err
}
