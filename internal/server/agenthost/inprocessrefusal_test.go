package agenthost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv/memory"
)

// A slow node accepts no Prepare without a reservation, so a writer that only repeated it would never finish.
func TestClientInTheSameProcessLearnsThatItMustReserveCapacity(t *testing.T) {
	cluster := NewInProcess(Config{Store: memory.NewStore(1), ShardCount: 1, IDRetention: time.Minute})
	defer cluster.Close()
	cluster.getBulkQueue(0).latency.reportedMs.Store(1000)
	receiver, prepare := make(replyChannel, 1), newPrepare(1, maxActiveBulkBytes)
	prepare.GetPrepare().CanReserve = true
	require.True(t, cluster.Connect(receiver).Send(prepare, false))
	require.True(t, (<-receiver).GetFailure().GetLacksCapacity())
}
