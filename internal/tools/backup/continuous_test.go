package backup

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/feedadmin"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// continuousRig is a cluster with the directory of its continuous backup. Most tests run it in a synctest bubble.
type continuousRig struct {
	*testCluster
	path    string
	options ContinuousOptions
	// historyID is put into the replies of shard 1 to the backup.
	historyID atomic.Uint64
}

// historyReceiver simulates an accepted loss.
type historyReceiver struct {
	router.Receiver
	rig *continuousRig
}

func (r historyReceiver) ReceiveReplies(replies []*message.Message) {
	for _, reply := range replies {
		if reply.Shard == 1 {
			reply.HistoryId = r.rig.historyID.Load()
		}
	}
	r.Receiver.ReceiveReplies(replies)
}

func runWithRig(t *testing.T, run func(t *testing.T, r *continuousRig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { run(t, newContinuousRig(startCluster(t, 3))) })
}

func newContinuousRig(c *testCluster) *continuousRig {
	r := &continuousRig{testCluster: c, path: c.t.TempDir()}
	r.options = ContinuousOptions{
		SnapshotOptions: newOptions(), PointInterval: time.Second, BaseInterval: time.Hour, Retention: time.Hour,
		CreateFeed: func(context.Context) error { return r.createFeed("", time.Hour) },
	}
	return r
}

func (c *testCluster) getFeedAdmin() *feedadmin.Client {
	return &feedadmin.Client{Host: (*writerhost.Handle)(c.client).GetHost()}
}

func (c *testCluster) createFeed(keyPrefix string, retention time.Duration) error {
	return c.getFeedAdmin().CreateFeed(c.t.Context(), feedadmin.Settings{
		Name: FeedName, KeyPrefix: keyPrefix, Retention: retention, MaxShardBytes: feed.DefaultMaxShardBytes,
	})
}

func (r *continuousRig) openProcess(ctx context.Context, shards ShardRange) (*ContinuousBackup, error) {
	cluster, err := Connect("test", r.shardCount, func(receiver router.Receiver) (router.Router, error) {
		return r.agents.Connect(historyReceiver{receiver, r}), nil
	})
	if err != nil {
		return nil, err
	}
	return cluster.OpenContinuousBackup(ctx, r.path, shards, r.options)
}

// startProcess runs one process of the backup until stop is called.
func (r *continuousRig) startProcess(shards ShardRange) (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		process, err := r.openProcess(ctx, shards)
		if err == nil {
			err = process.Run(ctx)
		}
		assert.ErrorIs(r.t, err, context.Canceled)
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	r.t.Cleanup(stop)
	return stop
}

func (r *continuousRig) listPoints() []point {
	store, err := openStore(r.t.Context(), r.path)
	require.NoError(r.t, err)
	points, err := (&archive{store: store}).listPoints(r.t.Context())
	require.NoError(r.t, err)
	return points
}

// waitForPoint returns the time of a point that has every commit so far.
func (r *continuousRig) waitForPoint() time.Time {
	startTime := time.Now().Add(time.Millisecond)
	var directory *Directory
	require.Eventually(r.t, func() (isLater bool) {
		directory, _ = OpenDirectory(r.t.Context(), r.path, nil)
		return directory != nil && directory.Time.After(startTime)
	}, testTimeout, 250*time.Millisecond)
	return directory.AsOf
}

// readPoint returns the lines of a point in key order. It sorts the changes in many small runs.
func readPoint(ctx context.Context, path string, asOf *time.Time) (*Directory, string, error) {
	directory, err := OpenDirectory(ctx, path, asOf)
	if err != nil {
		return nil, "", err
	}
	directory.changes.sortBufferBytes = 2000
	var items []*record.Item
	for shard := range directory.ShardCount {
		if err := directory.base.checkShardEnds(ctx, shard); err != nil {
			return nil, "", err
		}
		err := directory.VisitShard(ctx, shard, func(item *record.Item) error {
			items = append(items, item)
			return nil
		})
		if err != nil {
			return nil, "", err
		}
	}
	lines, err := formatLines(items)
	return directory, sortLines(string(lines)), err
}

