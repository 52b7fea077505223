package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"jubilee.example/jubilee"
)

// abandonedCommitCount makes the given-up logs longer than those that the traffic writes until their disks return.
const abandonedCommitCount = 1000

// returnGivenUpNodes accepts the loss of a majority of the disks, and later starts their nodes with them. The clients pause while
// writes reach only those disks, so that the loss includes none of theirs. suspend and resume apply to all but one of them.
func (i *injector) returnGivenUpNodes(nodes []*node, suspend, resume func(*node) error) {
	restarted, absent, survivor := i.splitNodes(nodes)
	i.load.pauseMutex.Lock()
	i.err = errors.Join(i.err, i.cluster.waitForCollection(i.faultContext, false))
	i.runNodeCommand(absent, "wait-stoppable")
	i.stopNodes(syscall.SIGTERM, survivor)
	i.commitAbandonedWrites()
	i.applyToNodes(absent, suspend)
	signal := selectElement(i.random, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}) // The latter flushes the writes.
	i.restartNodes(signal, restarted, func(n *node) error { return errors.Join(saveCopy(n), n.Wipe()) })
	if i.startNodes(survivor); i.err == nil {
		i.runNodeCommand(slices.Concat(restarted, absent), "accept-loss", "--discard-writes")
	}
	i.load.pauseMutex.Unlock()

	i.applyToNodes(absent, resume)
	i.runNodeCommand(restarted, "wait-stoppable")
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
