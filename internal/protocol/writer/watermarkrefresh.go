package writer

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// refreshIntervalPerShard, times the shard count, is the least time between two refreshes of a Writer.
	refreshIntervalPerShard = 100 * time.Microsecond
	// maxRefreshBacklog bounds how far the synchronized rounds of all shards, which count as refreshes, postpone the next refresh.
	maxRefreshBacklog = time.Second
	// lateShardMemory is how long a Writer starts no synchronized round of all shards after one of those has missed such a round or a refresh.
	lateShardMemory = 10 * time.Second
)

// watermarkRefresh asks every shard that is not suspected for its watermark (V3). A closure that reads a new key in each run
// otherwise meets an old watermark each time, and fails the validation of its earlier keys.
type watermarkRefresh struct {
	task
	waiters []*Read
	isSent  bool
}

// waitForWatermarks must be called before the first read of a run. It reports whether that can start. If not, wakeUp follows a refresh.
func (r *Read) waitForWatermarks() bool {
	w := r.writer
	if r.transaction.mode != runRefreshed {
		return true
	}
	if w.watermarkRefresh == nil {
		w.watermarkRefresh = &watermarkRefresh{}
		w.startTask(w.watermarkRefresh, Call{Deadline: Never})
	}
	w.watermarkRefresh.waiters = append(w.watermarkRefresh.waiters, r)
	return false
}

func (w *Writer) chargeRefresh() {
	w.nextRefreshAt = max(w.nextRefreshAt, w.now) + time.Duration(w.config.ShardCount)*refreshIntervalPerShard
}

func (w *Writer) recordLateShard() { w.hasLateShardsUntil = w.now + lateShardMemory }

// getOptionalReplyTimeout returns how long a read waits for the shards that hold none of its keys.
func (w *Writer) getOptionalReplyTimeout() time.Duration {
	return max(w.config.MinTimeout, min(w.latency.getTimeout(), w.config.MaxTimeout))
}

func (f *watermarkRefresh) startOperation() { f.sleepUntil(max(f.writer.now, f.writer.nextRefreshAt)) }

// wakeUp sends the requests, or ends the refresh at their timeout.
func (f *watermarkRefresh) wakeUp() {
	w := f.writer
	if f.isSent {
		w.recordLateShard()
		f.cancelOperation(nil)
		return
	}
	w.countPath("V3 watermarks refreshed")
	f.isSent = true
	w.chargeRefresh()
	f.sleepUntil(w.now + w.getOptionalReplyTimeout())
	body := &message.Message_Status{Status: &message.StatusRequest{}}
	for shard := range w.shards {
		if !w.probeIfSuspected(shard) {
			r := &request{}
			r.message.Body, r.hasWaited = body, true // The reply needs no store request, so its latency is no sample.
			f.sendRequest(r, shard)
		}
	}
}

func (f *watermarkRefresh) handleReply(*request, *message.Message) {
	if f.liveCount == 0 {
		f.cancelOperation(nil)
	}
}

func (f *watermarkRefresh) handleFailure(*request, *message.Failure) {}

func (f *watermarkRefresh) cancelOperation(error) {
	w := f.writer
	w.watermarkRefresh, w.clockSamples = nil, nil
	f.finishTask()
	for _, r := range f.waiters {
		if !r.isDone {
			r.sleepUntil(w.now)
		}
	}
}
