package writer

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// Trace records the waits of one call, for the time accounting of benchmarks. It may be read while no operation of the call runs.
type Trace struct{ Spans []Span }

// Span is one request, or one wait for admission. Its times are elapsed times of the Environment.
type Span struct {
	IsAdmission        bool
	StartedAt, EndedAt time.Duration
	// LastSentAt is the time of the latest copy, apart from hedges (Q9).
	LastSentAt time.Duration
	// FirstNodeID and LastNodeID are the destinations of the first and the latest copy. They are 0 without a copy.
	FirstNodeID, LastNodeID uint32
	// AnsweredAt is 0 unless an agent has ended its work on the latest copy. ServiceTime and Queueing are those of its reply, in whole milliseconds.
	AnsweredAt, ServiceTime, Queueing time.Duration
	// HasWaited means that any reply has reported a wait for a transaction, a lock or another shard.
	// WasBlocked means that a failure has, so that later copies only polled.
	HasWaited, WasBlocked bool

	requestID uint64
}

// StartAdmission begins a span, which EndAdmission must end before any request is sent.
func (t *Trace) StartAdmission(now time.Duration) {
	t.Spans = append(t.Spans, Span{IsAdmission: true, StartedAt: now})
}

// EndAdmission ends the span of StartAdmission.
func (t *Trace) EndAdmission(now time.Duration) { t.Spans[len(t.Spans)-1].EndedAt = now }

// findSpan returns the span of r, which it adds at the first call.
func (t *Trace) findSpan(r *request) *Span {
	index := slices.IndexFunc(t.Spans, func(span Span) bool { return !span.IsAdmission && span.requestID == r.message.RequestId })
	if index < 0 {
		index, t.Spans = len(t.Spans), append(t.Spans, Span{requestID: r.message.RequestId, StartedAt: r.firstSentAt})
	}
	return &t.Spans[index]
}

func (t *Trace) recordCopy(r *request) {
	span := t.findSpan(r)
	if span.LastSentAt, span.LastNodeID, span.AnsweredAt = r.lastSentAt, r.peer.NodeID, 0; span.FirstNodeID == 0 {
		span.FirstNodeID = r.peer.NodeID
	}
}

func (t *Trace) recordReply(r *request, reply *message.Message) {
	span, failure := t.findSpan(r), reply.GetFailure()
	isBlocked := failure.GetIsLockWait() || failure.GetKey() != "" && failure.GetBlockingShard() != reply.Shard &&
		(failure.Reason == message.Failure_BLOCKED || failure.Reason == message.Failure_IN_PROGRESS)
	span.WasBlocked = span.WasBlocked || isBlocked
	span.HasWaited = span.HasWaited || isBlocked || reply.HasWaited
	if reason := failure.GetReason(); reason != message.Failure_IN_PROGRESS && reason != message.Failure_NOT_OWNER {
		span.AnsweredAt = r.task.writer.now
		span.ServiceTime, span.Queueing = time.Duration(reply.ServiceTimeMs)*time.Millisecond, time.Duration(reply.QueueingMs)*time.Millisecond
	}
}
