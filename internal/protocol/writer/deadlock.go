package writer

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
)

// handleLockReport implements Q2 for an IN_PROGRESS reply to the Prepare r, which may have its result already. The
// youngest transaction of every deadlock both blocks an older one and waits for an older one, and so it yields.
func (c *Commit) handleLockReport(r *request, report *message.Failure) {
	if c.phase != phasePreparing || !c.isPrepared {
		return
	}
	statusShard := c.getStatusShard()
	r.waitsForStatusShard = report.Key != "" && !report.IsLockWait && int(report.BlockingShard) == statusShard && r.getShard() != statusShard
	//mutation:C16.earlyBegin skip
	c.confirmBegin(r)
	if report.BlocksOlder && r.waitsForOlder && !report.WaitsForOlder {
		c.repeatWaitingPrepares(r)
	}
	r.waitsForOlder, c.blocksOlder = report.WaitsForOlder, c.blocksOlder || report.BlocksOlder
	if !c.blocksOlder || !slices.ContainsFunc(c.requests, func(other *request) bool { return other.isLive && other.waitsForOlder }) {
		//mutation:Q8.notify skip
		c.inheritPriority(r, report.InheritedStartTimeUs)
		return
	}
	c.writer.countPath("Q2 attempt yielded")
	if c.revokeDelegation(true) {
		return
	}
	if c.transaction != nil && c.transaction.hasRead { // The older transaction probably changes what it has read.
		c.failFirstRound(ErrRestart)
		return
	}
	c.retractForRetry()
	c.startAttempt()
}

// repeatWaitingPrepares asks for new reports, because the wait of executed has ended. The others were probably
// for the same transaction, and yielding on their old reports would retract every batch of writes (Q1).
func (c *Commit) repeatWaitingPrepares(executed *request) {
	for _, r := range c.requests {
		if r != executed && r.isLive && r.waitsForOlder && !r.isParked {
			r.waitsForOlder = false
			r.sendCopy(false)
		}
	}
}

// inheritPriority implements Q8 for a report about reported. A new priority goes to every Prepare that waits for an older
// transaction, and a known one to reported, whose wait is new or whose notification was lost.
func (c *Commit) inheritPriority(reported *request, startTimeUs uint64) {
	isNew := startTimeUs != 0 && (c.inheritedStartTimeUs == 0 || startTimeUs < c.inheritedStartTimeUs)
	if isNew {
		c.inheritedStartTimeUs = startTimeUs
	}
	for _, r := range c.requests {
		if c.inheritedStartTimeUs != 0 && (isNew || r == reported) && r.isLive && r.waitsForOlder {
			c.sendInheritance(r, false)
		}
	}
}

func (c *Commit) sendInheritance(prepare *request, isBegun bool) {
	inheritance := &message.Inheritance{Attempt: c.attempt, StartTimeUs: c.inheritedStartTimeUs, IsBegun: isBegun}
	c.sendMessage(&message.Message{Shard: prepare.message.Shard, Clock: c.writer.clock, Body: &message.Message_Inheritance{Inheritance: inheritance}}, false)
}
