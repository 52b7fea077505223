package lease

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// position is a point in the history of one lease. In one history, Term and the counts never decrease, and a Term has one Incarnation.
type position struct {
	Term, Incarnation, WriteCount, HistoryID uint64
	RankWriteCounts                          rankWriteCounts
}

// shardHistory is what this process knows of one lease.
type shardHistory struct {
	mutex sync.Mutex
	// observed is from this process's own results, if isObserved is set. floor includes those of other agent nodes.
	observed, floor position
	isObserved      bool
	// saved is the floor of an earlier process.
	saved    savedShard
	counters []*batchCounter
	// uncountedBatches holds the completions of the batches that wait for an idle counter.
	uncountedBatches []func(error)
	held             atomic.Pointer[HeldTerm]
	// hasPollFailed describes the last poll of the Candidate.
	hasPollFailed atomic.Bool
	// peerCounts holds the counts of the other candidates, and coveredCounts the arguments of markCountsCovered.
	peerCounts, coveredCounts countsByID
}

// HeldTerm describes the last write of a lease by this process. Clients compare those of successive holders.
type HeldTerm struct {
	HistoryID, Term, Incarnation uint64
	// FirstWriteCount is that of the acquisition.
	FirstWriteCount, WriteCount uint64
}

// GetHeldTerm returns zero until this process has acquired the lease of shard.
func (g *GuardedStore) GetHeldTerm(shard int) HeldTerm {
	if held := g.histories[shard].held.Load(); held != nil {
		return *held
	}
	return HeldTerm{}
}

// GuardedStore is the store of an agent node's agents. An agent reads the shard record before it serves and
// before each reply. Such a batch fails unless the store has the shard, and continues the history that is known.
// Other batches, and scans, fail if the shard is missing.
type GuardedStore struct {
	// VersionGate exchanges its state with the lease records. It may be replaced before the first use.
	VersionGate *version.Gate

	store            kv.Store
	cluster          *topology.Config
	logger           *slog.Logger
	histories        []shardHistory                  // By shard.
	failures         []atomic.Pointer[failureSeries] // By shard.
	haltCause        atomic.Pointer[error]
	stateFile        *StateFile                  // May be nil.
	peers            *Peers                      // May be nil.
	slowRenewalTimes []atomic.Pointer[time.Time] // By server.
	// acceptanceNumber changes only at the start and during a halt, under acceptanceMutex.
	acceptanceNumber atomic.Uint64
	acceptanceMutex  sync.Mutex
}

// getSlowRenewalTime returns the last time at which a renewal of any lease on the server of shard exceeded slowRenewalLatency, or nil.
func (g *GuardedStore) getSlowRenewalTime(shard int) *atomic.Pointer[time.Time] {
	//mutation:lease.slowServer replace shard%len(g.slowRenewalTimes) => 0
	return &g.slowRenewalTimes[shard%len(g.slowRenewalTimes)]
}

// NewGuardedStore returns a GuardedStore that knows no history yet.
func NewGuardedStore(store kv.Store, cluster *topology.Config, logger *slog.Logger) *GuardedStore {
	serverCount := 1
	if cluster.Store != nil {
		serverCount = max(len(cluster.Store.Servers), 1)
	}
	return &GuardedStore{
		VersionGate: &version.Gate{},
		store:       store, cluster: cluster, logger: logger, slowRenewalTimes: make([]atomic.Pointer[time.Time], serverCount),
		histories: make([]shardHistory, cluster.ShardCount), failures: make([]atomic.Pointer[failureSeries], cluster.ShardCount),
	}
}

func (g *GuardedStore) getPositions(shard int) (observed, floor position) {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	return history.observed, history.floor
}

// getStateToSave returns the floor, unless that would replace a saved position which no record has been compared with.
func (g *GuardedStore) getStateToSave(shard int) savedShard {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	state, saved := savedShard{position: history.floor}, history.saved
	state.PeerCounts = history.getUncoveredCounts()
	if history.isObserved {
		for _, counter := range history.counters {
			state.BatchCounts = append(state.BatchCounts, counter.count)
		}
	}
	switch {
	case history.isObserved, saved.Term == 0:
	case state.Incarnation == saved.Incarnation && state.WriteCount >= saved.WriteCount:
		state.BatchCounts = saved.BatchCounts
		state.PeerCounts = state.PeerCounts.mergeCounts(saved.PeerCounts)
	default:
		saved.PeerCounts = state.PeerCounts.mergeCounts(saved.PeerCounts)
		state = saved
	}
	state.HistoryID = max(state.HistoryID, saved.HistoryID, getFirstHistoryID(g.acceptanceNumber.Load()))
	return state
}

