package writerhost

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// newLargeWrites puts value in a key on each of nodeIDs.
func (p *process) newLargeWrites(prefix string, value []byte, nodeIDs ...uint32) (writes []writer.Write) {
	for index := 0; len(writes) < len(nodeIDs); index++ {
		if key := fmt.Sprint(prefix, "/", index); p.getLeader(record.GetKeyShard(key, p.host.GetShardCount())) == nodeIDs[len(writes)] {
			writes = append(writes, writer.Write{Key: key, Kind: record.Operation_PUT, Value: value})
		}
	}
	return writes
}

func (p *process) runOperation(operation writer.Operation) error {
	call, err := p.host.BeginCall(p.t.Context())
	if err != nil {
		return err
	}
	defer call.End()
	call.Run(p.t.Context(), operation)
	return nil
}

func (p *process) commitLargeValues(prefix string, value []byte, nodeIDs ...uint32) error {
	commit, err := writer.NewCommit(p.host.GetShardCount(), &writer.Session{}, writer.CommitRequest{Writes: p.newLargeWrites(prefix, value, nodeIDs...)})
	if err == nil {
		err = p.runOperation(commit)
	}
	if err != nil {
		return err
	}
	return commit.Err
}

func TestSlowNodeDoesNotDelayLargeCommitsToOthers(t *testing.T) {
	for _, slowNodeIDs := range [][]uint32{{1}, {1, 2}} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, 3, 1)
			client, value := m.clients[0], make([]byte, 1<<20)
			m.isDropped.Store(new(func(sent *message.Message) bool {
				return sent.GetPrepare() != nil && m.getLeader(int(sent.Shard)) == 1
			}))
			for index := range 40 / len(slowNodeIDs) {
				m.group.Go(func() { assert.Error(t, client.commitLargeValues(fmt.Sprint("file/", index), value, slowNodeIDs...)) })
				time.Sleep(10 * time.Millisecond)
			}
			for index := range 5 {
				startTime := time.Now()
				assert.NoError(t, client.commitLargeValues(fmt.Sprint("image/", index), value[:100_000], 2, 3))
				assert.Less(t, time.Since(startTime), 10*modelStoreDelay, "the other commits use the nodes %v", slowNodeIDs)
			}
			m.group.Wait()
		})
	}
}

func TestLargeCommitsThatWaitForALockDoNotDelayOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 3, 1)
		client, value := m.clients[0], make([]byte, 1<<20)
		shardCount, write := client.host.GetShardCount(), client.newLargeWrites("document", value, 1)[0]
		keys := []*message.KeyRead{{Key: write.Key, LockMode: message.KeyRead_EXCLUSIVE}}
		read, err := writer.NewRead(shardCount, &writer.Session{}, keys, nil)
		require.NoError(t, err)
		require.NoError(t, read.ReserveKeys(record.NewID(time.Now().UnixMilli(), 1, 1)))
		read.ExtendReservation(4 * time.Second)
		require.NoError(t, client.runOperation(read))
		require.NoError(t, read.Err)
		var endedCount atomic.Int32
		for range 2 * maxLargeCommitBytes / len(value) {
			m.group.Go(func() {
				_ = client.commitLargeValues("document", value, 1)
				endedCount.Add(1)
			})
		}
		synctest.Wait()
		assert.NoError(t, client.commitLargeValues("image", value[:100_000], 1))
		assert.Zero(t, endedCount.Load(), "the lock is still held")
		m.group.Wait()
	})
}
