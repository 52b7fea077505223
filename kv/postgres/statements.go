package postgres

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
)

const (
	// A page ends at maxPageEntries, or with the entry that reaches maxPageBytes.
	maxPageEntries = 4096
	maxPageBytes   = 4 << 20
	// writeMarker begins each statement that locks rows of the store, and each commit.
	writeMarker = "/* jubilee write */ "
)

// statements holds the SQL for one table.
type statements struct{ createTable, checkSequence, checkCommits, barrier, confirm, probe, read, scan, insert, update, remove string }

// newStatements takes versions from the table's sequence, so they do not repeat after a deletion.
// The fill factor leaves room for updates that need no index entry, and the TOAST target keeps
// ordinary records in their row, uncompressed.
func newStatements(quotedTable string) statements {
	expand := strings.NewReplacer("{table}", quotedTable,
		// The LIMIT removes nothing, but the planner estimates one row for it. So it looks up each write
		// in array order, which is the lock order, even if the table was tiny when it was last analyzed.
		"{writes}", `(SELECT * FROM unnest($1::integer[], $2::bytea[], $3::bigint[], $4::bytea[]) request (shard, key, version, value)
			LIMIT cardinality($1)) request`,
		"{commit_count}", "('x' || encode(stored.value, 'hex'))::bit(64)::bigint",
		"{condition}", "stored.shard = request.shard AND stored.key = request.key AND stored.version = request.version").Replace
	// Sessions use different rows, so that their commits do not queue for one lock. The value of a row counts its commits.
	newBarrier := func(condition string) string {
		return expand(writeMarker + `INSERT INTO {table} AS stored (shard, key, value) SELECT -1 - pg_backend_pid() % 1024, '', int8send(1) WHERE ` + condition +
			` ON CONFLICT (shard, key) DO UPDATE SET version = DEFAULT, value = int8send({commit_count} + 1) RETURNING shard, {commit_count}, ` + reloadIDSQL)
	}
	return statements{
		createTable: expand(`CREATE TABLE IF NOT EXISTS {table} (
			version bigint GENERATED ALWAYS AS IDENTITY (CACHE 256), shard integer, key bytea, value bytea NOT NULL, PRIMARY KEY (shard, key)
		) WITH (fillfactor = 70, toast_tuple_target = 8160)`),
		// The barrier rows and the leases, with the key 'l', have recent versions. The largest of all would need a scan.
		checkSequence: expand(`SELECT CASE WHEN NOT has_sequence_privilege(name, 'SELECT, USAGE') THEN NULL
			WHEN coalesce(pg_sequence_last_value(name::regclass), 0) < greatest((SELECT max(version) FROM {table} WHERE shard < 0),
				(SELECT max((SELECT version FROM {table} WHERE shard = number AND key = 'l')) FROM generate_series(0, $2::integer - 1) number))
			THEN format('sequence %s is below the stored versions, which would repeat; run SELECT setval(%L, max(version) + 1000000000) FROM %s', name, name, $1::text::regclass)
			END FROM pg_get_serial_sequence($1, 'version') name`),
		checkCommits: expand(`SELECT sum(missing_count) FROM (
			SELECT known.value::bigint - coalesce((SELECT {commit_count} FROM {table} stored WHERE shard = known.key::integer AND stored.key = ''), 0) AS missing_count
			FROM json_each_text($1) known) counts WHERE missing_count > 0`),
		barrier: newBarrier("true"),
		// It fails on a read-only server even if it writes no row.
		confirm: newBarrier("current_setting('synchronous_standby_names') <> ''"),
		// It leaves the count of commits alone, which reveals a loss.
		probe: expand(`INSERT INTO {table} (shard, key, value) VALUES (-1 - pg_backend_pid() % 1024, '', int8send(0))
			ON CONFLICT (shard, key) DO UPDATE SET version = DEFAULT`),
		// OFFSET 0 keeps the subquery a lookup by primary key, whatever the statistics say.
		read: expand(`SELECT request.position, found.version, found.value
			FROM unnest($1::integer[], $2::bytea[]) WITH ORDINALITY request (shard, key, position),
			LATERAL (SELECT version, value FROM {table} WHERE shard = request.shard AND key = request.key OFFSET 0) found`),
		scan: expand(`SELECT key, version, value FROM (
			SELECT key, version, value, sum(length(value)) OVER (ORDER BY key ROWS UNBOUNDED PRECEDING) - length(value) AS preceding_bytes
			FROM {table} WHERE shard = $1 AND key >= $2 AND key < $3 ORDER BY key LIMIT $4) page WHERE preceding_bytes < $5 ORDER BY key`),
		insert: expand(writeMarker + `INSERT INTO {table} AS stored (shard, key, value) SELECT shard, key, value FROM {writes} ON CONFLICT (shard, key) DO NOTHING
			RETURNING stored.shard, stored.key, stored.version`),
		update: expand(writeMarker + `UPDATE {table} stored SET value = request.value, version = DEFAULT FROM {writes} WHERE {condition}
			RETURNING stored.shard, stored.key, stored.version`),
		remove: expand(writeMarker + `DELETE FROM {table} stored USING {writes} WHERE {condition} RETURNING stored.shard, stored.key, 0::bigint`),
	}
}

