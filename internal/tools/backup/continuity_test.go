package backup

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/client/router"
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
