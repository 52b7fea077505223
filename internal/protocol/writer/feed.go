package writer

import (
	"errors"
	"time"

	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/shardround"
)

// FeedCall implements feed.Environment.CallShard. It needs no admission, and waits for its shard until it is canceled.
type FeedCall struct {
	task
	Request *message.Message
	// Exactly one of Reply and Err is set when the operation has finished.
	Reply *message.Message
	Err   error

	// copyInterval is the time from the latest early copy to the next.
	copyInterval time.Duration
}

func (c *FeedCall) startOperation() {
	r := &request{}
	r.message.Body = c.Request.Body
	c.sendRequest(r, int(c.Request.Shard))
}

// StartCopies makes call, which has been started, send the early copies of package shardround until it finishes.
// It first waits as long again as it has waited, so that the frequent rounds of many consumers add no load to a backlog.
func (w *Writer) StartCopies(call *FeedCall) {
	if w.now = w.environment.GetElapsed(); !call.isDone {
		call.copyInterval = shardround.FirstCopyInterval
		call.sleepUntil(w.now + max(call.copyInterval, w.now-call.requests[0].firstSentAt))
	}
}

// wakeUp copies a parked request too, because lost probes can mark a shard down that serves.
func (c *FeedCall) wakeUp() {
	c.requests[0].transmitMessage(false)
	c.copyInterval = shardround.GetNextCopyInterval(c.copyInterval)
	c.sleepUntil(c.writer.now + c.copyInterval)
}

func (c *FeedCall) handleReply(_ *request, reply *message.Message) {
	c.Reply = reply
	c.finishTask()
}

func (c *FeedCall) handleFailure(r *request, failure *message.Failure) {
	reply := &message.Message{Shard: c.Request.Shard, Body: &message.Message_Failure{Failure: failure}}
	if feed.IsFinalReply(reply) {
		c.handleReply(r, reply)
	}
}

func (c *FeedCall) cancelOperation(cause error) {
	if errors.Is(cause, ErrTooManyParked) { // A consumer parks at most two requests per shard, so it is exempt.
		c.isOverParkedLimit = false
		return
	}
	c.Err = cause
	c.finishTask()
}
