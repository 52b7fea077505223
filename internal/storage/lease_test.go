package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func enableLeaseReads(config *Config) { config.LeaseReads = true }

// isServedLocally reports whether a Get succeeds before Submit returns.
func isServedLocally(node *Node) bool {
	errs := make(chan error, 1)
	node.Submit(0, kv.Batch{Operations: []kv.Operation{{Kind: kv.Get, Key: "key0"}}}, func(_ []kv.Result, err error) { errs <- err })
	isComplete := len(errs) == 1
	return <-errs == nil && isComplete
}

func TestLeaseEndsBeforeAnotherLeaderServes(t *testing.T) {
	c := startCluster(t, 1, enableLeaseReads, slowDownElections)
	c.createKeys(0, "key", 1)
	leader := c.getNode(1)
	c.waitUntil("node 1 has a lease", func() bool { return isServedLocally(leader) && leader.current.Load().replicas[0].hasLease() })
	c.isolateNode(1)
	// The Raft loop stops, so only the clock can end the lease.
	resume := make(chan struct{})
	defer close(resume)
	leader.current.Load().events.pushItem(func() { <-resume })
	c.createKeys(0, "other", 1)
	require.False(t, leader.current.Load().replicas[0].hasLease())
}

func TestLeaseIsRevokedByHandoverAndByPeerRestart(t *testing.T) {
	for name, revoke := range map[string]func(*replica){
		"handover":     func(r *replica) { r.startHandover(2) },
		"peer restart": func(r *replica) { r.handlePeerRestart(2) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, enableLeaseReads, slowDownElections)
			inc := c.getNode(1).current.Load()
			hasLease := make(chan bool, 2)
			inc.events.pushItem(func() {
				r := inc.replicas[0]
				r.leadership.readRoundCount++
				round := &readRound{number: r.leadership.readRoundCount, startTime: time.Now().Add(testTimeout)}
				r.renewLease(round)
				hasLease <- r.hasLease()
				revoke(r)
				r.renewLease(round)
				hasLease <- r.hasLease()
			})
			require.True(t, <-hasLease)
			require.False(t, <-hasLease)
		})
	}
}

func TestLeaseReadsAreOffByDefault(t *testing.T) {
	c := startCluster(t, 1, slowDownElections)
	c.executeOnShard(0, kv.Operation{Kind: kv.Get, Key: "key"})
	require.Nil(t, c.getNode(1).current.Load().replicas[0].leaseEnd.Load())
}
