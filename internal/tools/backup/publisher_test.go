package backup

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// backupSteps runs the tasks of a leader and a follower one step at a time.
type backupSteps struct {
	*continuousRig
	leader, follower *ContinuousBackup
	publisher        *publisher
}

// startSteps ends with the start of the first base, whose mark has the number 2.
func (r *continuousRig) startSteps() *backupSteps {
	s := &backupSteps{continuousRig: r}
	var err error
	s.leader, err = r.openProcess(r.t.Context(), ShardRange{0, 0})
	require.NoError(r.t, err)
	s.follower, err = r.openProcess(r.t.Context(), ShardRange{1, 2})
	require.NoError(r.t, err)
	s.publisher = &publisher{ContinuousBackup: s.leader}
	s.addInterval()
	s.addInterval()
	return s
}

func (s *backupSteps) addMark() {
	time.Sleep(10 * time.Millisecond)
	require.NoError(s.t, s.publisher.addMark(s.t.Context()))
}

func (s *backupSteps) readMark(number int) *mark {
	if number == 0 {
		return nil
	}
	m, err := s.leader.readMark(s.t.Context(), number, nil)
	require.NoError(s.t, err)
	return m
}

func (s *backupSteps) copyLastInterval(processes ...*ContinuousBackup) {
	for _, process := range processes {
		number := s.publisher.markCount
		require.NoError(s.t, process.copyInterval(s.t.Context(), s.readMark(number-1), s.readMark(number)))
	}
	s.publishPoints()
}

// publishPoints first restarts the publisher, whose state must follow from the store.
func (s *backupSteps) publishPoints() {
	require.NoError(s.t, s.publisher.loadState(s.t.Context()))
	require.NoError(s.t, s.publisher.publishPoints(s.t.Context()))
}

func (s *backupSteps) addInterval() {
	s.addMark()
	s.copyLastInterval(s.leader, s.follower)
}

// addBaseInterval adds an interval whose mark starts a base.
func (s *backupSteps) addBaseInterval() {
	s.leader.options.BaseInterval = 0
	s.addInterval()
	s.leader.options.BaseInterval = time.Hour
}

// addGap adds an interval whose changes the follower finds trimmed.
func (s *backupSteps) addGap() {
	s.commitWrites(jubilee.AddCounter("gaps", "n", 1))
	s.addMark()
	name := getIntervalDirectory(s.publisher.markCount) + logName{s.follower.shards, true}.formatName()
	require.NoError(s.t, createEmptyObject(s.t.Context(), s.leader.store, name))
	s.copyLastInterval(s.leader)
}

func (s *backupSteps) getLatestBase() int {
	number, _, err := s.leader.findLatestBase(s.t.Context())
	require.NoError(s.t, err)
	return number
}

func (s *backupSteps) copyBase() {
	for _, process := range []*ContinuousBackup{s.leader, s.follower} {
		require.NoError(s.t, process.copyBase(s.t.Context(), s.getLatestBase()))
	}
	s.publishPoints()
}

// requirePoints compares the points, each as NUMBER/BASE, and requires that they can be read.
func (s *backupSteps) requirePoints(expected ...string) {
	var actual []string
	for _, p := range s.listPoints() {
		actual = append(actual, fmt.Sprintf("%d/%d", p.number, p.baseNumber))
		_, _, err := readPoint(s.t.Context(), s.path, &p.time)
		require.NoError(s.t, err)
	}
	require.Equal(s.t, expected, actual)
}

func TestPointWaitsForEveryShard(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.addInterval()
		require.NoError(t, s.leader.copyBase(t.Context(), 2))
		s.publishPoints()
		s.requirePoints()
		_, err := OpenDirectory(t.Context(), s.path, nil)
		require.ErrorContains(t, err, "no restore point yet")
		s.copyBase()
		s.requirePoints("2/2", "3/2")
		s.addMark()
		s.copyLastInterval(s.leader)
		s.requirePoints("2/2", "3/2")
		time.Sleep(5 * time.Second)
		require.Equal(t, time.Since(s.readMark(3).Time), s.leader.GetPointAge())
		s.copyLastInterval(s.follower)
		s.requirePoints("2/2", "3/2", "4/2")
		require.Equal(t, time.Since(s.readMark(4).Time), s.leader.GetPointAge())
		s.requireNoPin()
	})
}

