package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const writtenShard, unreachableShard = 0, 7

func (m *latencyModel) generateIDOnShard(shard int) record.ID {
	return record.NewID(m.agents[0].GetClusterTimeMs(), m.random.Uint64(), m.random.Uint64()).MoveToShard(shard, len(m.agents))
}

// measureListWrites offers 500 field writes of key per second, whose status shard is selectShard(), and returns their p99.
func (l *closureLoad) measureListWrites(key string, duration time.Duration, selectShard func() int) time.Duration {
	l.resetResults()
	for end := l.now + duration; l.now < end; l.runUntil(l.now + 2*time.Millisecond) {
		write := setField(key, getMemberName(l.random.IntN(listMemberCount)))
		l.startCommit(writer.CommitRequest{ID: l.generateIDOnShard(selectShard()), Writes: []writer.Write{write}})
	}
	l.waitForClosures()
	require.Empty(l.t, l.otherErrors)
	require.Empty(l.t, l.refusalLatencies)
	return getPercentile(l.commitLatencies, 99)
}

// Twice per second, a new writer sets a field of a list under an ID of a cut-off shard.
func TestNewWritersOfCutOffShardDoNotDelayList(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{15, 160} {
		for _, crashes := range []bool{false, true} {
			t.Run(fmt.Sprintf("shardCount=%d,crashes=%t", shardCount, crashes), func(t *testing.T) {
				const writerCount, guestCount = 4, 20
				l := &closureLoad{latencyModel: newLatencyModel(shardCount, guestCount+writerCount), t: t, timeout: 10 * time.Second}
				l.speedup, l.idleWriterCount = 10, guestCount
				key, selectShard := findKeyOnShard(0, writtenShard, shardCount), func() int { return l.random.IntN(unreachableShard) }
				normalLatency := l.measureListWrites(key, time.Second, selectShard)

				isSilent := map[agent.Address]bool{unreachableShard: true}
				l.isDropped = func(from, to agent.Address, _ *message.Message) bool { return isSilent[from] || isSilent[to] }
				for index, guest := range l.writers[:guestCount] {
					guest.scheduleStep(time.Duration(index)*time.Second/2, func() {
						request := writer.CommitRequest{ID: l.generateIDOnShard(unreachableShard), Writes: []writer.Write{setField(key, fmt.Sprint("guest", index))}}
						commit, err := writer.NewCommit(shardCount, &writer.Session{}, request)
						require.NoError(t, err)
						guest.writer.Start(commit, writer.Call{Deadline: l.now + l.timeout, Done: func() {}})
						l.schedule(time.Millisecond, func() { isSilent[guest.address] = crashes })
					})
				}
				l.measureListWrites(key, 2*time.Second, selectShard) // The first such version precedes the suspicion.
				require.Less(t, l.measureListWrites(key, 8*time.Second, selectShard), 2*normalLatency)
			})
		}
	}
}

func TestWriterConfirmsStatusShardThatOnlyTheAgentCannotReach(t *testing.T) {
	t.Parallel()
	for _, writesStatusShard := range []bool{false, true} { // Begin is then inside a Prepare.
		l := newClosureLoad(t)
		request := writer.CommitRequest{Writes: []writer.Write{setField(findKeyOnShard(0, writtenShard, len(l.agents)), "member")}}
		if writesStatusShard {
			request.Writes = []writer.Write{putCounter(findKeyOnShard(0, unreachableShard, len(l.agents)), 1), request.Writes[0]}
		}
		queryCount, dropsResolves := 0, true
		l.isDropped = func(from, to agent.Address, m *message.Message) bool {
			if from == writtenShard && to == unreachableShard {
				queryCount++
				return true
			}
			return dropsResolves && m.GetResolve() != nil
		}
		commitRequest := func() {
			if !writesStatusShard {
				request.ID = l.generateIDOnShard(unreachableShard)
			}
			l.startCommit(request)
			l.waitForClosures()
		}
		commitRequest()
		l.runUntil(l.now + 3*time.Second)
		require.Greater(t, queryCount, 1)
		dropsResolves = false
		commitRequest() // It overwrites the blocked version (G9).
		l.resetResults()
		for index := range 20 { // The agent's report precedes the answer to Begin, or follows it.
			l.agents[writtenShard].extraLatency = time.Duration(index%2) * 3 * time.Millisecond
			commitRequest()
		}
		require.Len(t, l.commitLatencies, 20)
		require.Less(t, getPercentile(l.commitLatencies, 100), 20*time.Millisecond)
	}
}
