package lease

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"

	"github.com/google/uuid"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/kv"
)

// A node's halt and positions belong to its acceptance number. It discards them only when every lease has a higher
// number, and only an administrator's request creates one. journal/bug-restart-accepts-loss.md has the argument.
const (
	// acceptanceShift is the position of the number in a HistoryID. Release 0.4.0 stores Unix milliseconds below it.
	acceptanceShift = 44
	// numberShard is in every StateFile, so that its HistoryID holds the number of a node without positions.
	numberShard = 0
)

// errLossAccepted replaces the cause of a halt. The adapter, the caches and the gossip may still reflect the lost writes.
var errLossAccepted = errors.New("the loss was accepted; this agent node serves again after it restarts and reopens the store")

func getAcceptanceNumber(historyID uint64) uint64 { return historyID >> acceptanceShift }

func getFirstHistoryID(acceptanceNumber uint64) uint64 { return acceptanceNumber << acceptanceShift }

// GetHaltState returns the node's acceptance number, and whether the node waits for a higher one.
func (g *GuardedStore) GetHaltState() (acceptanceNumber uint64, needsAcceptance bool) {
	return g.acceptanceNumber.Load(), errors.Is(g.getHaltCause(), errDiverged)
}

// verifyAcceptance halts if current is marked, or has another acceptance number than the node.
func (g *GuardedStore) verifyAcceptance(shard int, current *leaseRecord) {
	//mutation:lease.haltOnLowerNumber replace number != expected => number > expected
	if number, expected := getAcceptanceNumber(current.HistoryID), g.acceptanceNumber.Load(); number != expected {
		g.haltService(fmt.Errorf("the lease of shard %d has acceptance number %d, expected %d", shard, number, expected))
		//mutation:lease.haltOnMark false
	} else if current.IsHalted {
		g.haltService(fmt.Errorf("an agent node has marked the lease of shard %d", shard))
	}
}

// RecreateMissingShards gives each shard without a lease the state after its initialization, but halted. That is a rollback like any other.
// It writes nothing unless every other shard is reachable and belongs to the cluster.
func (g *GuardedStore) RecreateMissingShards(ctx context.Context, expectedNumber uint64) error {
	if err := g.checkHaltState(expectedNumber); err != nil {
		return err
	}
	_, err := g.recreateShards(ctx, expectedNumber, func(int) bool { return false })
	return err
}

// RecreateUnservedShards is RecreateMissingShards for an administrator's own connection, since an agent that has not halted refuses a missing shard.
// It writes nothing if isServed holds for a missing one: the agents then use another store. It reports whether any shard was missing.
func RecreateUnservedShards(ctx context.Context, store kv.Store, cluster *topology.Config, logger *slog.Logger, isServed func(shard int) bool) (bool, error) {
	// Number 0 claims no acceptance. Each agent that knows a higher one records its own halt.
	return NewGuardedStore(store, cluster, logger).recreateShards(ctx, 0, isServed)
}

func (g *GuardedStore) recreateShards(ctx context.Context, acceptanceNumber uint64, isServed func(shard int) bool) (hasMissingShard bool, _ error) {
	clusterID, err := uuid.Parse(g.cluster.ClusterID)
	if err != nil {
		return false, err
	}
	isMissing := make([]bool, g.cluster.ShardCount)
	if err := visitShards(len(isMissing), func(shard int) error {
		_, _, err := readRecord(ctx, g.store, g.cluster, shard)
		if isMissing[shard] = errors.Is(err, ErrMissingShard); !isMissing[shard] {
			//mutation:lease.recreateOnlyInOwnStore replace err => nil
			return err
		}
		//mutation:lease.recreateNoServedShard false
		if isServed(shard) {
			return fmt.Errorf("an agent serves shard %d, but for this command: %w", shard, err)
		}
		return nil
	}); err != nil {
		return false, err
	}
	return slices.Contains(isMissing, true), visitShards(len(isMissing), func(shard int) error {
		if !isMissing[shard] {
			return nil
		}
		initial := leaseRecord{
			FormatVersion: selectFormatVersion(g.VersionGate.GetState()), ClusterID: clusterID, Shard: uint32(shard), ShardCount: uint32(len(isMissing)),
		}
		if err := g.recordHalt(ctx, acceptanceNumber, &initial); err != nil {
			return err
		}
		g.logger.Warn("an administrator has given up a missing shard, which starts empty", "shard_id", shard)
		return createShard(ctx, g.store, g.cluster, initial.newRelease(acceptanceNumber, true), 0)
	})
}

// PrepareAcceptance gives every lease a new acceptance number, and leaves it halted.
// A node that then reports that number uses the same copy of every shard as this one.
func (g *GuardedStore) PrepareAcceptance(ctx context.Context, expectedNumber uint64) error {
	if err := g.checkHaltState(expectedNumber); err != nil {
		return err
	}
	stored, err := g.readAcceptance(ctx)
	if errors.Is(err, ErrMissingShard) {
		return fmt.Errorf("%w; if its keys are lost for good, add --discard-writes to start it empty", err)
	} else if err != nil {
		return err
	}
	if err := g.raiseStoredNumbers(ctx, max(stored.maxNumber, expectedNumber)+1, true); err != nil {
		return err
	}
	g.acceptanceMutex.Lock()
	defer g.acceptanceMutex.Unlock()
	return g.adoptAcceptance(ctx)
}