func TestGapEndsTheBasesBeforeIt(t *testing.T) {
	runWithRig(t, func(_ *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.copyBase()
		s.addBaseInterval()
		s.addGap()
		s.requireNoPin()
		s.addInterval()
		s.addGap() // This one follows the only base that is left, whose own point is still valid.
		s.copyBase()
		s.addInterval()
		s.copyBase()
		s.addInterval()
		s.requirePoints("2/2", "3/2", "5/5", "7/7", "8/7")
	})
}

func TestCompleteBaseBeforeAGapIsNotUsed(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.copyBase()
		s.addBaseInterval()
		require.NoError(t, s.leader.copyBase(t.Context(), 3))
		require.NoError(t, s.follower.copyBase(t.Context(), 3))
		s.addGap()
		s.requirePoints("2/2", "3/2")
		outcome, err := s.leader.readBaseOutcome(t.Context(), 3)
		require.NoError(t, err)
		require.False(t, outcome.IsComplete)
	})
}

func TestAbandonedBaseIsNeverUsed(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		// Another leader has abandoned the base just before its last file arrives, and may be deleting it.
		require.NoError(t, createJSONObject(t.Context(), s.leader.store, getBaseName(2, baseOutcomeSuffix), baseOutcome{}))
		require.NoError(t, s.leader.copyBase(t.Context(), 2))
		require.NoError(t, s.follower.copyBase(t.Context(), 2))
		require.NoError(t, s.publisher.publishPoints(t.Context()))
		s.requirePoints()
	})
}

func TestBaseOfAStoppedProcessExpiresAndIsReplaced(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		r.importLines(generateLines(20))
		s := r.startSteps()
		require.NoError(t, s.leader.copyBase(t.Context(), 2))
		r.changeAllKeys(20)
		time.Sleep(markLease + 5*time.Second)
		s.requireNoPin()
		require.Empty(t, r.listStoreKeys(record.PreImageKeyPrefix))
		s.addMark()
		s.copyLastInterval(s.leader)
		s.addMark()
		require.Equal(t, 2, s.getLatestBase(), "no base may start while a process is missing")
		require.NoError(t, s.follower.copyInterval(t.Context(), s.readMark(2), s.readMark(3)))
		s.copyLastInterval(s.leader, s.follower)
		s.addInterval()
		require.NoError(t, s.leader.copyBase(t.Context(), 5))
		require.NoError(t, s.leader.deleteExpiredObjects(t.Context(), time.Hour))
		require.NoDirExists(t, filepath.Join(s.path, getBaseName(2, "")))
		require.DirExists(t, filepath.Join(s.path, getBaseName(5, "")))
		s.copyBase()
		s.requirePoints("5/5")
		s.requirePoint(time.Now().Add(time.Second), r.exportLines())
	})
}

func TestAcceptedLossIsAGap(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.copyBase()
		r.historyID.Store(7)
		s.addInterval()
		s.requirePoints("2/2")
		require.FileExists(t, filepath.Join(s.path, getIntervalDirectory(3), logName{s.follower.shards, true}.formatName()))
		s.addInterval()
		r.historyID.Store(8)
		require.ErrorIs(t, s.follower.copyBase(t.Context(), 4), errHistoryChanged)
		s.addInterval()
		s.addInterval()
		s.copyBase()
		s.requirePoints("2/2", "6/6")
	})
}

func TestLongIntervalIsDividedIntoSeveralLogs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newContinuousRig(startCluster(t, longLogShardCount+1))
		stop := r.startProcess(r.getAllShards())
		r.waitForPoint()
		stop()
		r.importLines(generateLines(200))
		time.Sleep(MaxPointAge)
		r.startProcess(r.getAllShards())
		r.requirePoint(r.waitForPoint(), generateLines(200))
		paths, err := filepath.Glob(filepath.Join(r.path, intervalsDirectory, "*", logName{ShardRange: ShardRange{32, 32}}.formatName()))
		require.NoError(t, err)
		require.Len(t, paths, 1)
	})
}

