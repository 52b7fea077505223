package lease

import (
	"context"
	"errors"
	"fmt"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/kv"
)

// errDiverged ends the service of a GuardedStore for good, and that of its node until an acceptance.
// journal/bug-outside-store-rollback-undetected.md has the argument.
var errDiverged = errors.New("the store has lost acknowledged writes, or the agents use different copies of it")

// haltService records the halt, and starts a sync of the StateFile. It does not block.
func (g *GuardedStore) haltService(evidence error) {
	cause := fmt.Errorf("%w (%w); to serve what it holds now, run `jubilee node accept-loss --store`", errDiverged, evidence)
	if !g.haltCause.CompareAndSwap(nil, &cause) {
		return
	}
	g.logger.Error("this node serves no shard", "error", cause)
	//mutation:lease.saveHaltAtOnce false
	if g.stateFile != nil {
		g.stateFile.syncShard(numberShard, func(error) {})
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

// IsHalted reports whether g has ended its service. g may be nil.
func (g *GuardedStore) IsHalted() bool { return g != nil && g.getHaltCause() != nil }

// markHalt halts every process that reads the lease of shard, unless that has a later acceptance, which it reports.
// It rewrites a marked lease too, since agents of release 0.4.0 acquire one that does not change.
// After an error, the next poll repeats it.
func (g *GuardedStore) markHalt(ctx context.Context, shard int) (hasLaterAcceptance bool) {
	for number := g.acceptanceNumber.Load(); ; {
		current, version, err := readRecord(ctx, g.store, g.cluster, shard)
		if err != nil {
			return false
		}
		//mutation:lease.markNoLaterAcceptance false
		if getAcceptanceNumber(current.HistoryID) > number {
			return true
		}
		//mutation:history.halt replace g.recordHalt(ctx, number, &current) => error(nil)
		if g.recordHalt(ctx, number, &current) != nil {
			return false
		}
		result, err := executeOperation(ctx, g.store, shard, current.newRelease(number, true).newSwap(version))
		if err != nil || !result.Mismatch || current.hasMark(number) {
			return false
		}
	}
}

// GetHaltKey returns the key of the halt that precedes the terms from firstTerm on, which include their HistoryID. Its value is a continuity.Leader.
func GetHaltKey(firstTerm uint64) string {
	return fmt.Sprintf("%shalts/%016x", kv.ControlKeyPrefix, firstTerm)
}

// recordHalt stores the first write count that a client may have received with a lost write, before marks raise the count of current.
// That is the previous one, since the holder states a count only once it has the result of that renewal.
// It also stores the last term, since the counts of a later one are from another copy, and so not comparable.
func (g *GuardedStore) recordHalt(ctx context.Context, acceptanceNumber uint64, current *leaseRecord) error {
	// The mark of an earlier acceptance says nothing about the terms that another copy has had since.
	if current.hasMark(acceptanceNumber) {
		return nil
	}
	halt := continuity.Leader{Term: getFirstHistoryID(acceptanceNumber + 1), StartIndex: max(current.WriteCount, 1) - 1}
	// A recreated lease has term 0, which in PreviousTerm means that it is unknown.
	//mutation:history.recreatedTerm replace 1 => 0
	halt.PreviousTerm = max(current.HistoryID+current.Term, 1)
	// No position has the term of a halt, so clients ignore its ID. It is nonzero only in a history that release 0.4.0 has started.
	//mutation:history.haltedOffset skip
	halt.ID = uint32(current.HistoryID)
	ctx, cancel := renewTimeout(ctx)
	defer cancel()
	_, err := executeOperation(ctx, g.store, int(current.Shard), kv.Operation{Kind: kv.CompareAndSwap, Key: GetHaltKey(halt.Term), Value: continuity.EncodeValue(halt)})
	return err // After a mismatch, the key has an earlier count.
}

// AddEndedTerm extends halts, the first two leaders after term, by the process and the last write count of that term. halts ends with the current leader if it has fewer than two halts.
// An agent that knew of no loss may have served a copy until its counts exceeded the lost ones. After an error, the result is halts.
func (g *GuardedStore) AddEndedTerm(shard int, term uint64, halts [2]continuity.Leader) [2]continuity.Leader {
	// historyID is that of the first history that the answer describes. Release 0.4.0 starts histories without a new acceptance number.
	//mutation:history.heldOffset replace g.GetHeldTerm(shard).HistoryID => getFirstHistoryID(getAcceptanceNumber(halts[0].Term))
	historyID, halt, hasHalt := g.GetHeldTerm(shard).HistoryID, halts[0], halts[1].Term != 0
	if halt.Term == 0 || historyID == 0 {
		return halts
	}
	//mutation:history.unrecordedFirstHalt false
	if hasHalt {
		historyID = halt.PreviousTerm - uint64(uint32(halt.PreviousTerm)-halt.ID)
	}
	// Earlier releases store no halt, and their marks raise the write count. So every position of a history before historyID counts as lost.
	//mutation:history.unrecordedHalt false
	if term < historyID {
		return [2]continuity.Leader{{Term: getFirstHistoryID(getAcceptanceNumber(term) + 1)}, halt}
	}
	ctx, cancel := renewTimeout(context.Background())
	defer cancel()
	ended, err := g.readEndedTerm(ctx, shard, term-historyID)
	if err != nil || ended == (endedTerm{}) {
		return halts
	}
	// Without a halt, only the process is compared: a recreated store can reuse the number of a lost history.
	//mutation:history.reusedNumber before if !hasHalt { return halts }
	//mutation:history.countWithoutHalt true
	if hasHalt {
		//mutation:history.endedCount replace ended.WriteCount-1 => halt.StartIndex
		halt.StartIndex = min(halt.StartIndex, halts[1].StartIndex, ended.WriteCount-1) // As in recordHalt, since the copy may be from that term.
	}
	//mutation:history.endedProcess replace term => 0
	holder := continuity.Leader{Term: term, ID: ended.Incarnation}
	return [2]continuity.Leader{holder, halt}
}

func (r leaseRecord) hasMark(acceptanceNumber uint64) bool {
	return r.IsHalted && getAcceptanceNumber(r.HistoryID) == acceptanceNumber
}

// newRelease returns the successor of r that has no holder, and at least acceptanceNumber.
func (r leaseRecord) newRelease(acceptanceNumber uint64, isHalted bool) leaseRecord {
	r.HistoryID = max(r.HistoryID, getFirstHistoryID(acceptanceNumber))
	r.Holder, r.IsHalted, r.WriteCount = 0, isHalted, r.WriteCount+1
	return r
}

// runHaltedPoll spreads the halt, and looks for its acceptance.
func (c *Candidate) runHaltedPoll(ctx context.Context) {
	guard := c.config.Guard
	hasLaterAcceptance := guard.markHalt(ctx, c.config.Shard)
	// An adoption reads every lease, so one Candidate at a time runs it for the node.
	if hasLaterAcceptance && guard.acceptanceMutex.TryLock() {
		if err := guard.adoptAcceptance(ctx); err != nil {
			c.config.Logger.Debug("cannot adopt the acceptance of a loss", "error", err)
		}
		guard.acceptanceMutex.Unlock()
	}
	if errors.Is(guard.getHaltCause(), errLossAccepted) {
		c.config.OnLossAccepted()
		return
	}
	// Transactions also span the shards of nodes that share none with this one.
	shardCount := guard.cluster.ShardCount
	if c.markOffset = (c.markOffset + 1) % shardCount; c.markOffset > 0 {
		guard.markHalt(ctx, (c.config.Shard+c.markOffset)%shardCount)
	}
}