func (r *continuousRig) requirePoint(asOf time.Time, expected string) {
	_, actual, err := readPoint(r.t.Context(), r.path, &asOf)
	require.NoError(r.t, err)
	require.Equal(r.t, expected, actual)
}

// recordedState is the content of the cluster from the submission of a commit on, at the earliest.
type recordedState struct {
	submitTime, acknowledgeTime time.Time
	lines                       string
}

// commitRandomly makes serial commits of all kinds of writes for duration, and records the state after each.
func (r *continuousRig) commitRandomly(random *rand.Rand, duration time.Duration) (states []recordedState) {
	var keys []string
	for index := range 12 {
		keys = append(keys, fmt.Sprint("key", index))
	}
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(70 * time.Millisecond) {
		writes, name := []jubilee.Write{jubilee.AddCounter("commits", "n", 1)}, fmt.Sprint("name", random.IntN(3))
		for _, index := range random.Perm(len(keys))[:3] {
			key, value := keys[index], fmt.Append(nil, random.Uint32())
			putWithField := jubilee.PutValue(key, value)
			putWithField.Fields = map[string][]byte{name: value}
			writes = append(writes, []jubilee.Write{
				jubilee.PutValue(key, value), putWithField, jubilee.DeleteKey(key), jubilee.SetField(key, name, value),
				jubilee.DeleteField(key, name), jubilee.AddCounter(key, name, random.Int64N(9)-4),
			}[random.IntN(6)])
		}
		state := recordedState{submitTime: time.Now()}
		r.commitWrites(writes...)
		state.acknowledgeTime = time.Now()
		read, err := r.client.NewSession().Read(r.t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(append(keys, "commits")...)})
		require.NoError(r.t, err)
		state.lines = formatReadItems(r.t, read.Items)
		states = append(states, state)
	}
	return states
}

func formatReadItems(t *testing.T, read []jubilee.Item) string {
	var items []*record.Item
	for _, item := range slices.DeleteFunc(read, func(item jubilee.Item) bool { return !item.Exists }) {
		converted := &record.Item{Key: item.Key, Value: item.Value}
		names := slices.AppendSeq(slices.Collect(maps.Keys(item.Fields)), maps.Keys(item.Counters))
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			entry := &record.Entry{Name: name}
			entry.Field, entry.HasField = item.Fields[name]
			entry.Counter, entry.HasCounter = item.Counters[name]
			converted.Entries = append(converted.Entries, entry)
		}
		items = append(items, converted)
	}
	lines, err := formatLines(items)
	require.NoError(t, err)
	return sortLines(string(lines))
}

// requireRecordedState requires that a point has the commits that were acknowledged before its mark began, and none
// that was submitted after its time.
func (r *continuousRig) requireRecordedState(states []recordedState, asOf time.Time) (lines string) {
	directory, lines, err := readPoint(r.t.Context(), r.path, &asOf)
	require.NoError(r.t, err)
	require.Equal(r.t, asOf, directory.AsOf)
	states = append([]recordedState{{}}, states...)
	index := slices.IndexFunc(states, func(state recordedState) bool { return state.lines == lines })
	require.GreaterOrEqual(r.t, index, 0, "the cluster never had this content:\n%s", lines)
	require.False(r.t, states[index].submitTime.After(asOf))
	require.True(r.t, index == len(states)-1 || !states[index+1].acknowledgeTime.Before(directory.Time))
	return lines
}

