package agenthost

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// minSlowLatency is half of the orphan timeout. Above it, the attempts of large commits need longer timeouts.
	minSlowLatency = 500 * time.Millisecond
	// maxOutsideLatency is the execution time that an outside store may need at any load, for example at a distance.
	maxOutsideLatency = 3 * time.Second
	// minScaledBytes is the size of the largest value. Smaller Prepares may have as many bytes in progress as one with such a value.
	minScaledBytes = 1 << 20
	// maxSampleAge is the time without a result after which the next one replaces the measured latency.
	maxSampleAge = 30 * time.Second
)

// bulkLatency measures the large Prepares of a bulkQueue, whose mutex guards it. Each value rises to a higher sample at
// once, since a slow store gives few samples.
type bulkLatency struct {
	isOutsideStore bool
	// execution is the time from the start of a Prepare to its result. total includes its time in the queue.
	execution, total time.Duration
	sampledAt        time.Time
	// reportedMs is message.StatusReply.BulkLatencyMs. It needs no mutex.
	reportedMs atomic.Uint32
}

func updatePeak(peak *time.Duration, sample time.Duration, weight float64) {
	*peak = max(sample, *peak-time.Duration(float64(*peak-sample)*weight))
}

// observeResult ignores the waits for locks and other shards. A timeout does not lengthen the lease, because one
// shard whose store hangs would then delay all others.
func (l *bulkLatency) observeResult(r *bulkRequest, reply *message.Message, now time.Time) {
	failure := reply.GetFailure()
	isOwnTimeout := failure.GetReason() == message.Failure_BLOCKED && failure.BlockingShard == reply.Shard
	if reply.HasWaited || failure != nil && !isOwnTimeout {
		return
	}
	weight := min(max(float64(now.Sub(l.sampledAt))/float64(maxSampleAge), 1.0/8), 1)
	if l.sampledAt = now; failure == nil {
		updatePeak(&l.execution, now.Sub(r.startedAt), weight)
	}
	if updatePeak(&l.total, now.Sub(r.arrivedAt), weight); l.total > minSlowLatency {
		l.reportedMs.Store(uint32(l.total.Milliseconds()))
	} else {
		l.reportedMs.Store(0)
	}
}

// getLease returns how long an unanswered request counts as active. With a slow store it exceeds the time of an execution, so
// that results pace the queue. Otherwise the expired leases would start more Prepares than the store completes.
func (l *bulkLatency) getLease() time.Duration {
	toleratedLatency := maxQueueDuration
	if l.isOutsideStore {
		toleratedLatency = maxOutsideLatency
	}
	//mutation:C14.lease drop 2 of 2
	return max(bulkLease, 2*(l.execution-toleratedLatency))
}

// scaleBytes reduces a limit for a slow store, which would otherwise need longer for that amount than a call may take.
func (l *bulkLatency) scaleBytes(limitBytes int) int {
	return max(minScaledBytes, int(int64(limitBytes)*int64(bulkLease)/int64(l.getLease())))
}