// Execute implements adapter.Server with one round trip. Under READ COMMITTED each statement sees
// every commit before it, and a write that waited for a row lock evaluates its condition again.
func (s *server) Execute(ctx context.Context, operations, finalGets []adapter.Operation) ([]kv.Result, error) {
	operations = slices.Concat(operations, finalGets)
	results := make([]kv.Result, len(operations))
	var reads, writes, finalReads []int
	for index, operation := range operations {
		switch {
		case operation.Kind == kv.CompareAndSwap || operation.Kind == kv.CompareAndDelete && operation.ExpectedVersion != 0:
			writes = append(writes, index)
		case len(writes) > 0 && index >= len(operations)-len(finalGets):
			finalReads = append(finalReads, index)
		default:
			reads = append(reads, index)
		}
	}
	batch := beginTransaction(ctx)
	var barrier barrierResult
	if len(reads) > 0 {
		// A GetRelaxed too must not return a write whose wait for the standby was canceled. The commit replicates it.
		s.queueReads(batch, operations, reads, results)
	}
	hasWrites := len(writes) > 0
	if hasWrites {
		// With one lock order, the batches of different agents cannot deadlock.
		slices.SortFunc(writes, func(a, b int) int { return compareKeys(operations[a], operations[b].Shard, operations[b].Key) })
		for len(writes) > 0 {
			count := s.countSameStatement(operations, writes)
			s.queueWrites(batch, operations, writes[:count], results)
			writes = writes[count:]
		}
		barrier.queueCommit(batch, s.statements.barrier)
		if len(finalReads) > 0 { // They can see unreplicated commits: see journal/bug-postgres-read-after-write-not-durable.md.
			s.queueReads(batch, operations, finalReads, results)
		}
	} else {
		barrier.queueCommit(batch, s.statements.confirm)
	}
	if err := s.sendBatch(ctx, batch, &barrier); err != nil {
		return nil, err
	}
	if hasWrites {
		s.commits.addCommit(barrier.shard, barrier.commitCount)
	}
	return results, nil
}

func beginTransaction(ctx context.Context) *pgx.Batch {
	batch := &pgx.Batch{}
	batch.Queue("BEGIN")
	extendTransactionTimeout(ctx, batch)
	return batch
}

// barrierResult is the row that the statement barrier or confirm has returned, if any.
type barrierResult struct {
	shard, commitCount int64
	reloadID           string
}

// queueCommit ends a transaction with statement, so that it commits only on a server that is still the primary: one that is
// writable, and whose synchronous standbys acknowledge it. A replaced primary would still answer reads and mismatches.
func (r *barrierResult) queueCommit(batch *pgx.Batch, statement string) {
	batch.Queue(statement).Query(func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, []any{&r.shard, &r.commitCount, &r.reloadID}, func() error { return nil })
		return err
	})
	batch.Queue(writeMarker + "COMMIT")
}

// extendTransactionTimeout gives a large call the longer timeout of its ctx. Only the value 0 stops a running timer.
func extendTransactionTimeout(ctx context.Context, batch *pgx.Batch) {
	deadline, _ := ctx.Deadline()
	if timeout := time.Until(deadline); timeout > callTimeout+time.Second {
		for _, milliseconds := range []int64{0, timeout.Milliseconds()} {
			batch.Queue("SELECT set_config(name, $1, true) FROM pg_settings WHERE name = 'transaction_timeout'", strconv.FormatInt(milliseconds, 10))
		}
	}
}

