package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/faults"
)

// faultDefinitions get the storage nodes in random order. Each ends with every node running. All but
// untoleratedFault leave one intact copy of every acknowledged write.
var faultDefinitions = map[string]func(i *injector, nodes []*node){
	"kill":      func(i *injector, nodes []*node) { i.restartNodes(syscall.SIGKILL, i.selectMinority(nodes), nil) },
	"terminate": func(i *injector, nodes []*node) { i.restartNodes(syscall.SIGTERM, i.selectMinority(nodes), nil) },
	"kill-two": func(i *injector, nodes []*node) {
		i.restartNodes(syscall.SIGKILL, nodes[:i.cluster.replicaCount/2+1], nil)
	},
	"kill-all": func(i *injector, _ []*node) { i.restartNodes(syscall.SIGKILL, i.cluster.getNodes(), nil) },
	"pause":    func(i *injector, nodes []*node) { i.pauseNodes(nodes[:1+i.random.IntN(len(nodes))]) },
	"pause-in-turn": func(i *injector, nodes []*node) {
		for index := range 3 {
			i.pauseNodes(nodes[index : index+1])
		}
	},
	"kill-coordinator":  func(i *injector, _ []*node) { i.restartNodes(syscall.SIGKILL, i.selectCoordinator(), nil) },
	"pause-coordinator": func(i *injector, _ []*node) { i.pauseNodes(i.selectCoordinator()) },
	"wipe": func(i *injector, nodes []*node) {
		i.damageMinority(nodes, func(n *node) error { return os.RemoveAll(n.DataDirectory) })
	},
	"corrupt":     func(i *injector, nodes []*node) { i.damageMinority(nodes, i.corruptFile) },
	"unmount-all": (*injector).unmountDisks,
	// The other nodes lack the last writes of the majority that starts without its directories.
	"unmount-majority": func(i *injector, nodes []*node) {
		first, second, lagging := i.splitNodes(nodes)
		i.stopNodes(syscall.SIGKILL, lagging)
		i.sleepOneStep()
		i.stopNodes(syscall.SIGKILL, slices.Concat(first, second))
		i.startNodes(lagging)
		i.unmountDisks(slices.Concat(first, second))
	},
	// A minority restarts during the change to the other replica count, and during the change back.
	replicaCountFault: func(i *injector, nodes []*node) {
		otherCount := topology.DefaultReplicaCount + topology.MaxReplicaCount - i.cluster.replicaCount
		for _, replicaCount := range []int{otherCount, i.cluster.replicaCount} {
			i.runCommand("node", "configure", "--replica-count", fmt.Sprint(replicaCount))
			time.Sleep(time.Duration(i.random.IntN(1000)) * time.Millisecond)
			i.restartNodes(syscall.SIGKILL, i.selectMinority(nodes), nil)
			i.runCommand("node", "wait-balanced")
		}
	},
	"given-up-disks": func(i *injector, nodes []*node) { i.returnGivenUpNodes(nodes, (*node).Kill, (*node).Start) },
	// One of the given-up nodes returns with its process, which may still be a leader.
	"given-up-host":  func(i *injector, nodes []*node) { i.returnGivenUpNodes(nodes, (*node).Pause, (*node).Resume) },
	"health-reports": (*injector).checkHealthReports,
	"old-copy": func(i *injector, nodes []*node) {
		i.saveOldCopies(i.selectMinority(nodes))
		i.restartNodes(syscall.SIGKILL, i.selectMinority(nodes), restoreCopy)
	},
	"old-majority": func(i *injector, nodes []*node) {
		current, rolledBack, lagging := i.splitNodes(nodes)
		i.restartNodes(syscall.SIGKILL, rolledBack, saveCopy)
		i.startOutdatedMajority(current, rolledBack, lagging)
	},
	// A majority must resume without the other nodes. The copies from that time then have only that majority as voters.
	"long-outage": func(i *injector, nodes []*node) {
		first, copied, absent := i.splitNodes(nodes)
		i.stopNodes(syscall.SIGKILL, absent)
		time.Sleep(longOutageTime)
		i.stopNodes(syscall.SIGKILL, first)
		i.restartNodes(syscall.SIGKILL, copied, saveCopy)
		if i.startNodes(first); i.err == nil {
			i.err = i.cluster.waitForService(i.faultContext)
		}
		i.startNodes(absent)
		i.startOutdatedMajority(absent[:1], copied, slices.Concat(first, absent[1:]))
	},
	// A node resumes without knowing that it has lost its votes, while another restarts.
	"long-pause": func(i *injector, nodes []*node) {
		i.applyToNodes(nodes[:1], (*node).Pause)
		time.Sleep(longOutageTime)
		i.restartNodes(syscall.SIGKILL, nodes[1:2], func(*node) error { return nodes[0].Resume() })
	},
	"messages": func(i *injector, nodes []*node) {
		i.runWithMessageFaults(nodes, i.newLossyFaults(), func() {
			i.sleepOneStep()
			i.pauseNodes(nodes[:1])
			i.sleepOneStep()
		})
	},
	"partition": func(i *injector, nodes []*node) {
		var peers []uint32
		for _, peer := range nodes[1 : 2+i.random.IntN(len(nodes)-1)] {
			peers = append(peers, peer.ID)
		}
		i.holdMessageFaults(nodes[:1], selectElement(i.random, []*adminpb.Faults{
			{BlockedSources: peers, BlockedDestinations: peers}, {BlockedSources: peers}, {BlockedDestinations: peers},
			{BlocksSendingToClients: true},
		}))
	},
	"cut-off-shard": func(i *injector, nodes []*node) {
		i.holdMessageFaults(nodes, &adminpb.Faults{CutOffShards: []uint32{i.random.Uint32N(uint32(i.cluster.shardCount))}})
	},
	untoleratedFault: func(i *injector, nodes []*node) {
		i.restoreOldCopies(nodes)
		time.Sleep(longOutageTime) // The nodes start, and report the loss.
		i.runNodeCommand(nodes, "accept-loss", "--discard-writes")
	},
}

