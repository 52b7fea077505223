package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// commitCounts holds the results of the calls of offerCommits. A false condition counts as a success.
type commitCounts struct{ startCount, successCount, refusalCount, failureCount int }

// offerCommits starts requests at rate for duration, and does not wait for their results.
func (m *latencyModel) offerCommits(rate float64, duration time.Duration, counts *commitCounts, newRequest func(index int) writer.CommitRequest) {
	load := &modelLoad{latencyModel: m}
	for end := m.now + duration; m.now < end; counts.startCount++ {
		m.runUntil(m.now + m.drawExponential(time.Duration(float64(time.Second)/rate)))
		request := newRequest(counts.startCount)
		request.Writes = append(request.Writes, putCounter(fmt.Sprint("user/", m.random.Uint64()), 1))
		commit, err := writer.NewCommit(len(m.agents), &writer.Session{}, request)
		load.runOperation(commit, err, &load.commitLatencies, func() {
			switch {
			case commit.Err == nil || errors.Is(commit.Err, writer.ErrConditionFailed):
				counts.successCount++
			case errors.Is(commit.Err, writer.ErrOverloaded):
				counts.refusalCount++
			default:
				counts.failureCount++
			}
		})
	}
}

func newSeatRequest(index int) writer.CommitRequest {
	addition := addCounter("team", []int64{1, 1, -1}[index%3])
	addition.Bounds = &writer.CounterBounds{Max: 50}
	return writer.CommitRequest{Writes: []writer.Write{addition}}
}

func newMemberRequest(index int) writer.CommitRequest {
	return writer.CommitRequest{
		Conditions: []writer.Condition{{Key: "team", Kind: record.Condition_KEY_EXISTS}}, Writes: []writer.Write{setField("team", fmt.Sprint(index%1500))},
	}
}

// newReplacementRequest conflicts with every other such request.
func newReplacementRequest(index int) writer.CommitRequest {
	request := newMemberRequest(index)
	request.Writes = []writer.Write{putCounter("team", 1), request.Writes[0]}
	return request
}

func newManagedMemberRequest(index int) writer.CommitRequest {
	if index%2500 == 0 {
		return writer.CommitRequest{Writes: []writer.Write{deleteField("team", "manager")}}
	}
	request := newMemberRequest(index)
	request.Conditions[0].Kind, request.Conditions[0].Name = record.Condition_FIELD_ABSENT, "manager"
	return request
}

func TestConditionalCommitsKeepHalfOfCapacityInOverload(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for name, c := range map[string]struct {
		newRequest               func(int) writer.CommitRequest
		capacity, rate, minShare float64
	}{
		"bounded additions":     {newSeatRequest, 600, 2000, 0.5},
		"conditions on the key": {newReplacementRequest, 28, 200, 0.5},
		"full record":           {newManagedMemberRequest, 900, 3000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			const measuredSeconds = 3
			m, counts := newLatencyModel(9, 4, func(config *agent.Config) { config.MaxKeyVersions = 48 }), commitCounts{}
			m.offerCommits(100, 200*time.Millisecond, &counts, newSeatRequest) // It creates the key.
			m.offerCommits(c.rate, 4*time.Second, &counts, c.newRequest)
			counts = commitCounts{}
			m.offerCommits(c.rate, measuredSeconds*time.Second, &counts, c.newRequest)
			t.Logf("%+v", counts)
			require.Greater(t, float64(counts.successCount)/measuredSeconds, c.capacity*c.minShare)
			require.Greater(t, counts.refusalCount, 10*counts.failureCount)
		})
	}
}

// These commits overloaded their key at 28 per second while their conditions conflicted with the writes of fields (C17).
func TestExistenceConditionsDoNotOverloadTheirKey(t *testing.T) {
	t.Parallel()
	m, counts := newLatencyModel(9, 4, func(config *agent.Config) { config.MaxKeyVersions = 48 }), commitCounts{}
	m.offerCommits(100, 200*time.Millisecond, &counts, newSeatRequest) // It creates the key.
	m.offerCommits(200, 7*time.Second, &counts, newMemberRequest)
	m.runUntil(m.now + time.Second)
	require.Equal(t, commitCounts{startCount: counts.startCount, successCount: counts.startCount}, counts)
}

func TestOverloadedKeyDoesNotAccumulateRetries(t *testing.T) {
	t.Parallel()
	const capacity = 150
	m, counts := newLatencyModel(9, 4, func(config *agent.Config) { config.MaxKeyVersions = 8 }), commitCounts{}
	m.offerCommits(5*capacity, 6*time.Second, &counts, func(index int) writer.CommitRequest {
		return writer.CommitRequest{Writes: newMemberRequest(index).Writes}
	})
	require.Zero(t, counts.failureCount)
	require.Less(t, counts.startCount-counts.successCount-counts.refusalCount-counts.failureCount, 2*capacity)
}