func TestEveryPointIsTheStateAtItsTime(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		random := rand.New(rand.NewPCG(1, 2))
		r.options.BaseInterval = 4 * time.Second
		states := r.commitRandomly(random, time.Second)
		stopFollower, stopLeader := r.startProcess(ShardRange{2, 2}), r.startProcess(ShardRange{0, 1})
		states = append(states, r.commitRandomly(random, 3*time.Second)...)
		stopFollower()
		r.restartAgents()
		states = append(states, r.commitRandomly(random, 3*time.Second)...)
		stopLeader()
		states = append(states, r.commitRandomly(random, time.Second)...)
		r.startProcess(ShardRange{0, 0}) // The ranges have changed, and two processes overlap.
		r.startProcess(ShardRange{1, 2})
		r.startProcess(r.getAllShards())
		states = append(states, r.commitRandomly(random, 4*time.Second)...)
		r.waitForPoint()

		points, baseNumbers := r.listPoints(), map[int]bool{}
		for index, p := range points {
			baseNumbers[p.baseNumber] = true
			require.LessOrEqual(t, p.number, index+2, "every mark after the first needs a point")
			lines := r.requireRecordedState(states, p.time)
			if index%5 == 4 {
				target := startCluster(t, 2)
				require.NoError(t, target.restorePoint(t.Context(), r.path, new(p.time.Add(time.Microsecond)), newOptions()))
				require.Equal(t, lines, target.exportLines())
			}
		}
		require.Greater(t, len(baseNumbers), 1)
		require.Greater(t, len(points), 2*len(baseNumbers))
		_, err := OpenDirectory(t.Context(), r.path, new(points[0].time.Add(-time.Nanosecond)))
		require.ErrorContains(t, err, "its oldest is "+FormatTime(points[0].time))
	})
}

func TestRetryAfterRestoreOfPointAppliesOnce(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		const commitCount = 30 // Several pages per shard.
		r.startProcess(r.getAllShards())
		r.waitForPoint()
		past, idTime := newIncrement(time.Now(), 0), time.Now().Add(9*time.Minute)
		require.NoError(t, r.commitRequest(past))
		for index := range commitCount {
			require.NoError(t, r.commitRequest(newIncrement(idTime, index)))
		}
		settled, later := newIncrement(idTime, commitCount), newIncrement(idTime, commitCount+1)
		_, err := r.client.NewSession().Settle(t.Context(), settled.ID)
		require.NoError(t, err)
		asOf := r.waitForPoint()
		require.NoError(t, r.commitRequest(later))
		r.waitForPoint()

		// This cluster's clock is behind, so only the point's bound expires the past ID.
		target := startClusterWithClock(t, 2, func() int64 { return time.Now().Add(-2 * time.Minute).UnixMilli() })
		require.NoError(t, target.restorePoint(t.Context(), r.path, &asOf, newOptions()))
		require.ErrorIs(t, target.commitRequest(past), jubilee.ErrIDOutOfRange)
		for index := range commitCount {
			require.NoError(t, target.commitRequest(newIncrement(idTime, index)))
		}
		require.ErrorIs(t, target.commitRequest(settled), jubilee.ErrAborted)
		target.requireCounter(commitCount + 1)
		require.NoError(t, target.commitRequest(later), "the point lacks this commit")
		target.requireCounter(commitCount + 2)
	})
}

func TestPurgeCausesNoGap(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		r.options.PointInterval = 20 * time.Second
		r.startProcess(r.getAllShards())
		r.waitForPoint()
		r.commitWrites(jubilee.PutValue("key", nil))
		startTime := time.Now()
		require.NoError(t, r.PurgeRecords(t.Context(), testTimeout, r.options.Logger))
		require.GreaterOrEqual(t, time.Since(startTime), MaxPointAge, "without this wait, the backup copies the commit only by chance")
		require.Empty(t, r.listStoreKeys("f"))
		r.requirePoint(r.waitForPoint(), r.exportLines())
		points := r.listPoints()
		require.Equal(t, points[0].baseNumber, points[len(points)-1].baseNumber)
	})
}

func TestPointOmitsTheProgressOfAnImport(t *testing.T) {
	runWithRig(t, func(_ *testing.T, r *continuousRig) {
		progressKey := formatProgressKey("import", make([]byte, len(checksum{})))
		r.commitWrites(newStartedWrite(progressKey), jubilee.PutValue("key", nil))
		r.startProcess(r.getAllShards())
		baseTime := r.waitForPoint()
		r.commitWrites(jubilee.SetField(progressKey, "0", []byte("1")))
		for _, asOf := range []time.Time{baseTime, r.waitForPoint()} {
			r.requirePoint(asOf, r.exportLines())
		}
	})
}

