package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file forwards outcomes to the shards that cannot get them from the status shard (G12).

const (
	maxRecentOutcomes = 1 << 15
	maxOldOutcomes    = 1 << 15
	// maxForwardingSteps is the number of unresolved lists and of their entries after which a pass ends.
	maxForwardingSteps = 4096
)

// recentOutcome has commitTs 0 if the attempt never commits.
type recentOutcome struct {
	attempt   record.Attempt
	commitTs  hlc.Timestamp
	learnedAt time.Duration
	// maxPrepareTs bounds the prepareTs of the attempt's versions on all shards. Without a commitTs it is an estimate.
	maxPrepareTs hlc.Timestamp
}

// outcomeForwarder retains only final outcomes, at most maxRecentOutcomes plus maxOldOutcomes. It changes no key or record.
type outcomeForwarder struct {
	*executionContext

	// recentOutcomes is in the order of learnedAt.
	recentOutcomes []recentOutcome
	// oldOutcomes have left recentOutcomes while a shard might need them. At maxOldOutcomes it accepts no more, because
	// a shard that is down needs the outcomes from the start of its outage.
	oldOutcomes []recentOutcome
	// forwardingCursor is the shard whose unresolved list was examined last.
	forwardingCursor int
	// No other shard had an unresolved version at or below settledTs in the last complete cycle of forwardingCursor.
	// cycleSettledTs is the same for the shards of the current cycle so far.
	settledTs, cycleSettledTs hlc.Timestamp
}

func (f *outcomeForwarder) retainOutcome(attempt *attemptState, commitTs hlc.Timestamp) {
	if attempt.isSingleShard || f.config.OutcomeRetention == 0 {
		return
	}
	if len(f.recentOutcomes) == maxRecentOutcomes {
		f.retireFirstOutcome()
	}
	maxPrepareTs := commitTs
	if commitTs == 0 {
		maxPrepareTs = f.clock.Read() + hlc.ConvertDuration(f.config.CommitWindow)
	}
	f.recentOutcomes = append(f.recentOutcomes, recentOutcome{attempt.Attempt, commitTs, f.now, maxPrepareTs})
}

func (f *outcomeForwarder) isOutcomeSettled(outcome recentOutcome) bool {
	return outcome.maxPrepareTs <= f.settledTs
}

// retireFirstOutcome removes the first of recentOutcomes, and adds it to oldOutcomes if a shard might need it.
func (f *outcomeForwarder) retireFirstOutcome() {
	//mutation:G12.retain false
	if first := f.recentOutcomes[0]; !f.isOutcomeSettled(first) && len(f.oldOutcomes) < maxOldOutcomes {
		f.oldOutcomes = append(f.oldOutcomes, first)
	}
	f.recentOutcomes = f.recentOutcomes[1:]
	if len(f.recentOutcomes) == 0 {
		f.recentOutcomes = nil
	}
}

// forwardOutcomes sends a Resolve for each retained outcome that the unresolved list of another shard lacks.
func (f *outcomeForwarder) forwardOutcomes() {
	if len(f.recentOutcomes)+len(f.oldOutcomes) == 0 {
		return
	}
	shardsByAttempt := f.findUnresolvedAttempts()
	f.oldOutcomes = slices.DeleteFunc(f.oldOutcomes, f.isOutcomeSettled)
	if len(f.oldOutcomes) == 0 {
		f.oldOutcomes = nil
	}
	for len(f.recentOutcomes) > 0 && f.now-f.recentOutcomes[0].learnedAt >= f.config.OutcomeRetention {
		f.retireFirstOutcome()
	}
	for _, outcomes := range [...][]recentOutcome{f.oldOutcomes, f.recentOutcomes} {
		for _, outcome := range outcomes {
			for _, shard := range shardsByAttempt[outcome.attempt] {
				resolve := &message.Resolve{Attempt: outcome.attempt.Encode(), CommitTs: outcome.commitTs, KeepsReservations: true}
				f.environment.SendRequest(&message.Message{Shard: uint32(shard), Clock: f.clock.Read(), Body: &message.Message_Resolve{Resolve: resolve}}, false)
			}
		}
	}
}

// findUnresolvedAttempts returns the shards that list each attempt, among those after forwardingCursor. It also updates settledTs.
func (f *outcomeForwarder) findUnresolvedAttempts() map[record.Attempt][]int {
	shardsByAttempt := map[record.Attempt][]int{}
	for shardCount, entryCount := 0, 0; shardCount < f.config.ShardCount && shardCount+entryCount < maxForwardingSteps; shardCount++ {
		shard := (f.forwardingCursor + 1) % f.config.ShardCount
		f.forwardingCursor = shard
		if shard != f.config.Shard {
			resolvedState := f.environment.GetResolvedState(shard)
			f.cycleSettledTs = min(f.cycleSettledTs, resolvedState.GetResolvedTs())
			for _, entry := range resolvedState.GetUnresolvedVersions() {
				entryCount++
				f.cycleSettledTs = min(f.cycleSettledTs, max(entry.PrepareTs, 1)-1)
				attempt := entry.Attempt.Decode()
				if shards := shardsByAttempt[attempt]; len(shards) == 0 || shards[len(shards)-1] != shard {
					shardsByAttempt[attempt] = append(shards, shard)
				}
			}
		}
		if shard == 0 {
			f.settledTs, f.cycleSettledTs = f.cycleSettledTs, hlc.Infinity
		}
	}
	return shardsByAttempt
}
