package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func markDelegated(request *message.PrepareRequest) {
	request.Delegation = &message.Delegation{ShardCount: 2}
}

func TestPrepareVotes(t *testing.T) {
	runScripts(t, []scriptCase{
		{name: "a successful Prepare votes", steps: []step{
			t1.sendPrepare(setField("a"), markDelegated).expect("T1 voted", "T1 prepared"),
		}},
		{name: "a false condition does not", steps: []step{
			t1.sendPrepare(&record.Condition{Kind: record.Condition_KEY_EXISTS}, markDelegated).expect("T1 condition failed"),
		}},
		{name: "a condition that saw a write above the known watermark does not", steps: []step{
			t1.sendPrepare(deleteField("a")).expect("T1 prepared"),
			t1.sendCommit(),
			t2.sendPrepare(requireAbsent("a"), markDelegated).expect("T2 prepared"),
			t3.sendPrepare(requireAbsent("a"), markDelegated, func(r *message.PrepareRequest) { r.KnownTs = hlc.Infinity }).expect("T3 voted", "T3 prepared"),
		}},
		{name: "the watermark of another agent does not count", steps: []step{
			t1.sendPrepare(deleteField("a")).expect("T1 prepared"),
			t1.sendCommit(),
			t2.sendPrepare(requireAbsent("a"), markDelegated, func(r *message.PrepareRequest) { r.KnownTs, r.KnownOwner = hlc.MaxValid, 1<<63 }).expect("T2 prepared"),
		}},
	})
}

func TestStatusAgentCommitsOnVotesOfAllShards(t *testing.T) {
	const highTs = 1 << 40
	attempt := t1.getAttempt(1).Decode()
	attempt.ID = attempt.ID.MoveToShard(0, testShardCount)
	other := attempt
	other.Nonce++
	newVote := func(voted record.Attempt, shard uint32, minCommitTs, maxCommitTs hlc.Timestamp) *message.Vote {
		return &message.Vote{Attempt: voted.Encode(), Shard: shard, ShardCount: 2, MinCommitTs: minCommitTs, MaxCommitTs: maxCommitTs, HasWaiters: true}
	}
	for name, c := range map[string]struct {
		votes    []*message.Vote
		expected record.Status_State
	}{
		"both shards":     {[]*message.Vote{newVote(attempt, 0, highTs, 0), newVote(attempt, 1, 1, 2*highTs)}, record.Status_COMMITTED},
		"disjoint ranges": {[]*message.Vote{newVote(attempt, 0, 1, highTs), newVote(attempt, 1, highTs, 2*highTs)}, record.Status_ABORTED},
		"one shard twice": {[]*message.Vote{newVote(attempt, 1, 1, 0), newVote(attempt, 1, 1, 0)}, record.Status_PENDING},
		"two attempts":    {[]*message.Vote{newVote(other, 0, 1, 0), newVote(attempt, 1, 1, 0)}, record.Status_PENDING},
		"invalid votes":   {[]*message.Vote{nil, newVote(attempt, 0, 1, 0), newVote(attempt, testShardCount, 1, 0)}, record.Status_PENDING},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(nil)
			t1.sendMessage(&message.Message{Body: &message.Message_Begin{Begin: &message.BeginRequest{Attempt: attempt.Encode()}}}).run(h)
			h.events = nil
			for _, vote := range c.votes {
				t1.sendMessage(&message.Message{Body: &message.Message_Vote{Vote: vote}}).run(h)
			}
			stored := h.agent.findStatus(attempt.ID).record
			require.Equal(t, c.expected, stored.State)
			require.Equal(t, c.expected == record.Status_COMMITTED, stored.CommitTs > highTs)
			require.Equal(t, map[record.Status_State][]string{record.Status_COMMITTED: {"T1 resolved on shard 1"}}[c.expected], h.events)
			h.requireCleanup(t)
		})
	}
}

func TestDelegationIsSuggestedOnlyForWaitersAndRecentIDs(t *testing.T) {
	h := newHarness(func(config *Config) { config.IDRetention = 20 * time.Millisecond })
	isSuggested := func() bool {
		return h.agent.shouldSuggestDelegation(h.agent.locks.reservations[t1.getAttempt(1).Decode().ID][0])
	}
	t1.sendRead(exclusive).run(h)
	require.False(t, isSuggested())
	t2.sendRead(exclusive).run(h)
	require.True(t, isSuggested())
	h.advanceTime(10 * time.Millisecond)
	require.False(t, isSuggested())
}
