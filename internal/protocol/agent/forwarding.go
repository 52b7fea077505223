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

type outcomeForwarder struct {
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

func (a *Agent) retainOutcome(attempt *attemptState, commitTs hlc.Timestamp) {
	if attempt.isSingleShard || a.config.OutcomeRetention == 0 {
		return
	}
	if len(a.recentOutcomes) == maxRecentOutcomes {
		a.retireFirstOutcome()
	}
	maxPrepareTs := commitTs
	if commitTs == 0 {
		maxPrepareTs = a.clock.Read() + hlc.ConvertDuration(a.config.CommitWindow)
	}
	a.recentOutcomes = append(a.recentOutcomes, recentOutcome{attempt.Attempt, commitTs, a.now, maxPrepareTs})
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
	if f.recentOutcomes = f.recentOutcomes[1:]; len(f.recentOutcomes) == 0 {
		f.recentOutcomes = nil
	}
}

// forwardOutcomes sends a Resolve for each retained outcome that the unresolved list of another shard lacks.
func (a *Agent) forwardOutcomes() {
	if len(a.recentOutcomes)+len(a.oldOutcomes) == 0 {
		return
	}
	shardsByAttempt := a.findUnresolvedAttempts()
	if a.oldOutcomes = slices.DeleteFunc(a.oldOutcomes, a.isOutcomeSettled); len(a.oldOutcomes) == 0 {
		a.oldOutcomes = nil
	}
	for len(a.recentOutcomes) > 0 && a.now-a.recentOutcomes[0].learnedAt >= a.config.OutcomeRetention {
		a.retireFirstOutcome()
	}
	for _, outcomes := range [...][]recentOutcome{a.oldOutcomes, a.recentOutcomes} {
		for _, outcome := range outcomes {
			for _, shard := range shardsByAttempt[outcome.attempt] {
				resolve := &message.Resolve{Attempt: outcome.attempt.Encode(), CommitTs: outcome.commitTs, KeepsReservations: true}
				a.environment.SendRequest(&message.Message{Shard: uint32(shard), Clock: a.clock.Read(), Body: &message.Message_Resolve{Resolve: resolve}}, false)
			}
		}
	}
}

// findUnresolvedAttempts returns the shards that list each attempt, among those after forwardingCursor. It also updates settledTs.
func (a *Agent) findUnresolvedAttempts() map[record.Attempt][]int {
	shardsByAttempt := map[record.Attempt][]int{}
	for shardCount, entryCount := 0, 0; shardCount < a.config.ShardCount && shardCount+entryCount < maxForwardingSteps; shardCount++ {
		shard := (a.forwardingCursor + 1) % a.config.ShardCount
		if a.forwardingCursor = shard; shard != a.config.Shard {
			resolvedState := a.environment.GetResolvedState(shard)
			a.cycleSettledTs = min(a.cycleSettledTs, resolvedState.GetResolvedTs())
			for _, entry := range resolvedState.GetUnresolvedVersions() {
				entryCount++
				a.cycleSettledTs = min(a.cycleSettledTs, max(entry.PrepareTs, 1)-1)
				attempt := entry.Attempt.Decode()
				if shards := shardsByAttempt[attempt]; len(shards) == 0 || shards[len(shards)-1] != shard {
					shardsByAttempt[attempt] = append(shards, shard)
				}
			}
		}
		if shard == 0 {
			a.settledTs, a.cycleSettledTs = a.cycleSettledTs, hlc.Infinity
		}
	}
	return shardsByAttempt
}
