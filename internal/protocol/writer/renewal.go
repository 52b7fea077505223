package writer

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// This file holds the writer's side of slow attempts (Q10).

const (
	// minHoldTime is the least that a Prepare declares. The doubling timeouts of the agents soon cover less.
	minHoldTime     = 250 * time.Millisecond
	renewalInterval = time.Second
	// maxTransferTimePerByte corresponds to 1 Mbit/s.
	maxTransferTimePerByte = 8 * time.Microsecond
)

// attemptDurations holds the longest time to a reply in the first round of the current attempt, and in that of the previous one.
type attemptDurations struct {
	current, previous time.Duration
	// isStalled means that the current attempt was given up because of a silent shard.
	isStalled bool
}

// measureFirstRound ignores a reply that has waited for other transactions or for an election.
func (c *Commit) measureFirstRound(r *request, reply *message.Message) {
	if c.phase == phasePreparing && !reply.HasWaited && !r.hasWaited && r.failureCount == 0 {
		c.durations.current = max(c.durations.current, c.writer.now-r.firstSentAt)
	}
}

// measureStall must be called before an attempt starts. A shard is silent until a large Prepare has arrived, so
// the time since a stalled attempt began counts as its duration, as far as its size can explain that.
func (c *Commit) measureStall() {
	for index := 0; c.durations.isStalled && index < len(c.plan.parts); index++ {
		maxTransferTime := time.Duration(c.plan.parts[index].byteCount) * maxTransferTimePerByte
		c.durations.current = max(c.durations.current, min(c.writer.now-c.attemptStartedAt, maxTransferTime))
	}
}

// updateHoldTime must be called when an attempt starts. It uses the shorter of two durations, because one long round is an outage.
func (c *Commit) updateHoldTime() {
	if measured := c.durations; measured.current > 0 {
		c.holdTime, c.durations = 2*min(measured.current, measured.previous), attemptDurations{previous: measured.current}
	}
	if c.holdTime < minHoldTime {
		c.holdTime = 0
	}
	c.scheduleRenewal()
}

func (c *Commit) scheduleRenewal() {
	if c.renewalAt = c.writer.now + renewalInterval; c.renewalAt > c.attemptStartedAt+c.holdTime {
		c.renewalAt = Never
	}
	c.scheduleTimer(c.renewalAt)
}

func (c *Commit) sendRenewals() {
	if c.isPrepared {
		body := &message.Message_Renewal{Renewal: &message.Renewal{Attempt: c.attempt}}
		for _, shard := range c.plan.shards {
			c.sendMessage(&message.Message{Shard: uint32(shard), Clock: c.writer.clock, Body: body}, false)
		}
	}
	c.scheduleRenewal()
}
