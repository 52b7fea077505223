package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
)

const maxReportedBlockers = 20

// KeyDescription tells who can make a request for one key wait.
type KeyDescription struct {
	// Blockers holds the first of BlockerCount blockers.
	Blockers                                         []KeyBlocker
	BlockerCount, WaitingWriteCount, WritesPerSecond int
}

// KeyBlocker is an undecided transaction with a claim on a key.
type KeyBlocker struct {
	ID record.ID
	// Kind is "write" for a tentative version, "condition" for a guard, or "reservation".
	Kind string
	// Age is the time since this agent answered the transaction's Prepare, or loaded its version.
	Age                 time.Duration
	IsStatusUnreachable bool
}

// DescribeKey changes nothing. A key with a blocker is in memory once the first scan has ended.
func (a *Agent) DescribeKey(key string) (description KeyDescription) {
	k := a.findKey(key)
	if k == nil {
		return description
	}
	addBlocker := func(blocker KeyBlocker) {
		description.BlockerCount++
		if len(description.Blockers) < maxReportedBlockers {
			description.Blockers = append(description.Blockers, blocker)
		}
	}
	addAttempt := func(kind string, attempt *attemptState) {
		blocker := KeyBlocker{ID: attempt.ID, Kind: kind, IsStatusUnreachable: a.isStatusUnreachable(attempt)}
		if attempt.hasReplied {
			blocker.Age = a.now - attempt.repliedAt
		}
		addBlocker(blocker)
	}
	for _, v := range k.undecided {
		if v.attempt != nil {
			addAttempt("write", v.attempt)
		} else { // An expired version blocks until a CAS has removed it (G3).
			addBlocker(KeyBlocker{ID: v.stored.Attempt.Decode().ID, Kind: "write"})
		}
	}
	for _, g := range k.guards {
		addAttempt("condition", g.attempt)
	}
	for _, l := range k.locks {
		if l.isGranted() {
			addBlocker(KeyBlocker{ID: l.id, Kind: "reservation"})
		} else if l.reservation == nil {
			description.WaitingWriteCount++
		}
	}
	writeRate := k.writeRate
	description.WritesPerSecond = writeRate.getRate(a.now)
	return description
}
