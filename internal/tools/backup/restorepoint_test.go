package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeWithoutAStateIsRefused(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		openAt := func(path string, asOf time.Time) error {
			_, err := OpenDirectory(t.Context(), path, &asOf)
			return err
		}
		s := r.startSteps()
		s.copyBase()
		firstTime := s.readMark(2).AdvanceTime
		time.Sleep(2 * MaxPointAge) // The leader is stopped.
		for range 2 {
			require.NoError(t, openAt(s.path, firstTime.Add(MaxPointAge)))
			require.ErrorContains(t, openAt(s.path, firstTime.Add(MaxPointAge+time.Second)), "the restore point before it, "+FormatTime(firstTime))
			s.addInterval()
		}
		lastTime := s.readMark(4).AdvanceTime
		time.Sleep(30 * time.Second)
		s.addGap()
		for range 2 {
			require.NoError(t, openAt(s.path, lastTime))
			require.ErrorContains(t, openAt(s.path, lastTime.Add(20*time.Second)), "the backup has a gap")
			s.addInterval()
			s.copyBase()
		}
		fullPath := r.writeBackup()
		require.NoError(t, openAt(fullPath, time.Now().Add(time.Second)))
		require.ErrorContains(t, openAt(fullPath, time.Now().Add(time.Hour)), "does not have the state at")
	})
}

// The leader has made marks while the base after some damage was copied, so no log of them is a gap.
func TestTimeAfterAMarkWithoutAPointIsRefused(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.copyBase()
		require.NoError(t, createEmptyObject(t.Context(), s.leader.store, getBaseName(2, baseClosedSuffix)))
		s.addInterval()
		s.addInterval()
		s.copyBase()
		s.requirePoints("2/2", "4/4")
		_, err := OpenDirectory(t.Context(), s.path, &s.readMark(3).AdvanceTime)
		require.ErrorContains(t, err, "the backup has a gap")
	})
}
