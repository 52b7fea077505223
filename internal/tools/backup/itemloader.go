package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// maxRoundBatchCount bounds the memory of an itemRound whose items go to many shards, in units of maxBatchBytes.
	maxRoundBatchCount = 32
	// itemOverheadBytes is the memory of a decoded item besides its content.
	itemOverheadBytes = 128
	// maxSmallBatchFactor bounds how many small batches may be in progress instead of a full one.
	maxSmallBatchFactor = 16
	// maxCommitFieldCount bounds the fields of the progress item that one commit sets.
	maxCommitFieldCount = 500
	// positionInterval is the least time between two commits of one file's position.
	positionInterval = 5 * time.Second
)

// itemLoader sends the items of shard files to the closed cluster (S12). An item may be sent any number of times, so the
// positions in the progress item only save work.
type itemLoader struct {
	*restoreLock
	directory *Directory
	// targetCount is the number of shards for which one file has items.
	targetCount int
}

// itemRound has the items that one worker has read and not yet sent. It spans files, since a file may have few items for each shard.
type itemRound struct {
	items     []*record.Item
	sizeBytes int
	// progressWrites are due once the items are stored.
	progressWrites []jubilee.Write
}

func (l *itemLoader) loadShards(ctx context.Context, shards []int) error {
	shards = slices.DeleteFunc(shards, func(shard int) bool {
		_, isFinished := l.startPositions[finishedFieldPrefix+strconv.Itoa(shard)]
		return isFinished
	})
	_ = visitShards(ctx, shards, l.options.Concurrency, func(ctx context.Context, shard int) error {
		sizeBytes, err := l.directory.base.store.GetSize(ctx, l.directory.base.getName(shard))
		l.meter.totalSteps.Add(sizeBytes) // An error only spoils the reported progress.
		return err
	})
	// Keys map to shards by their hash modulo the count.
	l.targetCount = l.cluster.shardCount / findGreatestCommonDivisor(l.cluster.shardCount, l.source.ShardCount)
	smallBatchFactor := min(l.targetCount/l.getRoundBatchCount(), maxSmallBatchFactor)
	l.commitPermits = semaphore.NewWeighted(int64(l.options.Concurrency * smallBatchFactor))
	// Twice the concurrency lets half of the workers read while the others send.
	workerCount := max(2*l.options.Concurrency/l.getRoundBatchCount(), 1)
	var startedCount atomic.Int64
	return visitShards(ctx, listShards(0, workerCount), workerCount, func(ctx context.Context, _ int) error {
		round := &itemRound{}
		for count := startedCount.Add(1); count <= int64(len(shards)); count = startedCount.Add(1) {
			if err := l.loadShard(ctx, shards[count-1], round); err != nil {
				return err
			}
		}
		return l.sendRound(ctx, round)
	})
}

// getRoundBatchCount returns the size of a full itemRound, in units of maxBatchBytes.
func (l *itemLoader) getRoundBatchCount() int { return min(l.targetCount, maxRoundBatchCount) }

func findGreatestCommonDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// loadShard adds the items of a file to round, and sends that whenever it is full.
func (l *itemLoader) loadShard(ctx context.Context, shard int, round *itemRound) error {
	field := strconv.Itoa(shard)
	position, startPosition, saveTime := int64(0), parsePosition(l.startPositions[field]), time.Now()
	var idHorizonMs int64
	addProgress := func(field string, number int64) {
		round.progressWrites = append(round.progressWrites, jubilee.SetField(l.progressKey, field, strconv.AppendInt(nil, number, 10)))
	}
	err := l.directory.visitBlocks(ctx, shard, func(item *record.Item) error {
		if position++; item.Key == l.lockKey {
			return l.replaceLock(ctx, item)
		} else if position <= startPosition {
			return nil
		}
		round.items, round.sizeBytes = append(round.items, item), round.sizeBytes+item.SizeVT()+itemOverheadBytes
		if len(round.items) < l.targetCount*l.meter.getBatchSize() && round.sizeBytes < l.getRoundBatchCount()*maxBatchBytes {
			return nil
		}
		if time.Since(saveTime) >= positionInterval {
			saveTime = time.Now()
			addProgress(field, position)
		}
		return l.sendRound(ctx, round)
	}, func(block *record.ItemBlock, sizeBytes int64) error {
		l.meter.completedSteps.Add(sizeBytes)
		idHorizonMs = max(idHorizonMs, block.IdHorizonMs)
		return l.cluster.restoreIDs(ctx, block.DecidedIds, l.source.ShardCount, l.options)
	})
	if err == nil {
		addProgress(finishedFieldPrefix+field, idHorizonMs)
	}
	return err
}

// sendRound stores the items of round, then commits its progress unless the restore has ended, and empties it.
func (l *itemLoader) sendRound(ctx context.Context, round *itemRound) error {
	if err := l.sendItems(ctx, round.items); err != nil {
		return err
	}
	for writes := range slices.Chunk(round.progressWrites, maxCommitFieldCount) {
		if err := l.commitUnlessChanged(ctx, []jubilee.Condition{l.sameRestore}, writes...); err != nil {
			return err
		}
	}
	*round = itemRound{}
	return nil
}

// replaceLock commits an application's item that has the key of the lock, exactly once.
func (l *itemLoader) replaceLock(ctx context.Context, item *record.Item) error {
	l.meter.countItems(1, item.SizeVT())
	conditions := []jubilee.Condition{l.sameRestore, jubilee.RequireFieldAbsent(l.progressKey, lockItemField)}
	return l.commitUnlessChanged(ctx, conditions, newPut(item), jubilee.SetField(l.progressKey, lockItemField, nil))
}

// sendItems stores items on their shards.
func (l *itemLoader) sendItems(ctx context.Context, items []*record.Item) error {
	byShard := map[int][]*record.Item{}
	for _, item := range items {
		shard := record.GetKeyShard(item.Key, l.cluster.shardCount)
		byShard[shard] = append(byShard[shard], item)
	}
	return visitShards(ctx, slices.Collect(maps.Keys(byShard)), l.options.Concurrency*maxSmallBatchFactor, func(ctx context.Context, shard int) error {
		slices.SortFunc(byShard[shard], func(a, b *record.Item) int { return strings.Compare(a.Key, b.Key) })
		for remaining := byShard[shard]; len(remaining) > 0; {
			count, byteCount := 0, 0
			for maxCount := min(l.meter.getBatchSize(), len(remaining)); count < maxCount && byteCount < maxBatchBytes; count++ {
				byteCount += remaining[count].SizeVT()
			}
			if err := l.sendBatch(ctx, shard, remaining[:count], byteCount); err != nil {
				return err
			}
			remaining = remaining[count:]
		}
		return nil
	})
}

func (l *itemLoader) sendBatch(ctx context.Context, shard int, items []*record.Item, byteCount int) error {
	release, err := l.admitBatch(ctx, len(items), byteCount)
	if err != nil {
		return err
	}
	defer release()
	startTime := time.Now()
	request := &message.SnapshotRequest{Action: message.SnapshotRequest_RESTORE_ITEMS, IdHorizonMs: l.restoreTimeMs, Items: items}
	if _, err := l.cluster.callShard(ctx, l.options.Timeout, shard, request); errors.Is(err, errRequestRefused) {
		return fmt.Errorf("%w; another process may have finished this restore", err)
	} else if err != nil {
		return err
	}
	l.byteWindow.addResult(byteCount, l.batchSizer.addLatency(time.Since(startTime)))
	l.meter.countItems(len(items), byteCount)
	return nil
}
