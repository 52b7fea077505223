package lease

import (
	"context"
	"fmt"
)

// During an outage of the store, no mark shows a new process that a halted one still runs. So the StateFile carries the halt
// through a restart within an outage. journal/bug-fast-rolling-kill-accepts-loss.md has the argument.

// mustSaveHalt returns the next savedState.IsHalted.
func (g *GuardedStore) mustSaveHalt() bool {
	return !g.hasFinalMark.Load() && (g.hasSavedHalt.Load() || g.haltCause.Load() != nil)
}

// recordFinalMark follows a mark at shutdown. It waits, until ctx ends, for the StateFile to clear IsHalted.
func (g *GuardedStore) recordFinalMark(ctx context.Context, shard int) {
	if !g.hasFinalMark.Swap(true) {
		g.awaitSync(ctx, shard)
	}
}

// resolveSavedHalt follows a successful read of the lease. It discards the halt of an earlier process if the store was reachable
// at the start of this one, or if another process has resumed the service. Otherwise it halts before any acquisition.
func (c *Candidate) resolveSavedHalt(isAcquiring bool) error {
	guard := c.config.Guard
	switch {
	case !guard.hasSavedHalt.Load():
	case !c.hasPolled || !c.record.IsHalted && (c.hasObservedWrite || !c.isRecordBeforeSavedMark()):
		guard.hasSavedHalt.Store(false)
	case c.record.IsHalted || isAcquiring:
		guard.haltService(fmt.Errorf("an earlier process of this node has reported it, and this one could not read the lease of shard %d at its start", c.config.Shard))
		return guard.getHaltCause()
	}
	return nil
}

// isRecordBeforeSavedMark reports whether the lease is in a copy of the store that lacks this node's last mark.
func (c *Candidate) isRecordBeforeSavedMark() bool {
	return c.record.HistoryID < c.config.Guard.histories[c.config.Shard].saved.HistoryID
}