const (
	untoleratedFault    = "restore-all"
	replicaCountFault   = "replica-count"
	messageFaultTimeout = 10 * time.Second
	// longOutageTime is the outage after which, by docs/guarantees.md, the other replicas can restart without a node.
	longOutageTime = 10 * time.Second
)

func selectFaults(names []string, nodeCount int) ([]string, error) {
	allNames := slices.Sorted(maps.Keys(faultDefinitions))
	for _, name := range names {
		if faultDefinitions[name] == nil {
			return nil, fmt.Errorf("--faults: %q is not one of %v", name, allNames)
		}
	}
	if len(names) > 0 {
		return names, nil
	}
	return slices.DeleteFunc(allNames, func(name string) bool {
		return name == untoleratedFault || (name == replicaCountFault && nodeCount < topology.MaxReplicaCount)
	}), nil
}

// injector applies faults one at a time. After the first error its steps do nothing.
type injector struct {
	cluster      *cluster
	load         *traffic
	random       *rand.Rand
	maxStepTime  time.Duration
	logger       *log.Logger
	faultContext context.Context
	err          error
	// memberIDs are the storage nodes at the start of a round.
	memberIDs []uint32
}

// injectFaults runs shuffled passes over names until trafficContext ends.
func (i *injector) injectFaults(ctx, trafficContext context.Context, names []string) error {
	for {
		for _, index := range i.random.Perm(len(names)) {
			i.sleepOneStep()
			if err := i.runFault(ctx, names[index]); err != nil || trafficContext.Err() != nil {
				return err
			}
		}
	}
}

func (i *injector) shuffleNodes() []*node {
	nodes := slices.Clone(i.cluster.storageNodes)
	i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes
}

func (i *injector) runFault(ctx context.Context, name string) error {
	nodes := i.shuffleNodes()
	i.logger.Printf("fault %s, first storage node %d", name, nodes[0].ID)
	i.faultContext = ctx
	faultDefinitions[name](i, nodes)
	endTime := time.Now()
	if i.waitForRecovery(); i.err != nil {
		return fmt.Errorf("recover from fault %s: %w", name, i.err)
	}
	i.logger.Printf("recovered in %s", time.Since(endTime).Round(time.Millisecond))
	return nil
}

