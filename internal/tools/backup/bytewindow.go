package backup

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// minWindowBytes is also the first size of a byteWindow.
const minWindowBytes = 2 * maxBatchBytes

// byteWindow is a congestion window on the bytes of the batches or pages in progress.
// It admits at least one batch, and is safe for concurrent use.
type byteWindow struct {
	// permits has maxBytes units. A batch holds the same share of them as it has of the window.
	permits  *semaphore.Weighted
	maxBytes int64
	// mutex guards sizeBytes.
	mutex     sync.Mutex
	sizeBytes int64
	// admission lets one batch at a time wait for permits, so that the others get a current share.
	admission *semaphore.Weighted
}

func newByteWindow(concurrency int) *byteWindow {
	maxBytes := max(int64(concurrency)*maxBatchBytes, minWindowBytes)
	return &byteWindow{permits: semaphore.NewWeighted(maxBytes), maxBytes: maxBytes, sizeBytes: minWindowBytes, admission: semaphore.NewWeighted(1)}
}

// admitBatch waits until byteCount fits. The caller calls release when the batch has ended.
func (w *byteWindow) admitBatch(ctx context.Context, byteCount int) (release func(), err error) {
	if err := w.admission.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer w.admission.Release(1)
	w.mutex.Lock()
	share := min(int64(byteCount)*w.maxBytes/w.sizeBytes, w.maxBytes)
	w.mutex.Unlock()
	return func() { w.permits.Release(share) }, w.permits.Acquire(ctx, share)
}

// addResult adapts the size to a batch of byteCount that has ended.
func (w *byteWindow) addResult(byteCount int, isSlow bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isSlow {
		w.sizeBytes = max(w.sizeBytes-int64(byteCount), minWindowBytes)
	} else {
		w.sizeBytes = min(w.sizeBytes+int64(byteCount)/4, w.maxBytes)
	}
}
