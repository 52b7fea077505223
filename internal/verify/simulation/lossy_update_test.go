package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUpdatesOfOneKeyContinueWhileMessagesAreLost(t *testing.T) {
	load := newClosureLoad(t)
	load.dropProbability = 0.1
	load.offerClosures(80, 20*time.Second, func() modelClosure { return newUpdate("key") })
	load.waitForClosures()
	require.NotEmpty(t, load.commitLatencies)
	require.Less(t, len(load.refusalLatencies)+len(load.otherErrors), len(load.commitLatencies)/9, "a tenth of the calls")
}
