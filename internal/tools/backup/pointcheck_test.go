package backup

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

func TestDamageOfTheLatestPointStartsANewBase(t *testing.T) {
	truncateFile := func(path string) error { return os.Truncate(path, 30) }
	logPath := getIntervalDirectory(3) + logName{ShardRange: ShardRange{1, 2}}.formatName()
	for name, test := range map[string]struct {
		name       string
		damageFile func(string) error
	}{
		"deleted shard file":   {getBaseName(2, "/shard-0001.items"), os.Remove},
		"truncated shard file": {getBaseName(2, "/shard-0001.items"), truncateFile},
		"deleted mark":         {getMarkName(2), os.Remove},
		"deleted log":          {logPath, os.Remove},
		"truncated log":        {logPath, truncateFile},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRig(t, func(t *testing.T, r *continuousRig) {
				r.importLines(generateLines(20))
				s := r.startSteps()
				s.copyBase()
				s.addInterval()
				s.addInterval()
				path := filepath.Join(s.path, test.name)
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, test.damageFile(path))
				s.addInterval()
				require.Len(t, s.listPoints(), 3)
				require.GreaterOrEqual(t, s.leader.GetPointAge(), MaxPointAge)

				require.NoError(t, os.WriteFile(path, content, 0o600)) // The decision must not depend on a further check.
				s.addInterval()
				s.copyBase()
				s.requirePoints("2/2", "3/2", "4/2", "6/6")
				require.Less(t, s.leader.GetPointAge(), MaxPointAge)
			})
		})
	}
}

func TestChecksReachEveryObject(t *testing.T) {
	t.Parallel()
	const count = 3*checkedObjectCount - 1
	next, isSelected := 0, map[int]bool{}
	for range 3 {
		for _, index := range selectIndexes(&next, count) {
			require.Less(t, index, count)
			isSelected[index] = true
		}
	}
	require.Len(t, isSelected, count)
}

func TestBackupOutlastsTheDeletionOfItsManifest(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		r.importLines(generateLines(20))
		stop, path := r.startProcess(r.getAllShards()), filepath.Join(r.path, continuousManifestName)
		r.waitForPoint()
		require.NoError(t, os.Remove(path))
		asOf := r.waitForPoint()
		require.FileExists(t, path)

		stop()
		require.NoError(t, os.Remove(path))
		r.requirePoint(asOf, generateLines(20))
		r.startProcess(r.getAllShards())
		r.requirePoint(r.waitForPoint(), generateLines(20))
		require.FileExists(t, path)
	})
}

func TestBackupWaitsWhileItsVolumeIsUnmounted(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		volume := filepath.Join(t.TempDir(), "volume")
		r.startProcess(ShardRange{0, 0})
		r.startProcess(ShardRange{1, 2})
		for phase := range 5 {
			r.waitForPoint()
			time.Sleep(time.Duration(phase)*70*time.Millisecond + time.Microsecond)
			require.NoError(t, os.Rename(r.path, volume))
			require.NoError(t, os.Mkdir(r.path, 0o700))
			r.commitWrites(jubilee.AddCounter("key", "n", 1))
			time.Sleep(3 * time.Second)
			require.Empty(t, listFiles(t, r.path))
			require.NoError(t, syscall.Rename(volume, r.path))
		}
		r.requirePoint(r.waitForPoint(), r.exportLines())
		points := r.listPoints()
		require.Equal(t, points[0].baseNumber, points[len(points)-1].baseNumber)
	})
}

func TestBackupEndsWhenItsLocationHoldsAnotherBackup(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		first, err := r.openProcess(t.Context(), r.getAllShards())
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(r.path))
		_, err = r.openProcess(t.Context(), r.getAllShards())
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.ErrorIs(t, first.Run(ctx), errBackupReplaced)
		require.Len(t, listFiles(t, r.path), 1)
	})
}

// outageStore fails the first listings.
type outageStore struct {
	objectstore.Store
	errs []error
}

func (s *outageStore) ListDirectory(ctx context.Context, directory string) ([]string, error) {
	if len(s.errs) == 0 {
		return s.Store.ListDirectory(ctx, directory)
	}
	err := s.errs[0]
	s.errs = s.errs[1:]
	return nil, err
}

func TestStartOutlastsAnOutageOfTheStorage(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		process, err := r.openProcess(t.Context(), r.getAllShards())
		require.NoError(t, err)
		store := &outageStore{process.store, []error{objectstore.ErrRequestFailed, objectstore.ErrRequestFailed}}
		require.NoError(t, process.waitForArchive(t.Context(), store))
		store.errs = []error{objectstore.ErrRequestRefused}
		require.ErrorIs(t, process.waitForArchive(t.Context(), store), objectstore.ErrRequestRefused)
	})
}

func TestMarkThatIsLostWhileTheBackupIsStoppedStartsANewBase(t *testing.T) {
	for damageName, damageFile := range map[string]func(string) error{"deleted": os.Remove, "truncated": func(path string) error { return os.Truncate(path, 30) }} {
		for _, markName := range []string{"of the latest point", "without logs", "with logs", "of the next base"} {
			t.Run(damageName+" "+markName, func(t *testing.T) {
				runWithRig(t, func(t *testing.T, r *continuousRig) {
					s := r.startSteps()
					s.copyBase()
					s.addInterval()
					r.commitWrites(jubilee.PutValue("key", nil))
					if markName == "of the next base" {
						s.leader.options.BaseInterval = 0
					}
					if markName != "of the latest point" {
						s.addMark()
					}
					if markName == "with logs" {
						require.NoError(t, s.leader.copyInterval(t.Context(), s.readMark(3), s.readMark(4)))
						require.NoError(t, s.follower.copyInterval(t.Context(), s.readMark(3), s.readMark(4)))
					}
					require.NoError(t, damageFile(filepath.Join(s.path, getMarkName(s.publisher.markCount))))
					r.startProcess(r.getAllShards())
					r.requirePoint(r.waitForPoint(), r.exportLines())
				})
			})
		}
	}
}

func TestPointAgeIgnoresTheOffsetsOfClocks(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][2]time.Duration{{time.Hour, time.Hour}, {-time.Hour, -time.Hour}, {0, -time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			var offset atomic.Int64
			offset.Store(int64(offsets[0]))
			s := newContinuousRig(startClusterWithClock(t, 3, func() int64 { return time.Now().Add(time.Duration(offset.Load())).UnixMilli() })).startSteps()
			s.copyBase()
			offset.Store(int64(offsets[1]))
			time.Sleep(2 * MaxPointAge)
			s.addMark()
			require.InDelta(t, 2*MaxPointAge, s.leader.GetPointAge(), float64(time.Second), offsets)
			if offsets[0] == offsets[1] {
				restarted := &publisher{}
				var err error
				restarted.ContinuousBackup, err = s.openProcess(t.Context(), ShardRange{})
				require.NoError(t, err)
				require.NoError(t, restarted.loadState(t.Context()))
				require.NoError(t, restarted.addMark(t.Context()))
				require.InDelta(t, 2*MaxPointAge, restarted.GetPointAge(), float64(time.Second), offsets)
			}
		})
	}
}
