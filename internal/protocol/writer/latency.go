package writer

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// LatencySample is the congestion signal of a request.
type LatencySample struct {
	// Latency is 0 if the request waited for a down shard, a conflicting transaction or other large requests.
	Latency time.Duration
	// ServiceTime is the part of Latency in which the agent had the request.
	ServiceTime  time.Duration
	RequestBytes int
	// Queueing and ClientCount are what the shard has reported.
	Queueing    time.Duration
	ClientCount uint32
	// IsWrite means that the operation is a Commit. IsRefused means that the shard answered OVERLOADED.
	IsWrite, IsRefused bool
}

func (t *task) isCommit() bool {
	_, isCommit := t.operation.(*Commit)
	return isCommit
}

// transmission is the part of a request from which its latency is measured.
type transmission struct {
	// peer served the shard when the latest copy was sent. It is nil before the first copy.
	peer *Peer
	// measuredFrom is the time of the first copy to peer since the request was last parked.
	measuredFrom time.Duration
	byteCount    int
	isWrite      bool
	// hasWaited means that the time to the reply is not a sample of the latency.
	hasWaited bool
	// isSyncMember means that the reply waits for the slowest member of a synchronized round (V5), so its time is no sample either.
	isSyncMember bool
	// bulkLatencyMs is that of a StatusReply (C14).
	bulkLatencyMs uint32
}

func (t *transmission) getTransferTime() time.Duration {
	return time.Duration(t.byteCount) * transferTimePerByte
}

// setWindow moves r to the window of observer, or out of its window if observer is nil.
func (r *request) setWindow(observer PeerObserver) {
	if observer == r.window {
		return
	}
	if r.window != nil {
		r.window.RemoveRequest(r.byteCount)
	}
	if r.window = observer; observer != nil {
		observer.AddRequest(r.byteCount)
	}
}

// observeReply updates the Peer that sent reply. r is nil if the reply is no longer awaited.
func (w *Writer) observeReply(r *transmission, reply *message.Message) {
	failure := reply.GetFailure()
	if failure.GetReason() == message.Failure_NOT_OWNER {
		return
	}
	peer, timeout := w.findPeer(int(reply.Shard))
	peer.repliedAt.setValue(w.now)
	// A refusal by the queue of large Prepares reports a wait (C14). It is no reason to delay small requests.
	isBulkRefusal := failure.GetLacksCapacity() && reply.HasWaited
	sample := LatencySample{IsRefused: failure.GetReason() == message.Failure_OVERLOADED && failure.Key == "" && !isBulkRefusal}
	if r == nil && failure.GetReason() != message.Failure_IN_PROGRESS {
		if r = w.takeAbandonedRequest(reply.RequestId); r != nil && failure == nil {
			defer w.markShardUp(int(reply.Shard), nil) // A slow shard answers the attempts and probes that were given up because of it.
		}
	}
	if status := reply.GetStatusReply(); r != nil && status != nil {
		r.bulkLatencyMs = status.BulkLatencyMs
	}
	if r != nil && r.peer == peer && (failure == nil || isOwnTimeout(reply)) {
		sample = w.recordLatency(r, timeout, reply)
	}
	sample.Queueing, sample.ClientCount = time.Duration(reply.QueueingMs)*time.Millisecond, reply.ClientCount
	if peer.Observer != nil && failure.GetReason() != message.Failure_IN_PROGRESS {
		peer.Observer.ObserveReply(sample, w.now)
	}
}

// isOwnTimeout reports whether the request of reply timed out in an agent that waited only for its store.
func isOwnTimeout(reply *message.Message) bool {
	failure := reply.GetFailure()
	return failure.GetReason() == message.Failure_BLOCKED && failure.BlockingShard == reply.Shard
}

// recordLatency samples the time to the result of r, unless a failure delayed it.
func (w *Writer) recordLatency(r *transmission, timeout time.Duration, reply *message.Message) LatencySample {
	if r.measuredFrom > r.peer.answeredSentAt.getValue() {
		r.peer.answeredSentAt.setValue(r.measuredFrom)
	}
	//mutation:V5.noSample false 2 of 2
	if r.hasWaited || r.isSyncMember {
		return LatencySample{}
	}
	latency := w.now - r.measuredFrom
	w.latency.addSample(min(latency, 2*timeout))
	w.recentLatency.addSample(latency, w.config.MaxTimeout, w.now)
	serviceTime := min(time.Duration(reply.ServiceTimeMs)*time.Millisecond, latency)
	if reply.HasWaited {
		r.peer.agentWait.addSample(min(serviceTime, w.config.MaxTimeout))
		return LatencySample{}
	}
	r.peer.agentWait.addSample(0)
	r.peer.latency.addSample(min(latency, 2*timeout))
	if !r.isWrite {
		r.peer.readMedian.addSample(latency)
	}
	return LatencySample{Latency: latency, ServiceTime: serviceTime, RequestBytes: r.byteCount, IsWrite: r.isWrite}
}

// takeAbandonedRequest returns nil if the Writer does not remember requestID.
func (w *Writer) takeAbandonedRequest(requestID uint64) *transmission {
	abandoned, isFound := w.abandonedRequests.Peek(requestID)
	if !isFound {
		return nil
	}
	w.abandonedRequests.Remove(requestID)
	return &abandoned
}
