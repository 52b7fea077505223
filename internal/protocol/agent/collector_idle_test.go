package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestOnlyAnIdleShardSkipsCollections(t *testing.T) {
	const periodCount, maxSkippedCount = 20, 9
	h := newHarness(func(config *Config) { config.MaxSkippedCollections = maxSkippedCount })
	// countCollections sends request in each period, and counts those in which the stored resolvedTs advances.
	countCollections := func(newRequest func() *message.Message) (collectionCount int) {
		for range periodCount {
			previousTs := h.agent.GetResolvedState().GetResolvedTs()
			t1.sendMessage(newRequest()).run(h)
			if h.advanceTime(h.agent.config.CollectInterval); h.agent.GetResolvedState().GetResolvedTs() > previousTs {
				collectionCount++
			}
		}
		return collectionCount
	}
	newProbe := func() *message.Message {
		attempt := record.GetFinalAttempt(record.NewID(1, 0, 0).MoveToShard(0, testShardCount))
		return &message.Message{Body: &message.Message_Status{Status: &message.StatusRequest{Queries: []*message.StatusQuery{{Attempt: attempt.Encode()}}}}}
	}
	h.advanceTime(time.Minute)
	require.Equal(t, periodCount/(maxSkippedCount+1), countCollections(newProbe))
	require.Equal(t, periodCount, countCollections(func() *message.Message { return t1.newRead(0) }))
}
