package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/server/coordinator/httpserver"
)

const (
	// snapshotOverheadBytes estimates the memory that a write of a snapshot takes apart from the snapshot.
	snapshotOverheadBytes = 4 << 10
	// maxSnapshotDelay is the time from the start of a read to the interruption of a watch that waits for its connection (W7).
	maxSnapshotDelay = 4 * time.Second
	// repeatedReadTimeout frees the share of a read that probably waits for an unavailable shard.
	repeatedReadTimeout = time.Second
	// streamWindowCheckInterval bounds how long a stream that its caller does not read holds a share of the connection.
	streamWindowCheckInterval = 100 * time.Millisecond
)

// pollSnapshot is Watch.PollSnapshot. After a dropped snapshot it first waits for the returned share, and always reads.
func (w *watchStream) pollSnapshot(ctx context.Context) (*jubilee.ReadResult, *snapshotShare, error) {
	if w.droppedBytes == 0 {
		w.pollTime = time.Now()
		result, err := w.watch.PollSnapshot(ctx)
		return result, nil, err
	}
	stopDelayReport := w.startDelayReport()
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.credentialLifetime, cancel)()
	share, err := w.snapshots.waitForShare(waitContext, w.droppedBytes)
	if w.droppedBytes = 0; err != nil {
		stopDelayReport()
		return nil, nil, err
	}
	defer time.AfterFunc(repeatedReadTimeout, share.release).Stop()
	defer stopDelayReport()
	result, err := w.watch.PollSnapshot(writerhost.RequireSnapshot(ctx))
	if result == nil {
		share.release()
	}
	return result, share, err
}

// startDelayReport sends an interruption maxSnapshotDelay after w.pollTime. None is sent after stop has returned.
func (w *watchStream) startDelayReport() (stop func()) {
	var report sync.Once
	timer := time.AfterFunc(time.Until(w.pollTime.Add(maxSnapshotDelay)), func() {
		report.Do(func() {
			err := newAPIError(connect.CodeResourceExhausted, fmt.Errorf("the snapshot has waited %s for others on this connection", maxSnapshotDelay))
			_ = w.sendResponse(&jubileev1.WatchResponse{Interruption: newErrorResult(err, "").GetError()}) // A failed write ends the call through its context.
		})
	})
	return func() {
		timer.Stop()
		report.Do(func() {})
	}
}

// sendSnapshot drops result if share is nil and the connection has no room. It releases share.
// It fails with the code unavailable. If the cause lasts, the caller's next Watch gets its own code.
func (w *watchStream) sendSnapshot(ctx context.Context, result *jubilee.ReadResult, share *snapshotShare) error {
	defer share.release()
	if err := w.refreshUnknownCommits(ctx); err != nil {
		return err
	}
	if err := w.reservation.handler.authenticateCaller(http.Header{"Authorization": {w.authorization}}); err != nil {
		return err
	}
	snapshot := &jubileev1.ReadResponse{
		SessionToken: string(w.session.GetToken()), Items: convertItems(result.Items), RoundCount: int32(result.RoundCount),
	}
	byteCount := int64(proto.Size(snapshot)) + snapshotOverheadBytes
	if share != nil {
		share = share.exchange(byteCount)
	} else if share = w.snapshots.tryAcquire(byteCount); share == nil {
		w.droppedBytes = byteCount
		return nil
	}
	defer share.release()
	if err := w.reservation.reserveSnapshot(byteCount); err != nil {
		return err
	}
	defer w.reservation.releaseSnapshot()
	defer httpserver.WatchStreamWindow(w.writer, streamWindowCheckInterval, share.release)()
	w.hasSentSnapshot = true
	w.service.metrics.watchSnapshots.Inc()
	return w.sendResponse(&jubileev1.WatchResponse{Snapshot: snapshot})
}

// reserveSnapshot fails while snapshots hold over half of the budget, so no number of watches excludes calls.
// A snapshot is no call, so it costs only its size.
func (r *reservation) reserveSnapshot(byteCount int64) error {
	b := r.handler.budget
	cost := min(byteCount, b.capacity/2)
	if b.snapshotCost.Add(cost)-cost > b.capacity/2 || !r.trySetCost(cost) {
		b.snapshotCost.Add(-cost)
		return r.handler.byteRefusal.countError()
	}
	return nil
}

func (r *reservation) releaseSnapshot() {
	r.handler.budget.snapshotCost.Add(-r.cost)
	r.releaseCapacity()
}
