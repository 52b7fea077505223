package backup

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// The logs were read in time, but other shards may have dropped their parts of the lost transactions meanwhile.
func TestLossBeforeThePublicationOfAPointIsAGap(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.copyBase()
		s.addMark()
		require.NoError(t, s.follower.copyInterval(t.Context(), s.readMark(2), s.readMark(3)))
		r.historyID.Store(7)
		s.copyLastInterval(s.leader)
		s.addInterval()
		s.copyBase()
		s.requirePoints("2/2", "4/4")
	})
}

// rollbackRouter gives the shards another leader in the same term when they return to copies.
type rollbackRouter struct {
	router.Router
	leaderID atomic.Uint32
}

func (r *rollbackRouter) GetEvidence(shard int) continuity.Evidence {
	return continuity.Evidence{Shard: uint32(shard), Position: continuity.Position{Term: 2, LeaderID: r.leaderID.Load()}}
}

func (r *rollbackRouter) VerifyPosition(known continuity.Evidence) error {
	if r.GetEvidence(int(known.Shard)).GetLeader().Contradicts(known.Position) {
		return errors.New("the shard runs on old copies of its disks")
	}
	return nil
}

func TestReturnToCopiesWithoutALostCommitIsAGap(t *testing.T) {
	for name, isBeforeMark := range map[string]bool{"before the mark": true, "before its logs": false} {
		t.Run(name, func(t *testing.T) {
			runWithRig(t, func(_ *testing.T, r *continuousRig) {
				s := r.startSteps()
				s.copyBase() // Mark 2 has no positions, as those of release 0.5.0.
				tracker := &rollbackRouter{Router: s.leader.cluster.router}
				s.leader.cluster.router = tracker
				expected := []string{"2/2", "4/4", "5/4"}
				if isBeforeMark {
					s.addInterval()
					tracker.leaderID.Store(1)
					expected = []string{"2/2", "3/2", "5/5", "6/5"}
				}
				s.addMark()
				tracker.leaderID.Store(1)
				s.copyLastInterval(s.leader, s.follower)
				s.addInterval()
				s.copyBase()
				s.addInterval()
				s.requirePoints(expected...)
			})
		})
	}
}

// copyShardRecords returns a function that restarts the agents on the present shard records, as after a return to a copy.
func (c *testCluster) copyShardRecords(editCopy func(*record.Shard)) (restoreCopy func()) {
	submitOperation := func(shard int, operation kv.Operation) kv.Result {
		results := make(chan kv.Result, 1)
		c.store.Submit(shard, kv.Batch{Operations: []kv.Operation{operation}}, func(batchResults []kv.Result, err error) {
			assert.NoError(c.t, err)
			results <- batchResults[0]
		})
		return <-results
	}
	read := kv.Operation{Kind: kv.Get, Key: record.ShardKey}
	var values [][]byte
	for shard := range c.shardCount {
		copied := &record.Shard{}
		require.NoError(c.t, record.Decode(submitOperation(shard, read).Value, copied))
		editCopy(copied)
		values = append(values, record.Encode(copied))
	}
	return func() {
		for shard, value := range values {
			c.agents.StopAgent(shard)
			submitOperation(shard, kv.Operation{Kind: kv.CompareAndSwap, Key: record.ShardKey, Value: value, ExpectedVersion: submitOperation(shard, read).Version})
			c.agents.StartAgent(shard)
		}
	}
}

// The router has no positions, so only the witnesses of the marks expose the return, as on an outside store after a further takeover.
func TestReturnToACopyIsAGapAfterAnyNumberOfTakeovers(t *testing.T) {
	for _, test := range []struct {
		isRolledBack  bool
		takeoverCount int
	}{{false, 1}, {false, message.MaxPastOwners - 1}, {true, 0}, {true, 2}, {true, 2 * message.MaxPastOwners}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runWithRig(t, func(_ *testing.T, r *continuousRig) {
				s := r.startSteps()
				s.copyBase()
				restoreCopy := r.copyShardRecords(func(*record.Shard) {})
				time.Sleep(10 * time.Second)
				s.addInterval()
				expected := []string{"2/2", "3/2", "4/2", "5/2"}
				if test.isRolledBack {
					restoreCopy()
					expected = []string{"2/2", "3/2", "5/5"}
				}
				r.commitWrites(jubilee.PutValue("removal", nil))
				time.Sleep(20 * time.Second)
				for range test.takeoverCount {
					r.commitWrites(jubilee.AddCounter("key", "n", 1))
					r.restartAgents()
					time.Sleep(time.Second)
				}
				s.addInterval()
				s.addInterval()
				if test.isRolledBack {
					s.copyBase()
				}
				s.requirePoints(expected...)
				s.requirePoint(s.readMark(5).AdvanceTime, r.exportLines())
			})
		})
	}
}

func TestReturnToACopyIsAGapAfterAMarkWithoutWitnesses(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.copyBase()
		restoreCopy := r.copyShardRecords(func(*record.Shard) {})
		time.Sleep(10 * time.Second)
		s.addInterval()
		restoreCopy()
		r.commitWrites(jubilee.PutValue("removal", nil))
		latest := s.readMark(3)
		latest.Witnesses = nil
		for _, s.leader.cluster.HasLeaderRecords = range []bool{false, true} {
			require.ErrorIs(t, s.leader.cluster.checkContinuity(t.Context(), time.Minute, latest), errGap)
		}
	})
}

// The edited records are those after a takeover by an agent of release 0.5.0, which can follow a return to a copy.
func TestDroppedPastOwnersAreAGapWithoutLeaderRecords(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.copyBase()
		r.copyShardRecords(func(shard *record.Shard) { shard.Owner, shard.PastOwners = shard.Owner+1, nil })()
		require.ErrorIs(t, s.leader.cluster.checkContinuity(t.Context(), time.Minute, s.readMark(2)), errGap)
		s.leader.cluster.HasLeaderRecords = true
		require.NoError(t, s.leader.cluster.checkContinuity(t.Context(), time.Minute, s.readMark(2)))
	})
}
