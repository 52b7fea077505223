package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/record"
)

const (
	// importPartitionCount is about the number of partitions of an import. It is part of the meaning
	// of a stored progress item.
	importPartitionCount = 64
	// maxQueuedBytes and queuedGroupCount bound the parsed items that wait for their partition.
	maxQueuedBytes   = 2 * maxLineBytes
	queuedGroupCount = 32
)

// importFile is an input of JSON Lines that has been validated.
type importFile struct {
	*os.File
	digest []byte
}

// Import validates the whole file at path, and then commits its items.
func Import(ctx context.Context, client *jubilee.Client, path string, policy ConflictPolicy, options Options) (Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	defer file.Close()
	input := &importFile{File: file}
	validation, err := input.validateLines(ctx, options)
	if err != nil {
		return Result{}, err
	}
	if validation.ItemCount == 0 {
		return Result{}, fmt.Errorf("%w: the file has no items", ErrInvalidInput)
	}
	l := newLoader(client, "import", input.digest, policy, options)
	return l.runLoad(ctx, validation, func() error { return nil }, func() error { return l.loadLines(ctx, input) })
}

// visitItems parses the file from its start, and returns its digest.
func (f *importFile) visitItems(ctx context.Context, visit func([]loadItem) error) (digest []byte, err error) {
	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	hash := sha256.New()
	err = parseItems(ctx, io.TeeReader(f, hash), visit)
	return hash.Sum(nil), err
}

func (f *importFile) validateLines(ctx context.Context, options Options) (Result, error) {
	info, err := f.Stat()
	if err != nil {
		return Result{}, err
	}
	if !info.Mode().IsRegular() {
		return Result{}, fmt.Errorf("%w: %s is not a regular file; an import reads its input twice", ErrInvalidInput, f.Name())
	}
	meter := startMeter("validate", options)
	meter.totalSteps.Store(info.Size())
	f.digest, err = f.visitItems(ctx, func(items []loadItem) error {
		meter.countItems(len(items), int(sumBytes(items)))
		offset, _ := f.Seek(0, io.SeekCurrent) // Only for the progress report.
		meter.completedSteps.Store(offset)
		return nil
	})
	return meter.finishRun(), err
}

// getImportPartitionCount returns a count with which the keys of a partition are on one shard, or on few.
func getImportPartitionCount(shardCount int) int {
	if shardCount > importPartitionCount {
		return importPartitionCount
	}
	return importPartitionCount / shardCount * shardCount
}

// loadLines distributes the items over the partitions by key, so that the lines of one key apply in order.
func (l *loader) loadLines(ctx context.Context, input *importFile) error {
	shardCount := l.client.GetShardCount()
	queues := make([]chan []loadItem, getImportPartitionCount(shardCount))
	queuedBytes := semaphore.NewWeighted(maxQueuedBytes)
	group, ctx := errgroup.WithContext(ctx)
	for index := range queues {
		queues[index] = make(chan []loadItem, queuedGroupCount)
		group.Go(func() error { return l.newPartition(index, "line").consumeItems(ctx, queues[index], queuedBytes) })
	}
	group.Go(func() error {
		digest, err := input.visitItems(ctx, func(items []loadItem) error {
			shares := make([][]loadItem, len(queues))
			for _, item := range items {
				index := record.GetKeyShard(item.Key, max(shardCount, len(queues))) % len(queues)
				shares[index] = append(shares[index], item)
			}
			if err := queuedBytes.Acquire(ctx, sumBytes(items)); err != nil {
				return err
			}
			for index, share := range shares {
				if len(share) == 0 {
					continue
				}
				select {
				case queues[index] <- share:
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			}
			return nil
		})
		if err == nil && string(digest) != string(input.digest) {
			err = errors.New("the file changed during the import")
		}
		for index := 0; index < len(queues) && err == nil; index++ {
			close(queues[index])
		}
		return err
	})
	return group.Wait()
}

func (p *partition) consumeItems(ctx context.Context, queue <-chan []loadItem, queuedBytes *semaphore.Weighted) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case items, isOpen := <-queue:
			if !isOpen {
				return p.commitBatch(ctx)
			}
			for _, item := range items {
				if err := p.addItem(ctx, item); err != nil {
					return err
				}
			}
			queuedBytes.Release(sumBytes(items))
		}
	}
}

func sumBytes(items []loadItem) (byteCount int64) {
	for index := range items {
		byteCount += int64(items[index].byteCount)
	}
	return byteCount
}
