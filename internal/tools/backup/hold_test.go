package backup

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

// startExpiringPoints returns the first point, which a retention of one second deletes together with its base.
func (r *continuousRig) startExpiringPoints() (*backupSteps, *Directory) {
	r.importLines(generateLines(100))
	s := r.startSteps()
	s.copyBase()
	first, err := OpenDirectory(r.t.Context(), s.path, nil)
	require.NoError(r.t, err)
	s.addBaseInterval()
	s.copyBase()
	s.addInterval()
	time.Sleep(5 * time.Second)
	s.addInterval()
	return s, first
}

func (s *backupSteps) applyRetention() {
	require.NoError(s.t, s.leader.deleteExpiredObjects(s.t.Context(), time.Second))
}

func (s *backupSteps) requireNoHold() {
	holds, err := s.leader.listHolds(s.t.Context())
	require.NoError(s.t, err)
	require.Empty(s.t, holds)
}

func TestRetentionKeepsThePointOfAnUnfinishedRestore(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s, first := r.startExpiringPoints()
		require.ErrorContains(t, r.restorePoint(t.Context(), s.path, &first.AsOf, newOptions()), "not empty")
		s.requireNoHold()

		target, options := startCluster(t, 2), newSlowOptions()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		require.ErrorIs(t, target.restorePoint(ctx, s.path, &first.AsOf, options), ErrInterrupted)
		s.applyRetention()
		s.requirePoints("2/2", "3/2", "4/3", "5/3")
		require.NoError(t, target.restorePoint(t.Context(), s.path, &first.AsOf, newResumeOptions()))
		require.Equal(t, generateLines(100), target.exportLines())
		s.requireNoHold()
		s.applyRetention()
		s.requirePoints("4/3", "5/3")

		_, err := first.NewExport(t.Context(), nil, 1, options.Logger).WriteStream(io.Discard)
		require.ErrorContains(t, err, "has just deleted the restore point")
		s.requireNoHold()
	})
}

// deletionHookStore calls beforeDeletion once.
type deletionHookStore struct {
	objectstore.Store
	beforeDeletion func()
}

func (s *deletionHookStore) DeleteObjects(ctx context.Context, name string) error {
	if hook := s.beforeDeletion; hook != nil && strings.HasPrefix(name, pointsDirectory) {
		s.beforeDeletion = nil
		hook()
	}
	return s.Store.DeleteObjects(ctx, name)
}

func TestHoldDuringTheRetentionKeepsItsPointUntilItExpires(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s, first := r.startExpiringPoints()
		s.leader.store = &deletionHookStore{s.leader.store, func() {
			holder, err := first.holdPoint(t.Context(), "target", r.options.Logger)
			require.NoError(t, err)
			holder.stopRenewal()
		}}
		s.applyRetention()
		s.requirePoints("2/2", "3/2", "4/3", "5/3")

		time.Sleep(2 * time.Second) // The points must also be older than the retention by this host's clock.
		for number := 6; number <= 7; number++ {
			require.Len(t, s.listPoints(), number-2, "the first point after a long pause must not end the hold")
			later := s.readMark(number - 1)
			later.number, later.AdvanceTime = number, later.AdvanceTime.Add(holdDuration)
			later.Timestamp += hlc.ConvertDuration(holdDuration)
			require.NoError(t, s.leader.createMark(t.Context(), later, nil))
			require.NoError(t, createEmptyObject(t.Context(), s.leader.store, pointsDirectory+point{number, 3, later.AdvanceTime}.getName()))
			s.applyRetention()
		}
		s.requireNoHold()
		require.Len(t, s.listPoints(), 2)
	})
}

func TestHoldKeepsTheFilesOfAPointThatAFailedPassHasDeleted(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s, first := r.startExpiringPoints()
		holder, err := first.holdPoint(t.Context(), "target", r.options.Logger)
		require.NoError(t, err)
		points, err := s.leader.listPoints(t.Context())
		require.NoError(t, err)
		for _, p := range points[:2] { // The leader fails before it lists the holds again.
			require.NoError(t, s.leader.store.DeleteObjects(t.Context(), pointsDirectory+p.getName()))
		}
		countIntervals := func() int {
			s.applyRetention()
			numbers, err := s.leader.listNumbers(t.Context(), intervalsDirectory, "/")
			require.NoError(t, err)
			return len(numbers)
		}
		require.Equal(t, 4, countIntervals())
		bases, err := s.leader.listNumbers(t.Context(), basesDirectory, "/")
		require.NoError(t, err)
		require.ElementsMatch(t, []int{2, 3}, bases)
		holder.releaseRun(t.Context())
		require.Equal(t, 3, countIntervals())
	})
}
