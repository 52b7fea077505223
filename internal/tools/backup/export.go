package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

const (
	checkpointSuffix   = ".checkpoint"
	checkpointInterval = time.Second
	// maxStreamLease has only to outlast an outage of a shard, because a stream cannot be resumed.
	maxStreamLease = 2 * time.Minute
)

// checkpoint states which items the first Offset bytes of a partial export hold.
type checkpoint struct {
	Snapshot Snapshot `json:"snapshot"`
	Offset   int64    `json:"offset"`
	// StartAfter has an element for each shard that is not complete.
	StartAfter map[int]string `json:"start_after"`
	// IDHorizon belongs in the first and the last line.
	IDHorizon time.Time `json:"id_horizon"`
	// LineEnd follows the item of the latest line. It is empty if there is none, or release 0.5.0 or earlier has written the first.
	LineEnd string `json:"line_end,omitempty"`
}

type exporter struct {
	snapshotReader
	// mutex guards the rest.
	mutex          sync.Mutex
	output         io.Writer
	file           *objectstore.PartialFile // nil if the output is a stream.
	position       checkpoint
	checkpointTime time.Time
	// savedShardCount is the length of StartAfter in the last checkpoint.
	savedShardCount int
	// writeErr ends all writing, since the output may then hold a part of a page.
	writeErr error
}

// ExportToStream writes one snapshot to output as JSON Lines. It cannot be resumed.
func (c *Cluster) ExportToStream(ctx context.Context, output io.Writer, options SnapshotOptions) (Result, error) {
	e := c.newExporter(options)
	err := e.writeStream(ctx, output)
	return e.meter.finishRun(), err
}

// writeStream writes a new snapshot to output, which must be empty.
func (e *exporter) writeStream(ctx context.Context, output io.Writer) error {
	e.output, e.writeErr, e.options.Lease = output, nil, min(e.options.Lease, maxStreamLease)
	if err := e.startSnapshot(ctx); err != nil {
		return err
	}
	if err := e.copyRemainingShards(ctx); err != nil {
		e.releaseSnapshot(ctx)
		return err
	}
	return e.finishLastLine()
}

// ExportToFile writes one snapshot as JSON Lines to a new file, which appears at path when it is complete.
// The export to a URL cannot be resumed.
func (c *Cluster) ExportToFile(ctx context.Context, path string, options SnapshotOptions) (Result, error) {
	e := c.newExporter(options)
	var err error
	switch {
	case objectstore.IsURL(path): // Each snapshot has its own upload, and a failed one leaves no object.
		err = e.repeatAfterLoss(func() error {
			return uploadExport(ctx, path, func(output io.Writer) error { return e.writeStream(ctx, output) })
		}, nil)
	case mayExist(path):
		err = newExistsError(path)
	case options.Resume:
		err = e.resumeExport(ctx, path)
	case mayExist(path + checkpointSuffix):
		err = fmt.Errorf("%w: %s belongs to an incomplete export; continue it with --resume, or delete it", ErrInvalidInput, path+checkpointSuffix)
	default:
		err = e.repeatAfterLoss(func() error { return e.writeFile(ctx, path, 0, e.startSnapshot) }, nil)
	}
	return e.meter.finishRun(), err
}

// uploadExport creates the object at url from the output of write.
func uploadExport(ctx context.Context, url string, write func(io.Writer) error) error {
	store, name, err := objectstore.OpenParent(ctx, url)
	if err != nil {
		return markInvalidInput(err)
	}
	if _, err := store.GetSize(ctx, name); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, newExistsError(url))
	}
	return classifyOutputError(store.CreateObject(ctx, name, write))
}

func newExistsError(path string) error {
	return fmt.Errorf("%w: %s already exists", ErrInvalidInput, path)
}

func (c *Cluster) newExporter(options SnapshotOptions) *exporter {
	return &exporter{snapshotReader: c.newSnapshotReader("export", options)}
}

func (e *exporter) startSnapshot(ctx context.Context) error {
	if err := e.pinSnapshot(ctx); err != nil {
		return err
	}
	e.position = checkpoint{Snapshot: e.snapshot, StartAfter: map[int]string{}}
	for shard := range e.shardCount {
		e.position.StartAfter[shard] = ""
	}
	var err error
	if e.position.IDHorizon, err = e.findIDHorizon(ctx); err == nil {
		err = e.saveCheckpoint()
	}
	if err != nil { // No run can resume without a checkpoint.
		e.releaseSnapshot(ctx)
	}
	return err
}

func (e *exporter) resumeExport(ctx context.Context, path string) error {
	if err := readJSONFile(path+checkpointSuffix, &e.position); err != nil {
		return fmt.Errorf("find the export to resume: %w", err)
	}
	if err := e.adoptSnapshot(e.position.Snapshot, path+checkpointSuffix); err != nil {
		return err
	}
	return e.writeFile(ctx, path, e.position.Offset, func(context.Context) error { return nil })
}

