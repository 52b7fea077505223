package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
)

// A commit gets a timestamp below that of an earlier one only while the clock of the earlier one's shard is ahead.
// A change of leaders advances a clock, and any client that uses both shards removes the difference. So each skew
// trial has three shards of its own, of which only the first has a new leader, and a new library for each participant.
const (
	// guardExpiryTime exceeds the time for which a condition blocks the writes of its key.
	guardExpiryTime = 500 * time.Millisecond
	// lockArrivalTime lets a request of a new library reach the lock queue of its key.
	lockArrivalTime = 200 * time.Millisecond
	// reservedFieldCount makes a reservation outlast guardExpiryTime. Each field adds 1 ms to its lease.
	reservedFieldCount = 900
)

var skewScenarios = []func(*skewTrial, context.Context){
	(*skewTrial).runClosureAroundCommits, (*skewTrial).runBlockedRead, (*skewTrial).runBlockedConditions, (*skewTrial).runDependencyChain,
}

// skewWriter is one transaction on a new set, with a library that has sent no request.
type skewWriter struct {
	submission
	key     string
	library libraryEndpoint
}

// skewTrial commits first and then second, which only real time orders. No call may see second or dependent without first.
type skewTrial struct {
	*client
	first, second, dependent skewWriter
	observer                 libraryEndpoint
}

// runSkewRound terminates the node that leads the most shards, and runs concurrent trials, from scenario firstIndex on.
func (i *injector) runSkewRound(ctx context.Context, firstIndex int) error {
	i.faultContext = ctx
	if err := waitUntil(ctx, i.commitOnEveryShard); err != nil { // The commit makes the clocks equal.
		return err
	}
	var shards []int
	var leader *node
	var ledCount int
	err := i.cluster.waitForStatus(ctx, "--no-status-records", func(status clusterStatus) bool {
		leader, shards, ledCount = i.selectBusiestLeader(status)
		return leader != nil && status.TentativeVersions == 0 // A new agent would send its clock to their status shards.
	})
	if err != nil {
		return err
	}
	i.restartNodes(syscall.SIGTERM, []*node{leader}, func(*node) error {
		var trials errgroup.Group
		for index := range min(ledCount, len(shards)/3, 2*len(skewScenarios)) {
			trialShards := [3]int{shards[index], shards[len(shards)-1-2*index], shards[len(shards)-2-2*index]}
			trials.Go(func() error {
				return i.load.newClient(index).runSkewTrial(ctx, i.cluster, trialShards, skewScenarios[(firstIndex+index)%len(skewScenarios)])
			})
		}
		return trials.Wait()
	})
	i.waitForRecovery()
	return i.err
}

// selectBusiestLeader returns the node that leads the most shards, and all shards, of which it leads the first ledCount.
func (i *injector) selectBusiestLeader(status clusterStatus) (leader *node, shards []int, ledCount int) {
	for _, n := range i.shuffleNodes() {
		var led, others []int
		for shard, report := range status.Shards {
			if report.Leader == n.ID {
				led = append(led, shard)
			} else {
				others = append(others, shard)
			}
		}
		if len(led) > ledCount {
			leader, shards, ledCount = n, slices.Concat(led, others), len(led)
		}
	}
	return leader, shards, ledCount
}

// newKeyOnShard returns a key that no call has used, and that has no register.
func (t *traffic) newKeyOnShard(shard, shardCount int) string {
	for {
		if key := fmt.Sprint("unique/key-", t.history.getNextSequence()); record.GetKeyShard(key, shardCount) == shard {
			return key
		}
	}
}

func (c *client) runSkewTrial(ctx context.Context, cluster *cluster, shards [3]int, runScenario func(*skewTrial, context.Context)) error {
	trial := &skewTrial{client: c}
	for _, target := range []*libraryEndpoint{&trial.first.library, &trial.second.library, &trial.dependent.library, &trial.observer} {
		library, err := jubilee.Open(cluster.configPath, jubilee.Options{})
		if err != nil {
			return err
		}
		defer library.Close()
		target.client = library
	}
	for index, writer := range []*skewWriter{&trial.first, &trial.second, &trial.dependent} {
		writer.key = c.newKeyOnShard(shards[index], cluster.shardCount)
		c.skewKeys.Store(writer.key, nil)
		id, err := c.libraries[0].client.NewTransactionID(ctx, writer.key)
		if err != nil {
			return err
		}
		writer.submission = c.addSetWrites(c.newSubmissionWithID(id.String()), []string{writer.key})
		time.Sleep(2 * time.Millisecond) // Only a newer ID waits for a reservation.
	}
	runScenario(trial, ctx)
	return nil
}

