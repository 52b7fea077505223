package postgres

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
)

// commitLog remembers the acknowledged writes of one server. Each has incremented a barrier row in its transaction.
type commitLog struct {
	mutex sync.Mutex
	// counts is indexed by the negative shard number of the row.
	counts map[int64]int64
	loss   atomic.Pointer[error]
}

func (l *commitLog) addCommit(barrierShard, commitCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counts[barrierShard] = max(l.counts[barrierShard], commitCount)
}

// findLostCommits returns the decimal number of commits that the server of connection lacks, or "".
func (s *server) findLostCommits(ctx context.Context, connection *pgconn.PgConn) (string, error) {
	s.commits.mutex.Lock()
	counts, _ := json.Marshal(s.commits.counts) // Integers cannot fail.
	s.commits.mutex.Unlock()
	return queryValue(ctx, connection, s.statements.checkCommits, counts)
}

// GetLoss implements kv.LossDetector.
func (s *Store) GetLoss() error {
	for _, current := range s.servers {
		if loss := current.commits.loss.Load(); loss != nil {
			return *loss
		}
	}
	return nil
}
