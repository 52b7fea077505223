package lease

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv/memory"
)

// restartNodes stops all nodes, and then starts them on store.
func restartNodes(nodes []*testNode, store *memory.Store, stateDirectory string) {
	for _, n := range nodes {
		n.stop()
	}
	time.Sleep(time.Second)
	for rank, n := range nodes {
		n.store.Store(store)
		n.stateDirectory = stateDirectory
		n.startProcess(nodes, rank)
	}
}

func TestRollbackWhileNoAgentRunsIsReportedOnce(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		older, stateDirectory := copyStore(t, nodes[0]), t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, "agent-1.leases"), []byte("corrupt"), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, "agent-2.leases"), []byte(`{"ClusterID":"other","Positions":{"0":{"Term":99}}}`), 0o600))
		for range 2 {
			restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
			requireHolders(t, nodes, 12*time.Second, 1)
		}
		restartNodes(nodes, older, stateDirectory)
		for _, n := range nodes {
			require.ErrorIs(t, checkOwnership(t, n.candidate.config.Guard), errDiverged)
		}
		requireHolders(t, nodes, 3*time.Second)
		restartNodes(nodes, older, stateDirectory)
		requireHolders(t, nodes, 12*time.Second, 1)
	})
}

func TestAgentThatMissedAnAcceptedLossRaisesNoAlarm(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		older, stateDirectory := copyStore(t, nodes[0]), t.TempDir()
		restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
		requireHolders(t, nodes, 30*time.Second, 1)
		nodes[2].isCutOff.Store(true)
		nodes[2].isPartitioned.Store(true)
		for range 2 {
			restartNodes(nodes, older, stateDirectory)
			time.Sleep(3 * time.Second)
		}
		nodes[2].isCutOff.Store(false)
		nodes[2].isPartitioned.Store(false)
		requireHolders(t, nodes, 15*time.Second, 1)
	})
}