func (s *skewTrial) commitFirstAndSecond(ctx context.Context) {
	s.recordCommit(ctx, s.first.library, callTimeout, s.first.submission)
	s.recordCommit(ctx, s.second.library, callTimeout, s.second.submission)
}

// startBlockedCall reserves the second key, so that the request of send waits there for the second commit.
func (s *skewTrial) startBlockedCall(ctx context.Context, delay time.Duration, send func()) (commitAndWait func()) {
	reservation := request{Keys: []keySelector{{Key: s.second.key}}, ReserveFor: s.second.transaction.ID}
	for index := range reservedFieldCount {
		reservation.Keys = append(reservation.Keys, keySelector{Key: s.second.key, Fields: []string{fmt.Sprint(index)}})
	}
	s.recordCall(ctx, s.second.library, callTimeout, methodRead, reservation, nil)
	var blocked sync.WaitGroup
	blocked.Go(send)
	time.Sleep(delay)
	return func() {
		s.commitFirstAndSecond(ctx)
		blocked.Wait()
	}
}

func (s *skewTrial) readFirstKeyWith(ctx context.Context, reader endpoint, laterKey, reserveFor string) {
	body := request{Keys: selectSets([]string{s.first.key, laterKey}, nil), ReserveFor: reserveFor}
	recorded, output := s.recordCall(ctx, reader, callTimeout, methodRead, body, nil)
	observeSets(recorded, output.Items)
}

func (w skewWriter) newMemberCondition(exists bool) condition {
	return condition{Key: w.key, FieldExists: &field{Field: formatMember(w.transaction.Number), Exists: exists}}
}

// commitDependent commits dependent if conditions hold and the second commit is visible.
func (s *skewTrial) commitDependent(ctx context.Context, conditions ...condition) *call {
	s.dependent.body.Conditions = slices.Concat(conditions, []condition{s.second.newMemberCondition(true)})
	s.dependent.transaction.Predecessor, s.dependent.transaction.RequiresPredecessor = s.second.transaction.Number, true
	recorded, _ := s.recordCommit(ctx, s.dependent.library, callTimeout, s.dependent.submission)
	return recorded
}

// runClosureAroundCommits needs rules V2 and V3 of docs/internals/protocol.md.
func (s *skewTrial) runClosureAroundCommits(ctx context.Context) {
	s.readFirstKeyWith(ctx, interleavedReader{s.observer, func() { s.commitFirstAndSecond(ctx) }}, s.second.key, "")
}

// runBlockedRead needs rule V2 within one call.
func (s *skewTrial) runBlockedRead(ctx context.Context) {
	s.startBlockedCall(ctx, lockArrivalTime, func() { s.readFirstKeyWith(ctx, s.observer, s.second.key, s.dependent.transaction.ID) })()
}

// runBlockedConditions needs rule V4. Its conditions can hold only in a state with the second commit and without the first.
func (s *skewTrial) runBlockedConditions(ctx context.Context) {
	s.startBlockedCall(ctx, guardExpiryTime, func() {
		if recorded := s.commitDependent(ctx, s.first.newMemberCondition(false)); recorded.Result == resultCommitted {
			recorded.Sets = []setRead{
				{Key: s.first.key, IsUnversioned: true},
				{Key: s.second.key, Members: []sequence{s.second.transaction.Number}, Count: 1, IsUnversioned: true},
			}
		}
	})()
}

// runDependencyChain reads a commit that was submitted before the first one, and whose condition sees the second one.
func (s *skewTrial) runDependencyChain(ctx context.Context) {
	commitAndWait := sync.OnceFunc(s.startBlockedCall(ctx, lockArrivalTime, func() { s.commitDependent(ctx) }))
	defer commitAndWait() // The closure may fail before it calls this.
	s.readSets(ctx, s.observer, []keySelector{{Key: s.dependent.key}})
	s.readFirstKeyWith(ctx, interleavedReader{s.observer, commitAndWait}, s.dependent.key, "")
}
