package lease

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/kv/memory"
)

func TestHolderOfANewStoreIsFinalized(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		require.Equal(t, version.Finalized, nodes[0].candidate.config.Guard.VersionGate.GetState())
	})
}

func TestLeaseKeepsThePreviousFormatUntilTheFinalization(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, node := memory.NewStore(1), &testNode{cluster: newCluster()}
		require.NoError(t, initializeStore(t.Context(), store, t.TempDir(), node.cluster))
		initial, storedVersion, err := readRecord(t.Context(), store, node.cluster, 0)
		require.NoError(t, err)
		initial.FormatVersion = formatVersion
		_, err = executeOperation(t.Context(), store, 0, initial.newSwap(storedVersion))
		require.NoError(t, err)
		node.store.Store(store)
		node.startProcess([]*testNode{node, {}, {}}, 0)
		defer time.Sleep(time.Minute)
		defer node.stop()

		guard := node.candidate.config.Guard
		time.Sleep(time.Minute)
		for _, state := range []version.State{version.Fenced, version.Finalized} {
			require.Error(t, guard.CheckVersionStates(t.Context(), []int{0}, state))
			guard.VersionGate.RaiseState(state)
			time.Sleep(time.Minute)
			require.NoError(t, guard.CheckVersionStates(t.Context(), []int{0}, state))
		}
	})
}

// An agent of release 0.4.0 saves this line after it has failed to decode the lease of a finalized store.
func TestOldAgentThatHaltedOnAFinalizedLeaseCanBeUpgraded(t *testing.T) {
	var isHalted bool
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		directory := t.TempDir()
		line := fmt.Appendf(nil, `{"ClusterID":%q,"Positions":{},"IsHalted":true}`, nodes[0].cluster.ClusterID)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "agent-1.leases"), line, 0o600))
		restartNodes(nodes, nodes[0].store.Load(), directory)
		time.Sleep(time.Minute)
		isHalted = nodes[1].getGuard().IsHalted()
	})
	knownbug.ExpectFailure(t, "old-agent-saves-false-halt", func(t require.TestingT) { require.False(t, isHalted) })
}