func TestRepeatedWriteOfTheFeedAppliesOnce(t *testing.T) {
	t.Parallel()
	increment := []*record.KeyWrite{{Key: "key", Operations: []*record.Operation{{Kind: record.Operation_ADD_COUNTER, Name: "n", Delta: 1}}}}
	sorter := &writeSorter{maxBufferBytes: 1}
	defer sorter.closeFile()
	for _, commitTs := range []uint64{7, 5, 7, 5} {
		require.NoError(t, sorter.addChanges([]*record.Change{{Timestamp: commitTs, Writes: increment}}))
	}
	require.NoError(t, sorter.startMerge())
	replayed, err := replayWrites(&record.Item{Key: "key"}, sorter)
	require.NoError(t, err)
	require.EqualValues(t, 2, replayed.Entries[0].Counter)
	require.EqualValues(t, 7, replayed.Version)
}

func TestStoppedBackupLeavesNoPinAndContinuesAfterAGap(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		require.NoError(t, r.createFeed("", 5*time.Second))
		random, stopFollower := rand.New(rand.NewPCG(3, 4)), r.startProcess(ShardRange{1, 2})
		r.startProcess(ShardRange{0, 0})
		states := r.commitRandomly(random, time.Second)
		r.waitForPoint()
		stopFollower()
		states = append(states, r.commitRandomly(random, 3*time.Second)...)
		gapTime := time.Now()
		time.Sleep(15 * time.Second)
		require.Empty(t, r.listStoreKeys("f"), "the feed must not keep segments for the backup")
		require.Empty(t, r.listStoreKeys(record.PreImageKeyPrefix))
		r.startProcess(ShardRange{1, 2})
		r.waitForPoint()

		_, err := OpenDirectory(t.Context(), r.path, &gapTime)
		require.ErrorContains(t, err, "the backup has a gap at "+FormatTime(gapTime))
		for _, p := range r.listPoints() {
			r.requireRecordedState(states, p.time)
		}
	})
}

func TestBackupNeedsItsOwnFeedOfAllKeys(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		require.NoError(t, r.createFeed("card/", time.Hour))
		_, err := r.openProcess(t.Context(), r.getAllShards())
		require.ErrorContains(t, err, "needs a feed of all keys")
		require.NoError(t, r.getFeedAdmin().DeleteFeed(t.Context(), FeedName))

		r.commitWrites(jubilee.PutValue("key", nil))
		stop := r.startProcess(r.getAllShards())
		r.waitForPoint()
		stop()
		// The cluster was created again with its old ID. Its empty state must not become the latest point.
		erased := newContinuousRig(startCluster(t, 3))
		erased.path = r.path
		require.NoError(t, erased.createFeed("", time.Hour))
		process, err := erased.openProcess(t.Context(), erased.getAllShards())
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		paths := listFiles(t, r.path)
		require.ErrorIs(t, process.Run(ctx), errFeedDeleted)
		require.Subset(t, paths, listFiles(t, r.path))
		r.requirePoint(r.listPoints()[len(r.listPoints())-1].time, r.exportLines())

		require.ErrorContains(t, r.restoreBackup(t.Context(), r.path, newOptions()), "not empty", "it must not advise to delete the feed")

		other := newContinuousRig(startCluster(t, 2))
		other.path = r.path
		_, err = other.openProcess(t.Context(), other.getAllShards())
		require.ErrorContains(t, err, "with 3 shards, not of cluster test with 2")
		other.path = other.writeBackup()
		_, err = other.openProcess(t.Context(), other.getAllShards())
		require.ErrorContains(t, err, "is not empty")
	})
}

