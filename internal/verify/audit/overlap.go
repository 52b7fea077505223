package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/freeport"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/faults"
)

// A round runs membership changes, several node faults and at most one disk fault concurrently. The
// cluster must then become balanced without any further command.
const (
	// deadNodeTimeout is short enough that some faults cause a rebuild.
	deadNodeTimeout = 3 * time.Second
	// minSpareNodeCount leaves as many active nodes as replicas after one is drained and one is dead.
	minSpareNodeCount = 2
	maxSpareNodeCount = 6
)

// nodeFault ends with its node running, and keeps the node's data.
type nodeFault struct {
	name        string
	hasRestart  bool
	applyToNode func(i *injector, target []*node)
}

var nodeFaults = []nodeFault{
	{"kill", true, func(i *injector, target []*node) { i.restartNodes(syscall.SIGKILL, target, nil) }},
	{"terminate", true, func(i *injector, target []*node) { i.restartNodes(syscall.SIGTERM, target, nil) }},
	{"kill-and-copy", true, func(i *injector, target []*node) { i.restartNodes(syscall.SIGKILL, target, saveCopy) }},
	{"outage", true, func(i *injector, target []*node) {
		i.restartNodes(syscall.SIGKILL, target, func(*node) error { time.Sleep(deadNodeTimeout); return nil })
	}},
	{"pause", false, (*injector).pauseNodes},
	{"messages", false, func(i *injector, target []*node) { i.holdMessageFaults(target, i.newLossyFaults()) }},
	{"partition", false, func(i *injector, target []*node) {
		var peers []uint32
		share := selectElement(i.random, []float64{0.5, 1})
		for _, id := range i.memberIDs {
			if id != target[0].ID && i.random.Float64() < share {
				peers = append(peers, id)
			}
		}
		i.holdMessageFaults(target, selectElement(i.random, []*adminpb.Faults{
			{BlockedSources: peers, BlockedDestinations: peers}, {BlockedSources: peers}, {BlockedDestinations: peers},
		}))
	}},
}

// round has the concurrent steps of one round. Each has its own injector, and no two stop the same node.
type round struct {
	parent *injector
	steps  errgroup.Group
}

func (r *round) startStep(name string, run func(*injector)) {
	i := *r.parent
	i.random = rand.New(rand.NewPCG(r.parent.random.Uint64(), 0))
	i.logger = log.New(i.logger.Writer(), "  "+name+": ", i.logger.Flags()|log.Lmsgprefix)
	r.steps.Go(func() error {
		i.sleepOneStep()
		i.logger.Print("start")
		if run(&i); i.err != nil {
			return fmt.Errorf("%s: %w", name, i.err)
		}
		i.logger.Print("end")
		return nil
	})
}

// injectOverlappingFaults runs rounds until trafficContext ends.
func (i *injector) injectOverlappingFaults(ctx, trafficContext context.Context) error {
	i.faultContext = ctx
	i.runCommand("node", "configure", fmt.Sprint("--dead-node-timeout=", deadNodeTimeout))
	for index := 0; i.err == nil && trafficContext.Err() == nil; index++ {
		i.memberIDs = convertSlice(i.cluster.storageNodes, func(n *node) uint32 { return n.ID })
		i.logger.Printf("round %d, members %v", index, i.memberIDs)
		if i.runRound(); i.err != nil {
			return fmt.Errorf("round %d: %w", index, i.err)
		}
	}
	return i.err
}

func (i *injector) runRound() {
	nodes := i.shuffleNodes()
	diskTarget, diskFault := nodes[0], selectElement(i.random, []string{"", "wipe", "old-copy", "old-copy", "permanent-failure"})
	// Two other current replicas make the loss of this disk a tolerated fault.
	if i.runCommand("node", "wait-stoppable", fmt.Sprint(diskTarget.ID)); i.err != nil {
		return
	}
	if diskFault == "permanent-failure" && !i.cluster.isRemovable(diskTarget, nil) {
		diskFault = "old-copy"
	}
	isPermanentFailure := diskFault == "permanent-failure"
	r := &round{parent: i}
	var deadNode *node
	var failureTime time.Time
	intervals := make([]faultInterval, len(nodes)) // Each step writes only its own element.
	if isPermanentFailure {
		deadNode = diskTarget
		r.startStep(fmt.Sprint("permanent-failure of ", diskTarget.ID), func(i *injector) {
			i.stopNodes(syscall.SIGKILL, nodes[:1])
			failureTime = time.Now()
		})
	} else if diskFault != "" {
		if diskFault == "wipe" {
			i.err = faults.DeleteDiskCopy(diskTarget.DataDirectory)
		}
		r.startStep(fmt.Sprint(diskFault, " of ", diskTarget.ID), func(i *injector) { i.restartNodes(syscall.SIGKILL, nodes[:1], rollBackDisk) })
	}
	for index := range selectElement(i.random, []int{1, 2, 2, 3, 3, len(nodes) - 1}) {
		target, fault := nodes[1+index:2+index], selectElement(i.random, nodeFaults)
		// A replica that restarts before the move from a dead node has started waits for that node, as documented.
		for isPermanentFailure && fault.hasRestart {
			fault = selectElement(i.random, nodeFaults)
		}
		r.startStep(fmt.Sprint(fault.name, " of ", target[0].ID), func(i *injector) {
			startTime := time.Now()
			fault.applyToNode(i, target)
			intervals[index] = faultInterval{nodeID: target[0].ID, startTime: startTime, endTime: time.Now()}
		})
	}
	r.startStep("retired nodes", (*injector).restartRetiredNodes)
	var drainedNode, removedNode *node
	r.startStep("membership", func(i *injector) { drainedNode, removedNode = i.changeMembership(deadNode) })
	i.err = errors.Join(i.err, r.steps.Wait())

	endTime := time.Now()
	i.cluster.retireNodes(deadNode, removedNode)
	if deadNode != nil {
		i.acceptDocumentedLoss(deadNode.ID, listDemotableNodes(intervals, failureTime))
	}
	i.runCommand("node", "wait-balanced", "--timeout=20s")
	i.waitForRecovery()
	i.logger.Printf("balanced in %s", time.Since(endTime).Round(time.Millisecond))
	if drainedNode != nil {
		i.runCommand("node", "activate", fmt.Sprint(drainedNode.ID))
	}
	if deadNode != nil {
		// No replica waits for the dead node any more.
		i.restartNodes(syscall.SIGKILL, i.shuffleNodes()[:3], nil)
		i.waitForRecovery()
		i.runCommand("node", "remove", fmt.Sprint(deadNode.ID), "--wait=20s")
		// It returns with the data that it had, and must not serve it.
		i.startNodes(nodes[:1])
	}
}

