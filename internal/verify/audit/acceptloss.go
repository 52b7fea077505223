package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"jubilee.example/jubilee"
)

// abandonedCommitCount makes the given-up logs longer than those that the traffic writes until their disks return.
const abandonedCommitCount = 1000

// returnGivenUpNodes accepts the loss of two disks, and later starts their nodes with them. The clients pause while
// writes reach only those disks, so that the loss includes none of theirs. suspend and resume apply to one of the nodes.
func (i *injector) returnGivenUpNodes(nodes []*node, suspend, resume func(*node) error) {
	restarted, absent, survivor := nodes[0:1], nodes[1:2], nodes[2:3]
	i.load.pauseMutex.Lock()
	i.err = errors.Join(i.err, i.cluster.waitForCollection(i.faultContext, false))
	i.runCommand("node", "wait-stoppable", fmt.Sprint(absent[0].ID))
	i.stopNodes(syscall.SIGTERM, survivor)
	i.commitAbandonedWrites()
	i.applyToNodes(absent, suspend)
	signal := selectElement(i.random, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}) // The latter flushes the writes.
	i.restartNodes(signal, restarted, func(n *node) error { return errors.Join(saveCopy(n), n.Wipe()) })
	if i.startNodes(survivor); i.err == nil {
		i.runCommand("node", "accept-loss", "--discard-writes", fmt.Sprint(restarted[0].ID), fmt.Sprint(absent[0].ID))
	}
	i.load.pauseMutex.Unlock()

	i.applyToNodes(absent, resume)
	i.runCommand("node", "wait-stoppable", fmt.Sprint(restarted[0].ID))
	i.restartNodes(syscall.SIGKILL, restarted, restoreCopy)
	i.waitForRecovery()
	i.restartNodes(syscall.SIGKILL, survivor, nil)
}

// commitAbandonedWrites writes keys that no client reads.
func (i *injector) commitAbandonedWrites() {
	var request jubilee.CommitRequest
	for index := range 4 * i.cluster.shardCount {
		request.Writes = append(request.Writes, jubilee.DeleteKey(fmt.Sprint("abandoned/", index)))
	}
	for count := 0; count < abandonedCommitCount && i.err == nil; count++ {
		i.err = waitUntil(i.faultContext, func(ctx context.Context) error {
			_, err := i.load.libraries[0].client.NewSession().Commit(ctx, request)
			return err
		})
	}
}
