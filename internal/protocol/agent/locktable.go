package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// blockerTimeoutsPerStall is the ratio of getStallTimeout to getBlockerTimeout.
const blockerTimeoutsPerStall = 4

// lockTable owns the state of locking that spans keys. The queue of each key is its lockQueue.
//
// A reservation is in reservations from addReservation until releaseReservation, and no slice in that map is empty.
// Each queued lock pins its key once. The table changes no version, guard or record, so it affects only progress.
type lockTable struct {
	*executionContext
	shard       *ownership
	cache       *keyCache
	sendFailure func(requestKey, *message.Failure)
	admission   lockAdmission

	reservations map[record.ID][]*reservation
	// queuedCount is the number of locks with isQueued.
	queuedCount int
	// suspectedWriters have let a lease expire, and have sent no message since (Q7).
	suspectedWriters []Address
	// committedHolders has the committed attempts of the latest transactions that had a reservation here (Q9). A late copy of their
	// requests has the oldest priority, so it would take the lock for a whole lease, or fail the next holder (Q3).
	committedHolders recentMap[record.ID, record.Attempt]
	// lastSequence numbers the Prepares in the order in which they request locks (Q1), and the delegated Commits.
	lastSequence uint64
	// commitLatency is a moving average of the time from a Prepare reply to the commit's notification.
	commitLatency time.Duration
}

// getBlockerTimeout returns a few typical commit latencies.
func (t *lockTable) getBlockerTimeout() time.Duration {
	return max(t.config.MinBlockerTimeout, 4*t.commitLatency)
}

// getSlowCommitLatency returns a multiple of the mean commit latency that few attempts exceed.
func (t *lockTable) getSlowCommitLatency() time.Duration {
	const slowCommitFactor = 5
	return slowCommitFactor * t.commitLatency
}

// getStallTimeout returns how long a transaction may block others before it counts as dead or stalled.
func (t *lockTable) getStallTimeout() time.Duration {
	return blockerTimeoutsPerStall * t.getBlockerTimeout()
}

// observeCommitLatency must be called when attempt, which has had its reply, is known to have committed.
func (t *lockTable) observeCommitLatency(attempt *attemptState) {
	addLatencySample(&t.commitLatency, t.now-attempt.repliedAt, t.config.MinBlockerTimeout+attempt.timeoutExtension)
}

// observeLiveWriter must be called for each message from writer (Q7).
func (t *lockTable) observeLiveWriter(writer Address) {
	t.suspectedWriters = removeElement(t.suspectedWriters, writer)
}

func (t *lockTable) allocateSequence() uint64 {
	t.lastSequence++
	return t.lastSequence
}
