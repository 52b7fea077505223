package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// maxRoundBatchCount bounds the memory of a file whose items go to many shards, in units of maxBatchBytes.
	maxRoundBatchCount = 32
	// positionInterval is the least time between two commits of one file's position.
	positionInterval = 5 * time.Second
)

// itemLoader sends the items of shard files to the closed cluster (S12). An item may be sent any number of times, so the
// positions in the progress item only save work.
type itemLoader struct {
	*restoreLock
	directory *Directory
	// roundBatchCount is the number of batches that a file collects before it sends them.
	roundBatchCount int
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
	// Keys map to shards by their hash modulo the count, so one file has items for this many shards.
	targetCount := l.cluster.shardCount / findGreatestCommonDivisor(l.cluster.shardCount, l.source.ShardCount)
	l.roundBatchCount = min(targetCount, maxRoundBatchCount)
	// Twice the concurrency lets half of the files be read while the others are sent.
	return visitShards(ctx, shards, max(2*l.options.Concurrency/l.roundBatchCount, 1), l.loadShard)
}

func findGreatestCommonDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (l *itemLoader) loadShard(ctx context.Context, shard int) error {
	field := strconv.Itoa(shard)
	position, startPosition, saveTime := int64(0), parsePosition(l.startPositions[field]), time.Now()
	var round []*record.Item
	var roundBytes int
	var idHorizonMs int64
	err := l.directory.visitBlocks(ctx, shard, func(item *record.Item) error {
		if position++; item.Key == l.lockKey {
			return l.replaceLock(ctx, item)
		} else if position <= startPosition {
			return nil
		}
		round, roundBytes = append(round, item), roundBytes+item.SizeVT()
		if len(round) < l.roundBatchCount*l.meter.getBatchSize() && roundBytes < l.roundBatchCount*maxBatchBytes {
			return nil
		}
		err := l.sendItems(ctx, round)
		if round, roundBytes = nil, 0; err != nil || time.Since(saveTime) < positionInterval {
			return err
		}
		saveTime = time.Now()
		return l.saveNumber(ctx, field, position)
	}, func(block *record.ItemBlock, sizeBytes int64) error {
		l.meter.completedSteps.Add(sizeBytes)
		idHorizonMs = max(idHorizonMs, block.IdHorizonMs)
		return l.cluster.restoreIDs(ctx, block.DecidedIds, l.source.ShardCount, l.options)
	})
	if err == nil {
		err = l.sendItems(ctx, round)
	}
	if err != nil {
		return err
	}
	return l.saveNumber(ctx, finishedFieldPrefix+field, idHorizonMs)
}

// saveNumber does nothing if the restore has ended.
func (l *itemLoader) saveNumber(ctx context.Context, field string, number int64) error {
	conditions := []jubilee.Condition{l.sameRestore}
	return l.commitUnlessChanged(ctx, conditions, jubilee.SetField(l.progressKey, field, strconv.AppendInt(nil, number, 10)))
}

// replaceLock commits an application's item that has the key of the lock, exactly once.
func (l *itemLoader) replaceLock(ctx context.Context, item *record.Item) error {
	l.meter.countItems(1, item.SizeVT())
	conditions := []jubilee.Condition{l.sameRestore, jubilee.RequireFieldAbsent(l.progressKey, lockItemField)}
	return l.commitUnlessChanged(ctx, conditions, newPut(item), jubilee.SetField(l.progressKey, lockItemField, nil))
}

// sendItems stores items, which are in key order, on their shards.
func (l *itemLoader) sendItems(ctx context.Context, items []*record.Item) error {
	byShard := map[int][]*record.Item{}
	for _, item := range items {
		shard := record.GetKeyShard(item.Key, l.cluster.shardCount)
		byShard[shard] = append(byShard[shard], item)
	}
	return visitShards(ctx, slices.Collect(maps.Keys(byShard)), l.options.Concurrency, func(ctx context.Context, shard int) error {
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
