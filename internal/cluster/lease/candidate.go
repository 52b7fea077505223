package lease

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/kv"
)

// journal/agent-failover.md explains these values. Durations are in polls, not in elapsed time, so
// that neither a pause of this process nor an outage of the store counts against a holder.
const (
	// pollInterval is the period at which a holder renews a lease and other candidates read it.
	pollInterval = 200 * time.Millisecond
	// expiryPolls is the number of consecutive reads without a renewal after which a lease is taken.
	expiryPolls = 5
	// overduePolls is the number after which the candidates compare and relay their counts of batches, ahead of a takeover.
	overduePolls = 2
	// requestTimeout is the longest supported duration of one call of the store, and bounds a poll that follows a fast one.
	// After a failed poll, a holder without a renewal for so long stops its agent.
	requestTimeout = 3 * time.Second
	// slowRenewalLatency is below the expiry, so a node notices a slowdown of the store before it would take other leases.
	slowRenewalLatency = (expiryPolls - 2) * pollInterval
	// callsPerPoll counts a read and a write, each of which can wait for a call that is in progress.
	callsPerPoll = 4
	// The preferred candidate takes its lease back after minFailbackPolls successful reads. The number
	// doubles whenever it loses the lease, and starts over after it has held it for maxFailbackPolls.
	minFailbackPolls = 50
	maxFailbackPolls = 1600
	// minDuplicateRenewals exceeds the renewals of an ended process that can still be in progress.
	minDuplicateRenewals = 4
	// A holder with a slow disk releases the lease once another candidate has had a fast one for slowDiskReleaseDelay.
	// That exceeds the time in which the others report a slowdown of a shared disk.
	slowDiskReleaseDelay = fastDiskDuration + time.Second
	// A candidate with a slower disk waits slowDiskPolls more for a lease, even a released one, so that the others win.
	// If none of them takes it, the candidate serves for slowDiskTermDuration before it releases the lease again.
	slowDiskPolls        = 10
	slowDiskTermDuration = time.Minute
	// releaseTimeout bounds a handover.
	releaseTimeout = time.Second
)

// Config configures a Candidate. Every field is required.
type Config struct {
	// Guard and Peers are shared by the candidates of a process.
	Guard  *GuardedStore
	Peers  *Peers
	Shard  int
	NodeID topology.NodeID
	// Incarnation is a random number that identifies this process.
	Incarnation uint64
	// Rank is the node's index among the candidates of Shard. Rank 0 is preferred.
	Rank int
	// OnChange reports the holder, which is 0 if it is unknown, and whether this process is the holder.
	OnChange func(holder topology.NodeID, isHolder bool)
	// OnDuplicate reports that another process renews the lease as NodeID.
	OnDuplicate func(cause error)
	// OnLossAccepted reports, in every poll, that an acceptance has ended the halt, so that the node should restart.
	OnLossAccepted func()
	Logger         *slog.Logger
}

// Status is a Candidate's view of its lease.
type Status struct {
	Holder   topology.NodeID
	IsHolder bool
	Term     uint64
	// Err is the reason why the store does not serve the shard, or nil.
	Err error
}

// Candidate competes for the lease of one shard.
type Candidate struct {
	config Config
	status atomic.Pointer[Status]

	record  leaseRecord
	version kv.Version // Of record; 0 if the record must be read again.
	// unchangedPolls counts the polls of the consecutive reads that found version, and heldPolls the consecutive renewals.
	unchangedPolls, heldPolls int
	// healthyPolls counts the consecutive reads since the last failure or loss of the lease.
	healthyPolls, failbackPolls int
	// duplicateRenewals counts the renewals by another incarnation of this node in the current term.
	duplicateRenewals int
	renewedAt         time.Time
	// slowerSince is zero unless this node's disk is slow and that of another candidate is fast.
	slowerSince time.Time
	// slowAcquisitionAt is the time of the last acquisition in that state.
	slowAcquisitionAt time.Time
	// writePolls is the next leaseRecord.WritePolls.
	writePolls uint8
	// markOffset is the distance to the other shard whose lease was last marked as halted.
	markOffset int
	// archivedTerm is the last term for which archiveTerms has succeeded.
	archivedTerm uint64
	// hasObservedWrite is set once a read has found a higher WriteCount than an earlier one.
	hasObservedWrite bool
}

// NewCandidate returns a Candidate that does nothing until Run.
func NewCandidate(config Config) *Candidate {
	c := &Candidate{config: config, failbackPolls: minFailbackPolls}
	c.status.Store(&Status{})
	return c
}

