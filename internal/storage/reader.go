package storage

import (
	"fmt"

	"jubilee.example/jubilee/kv"
)

const (
	// readerCount is the number of goroutines of a node that serve scans and cache misses.
	readerCount = 16
	// maxQueuedReads bounds the requests that wait for them. Further ones fail at once.
	maxQueuedReads = 1 << 14
)

// diskRead is a request that needs the engine's files.
type diskRead struct {
	replica *replica
	request *request
}

// startRead serves a scan or a batch of reads from the applied state. It is safe for concurrent use
// and performs no I/O.
func (r *replica) startRead(read *request) {
	if read.onScanDone == nil && r.applier.store.FindCached(&read.keys) && !r.hasLargeResult(read) {
		r.completeRead(read)
	} else {
		r.queueDiskRead(read)
	}
}

// hasLargeResult keeps a callback that copies the result off the Raft loop.
func (r *replica) hasLargeResult(read *request) bool {
	totalBytes := 0
	for index := range read.keys.Lookups {
		totalBytes += len(read.keys.Lookups[index].Record)
	}
	return totalBytes > r.incarnation.config.LargeValueBytes
}

func (r *replica) completeRead(read *request) {
	read.results = make([]kv.Result, len(read.operations))
	for index := range read.results {
		read.results[index] = read.keys.Lookups[index].Record.GetResult()
	}
	r.hosted.requests.completeBatch(read)
}

// queueDiskRead is safe for concurrent use.
func (r *replica) queueDiskRead(waiting *request) {
	select {
	case r.incarnation.diskReads <- diskRead{replica: r, request: waiting}:
	default:
		r.hosted.requests.failRequests([]*request{waiting}, fmt.Sprintf("%d requests are waiting for the disk", maxQueuedReads))
	}
}

// runReader serves diskReads until the incarnation ends.
func (inc *incarnation) runReader() error {
	for {
		select {
		case <-inc.lifetime.Done():
			return nil
		case read := <-inc.diskReads:
			if err := read.replica.readFromDisk(read.request); err != nil {
				return err
			}
		}
	}
}

func (r *replica) readFromDisk(waiting *request) error {
	table, store := &r.hosted.requests, r.applier.store
	if !table.isPending(waiting) {
		return nil
	}
	if waiting.onScanDone != nil {
		page, err := store.Scan(waiting.scan)
		if err == nil && table.removeRequest(waiting) {
			waiting.onScanDone(page, nil)
		}
		return err
	}
	if err := store.Load(&waiting.keys); err != nil {
		return err
	}
	if waiting.mutationCount > 0 {
		r.submitRequest(waiting)
	} else {
		r.completeRead(waiting)
	}
	return nil
}
