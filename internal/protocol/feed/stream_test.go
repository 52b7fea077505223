package feed

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	testShardCount  = 2000
	testBufferBytes = 4 << 20
	testEndTs       = 1 << 30
)

// backlog is the Environment of a Reader of fixed changes. Each request takes one round trip.
type backlog struct {
	*testing.T
	reader         *Reader
	changesByShard [testShardCount][]record.EncodedChange
	commitCount    int
	// callbacks run in the next round trip.
	callbacks                  []func()
	roundTripCount, takenCount int
	// sentBytes counts the changes that the shards have sent, less those that were taken.
	sentBytes, maxSentBytes int
}

// addCommit adds a later transaction with a value on each of shards.
func (b *backlog) addCommit(valueBytes int, shards ...int) {
	b.commitCount++
	for _, shard := range shards {
		write := &record.KeyWrite{Key: "k", Operations: []*record.Operation{{Kind: record.Operation_PUT, Value: make([]byte, valueBytes)}}}
		change := &record.Change{Timestamp: hlc.Timestamp(10 * b.commitCount), Writes: []*record.KeyWrite{write}}
		data, err := change.MarshalVT()
		require.NoError(b, err)
		b.changesByShard[shard] = append(b.changesByShard[shard], record.EncodedChange{Timestamp: change.Timestamp, Data: data})
	}
}

func (b *backlog) CallShard(request *message.Message, done func(*message.Message)) {
	body, reply := request.GetFeed(), &message.FeedReply{ThroughTs: testEndTs}
	if body.FeedId == 0 {
		catalog := &record.FeedCatalog{Feeds: []*record.Feed{{Id: 1, Name: "feed", StartTs: 1}}}
		reply.State = &record.FeedState{Catalog: catalog, Logs: []*record.FeedLog{{FeedId: 1}}}
	}
	changes, sizeBytes := b.changesByShard[request.Shard], 0
	first, _ := slices.BinarySearchFunc(changes, body.AfterTs+1, func(change record.EncodedChange, ts hlc.Timestamp) int { return cmp.Compare(change.Timestamp, ts) })
	for _, change := range changes[first:] {
		if body.FeedId == 0 {
			break
		}
		if sizeBytes+change.GetMemoryBytes() > int(body.MaxBytes) && (body.IsSizeStrict || sizeBytes > 0) {
			reply.ThroughTs, reply.HasMore, reply.NextBytes = change.Timestamp-1, true, uint32(change.GetMemoryBytes())
			break
		}
		reply.Changes, sizeBytes = append(reply.Changes, change.Data), sizeBytes+change.GetMemoryBytes()
	}
	b.sentBytes += sizeBytes
	b.maxSentBytes = max(b.maxSentBytes, b.sentBytes)
	b.ScheduleAfter(0, func() {
		done(&message.Message{Shard: request.Shard, Body: &message.Message_FeedReply{FeedReply: reply}})
	})
}

func (b *backlog) ScheduleAfter(_ time.Duration, callback func()) {
	b.callbacks = append(b.callbacks, callback)
}
func (b *backlog) GetRandom() uint64         { return 1 }
func (b *backlog) GetElapsed() time.Duration { return 0 }

// readCommits takes at most batchCount batches per round trip, until it has commitCount transactions.
func (b *backlog) readCommits(commitCount, batchCount int) {
	if b.reader == nil {
		config := NewReaderConfig(testShardCount, Partition{})
		config.BufferBytes = testBufferBytes
		b.reader = StartReader(config, Request{Name: "feed", EndTs: testEndTs}, b)
	}
	for ; b.takenCount < commitCount; b.roundTripCount++ {
		callbacks, previousCount := b.callbacks, b.takenCount
		b.callbacks = nil
		for _, callback := range callbacks {
			callback()
		}
		for range batchCount {
			batch, isTaken := b.reader.TakeBatch()
			if !isTaken {
				break
			}
			for _, transaction := range batch.Transactions {
				b.takenCount, b.sentBytes = b.takenCount+1, b.sentBytes-transaction.sizeBytes
				require.EqualValues(b, 10*b.takenCount, transaction.CommitTs)
			}
		}
		require.NoError(b, b.reader.Err())
		require.True(b, len(b.callbacks) > 0 || b.takenCount > previousCount, "the Reader has stopped after %d transactions", b.takenCount)
	}
}

func TestBufferDoesNotGrowWithTheShards(t *testing.T) {
	const valueBytes = 32 << 10
	b := &backlog{T: t}
	for shard := range testShardCount {
		b.addCommit(valueBytes, shard)
	}
	b.readCommits(b.commitCount, 1)
	require.Less(t, b.maxSentBytes, testBufferBytes)
}

func TestBufferDoesNotGrowWithTheShardsThatWereBusy(t *testing.T) {
	const busyCount, commitsPerShard = 50, 100
	b := &backlog{T: t}
	for index := range 2 * busyCount * commitsPerShard {
		b.addCommit(5000, index/commitsPerShard%busyCount)
	}
	b.readCommits(b.commitCount, 1)
	require.Less(t, b.maxSentBytes, testBufferBytes*5/4)
}

func TestTransactionAboveTheBufferIsDelivered(t *testing.T) {
	b := &backlog{T: t}
	for range 4 {
		b.addCommit(1<<20, 0, 1, 2, 3, 4, 5)
	}
	b.readCommits(b.commitCount, 1)
	require.Less(t, b.maxSentBytes, 19<<20, "two transactions, and the one that is being taken")
}

func TestBusyShardGetsLargePagesBesideLaterTransactionsOfAllShards(t *testing.T) {
	const valueBytes, busyCount = 20_000, 1000
	b := &backlog{T: t}
	for range busyCount {
		b.addCommit(valueBytes, 7)
	}
	for shard := range testShardCount {
		b.addCommit(valueBytes/4, shard)
	}
	b.readCommits(busyCount, testShardCount)
	require.Less(t, b.roundTripCount, busyCount/15)
}

func TestLargeTransactionsOfManyShardsAreFetchedConcurrently(t *testing.T) {
	b := &backlog{T: t}
	for index := range 2 * testShardCount {
		b.addCommit(5000, index%testShardCount)
	}
	b.readCommits(b.commitCount, testShardCount)
	require.Less(t, b.roundTripCount, b.commitCount/100)
}