// awaitSync waits until the StateFile has the halt and the acceptance number, its sync fails, or ctx ends.
func (g *GuardedStore) awaitSync(ctx context.Context) {
	if g.stateFile != nil {
		ctx, cancel := context.WithCancel(ctx)
		g.stateFile.syncShard(numberShard, func(error) { cancel() })
		<-ctx.Done()
	}
}

// mergePosition advances known to other.
func (g *GuardedStore) mergePosition(shard int, known *position, other position) {
	if other.Term > known.Term {
		known.Term, known.Incarnation = other.Term, other.Incarnation
	} else if other.Term == known.Term && other.Incarnation != known.Incarnation {
		g.haltService(newDuplicateTermError(shard, other.Term))
	}
	known.WriteCount, known.HistoryID = max(known.WriteCount, other.WriteCount), max(known.HistoryID, other.HistoryID)
	for rank, count := range other.RankWriteCounts {
		known.RankWriteCounts[rank] = max(known.RankWriteCounts[rank], count)
	}
}

// verifyEndedTerm halts if current shows that the term of known had another process, or ended before known.
func (g *GuardedStore) verifyEndedTerm(shard int, known position, current *leaseRecord) {
	if known.Term >= current.Term || current.Term-known.Term > endedTermCount {
		return
	}
	switch ended := current.EndedTerms[current.Term-1-known.Term]; {
	case ended == endedTerm{}:
	case ended.Incarnation != uint32(known.Incarnation):
		g.haltService(newDuplicateTermError(shard, known.Term))
	case ended.WriteCount < known.WriteCount:
		g.haltService(fmt.Errorf("term %d of the lease of shard %d ended at write count %d, but had reached %d", known.Term, shard, ended.WriteCount, known.WriteCount))
	}
}

func newDuplicateTermError(shard int, term uint64) error {
	return fmt.Errorf("two processes have acquired term %d of the lease of shard %d", term, shard)
}

// raiseFloor records what another agent node has observed.
func (g *GuardedStore) raiseFloor(shard int, reported position) {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	g.mergePosition(shard, &history.floor, reported)
}

// verifyHistory is verifyRecord, after the checks that read other keys.
func (g *GuardedStore) verifyHistory(ctx context.Context, shard int, floor position, current leaseRecord) error {
	history := &g.histories[shard]
	history.mutex.Lock()
	known := savedShard{position: history.observed}
	if !history.isObserved {
		//mutation:lease.verifySaved after known.PeerCounts = nil
		known = history.saved
	}
	history.mutex.Unlock()
	ctx, cancel := renewTimeout(ctx)
	defer cancel()
	if err := g.verifyArchivedTerm(ctx, shard, known.position, &current); err != nil {
		return err
	}
	if err := g.loadSavedCounters(ctx, shard, known.BatchCounts); err != nil {
		return err
	}
	if err := g.verifyPeerCounts(ctx, shard, known.PeerCounts); err != nil {
		return err
	}
	g.addPeerCounts(shard, known.PeerCounts)
	return g.verifyRecord(shard, floor, current, true)
}

// verifyRecord checks the result of a linearizable operation that began after floor was known.
func (g *GuardedStore) verifyRecord(shard int, floor position, current leaseRecord, hasVerifiedArchive bool) error {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if isArchived(history.observed, &current) && !hasVerifiedArchive {
		return fmt.Errorf("the lease of shard %d has advanced from term %d to %d", shard, history.observed.Term, current.Term)
	}
	reached := position{current.Term, current.Incarnation, current.WriteCount, current.HistoryID, current.RankWriteCounts}
	saved := history.saved.position
	g.mergePosition(shard, &floor, saved)
	g.mergePosition(shard, &saved, reached) // Compares the incarnations.
	g.verifyEndedTerm(shard, history.saved.position, &current)
	if current.Term < floor.Term || current.WriteCount < floor.WriteCount {
		g.haltService(fmt.Errorf("the lease of shard %d has term %d and write count %d, but had %d and %d", shard, current.Term, current.WriteCount, floor.Term, floor.WriteCount))
	}
	for rank, count := range current.RankWriteCounts {
		if count < floor.RankWriteCounts[rank] {
			g.haltService(fmt.Errorf("the lease of shard %d has %d writes by its candidate of rank %d, but had %d", shard, count, rank, floor.RankWriteCounts[rank]))
		}
	}
	g.verifyEndedTerm(shard, floor, &current)
	g.verifyEndedTerm(shard, history.observed, &current) // A report may have replaced its term in floor.
	g.verifyAcceptance(shard, &current)
	nextFloor := history.floor
	g.mergePosition(shard, &nextFloor, reached)
	if err := g.getHaltCause(); err != nil {
		return err
	}
	history.floor = nextFloor
	g.mergePosition(shard, &history.observed, reached)
	history.isObserved = true
	return nil
}

