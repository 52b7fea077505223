package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/access"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

const (
	// importPartitionCount is about the number of partitions of an import. It is part of the meaning
	// of a stored progress item.
	importPartitionCount = 64
	// maxQueuedBytes and queuedGroupCount bound the parsed items that wait for their partition.
	maxQueuedBytes   = 2 * maxLineBytes
	queuedGroupCount = 32
	// idsExpiredField of the progress item holds the Source with which the import began. It is empty if release 0.4.0
	// began it, and absent if an earlier release did, whose import expired no ID.
	idsExpiredField = "ids_expired"
)

// importFile is an input of JSON Lines that has been validated.
type importFile struct {
	*os.File
	digest      []byte
	idHorizonMs int64
}

// Import validates the whole file at path, which may be compressed with gzip, and then commits its items through
// client, which belongs to the same cluster. The client role suffices for c.
func (c *Cluster) Import(ctx context.Context, client *jubilee.Client, path string, source Source, policy ConflictPolicy, options Options) (Result, error) {
	if objectstore.IsURL(path) {
		stream, err := openObject(ctx, path)
		if err != nil {
			return Result{}, markInvalidInput(err)
		}
		defer stream.Close()
		return c.ImportFromStream(ctx, client, stream, source, policy, options)
	}
	file, err := os.Open(path)
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	defer file.Close()
	return c.importOpenFile(ctx, client, file, source, policy, options)
}

func openObject(ctx context.Context, url string) (io.ReadCloser, error) {
	store, name, err := objectstore.OpenParent(ctx, url)
	if err != nil {
		return nil, err
	}
	return store.OpenRange(ctx, name, 0, objectstore.ToEnd)
}

// ImportFromStream is Import for a stream. It reads the stream into an unlinked temporary file, so that
// an invalid line writes nothing, and the same content can resume the import.
func (c *Cluster) ImportFromStream(ctx context.Context, client *jubilee.Client, stream io.Reader, source Source, policy ConflictPolicy, options Options) (Result, error) {
	file, err := createUnlinkedFile()
	if err == nil {
		defer file.Close()
		_, err = wait.ForCallback(ctx, func(done func(int64, error)) {
			go func() { done(io.Copy(file, stream)) }() // ctx cannot interrupt a read.
		})
	}
	if err != nil {
		return Result{}, fmt.Errorf("copy the input to a temporary file in TMPDIR: %w", err)
	}
	return c.importOpenFile(ctx, client, file, source, policy, options)
}

func (c *Cluster) importOpenFile(ctx context.Context, client *jubilee.Client, file *os.File, source Source, policy ConflictPolicy, options Options) (Result, error) {
	input := &importFile{File: file}
	validation, err := input.validateLines(ctx, options)
	if err != nil {
		return Result{}, err
	}
	if validation.ItemCount == 0 {
		return Result{}, fmt.Errorf("%w: the file has no items", ErrInvalidInput)
	}
	l := newLoader(client, "import", input.digest, policy, options)
	if options.CredentialName != "" {
		l.progressKey = fmt.Sprintf("%s%x", access.GetImportProgressPrefix(options.CredentialName), input.digest)
	}
	l.initialFields = map[string][]byte{idsExpiredField: []byte(source)}
	expireIDs := func() error { return c.expireIDs(ctx, input.idHorizonMs, source, options) }
	return l.runLoad(ctx, validation, expireIDs, func() error {
		initialSource, hasExpired := l.startPositions[idsExpiredField]
		//mutation:import.checkAtResume replace !hasExpired || source == SourceOldExport && Source(initialSource) != SourceOldExport => hasExpired && source == SourceOldExport && Source(initialSource) != SourceOldExport
		//mutation:import.waitAtResume false 3 of 4
		if options.Resume && (!hasExpired || source == SourceOldExport && Source(initialSource) != SourceOldExport) {
			if err := expireIDs(); err != nil {
				return err
			}
		}
		return l.loadLines(ctx, input)
	})
}

// visitItems parses the file from its start, and returns its digest.
func (f *importFile) visitItems(ctx context.Context, partitioning partitioning, visit func(*lineGroup) error) (digest []byte, err error) {
	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	content, err := decompressInput(f)
	if err != nil {
		return nil, err
	}
	return parseItems(ctx, content, partitioning, visit)
}

func (f *importFile) validateLines(ctx context.Context, options Options) (Result, error) {
	info, err := f.Stat()
	if err != nil {
		return Result{}, err
	}
	if !info.Mode().IsRegular() {
		return Result{}, fmt.Errorf("%w: %s is not a regular file; pass - to read a pipe from standard input", ErrInvalidInput, f.Name())
	}
	meter := startMeter("validate", Options{Logger: options.Logger})
	meter.totalSteps.Store(info.Size())
	openExportCount := 0
	f.digest, err = f.visitItems(ctx, partitioning{}, func(group *lineGroup) error {
		openExportCount += group.openExportCount
		meter.countItems(group.itemCount, int(group.byteCount))
		f.idHorizonMs = max(f.idHorizonMs, group.idHorizonMs)
		offset, _ := f.Seek(0, io.SeekCurrent) // Only for the progress report.
		meter.completedSteps.Store(offset)
		return nil
	})
	//mutation:import.truncatedExport false 2 of 2
	if err == nil && openExportCount > 0 {
		err = errExportTruncated
	}
	return meter.finishRun(), err
}

// partitioning assigns keys to partitions, so that those of a partition are on one shard, or on few.
type partitioning struct{ shardCount, partitionCount int }

func newPartitioning(shardCount int) partitioning {
	if shardCount > importPartitionCount {
		return partitioning{shardCount, importPartitionCount}
	}
	return partitioning{shardCount, importPartitionCount / shardCount * shardCount}
}

func (p partitioning) getPartition(key string) int {
	return record.GetKeyShard(key, max(p.shardCount, p.partitionCount)) % p.partitionCount
}

// loadLines distributes the items over the partitions by key, so that the lines of one key apply in order.
func (l *loader) loadLines(ctx context.Context, input *importFile) error {
	partitioning := newPartitioning(l.client.GetShardCount())
	queues := make([]chan []*loadItem, partitioning.partitionCount)
	queuedBytes := semaphore.NewWeighted(maxQueuedBytes)
	group, ctx := errgroup.WithContext(ctx)
	for index := range queues {
		queues[index] = make(chan []*loadItem, queuedGroupCount)
		group.Go(func() error { return l.newPartition(index, "line").consumeItems(ctx, queues[index], queuedBytes) })
	}
	group.Go(func() error {
		digest, err := input.visitItems(ctx, partitioning, func(lines *lineGroup) error {
			if err := queuedBytes.Acquire(ctx, lines.byteCount); err != nil {
				return err
			}
			for index, share := range lines.shares {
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

func (p *partition) consumeItems(ctx context.Context, queue <-chan []*loadItem, queuedBytes *semaphore.Weighted) error {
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

func sumBytes(items []*loadItem) (byteCount int64) {
	for index := range items {
		byteCount += int64(items[index].byteCount)
	}
	return byteCount
}
