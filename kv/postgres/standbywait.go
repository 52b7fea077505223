package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// After a reload sets synchronous_standby_names, commits wait for a standby only once the checkpointer has applied it, which a
// slow sync delays. No view shows that state. journal/bug-postgres-reload-skips-standby.md has the safety argument.

var errStandbysSkipped = errors.New("synchronous_standby_names is set, but commits do not wait for a standby until the checkpointer has applied it")

const (
	// reloadIDSQL identifies the configuration that a session has loaded. It is empty without synchronous standbys.
	reloadIDSQL = `CASE WHEN current_setting('synchronous_standby_names') = '' THEN ''
		ELSE concat(extract(epoch FROM pg_postmaster_start_time()), ' ', extract(epoch FROM pg_conf_load_time())) END`
	// reloadIDKey is the key, in the custom data of a connection, of the reload ID with which its commits are known to wait.
	reloadIDKey = "reloadID"

	// The timeout of each probe exceeds that of the previous one by probeStepMs.
	maxProbeCount = 16
	probeStepMs   = 5

	queryCanceledCode = "57014"
)

// confirmStandbyWait follows a commit of a session with reloadID. Unless that commit is known to have waited for the synchronous
// standbys, it proves that commits wait now, and makes one. The log is replicated in order, so that confirms the earlier one.
func (s *server) confirmStandbyWait(ctx context.Context, connection *pgconn.PgConn, reloadID string) error {
	data := connection.CustomData()
	if reloadID == "" || data[reloadIDKey] == reloadID || data[generationKey] == nil {
		return nil
	}
	if err := s.adoptReloadID(ctx, connection, reloadID); err != nil {
		return err
	}
	return connection.Exec(ctx, s.statements.barrier).Close()
}

// adoptReloadID returns once the later commits of a session with reloadID are known to wait for the synchronous standbys, if any.
func (s *server) adoptReloadID(ctx context.Context, connection *pgconn.PgConn, reloadID string) error {
	if reloadID != "" && s.provenReloadID.Load() != reloadID { // New sessions inherit the reload ID of the postmaster.
		if err := s.proveStandbyWait(ctx, connection); err != nil {
			return err
		}
		s.provenReloadID.Store(reloadID)
	}
	connection.CustomData()[reloadIDKey] = reloadID
	return nil
}

// proveStandbyWait commits in a loop until statement_timeout expires. Only a commit that waits for a standby turns that
// cancellation into the warning of handleNotice. After an error, the session must be closed.
func (s *server) proveStandbyWait(ctx context.Context, connection *pgconn.PgConn) error {
	data := connection.CustomData()
	sessionGeneration := data[generationKey]
	for timeoutMs := probeStepMs; timeoutMs <= maxProbeCount*probeStepMs; timeoutMs += probeStepMs {
		err := connection.Exec(ctx, fmt.Sprintf("SET statement_timeout = %d", timeoutMs)).Close()
		if err == nil {
			err = connection.Exec(ctx, s.statements.formatProbe(timeoutMs)).Close()
		}
		if failure, isFromServer := errors.AsType[*pgconn.PgError](err); err != nil && (!isFromServer || failure.Code != queryCanceledCode) {
			return err
		}
		if data[generationKey] == nil {
			data[generationKey] = sessionGeneration
			return nil
		}
	}
	return errStandbysSkipped
}

// formatProbe returns a block, because a timeout does not interrupt the statement COMMIT. Its RESET leaves the timer running.
func (s *statements) formatProbe(timeoutMs int) string {
	body := fmt.Sprintf(`BEGIN RESET statement_timeout;
		WHILE clock_timestamp() < statement_timestamp() + interval '%d ms' LOOP %s; COMMIT; END LOOP; END`, timeoutMs, s.probe)
	return writeMarker + "DO E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(body) + "'"
}
