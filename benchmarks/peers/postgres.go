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

// Each transaction is one statement, so READ COMMITTED gives a read one snapshot, and lets a write
// wait for row locks instead of failing. Sorted keys prevent deadlocks. The fill factor leaves room
// for updates that need no index entry.
const (
	createTableSQL = `CREATE TABLE items (key text COLLATE "C" PRIMARY KEY, value bytea) WITH (fillfactor = 70)`
	readSQL        = `SELECT key, value FROM items WHERE key = ANY($1)`
	readListSQL    = readSQL + ` UNION ALL SELECT key, value FROM items WHERE key > $2 AND key < $3`
	writeSQL       = `INSERT INTO items SELECT * FROM unnest($1::text[], $2::bytea[]) ON CONFLICT (key) DO UPDATE SET value = excluded.value`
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
	ports, err := chooseFreePorts(replicaCount)
	if err != nil {
		return err
	}
	if err := p.initializePrimary(options, password); err != nil {
		return err
	}
	startServer := func(index int) error {
		arguments := []string{"-D", formatDataDirectory(index), "-p", fmt.Sprint(ports[index])}
		for _, setting := range slices.Concat(postgresSettings, options.Settings) {
			arguments = append(arguments, "-c", setting)
		}
		return p.servers.startServer(filepath.Join(options.BinaryDirectory, "postgres"), arguments...)
	}
	if err := startServer(0); err != nil {
		return err
	}
	primary := fmt.Sprintf("host=127.0.0.1 port=%d user=postgres dbname=postgres sslmode=disable", ports[0])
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
func (s postgresStore) readRows(ctx context.Context, keys []string, listKey string) ([]row, error) {
	statement, arguments := readSQL, []any{keys}
	if listKey != "" {
		statement, arguments = readListSQL, []any{keys, listKey + memberSeparator, listKey + memberLimit}
	}
	rows, _ := s.readPool.Query(ctx, statement, arguments...) // AppendRows returns the error.
	return pgx.AppendRows(make([]row, 0, len(keys)), rows, func(source pgx.CollectableRow) (found row, err error) {
		err = source.Scan(&found.key, &found.value)
		return found, err
	})
}

func (s postgresStore) writeRows(ctx context.Context, rows []row, deletedKeys []string) (jubilee.Version, error) {
	keys, values := make([]string, len(rows)), make([][]byte, len(rows))
	for index := range rows {
		keys[index], values[index] = rows[index].key, rows[index].value
	}
	statement, arguments := writeSQL, []any{keys, values}
	if len(deletedKeys) > 0 {
		statement, arguments = writeDeleteSQL, []any{keys, values, deletedKeys}
	}
	connection, err := s.writePool.Acquire(ctx)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", jubilee.ErrNotCommitted, err)
	}
	defer connection.Release()
	// A deadline would close the connection, and reconnecting would add to an overload.
	_, err = connection.Exec(context.WithoutCancel(ctx), statement, arguments...)
	return 0, err
}
