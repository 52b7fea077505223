package jubilee_test

import (
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/jubileetest"
)

// pausedSnapshot is a scan that takes a batch only on request.
type pausedSnapshot struct {
	nextBatch func() (jubilee.ChangeBatch, error, bool)
	itemCount int
	err       error
}

func (f feedTest) startPausedSnapshots(count int, stallTimeout time.Duration) (snapshots []*pausedSnapshot) {
	ctx := writerhost.AttachFeedStallTimeout(f.Context(), stallTimeout)
	for range count {
		nextBatch, stop := iter.Pull2(f.Client.ScanChanges(ctx, jubilee.ScanChangesRequest{Feed: "cards", Start: jubilee.StartAtSnapshot}))
		f.Cleanup(stop)
		snapshot := &pausedSnapshot{nextBatch: nextBatch}
		require.True(f, snapshot.takeBatch(), snapshot.err)
		snapshots = append(snapshots, snapshot)
	}
	return snapshots
}

func (s *pausedSnapshot) takeBatch() bool {
	batch, err, hasBatch := s.nextBatch()
	s.itemCount, s.err = s.itemCount+len(batch.Items), err
	return hasBatch && err == nil
}

func TestOnlyAStalledSnapshotYieldsItsPin(t *testing.T) {
	const shardCount, keyCount, stallTimeout = 32, 400, time.Minute // Each shard has a page, and they exceed the read-ahead.
	newSnapshot := jubilee.ScanChangesRequest{Start: jubilee.StartAtSnapshot}
	// runCase checks that the first expiredCount snapshots of prepare expire, and that the others complete.
	runCase := func(name string, expiredCount int, prepare func(feedTest) []*pausedSnapshot) {
		t.Run(name, func(t *testing.T) {
			runFeedTest(t, shardCount, jubileetest.FeedOptions{}, func(f feedTest) {
				f.putKeys("k", keyCount, 0)
				for index, snapshot := range prepare(f) {
					for hasBatch := true; hasBatch; {
						hasBatch = snapshot.takeBatch()
					}
					if index < expiredCount {
						require.ErrorIs(f, snapshot.err, jubilee.ErrCursorExpired)
					} else {
						require.NoError(f, snapshot.err)
						require.Equal(f, keyCount, snapshot.itemCount)
					}
				}
			})
		})
	}
	runCase("stalled", 1, func(f feedTest) []*pausedSnapshot {
		snapshots := f.startPausedSnapshots(3, stallTimeout)
		time.Sleep(80 * time.Second)
		require.ErrorContains(f, f.scanFeed(newSnapshot).err, "which is the limit")
		time.Sleep(30 * time.Second)
		require.Len(f, f.requireScan(newSnapshot).Items, keyCount)
		return snapshots
	})
	runCase("slow", 0, func(f feedTest) []*pausedSnapshot {
		snapshots := f.startPausedSnapshots(3, stallTimeout)
		for range 3 {
			time.Sleep(80 * time.Second)
			require.ErrorContains(f, f.scanFeed(newSnapshot).err, "which is the limit")
			for _, snapshot := range snapshots {
				require.True(f, snapshot.takeBatch(), snapshot.err)
			}
		}
		return snapshots
	})
	runCase("no stall timeout", 0, func(f feedTest) []*pausedSnapshot {
		snapshots := f.startPausedSnapshots(3, 0)
		time.Sleep(2 * time.Minute)
		require.ErrorContains(f, f.scanFeed(newSnapshot).err, "which is the limit")
		return snapshots
	})
	runCase("complete snapshots yield first", 0, func(f feedTest) []*pausedSnapshot {
		snapshots := f.startPausedSnapshots(2, stallTimeout)
		time.Sleep(2 * time.Minute)
		for range 3 {
			require.Len(f, f.requireScan(newSnapshot).Items, keyCount)
		}
		return snapshots
	})
}
