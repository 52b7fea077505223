package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/message"
)

func TestConsumersThatStartTogetherUseAllThreePins(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		var readers []*feed.Reader
		var filters []*messageFilter
		// Three consumers get the pins of shard 0, and three others those of the other shards.
		for _, isFirstGroup := range []bool{true, false} {
			firstProcess := len(s.processes)
			for range 3 {
				readers = append(readers, s.startReader(feed.Request{Name: settings.Name, Start: feed.StartAtSnapshot}))
			}
			group := s.processes[firstProcess:]
			filters = append(filters, s.holdMessages(func(e envelope) bool {
				isOwn := e.sender == group[0] || e.sender == group[1] || e.sender == group[2]
				return isOwn && e.message.GetSnapshot().GetAction() == message.SnapshotRequest_PIN && (e.message.Shard == 0) != isFirstGroup
			}))
		}
		s.runFor(10 * time.Millisecond)
		for _, filter := range filters {
			filter.isStopped = true
			for _, e := range filter.envelopes {
				s.deliverMessage(e)
			}
		}
		s.runFor(10 * time.Second)
		snapshotCount := 0
		for _, reader := range readers {
			if _, isTaken := reader.TakeBatch(); isTaken {
				snapshotCount++
			} else {
				s.ErrorIs(reader.Err(), feed.ErrRefused)
			}
			reader.Close()
		}
		s.Equal(3, snapshotCount)
	})
}
