package backup

import (
	"context"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee/internal/tools/objectstore"
)

const (
	// largeUploadBytes is the size of a file from which on the buffers of its upload no longer grow.
	largeUploadBytes = 8 << 20
	// concurrencyPerLargeUpload divides Options.Concurrency into the number of large uploads in progress.
	concurrencyPerLargeUpload = 12
	minLargeUploadCount       = 2
)

// uploadBudget bounds the memory of the shard files that one run uploads to a bucket. An upload reserves its share
// before it reads a page, by the size of the largest file so far, because the shards have similar sizes.
// Logs and marks are outside the budget, so that a restore point never waits for a base.
type uploadBudget struct {
	permits *semaphore.Weighted
	// admission lets one upload at a time wait for permits, so that the others get a current share.
	admission *semaphore.Weighted
	// mutex guards the rest.
	mutex sync.Mutex
	// largestBytes includes the files in progress. It is an estimate only if hasCompleteFile is set.
	largestBytes    int64
	hasCompleteFile bool
}

func newUploadBudget(concurrency int) *uploadBudget {
	largeUploadCount := int64(max(concurrency/concurrencyPerLargeUpload, minLargeUploadCount))
	return &uploadBudget{permits: semaphore.NewWeighted(largeUploadCount * largeUploadBytes), admission: semaphore.NewWeighted(1)}
}

// createObject is store.CreateObject, which for a bucket first waits for the budget.
func (b *uploadBudget) createObject(ctx context.Context, store objectstore.Store, name string, write func(io.Writer) error) error {
	if !objectstore.IsURL(store.GetLocation(name)) {
		return store.CreateObject(ctx, name, write)
	}
	share, err := b.acquireShare(ctx)
	if err != nil {
		return err
	}
	defer b.permits.Release(share)
	err = store.CreateObject(ctx, name, func(output io.Writer) error { return write(&uploadWriter{budget: b, output: output}) })
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hasCompleteFile = b.hasCompleteFile || err == nil
	return err
}

func (b *uploadBudget) acquireShare(ctx context.Context) (int64, error) {
	if err := b.admission.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer b.admission.Release(1)
	share := int64(largeUploadBytes)
	b.mutex.Lock()
	if b.hasCompleteFile {
		share = min(share, b.largestBytes)
	}
	b.mutex.Unlock()
	return share, b.permits.Acquire(ctx, share)
}

// uploadWriter reports the size of one file to its budget.
type uploadWriter struct {
	budget    *uploadBudget
	output    io.Writer
	byteCount int64
}

func (w *uploadWriter) Write(content []byte) (int, error) {
	w.byteCount += int64(len(content))
	w.budget.mutex.Lock()
	w.budget.largestBytes = max(w.budget.largestBytes, w.byteCount)
	w.budget.mutex.Unlock()
	return w.output.Write(content)
}