func compareKeys(operation adapter.Operation, shard int, key string) int {
	return cmp.Or(cmp.Compare(operation.Shard, shard), strings.Compare(operation.Key, key))
}

func (s *server) selectStatement(write adapter.Operation) string {
	switch {
	case write.Kind == kv.CompareAndDelete:
		return s.statements.remove
	case write.ExpectedVersion == 0:
		return s.statements.insert
	}
	return s.statements.update
}

// countSameStatement returns the number of leading indexes whose writes have one statement and distinct keys.
func (s *server) countSameStatement(operations []adapter.Operation, indexes []int) (count int) {
	for count = 1; count < len(indexes); count++ {
		previous, next := operations[indexes[count-1]], operations[indexes[count]]
		if s.selectStatement(previous) != s.selectStatement(next) || compareKeys(previous, next.Shard, next.Key) == 0 {
			break
		}
	}
	return count
}

// queueWrites queues one statement for the sorted writes at indexes. It returns the rows that matched.
func (s *server) queueWrites(batch *pgx.Batch, operations []adapter.Operation, indexes []int, results []kv.Result) {
	shards, keys, versions, values := make([]int32, len(indexes)), make([][]byte, len(indexes)), make([]int64, len(indexes)), make([][]byte, len(indexes))
	for offset, index := range indexes {
		write := &operations[index]
		shards[offset], keys[offset], versions[offset], values[offset] = int32(write.Shard), []byte(write.Key), int64(write.ExpectedVersion), write.Value
		if write.Value == nil {
			values[offset] = []byte{} // nil would be NULL.
		}
		results[index].Mismatch = true
	}
	batch.Queue(s.selectStatement(operations[indexes[0]]), shards, keys, versions, values).Query(func(rows pgx.Rows) error {
		var shard int32
		var key []byte
		var version int64
		_, err := pgx.ForEachRow(rows, []any{&shard, &key, &version}, func() error {
			offset, _ := slices.BinarySearchFunc(indexes, string(key), func(index int, key string) int { return compareKeys(operations[index], int(shard), key) })
			results[indexes[offset]] = kv.Result{Version: kv.Version(version)}
			return nil
		})
		return err
	})
}

// queueReads reads the keys of the operations at indexes. A deletion among them expects an absent key.
func (s *server) queueReads(batch *pgx.Batch, operations []adapter.Operation, indexes []int, results []kv.Result) {
	shards, keys := make([]int32, len(indexes)), make([][]byte, len(indexes))
	for offset, index := range indexes {
		shards[offset], keys[offset] = int32(operations[index].Shard), []byte(operations[index].Key)
	}
	batch.Queue(s.statements.read, shards, keys).Query(func(rows pgx.Rows) error {
		var position, version int64
		var value []byte
		_, err := pgx.ForEachRow(rows, []any{&position, &version, &value}, func() error {
			index := indexes[position-1]
			if results[index] = (kv.Result{Value: value, Version: kv.Version(version)}); operations[index].IsWrite() {
				results[index] = kv.Result{Mismatch: true}
			}
			return nil
		})
		return err
	})
}

// endOfKeys is above every key.
var endOfKeys = strings.Repeat("\xff", kv.MaxKeyBytes+1)

// Scan implements adapter.Server for a relaxed scan. Store.Scan confirms the others.
func (s *server) Scan(ctx context.Context, shard int, request kv.ScanRequest) (page kv.ScanResult, err error) {
	limit, pageBytes := min(request.Limit, maxPageEntries), 0
	batch := beginTransaction(ctx)
	batch.Queue(s.statements.scan, shard, append([]byte{}, request.Start...), []byte(cmp.Or(request.End, endOfKeys)), limit, maxPageBytes).Query(func(rows pgx.Rows) error {
		var key, value []byte
		var version int64
		_, err := pgx.ForEachRow(rows, []any{&key, &version, &value}, func() error {
			page.Entries, pageBytes = append(page.Entries, kv.Entry{Key: string(key), Value: value, Version: kv.Version(version)}), pageBytes+len(value)
			return nil
		})
		return err
	})
	batch.Queue(writeMarker + "COMMIT")
	err = s.sendBatch(ctx, batch, &barrierResult{})
	page.HasMore = len(page.Entries) == limit || pageBytes >= maxPageBytes
	return page, err
}
