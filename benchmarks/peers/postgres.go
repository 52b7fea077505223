package peers

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/freeport"
)

// nobodyID is the user and group that run PostgreSQL if the caller is root, which it refuses.
const nobodyID = 65534

// postgresSettings applies to all three servers; journal/peers.md has the measurements.
var postgresSettings = []string{
	"listen_addresses=127.0.0.1", "unix_socket_directories=", "max_connections=600",
	"fsync=on", "synchronous_commit=on", "synchronous_standby_names=ANY 1 (*)", "hot_standby=off",
	"shared_buffers=2GB", "wal_buffers=64MB", "max_wal_size=16GB", "checkpoint_timeout=30min", "wal_keep_size=16GB",
	// Every statement is planned once, as an index scan, although the table is empty at that time.
	"plan_cache_mode=force_generic_plan", "enable_seqscan=off", "enable_bitmapscan=off", "jit=off",
	"max_parallel_workers_per_gather=0", "track_activities=off", "update_process_title=off",
}

// Each transaction but an update is one statement, so READ COMMITTED gives a read one snapshot, and lets a write
// wait for row locks instead of failing. Sorted keys prevent deadlocks. The fill factor leaves room
// for updates that need no index entry.
const (
	createTableSQL = `CREATE TABLE items (key text COLLATE "C" PRIMARY KEY, value bytea) WITH (fillfactor = 70)`
	readSQL        = `SELECT key, value FROM items WHERE key = ANY($1)`
	readListSQL    = readSQL + ` UNION ALL SELECT member.* FROM unnest($2::text[]) list,
		LATERAL (SELECT key, value FROM items WHERE key > list || $3 AND key < list || $4 OFFSET 0) member`
	writeSQL   = `INSERT INTO items SELECT * FROM unnest($1::text[], $2::bytea[]) ON CONFLICT (key) DO UPDATE SET value = excluded.value`
	writeIfSQL = `INSERT INTO items SELECT * FROM unnest($1::text[], $2::bytea[]) WHERE EXISTS (SELECT FROM items WHERE key = $3)
		ON CONFLICT (key) DO UPDATE SET value = excluded.value`
	lockSQL        = readSQL + ` ORDER BY key FOR UPDATE`
	writeDeleteSQL = `WITH deleted AS (DELETE FROM items WHERE key = ANY($3)) ` + writeSQL
)

// PostgresOptions configures StartPostgres. A zero count selects its default.
type PostgresOptions struct {
	// BinaryDirectory has initdb, pg_basebackup and postgres.
	BinaryDirectory string
	// Directory is an empty directory for the data. If the caller is root, the user nobody must be
	// able to reach both directories.
	Directory string
	// The pools are separate, so that no read queues behind writes that wait for a lock. Defaults: 32 and 200.
	ReadConnectionCount, WriteConnectionCount int
	// Settings have the form name=value, and override the defaults.
	Settings []string
}

type postgresStore struct{ readPool, writePool *pgxpool.Pool }

// StartPostgres starts a primary and two standbys. A commit returns once the primary and one standby have synced it.
func StartPostgres(ctx context.Context, options PostgresOptions) (*Peer, error) {
	password := rand.Text()
	p := &Peer{servers: serverGroup{directory: options.Directory, stopSignal: syscall.SIGQUIT, variables: []string{"PGPASSWORD=" + password}}}
	if err := p.startPostgres(ctx, &options, password); err != nil {
		return nil, errors.Join(fmt.Errorf("start PostgreSQL: %w", err), p.Close())
	}
	return p, nil
}

func (p *Peer) startPostgres(ctx context.Context, options *PostgresOptions, password string) error {
	basePort, err := freeport.Reserve(ctx, replicaCount)
	if err != nil {
		return err
	}
	if err := p.initializePrimary(options, password); err != nil {
		return err
	}
	startServer := func(index int) error {
		arguments := []string{"-D", formatDataDirectory(index), "-p", fmt.Sprint(basePort + index)}
		for _, setting := range slices.Concat(postgresSettings, options.Settings) {
			arguments = append(arguments, "-c", setting)
		}
		return p.servers.startServer(filepath.Join(options.BinaryDirectory, "postgres"), arguments...)
	}
	if err := startServer(0); err != nil {
		return err
	}
	primary := fmt.Sprintf("host=127.0.0.1 port=%d user=postgres dbname=postgres sslmode=disable", basePort)
	var connection *pgx.Conn
	if err := p.servers.waitUntilReady(ctx, func(ctx context.Context) (err error) {
		connection, err = pgx.Connect(ctx, primary+" password="+password)
		return err
	}); err != nil {
		return err
	}
	defer connection.Close(ctx)
	p.Version = connection.PgConn().ParameterStatus("server_version")
	for index := 1; index < replicaCount; index++ {
		if err := p.servers.runTool(filepath.Join(options.BinaryDirectory, "pg_basebackup"),
			"--dbname", primary, "--pgdata", formatDataDirectory(index), "--write-recovery-conf", "--checkpoint=fast", "--no-sync"); err != nil {
			return err
		}
		if err := startServer(index); err != nil {
			return err
		}
	}
	if err := p.servers.waitUntilReady(ctx, func(ctx context.Context) error { return checkQuorum(ctx, connection) }); err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, createTableSQL); err != nil {
		return err
	}
	p.URL = fmt.Sprintf("postgres://postgres:%s@127.0.0.1:%d/postgres?sslmode=disable", password, basePort)
	return p.openPools(ctx, options, primary+" password="+password)
}