// runWhileTerminated calls run just after a storage node has transferred its leaderships and exited.
func (i *injector) runWhileTerminated(run func() error) error {
	i.restartNodes(syscall.SIGTERM, i.shuffleNodes()[:1], func(*node) error { return run() })
	i.waitForRecovery()
	return i.err
}

func (i *injector) applyToNodes(nodes []*node, step func(*node) error) {
	for _, n := range nodes {
		if i.err == nil {
			i.err = step(n)
		}
	}
}

func (i *injector) waitForRecovery() {
	if i.err == nil {
		i.err = i.cluster.waitForRecovery(i.faultContext)
	}
}

func (i *injector) sleepOneStep() {
	time.Sleep(time.Duration(i.random.Float64() * float64(i.maxStepTime)))
}

func (i *injector) selectCoordinator() []*node {
	return []*node{selectElement(i.random, i.cluster.coordinators)}
}

func (i *injector) selectMinority(nodes []*node) []*node { return nodes[:i.cluster.replicaCount/2] }

// splitNodes returns one node and two minorities, which together are as many nodes as replicas.
func (i *injector) splitNodes(nodes []*node) (first, secondMinority, thirdMinority []*node) {
	quorumSize := i.cluster.replicaCount/2 + 1
	return nodes[:1], nodes[1:quorumSize], nodes[quorumSize:i.cluster.replicaCount]
}

// damageMinority restarts a minority or all of nodes, and applies damageDisk to that minority.
func (i *injector) damageMinority(nodes []*node, damageDisk func(*node) error) {
	minority := i.selectMinority(nodes)
	i.restartNodes(syscall.SIGKILL, selectElement(i.random, [][]*node{minority, nodes}), func(n *node) error {
		if !slices.Contains(minority, n) {
			return nil
		}
		return damageDisk(n)
	})
}

// runNodeCommand runs `jubilee node` with arguments and the IDs of nodes.
func (i *injector) runNodeCommand(nodes []*node, arguments ...string) {
	i.runCommand(slices.Concat([]string{"node"}, arguments, convertSlice(nodes, func(n *node) string { return fmt.Sprint(n.ID) }))...)
}

// stopNodes ends nodes concurrently with SIGKILL or SIGTERM, and waits until they have exited.
func (i *injector) stopNodes(signal syscall.Signal, nodes []*node) {
	var group errgroup.Group
	i.applyToNodes(nodes, func(n *node) error {
		group.Go(map[syscall.Signal]func() error{syscall.SIGKILL: n.Kill, syscall.SIGTERM: n.Stop}[signal])
		return nil
	})
	i.err = errors.Join(i.err, group.Wait())
}

func (i *injector) startNodes(nodes []*node) { i.applyToNodes(nodes, (*node).Start) }

// restartNodes calls changeDirectory, if it is not nil, on each node while it is stopped.
func (i *injector) restartNodes(signal syscall.Signal, nodes []*node, changeDirectory func(*node) error) {
	i.stopNodes(signal, nodes)
	if changeDirectory != nil {
		i.applyToNodes(nodes, changeDirectory)
	}
	i.sleepOneStep()
	i.startNodes(nodes)
}

func (i *injector) pauseNodes(nodes []*node) {
	i.applyToNodes(nodes, (*node).Pause)
	i.sleepOneStep()
	i.sleepOneStep()
	i.applyToNodes(nodes, (*node).Resume)
}

// unmountDisks runs nodes without their data directories. No shard may serve old data until those are back.
func (i *injector) unmountDisks(nodes []*node) {
	i.restartNodes(syscall.SIGKILL, nodes, func(n *node) error { return errors.Join(saveCopy(n), n.Wipe()) })
	time.Sleep(2 * i.maxStepTime)
	i.restartNodes(syscall.SIGKILL, nodes, restoreCopy)
}

