package writer

import (
	"errors"

	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/message"
)

// FeedCall implements feed.Environment.CallShard. It needs no admission, and waits for its shard until it is canceled.
type FeedCall struct {
	task
	Request *message.Message
	// Exactly one of Reply and Err is set when the operation has finished.
	Reply *message.Message
	Err   error
}

func (c *FeedCall) startOperation() {
	r := &request{}
	r.message.Body = c.Request.Body
	c.sendRequest(r, int(c.Request.Shard))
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
