package lease

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
)

// haltOnOlderCopy starts all nodes on an older copy, so that they halt at their first read and report no position.
func haltOnOlderCopy(t *testing.T, nodes []*testNode) {
	older, stateDirectory := copyStore(t, nodes[0]), t.TempDir()
	restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
	requireHolders(t, nodes, 12*time.Second, 1)
	restartNodes(nodes, older, stateDirectory)
	requireHalt(t, nodes...)
}

func restartNode(nodes []*testNode, rank int) {
	nodes[rank].stop()
	time.Sleep(time.Second)
	nodes[rank].startProcess(nodes, rank)
}

func setCutOff(nodes []*testNode, isCutOff bool) {
	for _, n := range nodes {
		n.isCutOff.Store(isCutOff)
	}
}

func TestRollingRestartDuringAnOutageOfTheStoreAcceptsNoLoss(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		setCutOff(nodes, true)
		for rank := range nodes {
			restartNode(nodes, rank)
			time.Sleep(time.Second)
		}
		setCutOff(nodes, false)
		requireHalt(t, nodes...)
		restartNodes(nodes, nodes[0].store.Load(), nodes[0].stateDirectory)
		requireHolders(t, nodes, 12*time.Second, 1)
	})
}

// The delay stands for the reconnection of the halted nodes, and exceeds the expiry of the lease.
func TestAgentThatStartsBesideHaltedOnesWithoutAStoreNeverServes(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * time.Second} {
		t.Run(fmt.Sprint("delay ", delay), func(t *testing.T) {
			runWithNodes(t, func(t *testing.T, nodes []*testNode) {
				haltOnOlderCopy(t, nodes)
				setCutOff(nodes[1:], true)
				nodes[0].isPartitioned.Store(true)
				restartNode(nodes, 0)
				require.False(t, isServedWithin(nodes[0], delay))
				nodes[0].isPartitioned.Store(false)
				require.False(t, isServedWithin(nodes[0], 10*time.Second))
				requireHalt(t, nodes...)
			})
		})
	}
}

func TestOneAgentAloneResumesAfterAllHaveStopped(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		nodes[0].stop()
		nodes[1].stop()
		restartNode(nodes, 2)
		requireHolders(t, nodes, (silencePolls+2)*pollInterval, 3)
	})
}

func TestAgentThatStartsBesideHaltedOnesNeverServesAnUnmarkedCopy(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		unmarked := copyStore(t, nodes[0])
		haltOnOlderCopy(t, nodes)
		setCutOff(nodes[1:], true)
		nodes[0].stop()
		time.Sleep(time.Second)
		nodes[0].store.Store(unmarked)
		nodes[0].isPartitioned.Store(true)
		nodes[0].startProcess(nodes, 0)
		require.False(t, isServedWithin(nodes[0], 2*time.Second))
		nodes[0].isPartitioned.Store(false)
		require.False(t, isServedWithin(nodes[0], 10*time.Second))
		requireHalt(t, nodes...)
	})
}

// restartWithoutDelay restarts one node at a time during an outage of the store. With isKilled, a stopped process sends nothing.
func restartWithoutDelay(nodes []*testNode, isKilled bool) {
	setCutOff(nodes, true)
	for rank, n := range nodes {
		n.isPartitioned.Store(isKilled)
		n.stop()
		if !isKilled {
			n.reporter.Wait()
		}
		synctest.Wait()
		n.startProcess(nodes, rank)
	}
	time.Sleep(time.Second)
	for _, n := range nodes {
		n.isPartitioned.Store(false)
	}
	setCutOff(nodes, false)
}

func TestRollingRestartWithoutDelayAcceptsNoLoss(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		restartWithoutDelay(nodes, false)
		requireHalt(t, nodes...)
		restartNodes(nodes, nodes[0].store.Load(), nodes[0].stateDirectory)
		requireHolders(t, nodes, 12*time.Second, 1)
	})
}

func TestRollingKillWithoutDelayAcceptsNoLoss(t *testing.T) {
	var isServed bool
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		restartWithoutDelay(nodes, true)
		isServed = isServedWithin(nodes[0], 20*time.Second)
	})
	knownbug.ExpectFailure(t, "fast-rolling-kill-accepts-loss", func(t require.TestingT) { require.False(t, isServed) })
}