func listFiles(t *testing.T, root string) (paths []string) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// TestDamagedPointIsRefused changes each file of a backup. A point must then fail, unless it does not use that file.
func TestDamagedPointIsRefused(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	synctest.Test(t, func(t *testing.T) { writeSmallBackup(t, root) })
	directory, expected, err := readPoint(t.Context(), root, nil)
	require.NoError(t, err)
	paths, contents := listFiles(t, root), map[string][]byte{}
	for _, path := range paths {
		contents[path], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	for _, path := range paths {
		name, original := filepath.ToSlash(path[len(root)+1:]), contents[path]
		// Only the header of the base's mark is read, and nothing of the intervals before the last two.
		isUsed := name == getMarkName(4) || strings.HasSuffix(name, ".items") || strings.HasSuffix(name, ".log") && name > getMarkName(3)
		checkDamage := func(description string) {
			_, actual, err := readPoint(t.Context(), root, &directory.AsOf)
			if isUsed || err != nil {
				require.ErrorIs(t, err, ErrInvalidInput, "%s of %s", description, name)
			} else {
				require.Equal(t, expected, actual, "%s of %s", description, name)
			}
		}
		variants := [][]byte{append(slices.Clone(original), 0)}
		for offset := len(name) % 7; offset < len(original); offset += 7 {
			flipped := slices.Clone(original)
			flipped[offset] ^= 1 << (offset % 8)
			variants = append(variants, flipped, original[:offset])
		}
		for _, other := range paths {
			if other != path {
				variants = append(variants, contents[other])
			}
		}
		for index, variant := range variants {
			require.NoError(t, os.WriteFile(path, variant, 0o600))
			checkDamage(fmt.Sprint("variant ", index))
		}
		require.NoError(t, os.Remove(path))
		if !strings.HasPrefix(name, pointsDirectory+"0000000004") {
			checkDamage("the deletion")
		}
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}
}

func FuzzDecodeArchive(f *testing.F) {
	f.Add([]byte("0000000004-0000000002-20270109T235326.123Z"))
	f.Add([]byte("shards-0000-0002.log"))
	f.Add(make([]byte, 32))
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, isValid := parsePoint(string(content)); isValid {
			require.Equal(t, string(content), parsed.getName())
		}
		if parsed, isValid := parseLogName(string(content), 3); isValid {
			require.True(t, 0 <= parsed.First && parsed.First <= parsed.Last && parsed.Last < 3)
		}
		var index logIndex
		if index.decodeContent(content, new(""), 100) != nil {
			return
		}
		for _, block := range slices.Concat(slices.Collect(maps.Values(index.blocks))...) {
			require.LessOrEqual(t, block.offset+int64(block.sizeBytes), int64(100))
		}
	})
}

var continuousFixturePath = fmt.Sprintf("testdata/continuous-v%d", ContinuousFormatVersion)

// TestContinuousFixturesRestore must pass in every later release. -write-fixture adds that of a new format version.
func TestContinuousFixturesRestore(t *testing.T) {
	t.Parallel()
	if *fixtureFlag && !mayExist(continuousFixturePath) {
		lines := writeSmallBackup(t, continuousFixturePath)
		require.NoError(t, os.WriteFile(continuousFixturePath+".jsonl", []byte(lines), 0o600))
	}
	target := startCluster(t, 2)
	require.NoError(t, target.restoreBackup(t.Context(), continuousFixturePath, newOptions()))
	expected, err := os.ReadFile(continuousFixturePath + ".jsonl")
	require.NoError(t, err)
	require.Equal(t, string(expected), target.exportLines())
	source, err := OpenDirectory(t.Context(), continuousFixturePath, nil)
	require.NoError(t, err)
	require.NotEmpty(t, source.listDecidedIDs(t))
}

// writeSmallBackup writes a base and two later intervals, and returns an export of the cluster.
func writeSmallBackup(t *testing.T, path string) (lines string) {
	r := newContinuousRig(startCluster(t, 3))
	r.path = path
	r.importLines(sampleLines)
	s := r.startSteps()
	s.copyBase()
	require.NoError(t, r.commitRequest(newIncrement(time.Now().Add(time.Minute), 0)))
	for seed := range uint64(2) {
		r.commitRandomly(rand.New(rand.NewPCG(seed, 0)), 200*time.Millisecond)
		s.addInterval()
	}
	return r.exportLines()
}
