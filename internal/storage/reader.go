package storage

import (
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/kv"
)

const (
	// A node has loaderCount goroutines for cache misses, each of which overlaps the reads of up to
	// maxOverlappedLoads requests, and scannerCount goroutines for scans.
	loaderCount        = 2
	maxOverlappedLoads = 32
	scannerCount       = 4
	// maxQueuedReads bounds the requests that wait for them. Further ones fail at once.
	maxQueuedReads = 1 << 14
)

// diskRead is a request that needs the engine's files.
type diskRead struct {
	replica *replica
	request *request
}

// readQueues keeps long scans from delaying cache misses.
type readQueues struct{ loads, scans chan diskRead }

func newReadQueues() readQueues {
	return readQueues{loads: make(chan diskRead, maxQueuedReads), scans: make(chan diskRead, maxQueuedReads)}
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
	queue := r.incarnation.diskReads.loads
	if waiting.onScanDone != nil {
		queue = r.incarnation.diskReads.scans
	}
	select {
	case queue <- diskRead{replica: r, request: waiting}:
	default:
		r.hosted.requests.failRequests([]*request{waiting}, fmt.Sprintf("%d requests are waiting for the disk", maxQueuedReads))
	}
}

func (inc *incarnation) startReaders() {
	for range loaderCount {
		inc.startWorker(func() error { return inc.consumeReads(inc.diskReads.loads, maxOverlappedLoads, loadKeys) })
	}
	for range scannerCount {
		inc.startWorker(func() error { return inc.consumeReads(inc.diskReads.scans, 1, scanKeys) })
	}
}

// consumeReads passes up to maxCount pending requests at a time to serve, until the incarnation ends.
func (inc *incarnation) consumeReads(queue chan diskRead, maxCount int, serve func([]diskRead) error) error {
	reads := make([]diskRead, 0, maxCount)
	for {
		select {
		case <-inc.lifetime.Done():
			return nil
		case read := <-queue:
			reads = append(reads[:0], read)
		}
		for range min(len(queue), maxCount-1) {
			select {
			case read := <-queue:
				reads = append(reads, read)
			default: // Another goroutine has taken it.
			}
		}
		reads = slices.DeleteFunc(reads, func(read diskRead) bool { return !read.replica.hosted.requests.isPending(read.request) })
		if err := serve(reads); err != nil {
			return err
		}
		clear(reads)
	}
}

func scanKeys(reads []diskRead) error {
	for _, read := range reads {
		page, err := read.replica.applier.store.Scan(read.request.scan)
		if err != nil {
			return err
		}
		if read.replica.hosted.requests.removeRequest(read.request) {
			read.request.onScanDone(page, nil)
		}
	}
	return nil
}

func loadKeys(reads []diskRead) error {
	var loads [maxOverlappedLoads]engine.Load
	for index, read := range reads {
		loads[index] = read.replica.applier.store.StartLoad(&read.request.keys)
	}
	for index, read := range reads {
		if err := loads[index].Finish(); err != nil {
			return err
		}
		if read.request.mutationCount > 0 {
			read.replica.submitRequest(read.request)
		} else {
			read.replica.completeRead(read.request)
		}
	}
	return nil
}
