package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

var errReplaced = errors.New("the session is not confirmed: another server has become the primary, or a wait for the synchronous standby was canceled")

// generationKey is the key of a session's *generation in the custom data of its connection.
const generationKey = "generation"

// generation is one period in which all results come from one run of one server.
// journal/bug-postgres-switchover-lost-commit.md has the safety argument.
type generation struct {
	// startTime is that of the postmaster, in seconds with six decimals.
	startTime string
}

// prepareSession ends with a write. It cannot commit on a primary whose synchronous standby has been promoted. A primary
// that has restarted shows commits that never reached that standby; it waits for them too, since the log is replicated in order.
func (s *server) prepareSession(ctx context.Context, connection *pgconn.PgConn) error {
	previous := s.generation.Load()
	if err := verifyReplicationProgress(ctx, connection); err != nil {
		return err
	}
	if err := connection.Exec(ctx, sessionSQL+"; "+timeoutSQL).Close(); err != nil {
		return err
	}
	if err := verifyQuery(ctx, connection, s.statements.checkSequence, []byte(s.quotedTable), []byte(strconv.Itoa(s.shardCount))); err != nil {
		return err
	}
	lostCount, err := s.findLostCommits(ctx, connection)
	if err != nil {
		return err
	}
	startTime, err := queryValue(ctx, connection, "SELECT extract(epoch FROM pg_postmaster_start_time())")
	if err != nil {
		return err
	}
	connection.CustomData()[generationKey] = previous
	reloadID, err := queryValue(ctx, connection, "SELECT "+reloadIDSQL)
	if err == nil { // A slow standby leaves time for only one commit.
		err = s.adoptReloadID(ctx, connection, reloadID)
	}
	if err != nil {
		return err
	}
	const reloadIDColumn = 2
	results, err := connection.Exec(ctx, s.statements.barrier).ReadAll()
	if err == nil {
		err = s.confirmStandbyWait(ctx, connection, string(results[0].Rows[0][reloadIDColumn]))
	}
	if err != nil {
		return err
	}
	if connection.CustomData()[generationKey] == nil {
		return errReplaced
	}
	if lostCount != "" { // Only now: a former primary that cannot commit lacks the commits of its successor.
		s.commits.loss.CompareAndSwap(nil, new(fmt.Errorf("%s lacks %s commits that it has acknowledged", s.name, lostCount)))
	}
	if startTime != previous.startTime && s.generation.CompareAndSwap(previous, &generation{startTime: startTime}) {
		s.pool.Reset()
	}
	current := s.generation.Load()
	if current.startTime != startTime {
		return errReplaced
	}
	connection.CustomData()[generationKey] = current
	return nil
}

// handleNotice invalidates a session whose commit has stopped waiting for the standby. The server reports success for it.
func handleNotice(connection *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.Routine == "SyncRepWaitForLSN" {
		delete(connection.CustomData(), generationKey)
	}
}

// sendBatch fails unless the session that executed batch is of the current generation afterwards. batch fills barrier.
func (s *server) sendBatch(ctx context.Context, batch *pgx.Batch, barrier *barrierResult) error {
	return s.describeError(s.pool.AcquireFunc(markConnectable(ctx), func(connection *pgxpool.Conn) error {
		err := connection.SendBatch(ctx, batch).Close()
		if err == nil {
			if err := s.confirmStandbyWait(ctx, connection.Conn().PgConn(), barrier.reloadID); err != nil {
				return errors.Join(err, connection.Conn().Close(ctx))
			}
		}
		if connection.Conn().PgConn().CustomData()[generationKey] != s.generation.Load() {
			return errors.Join(errReplaced, err, connection.Conn().Close(ctx))
		}
		return err
	}))
}

// orderHosts moves lastHost, which may be nil, to the front, so that a silent host before it delays no connection.
func (s *server) orderHosts(config *pgx.ConnConfig, lastHost *pgconn.FallbackConfig) {
	var preferred, others []*pgconn.FallbackConfig
	targets := listTargets(&config.Config)
	for _, target := range targets {
		if lastHost != nil && target.Host == lastHost.Host && target.Port == lastHost.Port {
			preferred = append(preferred, target)
		} else {
			others = append(others, target)
		}
	}
	targets = slices.Concat(preferred, others)
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = targets[0].Host, targets[0].Port, targets[0].TLSConfig, targets[1:]

	// pgx does not report the host of a connection, so it is found by its resolved address.
	lookUpHost, validateHost, addressesByHost := config.LookupFunc, config.ValidateConnect, map[string][]string{}
	config.LookupFunc = func(ctx context.Context, host string) (addresses []string, err error) {
		addresses, err = lookUpHost(ctx, host)
		addressesByHost[host] = append(addressesByHost[host], addresses...)
		return addresses, err
	}
	config.ValidateConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		if err := validateHost(ctx, connection); err != nil {
			return err
		}
		address, port, _ := net.SplitHostPort(connection.Conn().RemoteAddr().String()) // A Unix socket matches no target.
		for _, target := range targets {
			if strconv.Itoa(int(target.Port)) == port && slices.Contains(addressesByHost[target.Host], address) {
				s.lastHost.Store(target)
			}
		}
		return nil
	}
}
