package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file forwards outcomes to the shards that cannot get them from the status shard (G12).

const (
	maxRecentOutcomes = 1 << 15
	// maxForwardingSteps is the number of unresolved lists and of their entries after which a pass ends.
	maxForwardingSteps = 4096
)

// recentOutcome has commitTs 0 if the attempt never commits.
type recentOutcome struct {
	attempt   record.Attempt
	commitTs  hlc.Timestamp
	learnedAt time.Duration
}

type outcomeForwarder struct {
	// recentOutcomes is in the order of learnedAt.
	recentOutcomes []recentOutcome
	// forwardingCursor is the shard whose unresolved list was examined last.
	forwardingCursor int
}

func (a *Agent) retainOutcome(attempt *attemptState, commitTs hlc.Timestamp) {
	if attempt.isSingleShard {
		return
	}
	if len(a.recentOutcomes) == maxRecentOutcomes {
		a.recentOutcomes = a.recentOutcomes[1:]
	}
	a.recentOutcomes = append(a.recentOutcomes, recentOutcome{attempt.Attempt, commitTs, a.now})
}

// forwardOutcomes sends a Resolve for each recent outcome that the unresolved list of another shard lacks.
func (a *Agent) forwardOutcomes() {
	for len(a.recentOutcomes) > 0 && a.now-a.recentOutcomes[0].learnedAt >= a.config.OutcomeRetention {
		a.recentOutcomes = a.recentOutcomes[1:]
	}
	if len(a.recentOutcomes) == 0 {
		a.recentOutcomes = nil
		return
	}
	shardsByAttempt := a.findUnresolvedAttempts()
	for _, outcome := range a.recentOutcomes {
		for _, shard := range shardsByAttempt[outcome.attempt] {
			resolve := &message.Resolve{Attempt: outcome.attempt.Encode(), CommitTs: outcome.commitTs, KeepsReservations: true}
			a.environment.SendRequest(&message.Message{Shard: uint32(shard), Clock: a.clock.Read(), Body: &message.Message_Resolve{Resolve: resolve}}, false)
		}
	}
}

// findUnresolvedAttempts returns the shards that list each attempt, among those after forwardingCursor.
func (a *Agent) findUnresolvedAttempts() map[record.Attempt][]int {
	shardsByAttempt := map[record.Attempt][]int{}
	for shardCount, entryCount := 0, 0; shardCount < a.config.ShardCount && shardCount+entryCount < maxForwardingSteps; shardCount++ {
		shard := (a.forwardingCursor + 1) % a.config.ShardCount
		if a.forwardingCursor = shard; shard == a.config.Shard {
			continue
		}
		for _, entry := range a.environment.GetResolvedState(shard).GetUnresolvedVersions() {
			entryCount++
			attempt := entry.Attempt.Decode()
			if shards := shardsByAttempt[attempt]; len(shards) == 0 || shards[len(shards)-1] != shard {
				shardsByAttempt[attempt] = append(shards, shard)
			}
		}
	}
	return shardsByAttempt
}
