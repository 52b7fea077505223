package agenthost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/agent"
	memorystore "jubilee.example/jubilee/kv/memory"
)

func TestAgentsWaitAtTakeoverOnlyAmongManyHosts(t *testing.T) {
	const shardCount = 200
	for agentCount, isWaitExpected := range map[int]bool{6: true, 7: false} {
		configs := make(chan agent.Config, shardCount)
		cluster := NewInProcess(Config{
			Store: memorystore.NewStore(shardCount), ShardCount: shardCount, ExpectedAgentCount: agentCount, IDRetention: time.Minute,
			NewAgent: func(config agent.Config, environment agent.Environment) StateMachine {
				configs <- config
				return agent.New(config, environment)
			},
		})
		first, second := transporttest.Receive(t, configs), transporttest.Receive(t, configs)
		cluster.Close()
		require.Equal(t, isWaitExpected, first.MaxTakeoverWait > 0, agentCount)
		require.NotNil(t, first.NodeRoundTrip)
		require.Same(t, first.NodeRoundTrip, second.NodeRoundTrip)
	}
}