// TestReturnToOldDisksIsAGap removes the segments of the latest commit, as old copies of all disks would lack them.
func TestReturnToOldDisksIsAGap(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.copyBase()
		r.commitWrites(jubilee.PutValue("key", nil))
		s.addInterval()
		s.addInterval()
		segment, results := r.listStoreEntries("f")[0], make(chan error, 1)
		deletion := kv.Batch{Operations: []kv.Operation{{Kind: kv.CompareAndDelete, Key: segment.Key, ExpectedVersion: segment.Version}}}
		r.store.Submit(record.GetKeyShard("key", r.shardCount), deletion, func(_ []kv.Result, err error) { results <- err })
		require.NoError(t, <-results)
		s.addInterval()
		s.addInterval()
		s.copyBase()
		s.requirePoints("2/2", "3/2", "4/2", "6/6")
	})
}

// TestLogsOfOtherMarksAreRefused stands for a store that ignores the condition of a write, so that two leaders have
// stored different marks under one number.
func TestLogsOfOtherMarksAreRefused(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.copyBase()
		s.addInterval()
		s.addInterval()
		other := s.readMark(3)
		other.Timestamp--
		for _, replaced := range []struct {
			process  *ContinuousBackup
			expected string
		}{{s.follower, "are of different intervals"}, {s.leader, "ends at the timestamp"}} {
			require.NoError(t, os.Remove(filepath.Join(s.path, getIntervalDirectory(3), logName{ShardRange: replaced.process.shards}.formatName())))
			require.NoError(t, replaced.process.copyInterval(t.Context(), s.readMark(2), other))
			_, err := OpenDirectory(t.Context(), s.path, nil)
			require.ErrorContains(t, err, replaced.expected)
		}
	})
}

func TestRetentionKeepsWhatItsPointsNeed(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		s := r.startSteps()
		s.copyBase()
		for number := 3; number <= 8; number++ {
			r.commitWrites(jubilee.AddCounter("key", "n", 1))
			time.Sleep(10 * time.Second)
			if number == 4 {
				s.addBaseInterval()
				s.copyBase()
			} else {
				s.addInterval()
			}
		}
		require.NoError(t, s.leader.deleteExpiredObjects(t.Context(), 35*time.Second))
		s.requirePoints("4/2", "5/4", "6/4", "7/4", "8/4")
		require.NoError(t, s.leader.deleteExpiredObjects(t.Context(), 15*time.Second))
		s.requirePoints("6/4", "7/4", "8/4")
		for _, name := range []string{getIntervalDirectory(3), getBaseName(2, ""), getBaseName(2, baseStartSuffix), getBaseName(2, baseOutcomeSuffix)} {
			require.False(t, mayExist(filepath.Join(s.path, name)), name)
		}

		// The cluster's clock jumps ahead by a year, and that of this host also exceeds the retention.
		time.Sleep(20 * time.Second)
		jumped := s.readMark(8)
		jumped.number, jumped.AdvanceTime = 9, jumped.AdvanceTime.AddDate(1, 0, 0)
		require.NoError(t, s.leader.createMark(t.Context(), jumped, nil))
		require.NoError(t, s.leader.store.CreateObject(t.Context(), pointsDirectory+point{9, 4, jumped.AdvanceTime}.getName(),
			func(io.Writer) error { return nil }))
		require.NoError(t, s.leader.deleteExpiredObjects(t.Context(), 15*time.Second))
		require.Len(t, s.listPoints(), 4)

		// The monotonic clock of a cluster's only node moves the timestamps too.
		jumped.number, jumped.Timestamp = 10, jumped.Timestamp+hlc.ConvertDuration(365*24*time.Hour)
		require.NoError(t, s.leader.createMark(t.Context(), jumped, nil))
		require.NoError(t, createEmptyObject(t.Context(), s.leader.store, pointsDirectory+point{10, 4, jumped.AdvanceTime}.getName()))
		require.NoError(t, s.leader.deleteExpiredObjects(t.Context(), time.Hour))
		require.Len(t, s.listPoints(), 5)
	})
}
