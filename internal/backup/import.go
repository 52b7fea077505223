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
	"jubilee.example/jubilee/internal/writer"
)

const (
	// importPartitionCount is about the number of partitions of an import. It is part of the meaning
	// of a stored progress item.
	importPartitionCount = 64
	// maxQueuedBytes bounds the parsed items that wait for their partition.
	maxQueuedBytes = 2 * maxLineBytes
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
func (f *importFile) visitItems(ctx context.Context, visit func(loadItem) error) (digest []byte, err error) {
	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	hash := sha256.New()
	err = readLines(io.TeeReader(f, hash), func(lineNumber int64, line []byte) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		write, err := parseLine(line)
		item := loadItem{Write: write, position: lineNumber}
		if err == nil {
			item.byteCount, err = writer.ValidateWrite((*writer.Write)(&write))
		}
		if err != nil {
			return fmt.Errorf("%w: line %d: %w", ErrInvalidInput, lineNumber, err)
		}
		return visit(item)
	})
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
	f.digest, err = f.visitItems(ctx, func(item loadItem) error {
		meter.countItems(1, item.byteCount)
		if meter.itemCount.Load()%1024 == 0 {
			offset, _ := f.Seek(0, io.SeekCurrent) // Only for the progress report.
			meter.completedSteps.Store(offset)
		}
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
	queues := make([]chan loadItem, getImportPartitionCount(shardCount))
	queuedBytes := semaphore.NewWeighted(maxQueuedBytes)
	group, ctx := errgroup.WithContext(ctx)
	for index := range queues {
		queues[index] = make(chan loadItem, 2*l.options.BatchSize)
		group.Go(func() error { return l.newPartition(index, "line").consumeItems(ctx, queues[index], queuedBytes) })
	}
	group.Go(func() error {
		digest, err := input.visitItems(ctx, func(item loadItem) error {
			if err := queuedBytes.Acquire(ctx, int64(item.byteCount)); err != nil {
				return err
			}
			select {
			case queues[record.GetKeyShard(item.Key, max(shardCount, len(queues)))%len(queues)] <- item:
			case <-ctx.Done():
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

func (p *partition) consumeItems(ctx context.Context, queue <-chan loadItem, queuedBytes *semaphore.Weighted) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case item, isOpen := <-queue:
			if !isOpen {
				return p.commitBatch(ctx)
			}
			err := p.addItem(ctx, item)
			if queuedBytes.Release(int64(item.byteCount)); err != nil {
				return err
			}
		}
	}
}
