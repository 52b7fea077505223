package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
)

func TestSuccessorThatMissedTheCountsDoesNotServeALoss(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
		nodes[1].isPartitioned.Store(true)
		createKeys(t, nodes[0].candidate.config.Guard, "da", 1)
		store := copyStore(t, nodes[0])
		createKeys(t, nodes[0].candidate.config.Guard, "db", 1)
		nodes[0].isCutOff.Store(true)
		nodes[0].isPartitioned.Store(true)
		nodes[1].isPartitioned.Store(false)
		nodes[1].store.Store(store)
		nodes[2].store.Store(store)
		time.Sleep(10 * time.Second)
		knownbug.ExpectFailure(t, "restarted-candidate-serves-lost-write", func(t require.TestingT) {
			require.False(t, nodes[1].candidate.GetStatus().IsHolder)
		})
	})
}