// CommitAcceptance clears the mark of every lease, and gives it the number after preparedNumber.
func (g *GuardedStore) CommitAcceptance(ctx context.Context, preparedNumber uint64) error {
	if err := g.checkHaltState(preparedNumber); err != nil {
		return err
	}
	return g.raiseStoredNumbers(ctx, preparedNumber+1, false)
}

// checkHaltState refuses a delayed request, which must not accept a later loss.
func (g *GuardedStore) checkHaltState(expectedNumber uint64) error {
	switch number, needsAcceptance := g.GetHaltState(); {
	//mutation:lease.refuseWithoutHalt false
	case !needsAcceptance:
		return errors.New("the agent node reports no loss")
	//mutation:lease.refuseDelayedRequest false
	case number != expectedNumber:
		return fmt.Errorf("the agent node has acceptance number %d, expected %d", number, expectedNumber)
	}
	return nil
}

// raiseStoredNumbers writes nextNumber and isHalted to every lease that has a lower number.
func (g *GuardedStore) raiseStoredNumbers(ctx context.Context, nextNumber uint64, isHalted bool) error {
	return visitShards(g.cluster.ShardCount, func(shard int) error {
		for {
			current, version, err := readRecord(ctx, g.store, g.cluster, shard)
			number := getAcceptanceNumber(current.HistoryID)
			if err != nil || number == nextNumber {
				return err
			}
			if number > nextNumber {
				return fmt.Errorf("acceptance %d was superseded: the lease of shard %d has number %d", nextNumber, shard, number)
			}
			// The request can precede every poll that would mark this lease.
			//mutation:history.haltBeforeAcceptance replace g.recordHalt(ctx, nextNumber-1, &current) => error(nil)
			if err := g.recordHalt(ctx, nextNumber-1, &current); err != nil {
				return err
			}
			result, err := executeOperation(ctx, g.store, shard, current.newRelease(nextNumber, isHalted).newSwap(version))
			if err != nil || !result.Mismatch {
				return err
			}
		}
	})
}

// storedAcceptance summarizes the leases of all shards.
type storedAcceptance struct {
	minNumber, maxNumber uint64
	hasMark              bool
}

func (g *GuardedStore) readAcceptance(ctx context.Context) (storedAcceptance, error) {
	var mutex sync.Mutex
	stored := storedAcceptance{minNumber: math.MaxUint64}
	err := visitShards(g.cluster.ShardCount, func(shard int) error {
		current, _, err := readRecord(ctx, g.store, g.cluster, shard)
		number := getAcceptanceNumber(current.HistoryID)
		mutex.Lock()
		defer mutex.Unlock()
		//mutation:lease.adoptOnlyCompleteAcceptance replace min(stored.minNumber, number) => max(stored.maxNumber, number)
		stored = storedAcceptance{min(stored.minNumber, number), max(stored.maxNumber, number), stored.hasMark || current.IsHalted}
		return err
	})
	return stored, err
}

// adoptAcceptance gives a halted node the number that all leases have reached.
// If none is marked, it resets the StateFile for the node's next GuardedStore. It requires acceptanceMutex.
func (g *GuardedStore) adoptAcceptance(ctx context.Context) error {
	stored, err := g.readAcceptance(ctx)
	if err != nil || stored.minNumber <= g.acceptanceNumber.Load() || errors.Is(g.getHaltCause(), errLossAccepted) {
		return err
	}
	//mutation:lease.keepPreparedHalt false
	if stored.hasMark {
		g.acceptanceNumber.Store(stored.minNumber)
		return g.stateFile.SaveState()
	}
	if err := g.stateFile.resetAndClose(stored.minNumber); err != nil {
		return err
	}
	g.logger.Warn("an administrator has accepted the store's loss", "acceptance_number", stored.minNumber)
	g.haltCause.Store(&errLossAccepted)
	return nil
}

// restoreState gives g, which is not in use yet, the state of an earlier process, unless the store has a later acceptance.
func (g *GuardedStore) restoreState(ctx context.Context, saved savedState) {
	var savedNumber uint64
	for _, state := range saved.Positions {
		savedNumber = max(savedNumber, getAcceptanceNumber(state.HistoryID))
		//mutation:lease.keepEarlierMark false 2 of 2
		saved.IsHalted = saved.IsHalted || state.IsMarked
	}
	// After an error, the node halts on the first lease with a later acceptance, and then calls adoptAcceptance.
	//mutation:lease.adoptOnlyHigherNumber replace savedNumber => 0
	if stored, err := g.readAcceptance(ctx); err == nil && stored.minNumber > savedNumber {
		savedNumber, saved = stored.minNumber, savedState{IsHalted: stored.hasMark}
	}
	g.acceptanceNumber.Store(savedNumber)
	for shard, state := range saved.Positions {
		g.histories[shard].saved = state
	}
	if saved.IsHalted {
		g.haltService(errors.New("it was reported before the start of this process"))
	}
}
