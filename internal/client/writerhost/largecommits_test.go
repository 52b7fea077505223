package writerhost

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// commitLargeValues writes value to a new key on each of nodeIDs.
func (p *process) commitLargeValues(prefix string, value []byte, nodeIDs ...uint32) error {
	var writes []writer.Write
	for index := 0; len(writes) < len(nodeIDs); index++ {
		if key := fmt.Sprint(prefix, "/", index); p.getLeader(record.GetKeyShard(key, p.host.GetShardCount())) == nodeIDs[len(writes)] {
			writes = append(writes, writer.Write{Key: key, Kind: record.Operation_PUT, Value: value})
		}
	}
	call, err := p.host.BeginCall(p.t.Context())
	if err != nil {
		return err
	}
	defer call.End()
	commit, err := writer.NewCommit(p.host.GetShardCount(), &writer.Session{}, writer.CommitRequest{Writes: writes})
	if err != nil {
		return err
	}
	call.Run(p.t.Context(), commit)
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
