package agent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestSmallWritePassesTheWaitingBatchesOfLargeRecords(t *testing.T) {
	h, large := newHarness(nil), t1.newPrepare()
	large.GetPrepare().Keys = nil
	for index := 0; len(large.GetPrepare().Keys) < 3; index++ {
		if key := fmt.Sprint("large", index); record.GetKeyShard(key, testShardCount) == 0 {
			operation := &record.Operation{Kind: record.Operation_SET_FIELD, Name: "a", Value: make([]byte, targetBatchBytes)}
			large.GetPrepare().Keys = append(large.GetPrepare().Keys, &message.KeyPrepare{Key: key, Operations: []*record.Operation{operation}})
		}
	}
	h.agent.Receive(Address(t1), &message.Message{RequestId: 100, Body: large.Body})
	t2.sendPrepare(setField("a")).run(h)
	require.Equal(t, []string{"T2 prepared", "T1 prepared"}, h.events)
	h.requireCleanup(t)
}
