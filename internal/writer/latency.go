package writer

import (
	"time"

	"jubilee.example/jubilee/internal/message"
)

// LatencySample is the congestion signal of an operation.
type LatencySample struct {
	// Latency is that of the slowest request that waited for neither a down shard nor a conflicting
	// transaction, without the transfer time of its values. It is 0 if there was no such request.
	Latency time.Duration
	// IsWrite means that the operation is a Commit. IsRefused means that a shard answered OVERLOADED.
	IsWrite, IsRefused bool
}

// GetLatencySample returns the sample of a finished operation.
func GetLatencySample(operation Operation) LatencySample {
	sample := operation.getTask().sample
	_, sample.IsWrite = operation.(*Commit)
	return sample
}

// recordLatency samples the time to the result of r, unless other transactions or a failure delayed it.
func (r *request) recordLatency(reply *message.Message) {
	if r.hasWaited {
		return
	}
	w, latency := r.task.writer, r.task.writer.now-r.firstSentAt
	w.latency.addSample(min(latency, 2*w.getTimeout()))
	if !reply.HasWaited {
		r.task.sample.Latency = max(r.task.sample.Latency, latency-time.Duration(r.byteCount)*transferTimePerByte)
	}
}