// startOutdatedMajority lets writes reach only current and rolledBack. It then stops current, restarts rolledBack with
// its saved copy, starts lagging, and starts current last.
func (i *injector) startOutdatedMajority(current, rolledBack, lagging []*node) {
	i.waitForRecovery()
	i.stopNodes(syscall.SIGKILL, lagging)
	i.sleepOneStep()
	i.stopNodes(syscall.SIGKILL, current)
	i.restartNodes(syscall.SIGKILL, rolledBack, restoreCopy)
	i.startNodes(lagging)
	i.sleepOneStep()
	i.sleepOneStep()
	i.startNodes(current)
}

// saveOldCopies copies the disks of nodes, and lets the traffic continue for maxStepTime.
func (i *injector) saveOldCopies(nodes []*node) {
	i.restartNodes(syscall.SIGKILL, nodes, saveCopy)
	i.waitForRecovery()
	time.Sleep(i.maxStepTime)
}

func (i *injector) restoreOldCopies(nodes []*node) {
	i.saveOldCopies(nodes)
	i.load.pauseMutex.Lock()
	defer i.load.pauseMutex.Unlock()
	i.restartNodes(syscall.SIGKILL, nodes, restoreCopy)
	// Clients that have used the current disks would refuse the copies.
	i.restartNodes(syscall.SIGKILL, i.cluster.coordinators, nil)
	i.load.closeEndpoints()
	i.err = errors.Join(i.err, i.load.openEndpoints(i.cluster))
}

func saveCopy(n *node) error { return faults.SaveDiskCopy(n.DataDirectory) }

func restoreCopy(n *node) error { return faults.RestoreDiskCopy(n.DataDirectory) }

// corruptFile deletes or truncates one of the node's files, or inverts one of its bytes.
func (i *injector) corruptFile(n *node) error {
	var paths []string
	err := filepath.Walk(filepath.Join(n.DataDirectory, "state"), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return err
	}
	path := selectElement(i.random, paths)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	offset, kind := i.random.IntN(len(content)), selectElement(i.random, []string{"delete", "truncate", "invert", "invert"})
	i.logger.Printf("%s %s at offset %d of %d", kind, filepath.Base(path), offset, len(content))
	switch kind {
	case "delete":
		return os.Remove(path)
	case "truncate":
		return os.Truncate(path, int64(offset))
	}
	content[offset] ^= 0xff
	return os.WriteFile(path, content, 0o600)
}

func (i *injector) newLossyFaults() *adminpb.Faults {
	return &adminpb.Faults{
		DropProbability: i.random.Float64() * 0.05, DuplicateProbability: 0.1, ReorderProbability: 0.2,
		DelayProbability: 0.02, MaxDelayMs: selectElement(i.random, []uint32{20, 300, 3000}), Seed: i.random.Uint64(),
	}
}

func (i *injector) holdMessageFaults(nodes []*node, messageFaults *adminpb.Faults) {
	i.runWithMessageFaults(nodes, messageFaults, func() {
		for range 3 {
			i.sleepOneStep()
		}
	})
}

// runWithMessageFaults sets and removes faults through one client, which still knows a node that is removed in between.
func (i *injector) runWithMessageFaults(nodes []*node, messageFaults *adminpb.Faults, run func()) {
	if i.err != nil {
		return
	}
	client, err := i.cluster.newAdminClient()
	if i.err = err; err != nil {
		return
	}
	defer client.Close()
	settings := map[topology.NodeID]*adminpb.Faults{}
	for _, n := range nodes {
		settings[n.ID] = messageFaults
	}
	setContext, cancelSet := context.WithTimeout(i.faultContext, messageFaultTimeout)
	defer cancelSet()
	// Setting fails if the node or a blocked peer has just been removed.
	if err = faults.SetNetworkFaults(setContext, client, settings); err != nil && strings.Contains(err.Error(), "has no node with id") && len(nodes) == 1 {
		i.logger.Printf("skipped: %v", err)
		return
	}
	i.err = err
	run()
	clearContext, cancelClear := context.WithTimeout(i.faultContext, recoveryTimeout)
	defer cancelClear()
	if i.err == nil {
		i.err = faults.ClearNetworkFaults(clearContext, client, settings)
	}
}

func selectElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
