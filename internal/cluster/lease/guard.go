package lease

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// errDiverged ends the service of a process for good. journal/bug-outside-store-rollback-undetected.md has the argument.
var errDiverged = errors.New("the store has lost acknowledged writes, or the agents use different copies of it")

// position is a point in the history of one lease. In one history, Term and WriteCount never decrease, and a Term has one Incarnation.
type position struct{ Term, Incarnation, WriteCount uint64 }

// shardHistory is what this process knows of one lease.
type shardHistory struct {
	mutex sync.Mutex
	// observed is from this process's own results, if isObserved is set. floor includes those of other agent nodes.
	observed, floor position
	isObserved      bool
}

// GuardedStore is the store of an agent node's agents. An agent reads the shard record before it serves and
// before each reply. Such a batch fails unless the store has the shard, and continues the history that is known.
type GuardedStore struct {
	store     kv.Store
	cluster   *topology.Config
	logger    *slog.Logger
	histories []shardHistory // By shard.
	haltCause atomic.Pointer[error]
}

// NewGuardedStore returns a GuardedStore that knows no history yet.
func NewGuardedStore(store kv.Store, cluster *topology.Config, logger *slog.Logger) *GuardedStore {
	return &GuardedStore{store: store, cluster: cluster, logger: logger, histories: make([]shardHistory, cluster.ShardCount)}
}

func (g *GuardedStore) haltService(evidence error) {
	cause := fmt.Errorf("%w (%w); to serve what it holds now, stop all agents, and then start them", errDiverged, evidence)
	if g.haltCause.CompareAndSwap(nil, &cause) {
		g.logger.Error("this node serves no shard", "error", cause)
	}
}

// getHaltCause returns nil until a divergence is known.
func (g *GuardedStore) getHaltCause() error {
	if detector, isDetector := g.store.(kv.LossDetector); isDetector && g.haltCause.Load() == nil {
		if evidence := detector.GetLoss(); evidence != nil {
			g.haltService(evidence)
		}
	}
	if cause := g.haltCause.Load(); cause != nil {
		return *cause
	}
	return nil
}

func (g *GuardedStore) getPositions(shard int) (observed, floor position) {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	return history.observed, history.floor
}

// mergePosition advances known to other.
func (g *GuardedStore) mergePosition(shard int, known *position, other position) {
	if other.Term > known.Term {
		known.Term, known.Incarnation = other.Term, other.Incarnation
	} else if other.Term == known.Term && other.Incarnation != known.Incarnation {
		g.haltService(fmt.Errorf("two processes have acquired term %d of the lease of shard %d", other.Term, shard))
	}
	known.WriteCount = max(known.WriteCount, other.WriteCount)
}

// raiseFloor records what another agent node has observed.
func (g *GuardedStore) raiseFloor(shard int, reported position) {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	g.mergePosition(shard, &history.floor, reported)
}

// verifyRecord checks the result of a linearizable operation that began after floor was known.
func (g *GuardedStore) verifyRecord(shard int, floor position, current leaseRecord) error {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if current.Term < floor.Term || current.WriteCount < floor.WriteCount {
		g.haltService(fmt.Errorf("the lease of shard %d has term %d and write count %d, but had %d and %d", shard, current.Term, current.WriteCount, floor.Term, floor.WriteCount))
	} else if current.IsHalted && history.isObserved && current.WriteCount > history.observed.WriteCount {
		g.haltService(fmt.Errorf("another running agent node has marked the lease of shard %d", shard))
	}
	reached := position{current.Term, current.Incarnation, current.WriteCount}
	g.mergePosition(shard, &history.floor, reached)
	if err := g.getHaltCause(); err != nil {
		return err
	}
	g.mergePosition(shard, &history.observed, reached)
	history.isObserved = true
	return nil
}

// Submit implements kv.Store.
func (g *GuardedStore) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	if err := g.getHaltCause(); err != nil {
		done(nil, fmt.Errorf("%w: %w", kv.ErrUnavailable, err))
		return
	}
	last := len(batch.Operations) - 1
	if last < 0 || batch.Operations[last].Kind != kv.Get || batch.Operations[last].Key != record.ShardKey {
		g.store.Submit(shard, batch, done)
		return
	}
	_, floor := g.getPositions(shard)
	batch.Operations = slices.Concat([]kv.Operation{{Kind: kv.Get, Key: storeKey}}, batch.Operations)
	g.store.Submit(shard, batch, func(results []kv.Result, err error) {
		if err != nil {
			done(nil, err)
		} else if err := g.verifyResults(shard, floor, results[0], results[len(results)-1]); err != nil {
			done(nil, fmt.Errorf("%w: %w", kv.ErrUnavailable, err))
		} else {
			done(results[1:], nil)
		}
	})
}

func (g *GuardedStore) verifyResults(shard int, floor position, leaseResult, shardResult kv.Result) error {
	if shardResult.Version == 0 {
		return newMissingShardError(shard)
	}
	current, err := decodeRecord(g.cluster, shard, leaseResult)
	if err != nil {
		return err
	}
	return g.verifyRecord(shard, floor, current)
}

// Scan implements kv.Store.
func (g *GuardedStore) Scan(shard int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	g.store.Scan(shard, request, done)
}
