package throttle

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A node forwards a report for forwardDuration, unless a newer one replaces it. That exceeds the cycles of an overloaded node.
	forwardDuration = 800 * time.Millisecond
	// ForwarderCount is the number of shards whose nodes also carry the reports of a node. A small client seldom gets a reply of that one.
	ForwarderCount = 8
	// An overload is general if at least minGeneralCount other nodes report it. Shedding then starts at generalMaxDelay.
	minGeneralCount, generalMaxDelay = 2, 500 * time.Millisecond
	// MinGeneralNodeCount is the size of a cluster whose nodes need the reports of all others to detect a general overload.
	MinGeneralNodeCount = minGeneralCount + 1
	// maxForwardedCount bounds the reports of other nodes in one reply.
	maxForwardedCount = 16
)

// Table holds the reports that the replies of a node carry. It is safe for concurrent use.
type Table struct {
	nodeID      uint32
	serverCount int
	mutex       sync.Mutex
	entries     []tableEntry
	published   atomic.Pointer[publishedReports]
}

type tableEntry struct {
	report    Report
	expiresAt time.Duration
}

type publishedReports struct {
	reports   []uint64
	expiresAt time.Duration
}

// NewTable returns the Table of node nodeID. Each node has a Controller for each of serverCount servers of the store.
func NewTable(nodeID uint32, serverCount int) *Table {
	return &Table{nodeID: nodeID, serverCount: serverCount}
}

// AddReport replaces the previous report of the same Controller, unless that is newer.
func (t *Table) AddReport(report Report, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(entry tableEntry) bool { return entry.expiresAt <= now })
	index := slices.IndexFunc(t.entries, func(entry tableEntry) bool {
		return entry.report.GetNodeID() == report.GetNodeID() && entry.report.GetShard()%t.serverCount == report.GetShard()%t.serverCount
	})
	switch added := (tableEntry{report, now + forwardDuration}); {
	case index >= 0 && report.isNewerThan(t.entries[index].report):
		t.entries[index] = added
	case index < 0 && (len(t.entries) < maxForwardedCount || report.GetNodeID() == t.nodeID):
		t.entries = append(t.entries, added)
	default:
		return
	}
	next := &publishedReports{expiresAt: now + forwardDuration}
	for _, entry := range t.entries {
		next.reports = append(next.reports, uint64(entry.report))
	}
	t.published.Store(next)
}

// GetReports returns the value of Message.ThrottleReports, which the caller must not modify.
func (t *Table) GetReports(now time.Duration) []uint64 {
	if published := t.published.Load(); published != nil && now < published.expiresAt {
		return published.reports
	}
	return nil
}

// GetMaxDelay returns the delay from which this node sheds, in a cluster of about nodeCount. A backlog that
// many others have too is no stall, so it need not be long.
func (t *Table) GetMaxDelay(nodeCount int, now time.Duration) time.Duration {
	var sheddingCount, backlogCount int
	for _, encoded := range t.GetReports(now) {
		switch report := Report(encoded); {
		case report.GetNodeID() == t.nodeID:
		case report.IsShedding(): // Level 0 counts too: in an overload, the refusals of other nodes can briefly empty its queue.
			sheddingCount++
		case report.getDelay() >= generalMaxDelay/2:
			backlogCount++
		}
	}
	switch {
	case sheddingCount >= minGeneralCount:
		return 0
	case sheddingCount+backlogCount >= min(max(nodeCount/3, minGeneralCount), ForwarderCount/2):
		return generalMaxDelay
	}
	return MaxDelay
}