// GetStatus may be called concurrently with Run.
func (c *Candidate) GetStatus() Status { return *c.status.Load() }

// Run competes until ctx ends, and then releases the lease.
func (c *Candidate) Run(ctx context.Context) {
	// Shutdown leaves requestTimeout for a renewal, whose version the release needs.
	pollContext, cancelPolls := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelPolls()
	context.AfterFunc(ctx, func() { time.AfterFunc(requestTimeout, cancelPolls) })
	var pollDuration time.Duration
	for ctx.Err() == nil {
		startTime := time.Now()
		err := c.runPollWithTimeout(pollContext, requestTimeout+callsPerPoll*min(pollDuration, requestTimeout))
		pollDuration = time.Since(startTime)
		c.config.Guard.histories[c.config.Shard].hasPollFailed.Store(err != nil)
		if err != nil {
			c.handleFailure(err)
		}
		// The candidates of a process wake together, so the store combines their requests.
		select {
		case <-time.After(pollInterval - time.Since(processStartTime)%pollInterval):
		case <-ctx.Done():
		}
	}
	c.releaseLease()
}

var processStartTime = time.Now()

func (c *Candidate) isHolder() bool {
	return c.record.Holder == c.config.NodeID && c.record.Incarnation == c.config.Incarnation
}

// runPollWithTimeout gives a holder without a successor requestTimeout more, since its renewal may have waited for a call
// in progress. Stopping its agent would let clients find no other.
func (c *Candidate) runPollWithTimeout(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout+requestTimeout)
	defer cancel()
	ctx, cancelEarly := context.WithCancelCause(ctx)
	defer cancelEarly(nil)
	timer := time.AfterFunc(timeout, func() {
		if status := c.GetStatus(); !status.IsHolder || !c.config.Peers.isTermConfirmed(c.config.Shard, status.Term) {
			cancelEarly(context.DeadlineExceeded)
		}
	})
	defer timer.Stop()
	if c.GetStatus().IsHolder {
		go func() {
			for wait.ForDuration(ctx, pollInterval) == nil {
				if c.isSuperseded() {
					//mutation:lease.cancelSuperseded skip
					cancelEarly(errSuperseded)
				}
			}
		}()
	}
	return c.runPoll(ctx)
}

var errSuperseded = errors.New("another agent node has acquired the lease")

// isSuperseded reports whether this process runs an agent although a later term is known, as from the report of another candidate.
func (c *Candidate) isSuperseded() bool {
	_, floor := c.config.Guard.getPositions(c.config.Shard)
	status := c.GetStatus()
	return status.IsHolder && floor.Term > status.Term
}

func (c *Candidate) runPoll(ctx context.Context) error {
	if err := c.config.Guard.getHaltCause(); err != nil {
		c.handleFailure(err)
		c.runHaltedPoll(ctx)
		return err
	}
	if err := c.config.Guard.stateFile.getFailure(); err != nil {
		return err
	}
	if c.version == 0 || !c.isHolder() {
		if err := c.readLease(ctx); err != nil {
			return err
		}
	}
	isSilent, isIsolated := c.config.Peers.getReachability(c.config.Shard, c.record.Holder)
	isDiskSlow := c.config.Guard.stateFile.isDiskSlow()
	if isSilent || isDiskSlow { // With isSilent, this node may be the one that is cut off.
		c.healthyPolls = 0
	}
	isSlower := isDiskSlow && c.config.Peers.hasFastCandidate(c.config.Shard)
	if !isSlower {
		c.slowerSince = time.Time{}
	} else if c.slowerSince.IsZero() {
		c.slowerSince = time.Now()
	}
	isAvailable, isPreempting := c.isLeaseAvailable(), isIsolated || c.config.Rank == 0 && c.healthyPolls >= c.failbackPolls
	switch {
	case c.isHolder() && isSlower && time.Since(c.slowerSince) >= slowDiskReleaseDelay && time.Since(c.slowAcquisitionAt) >= slowDiskTermDuration:
		c.config.Logger.Warn("releasing the lease, since syncs of the state file are slow", "shard_id", c.config.Shard, "max_latency", slowSyncLatency)
		c.releaseLease()
		c.version, c.heldPolls = 0, 0
	case c.isHolder():
		return c.writeLease(ctx, c.record, true)
	case isAvailable:
		return c.writeLease(ctx, c.newAcquisition(), true)
	case isPreempting:
		// The agent starts at the next poll, when the live holder has noticed. Two agents would depose each other.
		return c.writeLease(ctx, c.newAcquisition(), false)
	}
	return nil
}

