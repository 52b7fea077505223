package agenthost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
)

func TestClientCounterCountsRecentClientsOnce(t *testing.T) {
	var counter clientCounter
	for address := range agent.Address(100) {
		counter.addClient(address%10, 0)
	}
	counter.addClient(0, clientCountPeriod)
	require.EqualValues(t, 10, counter.getCount())
	counter.addClient(1, 2*clientCountPeriod)
	require.EqualValues(t, 2, counter.getCount())
	counter.addClient(2, 4*clientCountPeriod)
	require.EqualValues(t, 1, counter.getCount())
}
