package writer

import (
	"slices"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/message"
)

// This file sends an attempt's Begin, by itself (C1) or inside the Prepare of the status shard (C12).

var embeddedBeginFeature = version.Feature{Name: "a Begin inside a Prepare", Version: 5}

// startBegin returns the index of the part whose Prepare must carry Begin, or else sends Begin and returns -1.
// Only that reply can tell a caller's ID from one that is committed already, even if the Prepare fails.
func (c *Commit) startBegin() int {
	config, index := &c.writer.config, slices.Index(c.plan.shards, c.getStatusShard())
	//mutation:C12.callerID true 1 of 5
	//mutation:C12.gate true 5 of 5
	if c.isGenerated && c.attemptNumber == 1 && index >= 0 && c.plan.parts[index].byteCount < config.MaxEmbeddingBytes &&
		config.VersionGate.PermitsFeature(embeddedBeginFeature) {
		return index
	}
	c.sendBegin()
	return -1
}

func (c *Commit) sendBegin() {
	begin := &request{index: statusIndex}
	begin.message.Body = &message.Message_Begin{Begin: &message.BeginRequest{
		Attempt: c.attempt, WrittenShards: c.plan.writtenShards, Digest: c.plan.digest,
	}}
	c.sendRequest(begin, c.getStatusShard())
}

// completeBegin must be called with each successful reply to a Prepare.
func (c *Commit) completeBegin(prepare *message.PrepareRequest, reply *message.PrepareReply) {
	//mutation:C12.fallback false
	if prepare.Begin != nil && !reply.IsBegun {
		c.writer.countPath("C12 Begin sent after its Prepare")
		c.sendBegin()
	} else if prepare.Begin != nil {
		c.recordBegin()
	}
}

func (c *Commit) recordBegin() {
	c.isBegun = true
	for _, r := range c.requests {
		//mutation:C16.lateBegin skip
		c.confirmBegin(r)
	}
}

// confirmBegin tells the agent of a Prepare that waits for the status shard that this has answered (C16).
// If that message is lost, the report about the next copy of r repeats it.
func (c *Commit) confirmBegin(r *request) {
	if c.isBegun && r.isLive && r.waitsForStatusShard {
		c.sendInheritance(r, true)
	}
}