// isLeaseAvailable gives each rank two polls more than the one before it, so that the preferred live
// candidate wins. A released lease is available at once, and an unused one to the preferred candidate.
func (c *Candidate) isLeaseAvailable() bool {
	// A halted process may run without a store. An older copy may then have no mark, and this node may never have known of one.
	isIdle := c.record.Term > 0 && !c.hasObservedWrite
	//mutation:lease.awaitReportOnIdleLease false
	if isIdle && c.config.Peers.isFirstReportPending() {
		return false
	}
	requiredPolls := expiryPolls + 2*int(c.record.WritePolls) + 2*max(c.config.Rank-1, 0)
	// The holder cannot state a slowdown in WritePolls before its second slow renewal.
	if slowAt := c.config.Guard.getSlowRenewalTime(c.config.Shard).Load(); slowAt != nil && time.Since(*slowAt) < 2*requestTimeout && c.config.Peers.isReporting(c.record.Holder) {
		requiredPolls += int(2*requestTimeout/pollInterval) - 2*int(c.record.WritePolls)
	}
	if !c.slowerSince.IsZero() {
		return c.unchangedPolls >= requiredPolls+slowDiskPolls
	}
	if c.record.Holder == 0 && (c.record.Term > 0 || c.config.Rank == 0) {
		return true
	}
	return c.unchangedPolls >= requiredPolls
}

func (c *Candidate) isRenewalOverdue() bool {
	return c.unchangedPolls >= overduePolls+int(c.record.WritePolls)
}

func (c *Candidate) newAcquisition() leaseRecord {
	acquired := c.record
	acquired.Holder, acquired.Incarnation, acquired.Term = c.config.NodeID, c.config.Incarnation, acquired.Term+1
	copy(acquired.EndedTerms[1:], c.record.EndedTerms[:])
	acquired.EndedTerms[0] = endedTerm{uint32(c.record.Incarnation), c.record.WriteCount}
	return acquired
}

func (c *Candidate) readLease(ctx context.Context) error {
	guard, startTime := c.config.Guard, time.Now()
	_, floor := guard.getPositions(c.config.Shard)
	current, version, err := readRecord(ctx, guard.store, guard.cluster, c.config.Shard)
	if err == nil {
		err = guard.verifyHistory(ctx, c.config.Shard, floor, current)
	} else if errors.Is(err, ErrWrongStore) {
		err = guard.handleMissingShard(c.config.Shard, err)
	}
	if err != nil {
		return err
	}
	wasOverdue := c.isRenewalOverdue()
	// A slow read covers part of the delay that WritePolls adds, at most a quarter.
	if c.unchangedPolls += 1 + min(int(time.Since(startTime)/pollInterval), int(current.WritePolls)/2); version != c.version {
		c.unchangedPolls = 0
	}
	// The successor may lack the counts of this node. The mark of a loss normally precedes its acquisition.
	//mutation:lease.verifyOverdue false 2 of 3
	//mutation:lease.verifyNewTerm false 1 of 3
	if current.Term != c.record.Term || !wasOverdue && c.isRenewalOverdue() {
		if err := guard.verifyPeerCounts(ctx, c.config.Shard, guard.getPeerCounts(c.config.Shard)); err != nil {
			return err
		}
	}
	if current.Term != c.record.Term || current.Holder != c.config.NodeID || current.Incarnation == c.config.Incarnation {
		c.duplicateRenewals = 0
	} else if c.version != 0 && version != c.version {
		if c.duplicateRenewals++; c.duplicateRenewals == minDuplicateRenewals {
			c.config.OnDuplicate(fmt.Errorf("agent node %d is running twice: another process renews its lease of shard %d; a copy of a cluster needs its own store", c.config.NodeID, c.config.Shard))
		}
	}
	wasHolder := c.isHolder()
	c.hasObservedWrite = c.hasObservedWrite || c.record != leaseRecord{} && current.WriteCount > c.record.WriteCount
	c.record, c.version = current, version
	if c.isHolder() {
		return nil
	}
	if wasHolder {
		c.healthyPolls, c.heldPolls, c.failbackPolls = 0, 0, min(2*c.failbackPolls, maxFailbackPolls)
	}
	c.healthyPolls++
	status := Status{Term: current.Term}
	if current.Holder != c.config.NodeID { // A redirect to this node would be a loop.
		status.Holder = current.Holder
	}
	c.publishStatus(status)
	return nil
}