// writeFile calls prepare once it holds the partial file, and then completes that file from offset.
func (e *exporter) writeFile(ctx context.Context, path string, offset int64, prepare func(context.Context) error) (err error) {
	if e.file, err = openPartialFile(path, offset); err != nil {
		return err
	}
	defer e.file.Release()
	e.output = e.file
	if err := prepare(ctx); err != nil {
		return errors.Join(err, e.file.Remove())
	}
	err = e.copyRemainingShards(ctx)
	if nameErr := e.file.CheckName(); errors.Is(nameErr, objectstore.ErrReplaced) { // No run can resume this one.
		e.releaseSnapshot(ctx)
		return errors.Join(nameErr, e.removeCheckpoint())
	}
	switch {
	case errors.Is(err, ErrSnapshotLost):
		return errors.Join(err, e.removeCheckpoint(), e.file.Remove())
	case err != nil:
		return markInterrupted(err)
	case mayExist(path):
		return newExistsError(path)
	}
	if err := e.finishLastLine(); err != nil {
		return markInterrupted(err)
	}
	if err := e.file.Publish(); err != nil {
		return err
	}
	return e.removeCheckpoint()
}

// removeCheckpoint leaves the checkpoint of another export alone.
func (e *exporter) removeCheckpoint() error {
	var stored checkpoint
	path := e.file.FinalPath + checkpointSuffix
	switch err := readJSONFile(path, &stored); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && !stored.Snapshot.isEqual(e.snapshot):
		return nil
	case err != nil:
		return err
	}
	return os.Remove(path)
}

func (e *exporter) copyRemainingShards(ctx context.Context) error {
	shards := slices.DeleteFunc(listShards(0, e.shardCount), func(shard int) bool {
		_, isRemaining := e.position.StartAfter[shard]
		return !isRemaining
	})
	e.savedShardCount = len(shards)
	return e.copyShards(ctx, shards, func(ctx context.Context, shard int) error {
		e.mutex.Lock()
		startAfter := e.position.StartAfter[shard]
		e.mutex.Unlock()
		remainingCount := 0
		err := e.scanShard(ctx, shard, startAfter, func(page *message.SnapshotReply) error {
			lines, err := formatLines(page.Items)
			if err != nil {
				return err
			}
			e.mutex.Lock()
			defer e.mutex.Unlock()
			if e.writeErr == nil {
				e.writeErr = e.writePage(shard, lines, page.NextStartAfter)
			}
			remainingCount = len(e.position.StartAfter)
			return e.writeErr
		})
		if err != nil {
			return err
		}
		return e.saveCompletedShards(remainingCount)
	})
}

// saveCompletedShards makes the checkpoint list at most remainingCount shards, which must precede the release
// of a shard. Shards that end while a checkpoint is being saved share the next one.
func (e *exporter) saveCompletedShards(remainingCount int) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.writeErr == nil && e.savedShardCount > remainingCount {
		e.writeErr = e.saveCheckpoint()
	}
	return e.writeErr
}

func (e *exporter) writePage(shard int, lines []byte, nextStartAfter string) error {
	if err := e.writeLines(lines); err != nil {
		return err
	}
	if e.position.StartAfter[shard] = nextStartAfter; nextStartAfter == "" {
		delete(e.position.StartAfter, shard)
	}
	if time.Since(e.checkpointTime) < checkpointInterval {
		return nil
	}
	return e.saveCheckpoint()
}

// writeLines adds id_horizon to the first line. A stream gets the end of its latest line only with the next one, so
// that finishLastLine can choose it.
func (e *exporter) writeLines(lines []byte) error {
	if len(lines) == 0 {
		return nil
	}
	previousEnd, lineEnd := e.position.LineEnd, plainLineEnd
	if e.position.Offset == 0 {
		firstEnd := formatLineEnd(tagIDHorizon(e.position.IDHorizon, firstLineNanoseconds))
		if lines = bytes.Replace(lines, []byte(plainLineEnd), []byte(firstEnd), 1); bytes.HasSuffix(lines, []byte(firstEnd)) {
			lineEnd = firstEnd
		}
	} else if previousEnd == "" {
		lineEnd = ""
	}
	written := lines
	if e.file == nil {
		written = append([]byte(previousEnd), lines[:len(lines)-len(lineEnd)]...)
	}
	if _, err := e.output.Write(written); err != nil {
		return err
	}
	e.position.Offset, e.position.LineEnd = e.position.Offset+int64(len(lines)), lineEnd
	return nil
}

// finishLastLine replaces the end of the last line. A resumption can repeat it, since the file stays at least as long.
func (e *exporter) finishLastLine() error {
	if e.position.LineEnd == "" {
		return nil
	}
	lineEnd := formatLineEnd(tagLastLine(e.position.IDHorizon, e.position.LineEnd != plainLineEnd))
	if e.file == nil {
		_, err := io.WriteString(e.output, lineEnd)
		return err
	}
	_, err := e.file.WriteAt([]byte(lineEnd), e.position.Offset-int64(len(e.position.LineEnd)))
	return err
}

func (e *exporter) saveCheckpoint() error {
	if e.file == nil {
		return nil
	}
	if err := e.file.Sync(); err != nil {
		return err
	}
	if err := e.file.CheckName(); err != nil {
		return err
	}
	e.checkpointTime, e.savedShardCount = time.Now(), len(e.position.StartAfter)
	return writeJSONFile(e.file.FinalPath+checkpointSuffix, e.position)
}
