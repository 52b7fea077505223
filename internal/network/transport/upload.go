package transport

import (
	"slices"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/base/memory"
)

// This file bounds the buffers of the frames that are arriving. journal/bug-concurrent-uploads-exceed-memory.md has the options.

const (
	// maxMediumUploadBytes separates the two queues, so that a commit of one value never waits for one of 15.
	maxMediumUploadBytes = 2 << 20
	// While others wait, an upload must advance at the rate that would complete it in maxUploadTicks, and may
	// fall behind that by maxUploadLagTicks. By default those are 4 s and 1 s.
	maxUploadTicks    = 16
	maxUploadLagTicks = 4
)

// uploadQueue grants the memory of one class in the order of the requests. Its methods are safe for concurrent use.
type uploadQueue struct {
	quota *memory.Quota

	mutex sync.Mutex
	// granted and waiting start with the oldest. Neither has an exempt upload.
	granted, waiting []*upload
	// grantedBytes is the sum over granted.
	grantedBytes int64
}

// uploadQueues has the queue of the medium frames, and that of the large ones.
type uploadQueues [2]uploadQueue

func newUploadQueues(pool *memory.Pool) *uploadQueues {
	return &uploadQueues{{quota: pool.GetQuota(memory.MediumUploads)}, {quota: pool.GetQuota(memory.LargeUploads)}}
}

// upload is the reservation of one connection for its current frame. Only the reader calls its methods.
type upload struct {
	queues *uploadQueues
	// isExempt means that the peer is a node. Its frames are counted, but never wait, since heartbeats and the
	// requests of other clients follow them. The send windows of the nodes bound them.
	isExempt bool
	// wake makes the reader continue, and does not block.
	wake func()
	// getProgress returns the bytes that the reader has taken from the socket, and whether more wait there.
	getProgress func() (readBytes uint64, hasUnreadInput bool)
	// isRevoked tells the reader to release the memory, and to discard the frame.
	isWaiting, isRevoked atomic.Bool

	// queue is nil between two frames. Its mutex guards the fields below it.
	queue     *uploadQueue
	sizeBytes int64
	// readBytes is the progress at the last tick, and lagTicks the delay behind the required rate.
	readBytes uint64
	lagTicks  float64
	idleTicks int
}

// reserveMemory reports whether the reader may allocate sizeBytes. Otherwise it repeats the call after wake.
func (u *upload) reserveMemory(sizeBytes int) bool {
	if u.queue != nil {
		return !u.isWaiting.Load()
	}
	q := &u.queues[0]
	if sizeBytes > maxMediumUploadBytes {
		q = &u.queues[1]
	}
	if u.queue, u.sizeBytes = q, int64(sizeBytes); u.isExempt {
		q.quota.AddBytes(u.sizeBytes)
		return true
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 && q.hasRoom() {
		q.grantUpload(u)
		return true
	}
	u.isWaiting.Store(true)
	q.waiting = append(q.waiting, u)
	return false
}

// releaseMemory ends the reservation or the wait, if there is one.
func (u *upload) releaseMemory() {
	q := u.queue
	if u.queue = nil; q == nil {
		return
	}
	if u.isExempt {
		q.quota.AddBytes(-u.sizeBytes)
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isSame := func(other *upload) bool { return other == u }
	if u.isRevoked.Store(false); u.isWaiting.Swap(false) {
		q.waiting = slices.DeleteFunc(q.waiting, isSame)
		return
	}
	q.granted, q.grantedBytes = slices.DeleteFunc(q.granted, isSame), q.grantedBytes-u.sizeBytes
	q.quota.AddBytes(-u.sizeBytes)
	q.grantWaiting()
}

// hasRoom leaves the clients half of the limit, whatever the nodes send.
func (q *uploadQueue) hasRoom() bool { return !q.quota.IsFullFor(q.grantedBytes, 2) }

func (q *uploadQueue) grantUpload(u *upload) {
	q.quota.AddBytes(u.sizeBytes)
	q.granted, q.grantedBytes = append(q.granted, u), q.grantedBytes+u.sizeBytes
	u.readBytes, u.lagTicks, u.idleTicks = 0, 0, 0
}

func (q *uploadQueue) grantWaiting() {
	for len(q.waiting) > 0 && q.hasRoom() {
		u := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.grantUpload(u)
		u.isWaiting.Store(false)
		u.wake()
	}
}

// handleTick revokes the memory of the slow and the stalled uploads if others wait for it. To its sender, that is a lost frame.
// The oldest one that advances at all is spared, so slow peers cannot prevent each other from finishing.
func (q *uploadQueue) handleTick() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.grantWaiting() // Another class may have returned memory.
	isOldest := true
	for _, u := range q.granted {
		u.recordProgress()
		if isOldest && u.idleTicks <= maxUploadLagTicks {
			isOldest = false
		} else if len(q.waiting) > 0 && u.lagTicks > maxUploadLagTicks && !u.isRevoked.Swap(true) {
			u.wake()
		}
	}
}

// recordProgress does not hold it against the peer if this process is late in reading.
func (u *upload) recordProgress() {
	readBytes, hasUnreadInput := u.getProgress()
	addedBytes, isFirstTick := readBytes-u.readBytes, u.readBytes == 0
	if u.readBytes = readBytes; isFirstTick || hasUnreadInput {
		return
	}
	if u.idleTicks++; addedBytes > 0 {
		u.idleTicks = 0
	}
	u.lagTicks = max(u.lagTicks+1-maxUploadTicks*float64(addedBytes)/float64(u.sizeBytes), 0)
}
