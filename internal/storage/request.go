package storage

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/kv"
)

const (
	// maxPendingBytes bounds the requests in progress on one shard. Further ones fail at once.
	maxPendingBytes = 128 << 20
	// operationOverheadBytes is what an operation counts in addition to its key and value.
	operationOverheadBytes = 128
)

// request is one call of Submit or Scan.
type request struct {
	operations    []kv.Operation
	mutationCount int
	// keys and results correspond to operations.
	keys        engine.LookupSet
	results     []kv.Result
	onBatchDone func([]kv.Result, error)

	scan       *kv.ScanRequest
	onScanDone func(kv.ScanResult, error) // Nil for a batch.

	sizeBytes int
	deadline  time.Time
	// older and newer link the requests of a requestTable. They are nil once the request has completed.
	older, newer *request
	// inlineLookups saves a small batch one allocation.
	inlineLookups [2]engine.Lookup
}

func (r *request) reportError(err error) {
	if r.onScanDone != nil {
		r.onScanDone(kv.ScanResult{}, err)
	} else {
		r.onBatchDone(nil, err)
	}
}

func newUnavailableError(shard int, reason string) error {
	return fmt.Errorf("%w: shard %d: %s", kv.ErrUnavailable, shard, reason)
}

// requestTable holds the requests in progress on one shard, oldest first. Whoever removes a request
// calls its callback, so it is called exactly once whichever goroutine is stalled.
type requestTable struct {
	shard int
	// quota counts the large requests.
	quota *memory.Quota

	mutex       sync.Mutex
	isAccepting bool
	// ring is the sentinel of a circular list, so its newer is the oldest request.
	ring                       request
	pendingCount, pendingBytes int
}

// addRequest registers r, or fails it and returns false.
func (t *requestTable) addRequest(r *request) bool {
	reason := ""
	t.mutex.Lock()
	switch {
	case !t.isAccepting:
		reason = reasonNotLeader
	case t.pendingBytes+r.sizeBytes > maxPendingBytes:
		reason = fmt.Sprintf("pending requests of %d bytes leave no capacity for %d bytes, limit %d", t.pendingBytes, r.sizeBytes, maxPendingBytes)
	default:
		r.older, r.newer = cmp.Or(t.ring.older, &t.ring), &t.ring
		r.older.newer, t.ring.older = r, r
		t.pendingCount, t.pendingBytes = t.pendingCount+1, t.pendingBytes+r.sizeBytes
		t.chargeRequest(r, 1)
	}
	t.mutex.Unlock()
	if reason != "" {
		r.reportError(newUnavailableError(t.shard, reason))
	}
	return reason == ""
}

func (t *requestTable) chargeRequest(r *request, sign int64) {
	if r.sizeBytes >= bulk.MinBytes {
		t.quota.AddBytes(sign * int64(r.sizeBytes))
	}
}

const reasonNotLeader = "this node is not the ready leader"

// removeRequest returns true if the caller must now call the callback of r.
func (t *requestTable) removeRequest(r *request) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r.newer == nil {
		return false
	}
	r.older.newer, r.newer.older = r.newer, r.older
	r.older, r.newer = nil, nil
	t.pendingCount, t.pendingBytes = t.pendingCount-1, t.pendingBytes-r.sizeBytes
	t.chargeRequest(r, -1)
	return true
}

func (t *requestTable) completeBatch(r *request) {
	if t.removeRequest(r) {
		r.onBatchDone(r.results, nil)
	}
}

func (t *requestTable) failRequests(requests []*request, reason string) {
	for _, r := range requests {
		if t.removeRequest(r) {
			r.reportError(newUnavailableError(t.shard, reason))
		}
	}
}

// failOldest fails the requests up to the first one for which shouldFail is false.
func (t *requestTable) failOldest(reason string, shouldFail func(*request) bool) {
	var selected []*request
	t.mutex.Lock()
	for r := t.ring.newer; len(selected) < t.pendingCount && shouldFail(r); r = r.newer {
		selected = append(selected, r)
	}
	t.mutex.Unlock()
	t.failRequests(selected, reason)
}

func (t *requestTable) failAll(reason string) {
	t.failOldest(reason, func(*request) bool { return true })
}

func (t *requestTable) isPending(r *request) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return r.newer != nil
}

func (t *requestTable) getPendingCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pendingCount
}

func (t *requestTable) setAccepting(isAccepting bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isAccepting = isAccepting
}
