package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/freeport"
	"jubilee.example/jubilee/internal/cluster/admin"
)

// A round runs membership changes, several node faults and at most one disk fault concurrently. The
// cluster must then become balanced without any further command.
const (
	// deadNodeTimeout is short enough that some faults cause a rebuild.
	deadNodeTimeout = 3 * time.Second
	// minMemberCount leaves three active nodes after one is drained and one is dead.
	minMemberCount = 5
	maxMemberCount = 9
)

// nodeFault ends with its node running, and keeps the node's data.
type nodeFault struct {
	name        string
	hasRestart  bool
	applyToNode func(i *injector, victim []*node)
}

var nodeFaults = []nodeFault{
	{"kill", true, func(i *injector, victim []*node) { i.restartNodes(syscall.SIGKILL, victim, nil) }},
	{"terminate", true, func(i *injector, victim []*node) { i.restartNodes(syscall.SIGTERM, victim, nil) }},
	{"kill-and-copy", true, func(i *injector, victim []*node) { i.restartNodes(syscall.SIGKILL, victim, saveCopy) }},
	{"outage", true, func(i *injector, victim []*node) {
		i.restartNodes(syscall.SIGKILL, victim, func(*node) error { time.Sleep(deadNodeTimeout); return nil })
	}},
	{"pause", false, (*injector).pauseNodes},
	{"messages", false, func(i *injector, victim []*node) { i.holdMessageFaults(victim, i.newLossyFaults()) }},
	{"partition", false, func(i *injector, victim []*node) {
		var peers []uint32
		share := selectElement(i.random, []float64{0.5, 1})
		for _, id := range i.memberIDs {
			if id != victim[0].ID && i.random.Float64() < share {
				peers = append(peers, id)
			}
		}
		i.holdMessageFaults(victim, selectElement(i.random, []*admin.Faults{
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
	i.faultCtx = ctx
	i.runCommand("node", "configure", fmt.Sprint("--dead-node-timeout=", deadNodeTimeout))
	for index := 0; i.err == nil && trafficContext.Err() == nil; index++ {
		i.memberIDs = convertSlice(i.cluster.StorageNodes, func(n *node) uint32 { return n.ID })
		i.logger.Printf("round %d, members %v", index, i.memberIDs)
		if i.runRound(); i.err != nil {
			return fmt.Errorf("round %d: %w", index, i.err)
		}
	}
	return i.err
}

func (i *injector) runRound() {
	nodes := i.shuffleNodes()
	diskVictim, diskFault := nodes[0], selectElement(i.random, []string{"", "wipe", "old-copy", "old-copy", "death"})
	// Two other current replicas make the loss of this disk a tolerated fault.
	if i.runCommand("node", "wait-stoppable", fmt.Sprint(diskVictim.ID)); i.err != nil {
		return
	}
	if diskFault == "death" && !i.cluster.isRemovable(diskVictim, nil) {
		diskFault = "old-copy"
	}
	isDeath := diskFault == "death"
	r := &round{parent: i}
	var deadNode *node
	if isDeath {
		deadNode = diskVictim
		r.startStep(fmt.Sprint("death of ", diskVictim.ID), func(i *injector) { i.stopNodes(syscall.SIGKILL, nodes[:1]) })
	} else if diskFault != "" {
		if diskFault == "wipe" {
			i.err = os.RemoveAll(diskVictim.DataDirectory + ".copy")
		}
		r.startStep(fmt.Sprint(diskFault, " of ", diskVictim.ID), func(i *injector) { i.restartNodes(syscall.SIGKILL, nodes[:1], loseDisk) })
	}
	for index := range selectElement(i.random, []int{1, 2, 2, 3, 3, len(nodes) - 1}) {
		victim, fault := nodes[1+index:2+index], selectElement(i.random, nodeFaults)
		// A replica that restarts before the move from a dead node has started waits for that node, as documented.
		for isDeath && fault.hasRestart {
			fault = selectElement(i.random, nodeFaults)
		}
		r.startStep(fmt.Sprint(fault.name, " of ", victim[0].ID), func(i *injector) { fault.applyToNode(i, victim) })
	}
	r.startStep("retired nodes", (*injector).restartRetiredNodes)
	var drainedNode, removedNode *node
	r.startStep("membership", func(i *injector) { drainedNode, removedNode = i.changeMembership(deadNode) })
	i.err = errors.Join(i.err, r.steps.Wait())

	endTime := time.Now()
	i.cluster.retireNodes(deadNode, removedNode)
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

// loseDisk replaces the node's directory by its copy from an earlier round, or by nothing.
func loseDisk(n *node) error {
	if err := restoreCopy(n); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// changeMembership runs one or two commands, and does not wait for their moves.
func (i *injector) changeMembership(deadNode *node) (drainedNode, removedNode *node) {
	target := selectElement(i.random, slices.DeleteFunc(i.shuffleNodes(), func(n *node) bool { return n == deadNode }))
	id := fmt.Sprint(target.ID)
	switch draw := i.random.IntN(100); {
	case draw < 25 && len(i.cluster.StorageNodes) < maxMemberCount, len(i.cluster.StorageNodes) <= minMemberCount:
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
	var added struct{ Nodes []*node }
	if i.err = errors.Join(i.err, json.Unmarshal(output, &added)); i.err != nil {
		return
	}
	n, directory := added.Nodes[0], filepath.Dir(i.cluster.ConfigPath)
	name := fmt.Sprint("storage-", n.ID)
	n.IsAdded, n.DataDirectory, n.LogPath = true, filepath.Join(directory, name), filepath.Join(directory, "logs", name+".log")
	n.Command = []string{i.cluster.binary, "storage", "--config", i.cluster.ConfigPath, "--enable-fault-hooks", fmt.Sprint("--node-id=", n.ID), "--data-dir", n.DataDirectory}
	if i.startNodes(added.Nodes); i.err != nil {
		return
	}
	i.cluster.StorageNodes = append(i.cluster.StorageNodes, n)
	if allowsRestart && i.random.IntN(2) == 0 {
		time.Sleep(time.Duration(i.random.IntN(1500)) * time.Millisecond)
		i.logger.Printf("kill new node %d", n.ID)
		i.restartNodes(syscall.SIGKILL, added.Nodes, nil)
	}
}

// isRemovable reports whether enough members, and three of the nodes in cluster.yaml, remain without n and deadNode.
func (c *cluster) isRemovable(n, deadNode *node) bool {
	remaining := slices.DeleteFunc(slices.Clone(c.StorageNodes), func(other *node) bool { return other == n || other == deadNode })
	return len(remaining) >= minMemberCount && len(slices.DeleteFunc(remaining, func(other *node) bool { return other.IsAdded })) >= 3
}

func (c *cluster) retireNodes(nodes ...*node) {
	for _, n := range nodes {
		if index := slices.Index(c.StorageNodes, n); index >= 0 {
			c.StorageNodes, c.retiredNodes = slices.Delete(c.StorageNodes, index, index+1), append(c.retiredNodes, n)
		}
	}
}

// restartRetiredNodes starts the three newest retired nodes with old or empty directories, and stops the others.
// They can be the former replicas of one shard.
func (i *injector) restartRetiredNodes() {
	retired := i.cluster.retiredNodes
	for _, n := range retired {
		_ = n.process.Kill() // A removed node may have exited.
	}
	i.waitForExit(retired)
	i.applyToNodes(retired, loseDisk)
	i.startNodes(retired[max(0, len(retired)-3):])
}

// runCommand repeats a jubilee command until it succeeds, and returns its output.
func (i *injector) runCommand(arguments ...string) (output []byte) {
	if i.err == nil {
		i.logger.Print(arguments)
		i.err = waitUntil(i.faultCtx, func(ctx context.Context) (err error) {
			output, err = i.cluster.runCommand(ctx, arguments...)
			return err
		})
	}
	return output
}
