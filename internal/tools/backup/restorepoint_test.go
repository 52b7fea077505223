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

func TestStepOfTheClusterTimeSelectsNoWrongPoint(t *testing.T) {
	const day = 24 * 3600
	for name, test := range map[string]struct {
		// pointSeconds has the time of each point. The keys of the maps are the times to select.
		pointSeconds    []int
		expectedIndexes map[int]int
		expectedErrors  map[int]string
	}{
		"a day behind": {
			[]int{0, 20, 40, 60 - day, 80, 100},
			map[int]int{20: 1, 25: 1, 45: 2, 60 - day: 3, 85: 4},
			map[int]string{65 - day: "has stepped back", -2 * day: "no restore point at or before", -5: "has a gap"},
		},
		"25 s behind": {
			[]int{0, 20, 40, 35, 80},
			map[int]int{25: 1, 35: 3, 40: 2, 85: 4},
			map[int]string{37: "has stepped back", 45: "has stepped back"},
		},
		"behind, within an outage": {
			[]int{0, 200, 220, 100, 260},
			map[int]int{205: 1},
			map[int]string{105: "has stepped back"},
		},
		"behind for several points": {
			[]int{0, 20, 50, 30, 35, 40, 60},
			map[int]int{25: 1, 65: 6},
			map[int]string{37: "has stepped back"},
		},
		"a day ahead": {
			[]int{0, 20 + day, 40, 60, 80, 100},
			map[int]int{5: 0, 20 + day: 1, 65: 3, 105: 5},
			map[int]string{200: "has a gap"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRig(t, func(t *testing.T, r *continuousRig) {
				process, err := r.openProcess(t.Context(), r.getAllShards())
				require.NoError(t, err)
				getTime := func(seconds int) time.Time { return time.Now().Add(time.Duration(seconds) * time.Second) }
				var points []point
				for index, seconds := range test.pointSeconds {
					points = append(points, point{index + 1, 1, getTime(seconds)})
				}
				for seconds, expectedIndex := range test.expectedIndexes {
					selected, err := process.selectPoint(t.Context(), points, new(getTime(seconds)))
					require.NoError(t, err, seconds)
					require.Equal(t, points[expectedIndex], selected, seconds)
				}
				for seconds, expected := range test.expectedErrors {
					_, err := process.selectPoint(t.Context(), points, new(getTime(seconds)))
					require.ErrorIs(t, err, ErrInvalidInput, seconds)
					require.ErrorContains(t, err, expected, seconds)
				}
			})
		})
	}
}