func (c *Candidate) writeLease(ctx context.Context, next leaseRecord, startsAgent bool) error {
	if next.Term > c.record.Term && c.archivedTerm != c.record.Term {
		if err := archiveTerms(ctx, c.config.Guard.store, &c.record); err != nil {
			return err
		}
		c.archivedTerm = c.record.Term
	}
	guard, startTime := c.config.Guard, time.Now()
	_, floor := guard.getPositions(c.config.Shard)
	history := &guard.histories[c.config.Shard]
	next.WriteCount, next.WritePolls = next.WriteCount+1, c.writePolls
	next.RankWriteCounts[c.config.Rank]++
	if !c.isHolder() { // The store is as slow for the successor.
		next.WritePolls = max(c.record.WritePolls, c.writePolls)
	}
	if !c.isHolder() && !c.slowerSince.IsZero() {
		c.slowAcquisitionAt = startTime
	}
	peerCounts := guard.getPeerCounts(c.config.Shard)
	timer := time.AfterFunc(slowRenewalLatency, func() {
		if c.GetStatus().IsHolder {
			guard.getSlowRenewalTime(c.config.Shard).Store(new(time.Now()))
		}
	})
	//mutation:upgrade.readLease skip
	guard.VersionGate.RaiseState(statesByFormat[next.FormatVersion])
	//mutation:upgrade.writeLease skip
	next.FormatVersion = selectFormatVersion(guard.VersionGate.GetState())
	result, err := executeOperation(ctx, guard.store, c.config.Shard, next.newSwap(c.version))
	timer.Stop()
	c.writePolls = max(uint8(min(time.Since(startTime), requestTimeout)/pollInterval), c.writePolls/2)
	if err != nil {
		return err
	}
	if result.Mismatch {
		return c.readLease(ctx)
	}
	if err := guard.verifyRecord(c.config.Shard, floor, next, false); err != nil {
		return err
	}
	//mutation:lease.verifyAtAcquisition replace guard.verifyPeerCounts(ctx, c.config.Shard, peerCounts) => error(nil)
	if err := guard.verifyPeerCounts(ctx, c.config.Shard, peerCounts); err != nil {
		return err
	}
	guard.markCountsCovered(c.config.Shard, peerCounts)
	history.held.Store(&HeldTerm{next.HistoryID, next.Term, next.Incarnation, next.EndedTerms[0].WriteCount + 1, next.WriteCount})
	c.record, c.version, c.renewedAt = next, result.Version, time.Now()
	if c.heldPolls++; c.heldPolls >= maxFailbackPolls {
		c.failbackPolls = minFailbackPolls
	}
	if startsAgent {
		c.publishStatus(Status{Holder: next.Holder, IsHolder: true, Term: next.Term})
	}
	return nil
}

// handleFailure keeps the agent, and its caches, through a short outage. After a longer one, or a takeover,
// it stops the agent, so that clients look for a node that can reach the store.
func (c *Candidate) handleFailure(err error) {
	c.version, c.unchangedPolls, c.healthyPolls, c.heldPolls = 0, 0, 0, 0
	//mutation:lease.stopSuperseded false 2 of 6
	if !c.GetStatus().IsHolder || c.isSuperseded() || time.Since(c.renewedAt) >= requestTimeout || errors.Is(err, ErrWrongStore) || c.config.Guard.IsHalted() || errors.Is(err, errStateFile) {
		c.publishStatus(Status{Term: c.record.Term, Err: err})
	}
}

func (c *Candidate) publishStatus(status Status) {
	previous := *c.status.Swap(&status)
	if status.Err != nil && previous.Err == nil {
		c.config.Logger.Warn("store does not serve shard", "shard_id", c.config.Shard, "error", status.Err)
	}
	if status.IsHolder != previous.IsHolder {
		c.config.Logger.Info("shard lease changed", "shard_id", c.config.Shard, "is_holder", status.IsHolder, "term", status.Term)
	}
	if status.IsHolder != previous.IsHolder || status.Holder != previous.Holder {
		c.config.OnChange(status.Holder, status.IsHolder)
	}
}

func (c *Candidate) releaseLease() {
	c.publishStatus(Status{Term: c.record.Term})
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	if c.config.Guard.getHaltCause() != nil { // No poll may have followed the halt.
		c.config.Guard.awaitSync(ctx)
		c.config.Guard.markHalt(ctx, c.config.Shard)
	} else if c.version != 0 && c.isHolder() {
		c.record.Holder = 0
		_, _ = executeOperation(ctx, c.config.Guard.store, c.config.Shard, c.record.newSwap(c.version)) // Otherwise the lease expires.
	}
}