// handleMissingShard halts if the store has had shard before: nothing would show that all of its keys have returned.
func (g *GuardedStore) handleMissingShard(shard int, cause error) error {
	if _, floor := g.getPositions(shard); floor.Term > 0 {
		g.haltService(cause)
	}
	return cause
}

// Submit implements kv.Store. It adds a read of the lease, which for a load is as relaxed as the load.
func (g *GuardedStore) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	if err := cmp.Or(g.getHaltCause(), g.stateFile.getFailure()); err != nil {
		done(nil, markUnavailable(err))
		return
	}
	last, leaseRead := len(batch.Operations)-1, kv.Operation{Kind: kv.GetRelaxed, Key: storeKey}
	isCheck := last >= 0 && batch.Operations[last].Kind == kv.Get && batch.Operations[last].Key == record.ShardKey
	if isCheck {
		leaseRead.Kind = kv.Get
	}
	_, floor := g.getPositions(shard)
	batch.Operations = slices.Concat([]kv.Operation{leaseRead}, batch.Operations)
	g.submitAndCount(shard, batch, func(results []kv.Result, err error) {
		if err == nil {
			err = markUnavailable(g.verifyResults(shard, floor, results, isCheck))
		}
		if err != nil {
			g.recordFailure(shard, err)
			done(nil, err)
		} else {
			done(results[1:], nil)
		}
	})
}

func markUnavailable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", kv.ErrUnavailable, err)
}

func (g *GuardedStore) verifyResults(shard int, floor position, results []kv.Result, isCheck bool) error {
	current, err := decodeRecord(g.cluster, shard, results[0])
	switch {
	case err != nil:
		return g.handleMissingShard(shard, err)
	case !isCheck:
		return nil
	case results[len(results)-1].Version == 0:
		return g.handleMissingShard(shard, newMissingShardError(shard))
	}
	return g.verifyRecord(shard, floor, current, false)
}

// Scan implements kv.Store. A missing shard gives an empty page too, so relaxed requests verify such a page.
// The page of a relaxed scan is not verified: agents use those only to find garbage.
func (g *GuardedStore) Scan(shard int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	g.store.Scan(shard, request, func(page kv.ScanResult, err error) {
		if err != nil || len(page.Entries) > 0 || request.IsRelaxed {
			done(page, err)
			return
		}
		g.findNextKey(shard, request.Start, func(next kv.ScanResult, err error) {
			if err == nil && len(next.Entries) > 0 && (request.End == "" || next.Entries[0].Key < request.End) {
				g.Scan(shard, request, done)
			} else {
				done(kv.ScanResult{}, err)
			}
		})
	})
}

// findNextKey reads the first entry at or above start. Any entry shows, in the same reply, that the shard is there.
func (g *GuardedStore) findNextKey(shard int, start string, done func(kv.ScanResult, error)) {
	request := kv.ScanRequest{Start: start, Limit: 1, IsRelaxed: true}
	reportMissingShard := func() {
		done(kv.ScanResult{}, markUnavailable(g.handleMissingShard(shard, newMissingShardError(shard))))
	}
	g.store.Scan(shard, request, func(next kv.ScanResult, err error) {
		switch {
		case err != nil || len(next.Entries) > 0:
			done(next, err)
		case start <= record.ShardKey:
			reportMissingShard()
		default: // No key follows the status records.
			g.store.Scan(shard, kv.ScanRequest{Start: record.ShardKey, Limit: 1, IsRelaxed: true}, func(page kv.ScanResult, err error) {
				switch {
				case err != nil:
					done(kv.ScanResult{}, err)
				case len(page.Entries) == 0:
					reportMissingShard()
				default: // The shard may have returned just before that read.
					g.store.Scan(shard, request, done)
				}
			})
		}
	})
}
