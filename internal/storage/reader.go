package storage

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/cores"
	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/kv"
)

const (
	// A node has one goroutine for cache misses per coresPerLoader, each of which overlaps the reads of up to
	// maxOverlappedLoads requests, and scannerCount goroutines for scans.
	coresPerLoader     = 4
	maxOverlappedLoads = 32
	scannerCount       = 4
	// A disk read by itself takes three times the CPU of one in a batch. So a loader with more than minBatchedKeyRate keys
	// per second waits for about loadBatchKeyCount, and at most maxLoadDelay. journal/sorted-runs.md has the measurements.
	minBatchedKeyRate = 1500
	loadBatchKeyCount = 32
	maxLoadDelay      = 2 * time.Millisecond
	loadRateWindow    = 100 * time.Millisecond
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
	inc.startWorker(func() error { return inc.readProber.runProbes(inc) })
	for range cmp.Or(inc.config.loaderCount, (cores.GetCount()+coresPerLoader-1)/coresPerLoader) {
		inc.startWorker(inc.runLoader)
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
		page, err := read.replica.applier.store.Scan(*read.request.scan)
		if err != nil {
			return err
		}
		if read.replica.hosted.requests.removeRequest(read.request) {
			read.request.onScanDone(page, nil)
		}
	}
	return nil
}

// loader measures the rate of the keys that one goroutine loads.
type loader struct {
	windowStartTime time.Time
	keyCount        int
	// interval is the least time between two batches that are not full.
	interval time.Duration
}

// countBatch returns the time after startTime at which the next batch may start.
func (l *loader) countBatch(startTime time.Time, keyCount int) time.Duration {
	l.keyCount += keyCount
	if elapsed := startTime.Sub(l.windowStartTime); elapsed >= loadRateWindow {
		if l.interval = 0; float64(l.keyCount) >= minBatchedKeyRate*elapsed.Seconds() {
			l.interval = min(elapsed*loadBatchKeyCount/time.Duration(l.keyCount), maxLoadDelay)
		}
		l.windowStartTime, l.keyCount = startTime, 0
	}
	if keyCount >= loadBatchKeyCount {
		return 0
	}
	return l.interval
}

func (inc *incarnation) runLoader() error {
	var pacing loader
	var direct *engine.DirectBatch
	defer func() { direct.Close() }()
	var sizeCheckTime time.Time
	return inc.consumeReads(inc.diskReads.loads, maxOverlappedLoads, func(reads []diskRead) error {
		startTime, keyCount := time.Now(), 0
		if startTime.Sub(sizeCheckTime) > time.Second {
			if !inc.engine.BypassesPageCache() {
				direct.Close()
				direct = nil
			} else if direct == nil {
				direct = engine.NewDirectBatch()
			}
			sizeCheckTime = startTime
		}
		for _, read := range reads {
			keyCount += len(read.request.operations)
		}
		err := inc.loadKeys(reads, direct)
		inc.readProber.observeBatch(time.Since(startTime), keyCount)
		time.Sleep(time.Until(startTime.Add(pacing.countBatch(startTime, keyCount))))
		return err
	})
}

func (inc *incarnation) loadKeys(reads []diskRead, direct *engine.DirectBatch) error {
	var loads [maxOverlappedLoads]engine.Load
	startTime := time.Now()
	for index, read := range reads {
		loads[index] = read.replica.applier.store.StartLoad(&read.request.keys, direct)
	}
	operation := inc.node.trackedFS.Reads.StartOperation() // These reads bypass the file system interface.
	direct.ReadBlocks()
	operation.MarkFinished()
	for index, read := range reads {
		if err := loads[index].Finish(); err != nil {
			return err
		}
		if inc.recordDiskRead(startTime, len(reads)); read.request.mutationCount > 0 {
			read.replica.submitRequest(read.request)
		} else {
			read.replica.completeRead(read.request)
		}
	}
	return nil
}
