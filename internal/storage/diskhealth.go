package storage

import (
	"fmt"
	"sync"
	"time"
)

// The node checks its requests and its disk operations checksPerTimeout times per RequestTimeout. It counts
// checks instead of time, so that a pause of the process is no stall.
const (
	checksPerTimeout = 8
	// A leader hands over once a read has lasted for handoverCheckCount checks.
	handoverCheckCount = checksPerTimeout / 2
	// A disk hangs from the time that an operation has lasted for hangCheckCount checks, until resumeCheckCount consecutive ones find no stall.
	hangCheckCount   = 2 * checksPerTimeout
	resumeCheckCount = 3
)

// hangDetector belongs to the goroutine that runs the checks.
type hangDetector struct {
	node              *Node
	healthyCheckCount int
}

// checkDisk sets and clears Node.hangError. Meanwhile the node drops all messages, which the network may do too. Its
// peers thus treat it like a paused node, and keep no log, snapshot transfer or vote for it.
func (d *hangDetector) checkDisk() {
	n := d.node
	n.trackedFS.Reads.CheckProgress()
	n.trackedFS.Others.CheckProgress()
	if inc := n.current.Load(); inc != nil && n.hasStalledRead() {
		inc.readProber.recordBacklog()
	}
	stalledCheckCount := max(n.trackedFS.Reads.GetStalledCheckCount(), n.trackedFS.Others.GetStalledCheckCount())
	if d.healthyCheckCount++; stalledCheckCount > 0 {
		d.healthyCheckCount = 0
	}
	switch {
	case stalledCheckCount >= hangCheckCount && !n.isDiskHung():
		err := fmt.Errorf("a disk operation in %s has not returned within %v", n.config.DataDirectory, n.config.RequestTimeout*hangCheckCount/checksPerTimeout)
		n.hangError.Store(&err)
		n.recordDiskFailure(err)
		n.config.Logger.Error("disk hangs; the replicas are out of service until it resumes", "error", err)
	case d.healthyCheckCount >= resumeCheckCount && n.isDiskHung():
		n.failures.recordRecovery()
		n.hangError.Store(nil)
		n.config.Logger.Info("disk resumed")
	}
}

func (n *Node) hasStalledRead() bool {
	return n.trackedFS.Reads.GetStalledCheckCount() >= handoverCheckCount
}

func (n *Node) isDiskHung() bool { return n.hangError.Load() != nil }

// gatedNetwork drops the messages of a node while its disk hangs.
type gatedNetwork struct {
	node    *Node
	network Network
}

func (g gatedNetwork) Send(to NodeID, message []byte) {
	if !g.node.isDiskHung() {
		g.network.Send(to, message)
	}
}

func (n *Node) recordDiskFailure(err error) {
	n.failures.recordFailure(err)
	n.diskFailureCount.Add(1)
}

const (
	// A disk failure recurs if it follows the end of the previous one within maxRecurrenceInterval.
	maxRecurrenceInterval = time.Hour
	// minProbationTimeoutCount request timeouts suffice to detect another hang.
	minProbationTimeoutCount = 4
)

// failureHistory tells a disk that has recovered from one that is between two failures. It is safe for concurrent use.
type failureHistory struct {
	mutex sync.Mutex
	// recoveryTime is the end of the last failure. It is zero before the first one and during each.
	recoveryTime time.Time
	// recurringErr is nil unless the last failure has recurred, after recurrenceInterval.
	recurringErr       error
	recurrenceInterval time.Duration
}

func (h *failureHistory) recordFailure(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.recoveryTime.IsZero() {
		return
	}
	h.recurringErr, h.recurrenceInterval, h.recoveryTime = err, time.Since(h.recoveryTime), time.Time{}
	if h.recurrenceInterval > maxRecurrenceInterval {
		h.recurringErr = nil
	}
}

func (h *failureHistory) recordRecovery() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recoveryTime = time.Now()
}

// describeRecurringFailure describes such a failure for minProbation after its end. While the node catches up, which
// may be what causes the failure, it does so for twice the interval of the recurrence in addition.
func (h *failureHistory) describeRecurringFailure(minProbation time.Duration, isCatchingUp bool) string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	probation := minProbation
	if isCatchingUp {
		probation += 2 * h.recurrenceInterval
	}
	if h.recurringErr == nil || (!h.recoveryTime.IsZero() && time.Since(h.recoveryTime) > probation) {
		return ""
	}
	return h.recurringErr.Error()
}