// rollBackDisk replaces the node's directory by its copy from an earlier round, or by nothing.
func rollBackDisk(n *node) error {
	if err := restoreCopy(n); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// changeMembership runs one or two commands, and does not wait for their moves.
func (i *injector) changeMembership(deadNode *node) (drainedNode, removedNode *node) {
	target := selectElement(i.random, slices.DeleteFunc(i.shuffleNodes(), func(n *node) bool { return n == deadNode }))
	id := fmt.Sprint(target.ID)
	spareCount := len(i.cluster.storageNodes) - i.cluster.replicaCount
	switch draw := i.random.IntN(100); {
	case draw < 25 && spareCount < maxSpareNodeCount, spareCount <= minSpareNodeCount:
		i.addNode(deadNode == nil, "add")
	case draw < 45 && i.cluster.isRemovable(target, deadNode):
		i.addNode(deadNode == nil, "replace", id)
		return nil, target
	case draw < 60 && i.cluster.isRemovable(target, deadNode):
		i.runCommand("node", "remove", id)
		return nil, target
	case draw < 80:
		i.runCommand("node", "drain", id)
		return target, nil
	default:
		i.runCommand("node", "drain", id)
		time.Sleep(time.Duration(i.random.IntN(600)) * time.Millisecond)
		i.runCommand("node", "activate", id)
	}
	return nil, nil
}

// addNode runs `node add` or `node replace`, starts the new node, and may kill it during its first moves.
func (i *injector) addNode(allowsRestart bool, arguments ...string) {
	address, err := freeport.ReserveAddress(context.Background())
	if i.err = errors.Join(i.err, err); i.err != nil {
		return
	}
	output := i.runCommand(slices.Concat([]string{"node"}, arguments, []string{address, "--json"})...)
	var added struct {
		Nodes []struct{ ID topology.NodeID }
	}
	if i.err = errors.Join(i.err, json.Unmarshal(output, &added)); i.err != nil {
		return
	}
	n, err := i.cluster.local.StartStorageNode(topology.Node{ID: added.Nodes[0].ID, Address: address})
	if i.err = err; err != nil {
		return
	}
	i.cluster.storageNodes = append(i.cluster.storageNodes, n)
	if allowsRestart && i.random.IntN(2) == 0 {
		time.Sleep(time.Duration(i.random.IntN(1500)) * time.Millisecond)
		i.logger.Printf("kill new node %d", n.ID)
		i.restartNodes(syscall.SIGKILL, []*node{n}, nil)
	}
}

// isRemovable reports whether enough members, and three of the nodes in cluster.yaml, remain without n and deadNode.
func (c *cluster) isRemovable(n, deadNode *node) bool {
	remaining := slices.DeleteFunc(slices.Clone(c.storageNodes), func(other *node) bool { return other == n || other == deadNode })
	isAdded := func(other *node) bool { return int(other.ID) > len(c.local.Config.StorageNodes) }
	return len(remaining) >= c.replicaCount+minSpareNodeCount && len(slices.DeleteFunc(remaining, isAdded)) >= 3
}

func (c *cluster) retireNodes(nodes ...*node) {
	for _, n := range nodes {
		if index := slices.Index(c.storageNodes, n); index >= 0 {
			c.storageNodes, c.retiredNodes = slices.Delete(c.storageNodes, index, index+1), append(c.retiredNodes, n)
		}
	}
}

// restartRetiredNodes starts the three newest retired nodes with old or empty directories, and stops the others.
// They can be the former replicas of one shard.
func (i *injector) restartRetiredNodes() {
	retired := i.cluster.retiredNodes
	i.stopNodes(syscall.SIGKILL, retired)
	i.applyToNodes(retired, rollBackDisk)
	i.startNodes(retired[max(0, len(retired)-3):])
}

// runCommand repeats a jubilee command until it succeeds, and returns its output.
func (i *injector) runCommand(arguments ...string) (output []byte) {
	if i.err == nil {
		i.logger.Print(arguments)
		if slices.Contains(arguments, "accept-loss") {
			i.cluster.hasAcceptedLoss.Store(true)
			defer i.load.history.addLossAcceptance(i.load.history.getNextSequence())
		}
		i.err = waitUntil(i.faultContext, func(ctx context.Context) (err error) {
			output, err = i.cluster.runCommand(ctx, arguments...)
			return err
		})
	}
	return output
}