func formatDataDirectory(index int) string { return fmt.Sprintf("replica-%d", index) }

func (p *Peer) initializePrimary(options *PostgresOptions, password string) error {
	passwordPath := filepath.Join(options.Directory, "password")
	if err := os.WriteFile(passwordPath, []byte(password), 0o600); err != nil {
		return err
	}
	if os.Geteuid() == 0 {
		p.servers.credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		if err := errors.Join(os.Chown(options.Directory, nobodyID, nobodyID), os.Chown(passwordPath, nobodyID, nobodyID)); err != nil {
			return err
		}
	}
	return p.servers.runTool(filepath.Join(options.BinaryDirectory, "initdb"), "--pgdata", formatDataDirectory(0),
		"--username=postgres", "--auth=scram-sha-256", "--pwfile=password", "--locale=C", "--encoding=UTF8", "--no-sync")
}

func checkQuorum(ctx context.Context, connection *pgx.Conn) error {
	var standbyCount int
	err := connection.QueryRow(ctx, `SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'`).Scan(&standbyCount)
	if err == nil && standbyCount != replicaCount-1 {
		return fmt.Errorf("%d of %d standbys are in the quorum", standbyCount, replicaCount-1)
	}
	return err
}

func (p *Peer) openPools(ctx context.Context, options *PostgresOptions, connectionString string) error {
	openPool := func(size int) (*pgxpool.Pool, error) {
		return pgxpool.New(ctx, fmt.Sprintf("%s pool_min_conns=%d pool_max_conns=%d", connectionString, size, size))
	}
	readPool, err := openPool(cmp.Or(options.ReadConnectionCount, 32))
	if err != nil {
		return err
	}
	writePool, err := openPool(cmp.Or(options.WriteConnectionCount, 200))
	if err != nil {
		readPool.Close()
		return err
	}
	p.store = postgresStore{readPool, writePool}
	p.closeClient = func() {
		readPool.Close()
		writePool.Close()
	}
	return nil
}

// readRows, like writeRows, relies on pgx to prepare each statement once per connection.
func (s postgresStore) readRows(ctx context.Context, keys, listKeys []string) ([]row, error) {
	statement, arguments := readSQL, []any{keys}
	if len(listKeys) > 0 {
		statement, arguments = readListSQL, []any{keys, listKeys, memberSeparator, memberLimit}
	}
	rows, _ := s.readPool.Query(ctx, statement, arguments...) // collectRows returns the error.
	return collectRows(rows, len(keys))
}

func collectRows(rows pgx.Rows, expectedCount int) ([]row, error) {
	return pgx.AppendRows(make([]row, 0, expectedCount), rows, func(source pgx.CollectableRow) (found row, err error) {
		err = source.Scan(&found.key, &found.value)
		return found, err
	})
}

// listColumns returns the first two arguments of each statement that writes.
func listColumns(rows []row) []any {
	values := make([][]byte, len(rows))
	for index := range rows {
		values[index] = rows[index].value
	}
	return []any{listRowKeys(rows), values}
}

// useWriter runs write with no deadline, which would close the connection; reconnecting would add to an overload.
func (s postgresStore) useWriter(ctx context.Context, write func(context.Context, *pgxpool.Conn) error) error {
	connection, err := s.writePool.Acquire(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", jubilee.ErrNotCommitted, err)
	}
	defer connection.Release()
	return write(context.WithoutCancel(ctx), connection)
}

func (s postgresStore) writeRows(ctx context.Context, rows []row, deletedKeys []string) (jubilee.Version, error) {
	statement, arguments := writeSQL, listColumns(rows)
	if len(deletedKeys) > 0 {
		statement, arguments = writeDeleteSQL, append(arguments, deletedKeys)
	}
	return 0, s.useWriter(ctx, func(ctx context.Context, connection *pgxpool.Conn) error {
		_, err := connection.Exec(ctx, statement, arguments...)
		return err
	})
}

// writeRowsIfExists evaluates the condition on the statement's snapshot. A lock on its row could deadlock.
func (s postgresStore) writeRowsIfExists(ctx context.Context, rows []row, requiredKey string) (jubilee.Version, error) {
	return 0, s.useWriter(ctx, func(ctx context.Context, connection *pgxpool.Conn) error {
		tag, err := connection.Exec(ctx, writeIfSQL, append(listColumns(rows), requiredKey)...)
		if err == nil && tag.RowsAffected() == 0 {
			return errFalseCondition
		}
		return err
	})
}

// updateRows takes two round trips, as an application that computes the new values does.
func (s postgresStore) updateRows(ctx context.Context, readKeys []string, rows []row) (previous []row, _ jubilee.Version, err error) {
	err = s.useWriter(ctx, func(ctx context.Context, connection *pgxpool.Conn) error {
		var read, write pgx.Batch
		read.Queue("BEGIN")
		read.Queue(lockSQL, readKeys).Query(func(found pgx.Rows) (err error) {
			previous, err = collectRows(found, len(rows))
			return err
		})
		if err := connection.SendBatch(ctx, &read).Close(); err != nil {
			return fmt.Errorf("%w: %w", jubilee.ErrNotCommitted, err)
		}
		write.Queue(writeSQL, listColumns(rows)...)
		write.Queue("COMMIT")
		return connection.SendBatch(ctx, &write).Close()
	})
	return previous, 0, err
}
