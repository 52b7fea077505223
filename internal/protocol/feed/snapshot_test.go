package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// snapshotShards is a backlog whose shards have one item each, which is empty on shard 0.
type snapshotShards struct {
	backlog
	valueBytes int
}

func (s *snapshotShards) CallShard(request *message.Message, done func(*message.Message)) {
	if request.GetSnapshot() == nil {
		s.backlog.CallShard(request, done)
		return
	}
	page := &message.SnapshotReply{}
	if request.GetSnapshot().Action == message.SnapshotRequest_SCAN {
		page.Items = []*record.Item{{Key: "k", Value: make([]byte, s.valueBytes*int(min(request.Shard, 1)))}}
		s.sentBytes += len(page.Items[0].Value)
		s.maxSentBytes = max(s.maxSentBytes, s.sentBytes)
	}
	s.backlog.ScheduleAfter(0, func() {
		done(&message.Message{Shard: request.Shard, Body: &message.Message_SnapshotReply{SnapshotReply: page}})
	})
}

// ScheduleAfter omits the renewals.
func (s *snapshotShards) ScheduleAfter(delay time.Duration, callback func()) {
	if delay < SnapshotLease/renewalsPerLease {
		s.backlog.ScheduleAfter(delay, callback)
	}
}

func readSnapshot(t *testing.T, valueBytes int) *snapshotShards {
	s, config := &snapshotShards{backlog{T: t}, valueBytes}, NewReaderConfig(testShardCount, Partition{})
	config.BufferBytes = testBufferBytes
	reader := StartReader(config, Request{Name: "feed", Start: StartAtSnapshot}, s)
	for ; s.takenCount < testShardCount; s.roundTripCount++ {
		callbacks := s.callbacks
		require.NotEmpty(t, callbacks)
		s.callbacks = nil
		for _, callback := range callbacks {
			callback()
		}
		for batch, isTaken := reader.TakeBatch(); isTaken; batch, isTaken = reader.TakeBatch() {
			for _, item := range batch.Items {
				s.takenCount, s.sentBytes = s.takenCount+1, s.sentBytes-len(item.Value)
			}
		}
		require.NoError(t, reader.Err())
	}
	return s
}

func TestSnapshotFetchesManySmallShardsConcurrently(t *testing.T) {
	require.Less(t, readSnapshot(t, 100).roundTripCount, 40)
}

func TestOneSmallShardDoesNotFillTheBufferOfASnapshot(t *testing.T) {
	require.LessOrEqual(t, readSnapshot(t, testBufferBytes/10).maxSentBytes, testBufferBytes)
}
