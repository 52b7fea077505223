package writer

import (
	"math"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// maxIDTimeMs is the largest time that a UUIDv7 holds.
const maxIDTimeMs = 1<<48 - 1

// IDClock estimates the cluster time. The agents' replies correct it. It is safe for concurrent use.
type IDClock struct{ originMs atomic.Int64 }

// NewIDClock returns a clock that reads wallTimeMs, in Unix milliseconds, at the time elapsed.
func NewIDClock(wallTimeMs int64, elapsed time.Duration) *IDClock {
	clock := &IDClock{}
	clock.originMs.Store(wallTimeMs - elapsed.Milliseconds())
	return clock
}

// observeClusterTime corrects the IDClock by a reply's cluster_time_ms, which is 0 if it has none.
func (w *Writer) observeClusterTime(clusterTimeMs int64) {
	if clusterTimeMs > 0 && clusterTimeMs <= maxIDTimeMs {
		w.config.IDClock.originMs.Store(clusterTimeMs - w.now.Milliseconds())
	}
}

// correctClockSkew is observeClusterTime for an error above maxClockSkewMs, which would make the calls of this
// process win or lose every conflict (Q1). Smaller corrections would only reorder them.
func (w *Writer) correctClockSkew(clusterTimeMs int64, requestedAt time.Duration) {
	maxClockSkewMs := 100 + (w.now - requestedAt).Milliseconds()
	if skewMs := int64(w.getTimeUs()/1000) - clusterTimeMs; max(skewMs, -skewMs) > maxClockSkewMs {
		w.observeClusterTime(clusterTimeMs)
	}
}

// getTimeUs returns the estimate of the cluster time in Unix microseconds, which is positive.
func (w *Writer) getTimeUs() uint64 {
	return uint64(max(1000*w.config.IDClock.originMs.Load()+w.now.Microseconds(), 1))
}

func newIDRangeError(id record.ID, clusterTimeMs int64, isFromFuture bool) error {
	return &IDRangeError{IsFromFuture: isFromFuture, IDTime: time.UnixMilli(id.GetTimeMs()), ClusterTime: time.UnixMilli(clusterTimeMs)}
}

// NewID returns an ID whose status key is on the shard of the hottest of homeKeys, or else of the first
// whose node is not congested. A busy list is the last choice (T3). Without a non-empty key, the shard is random.
func (w *Writer) NewID(homeKeys ...string) record.ID {
	w.now = w.environment.GetElapsed()
	return w.moveID(w.generateID(), w.chooseHomeKey(homeKeys))
}

func (w *Writer) generateID() record.ID {
	timeMs := min(max(w.config.IDClock.originMs.Load()+w.now.Milliseconds(), 0), maxIDTimeMs)
	return record.NewID(timeMs, w.environment.GetRandom(), w.environment.GetRandom())
}

// moveID returns an ID of the same age as id on the shard of homeKey, or id if homeKey is empty.
func (w *Writer) moveID(id record.ID, homeKey string) record.ID {
	shardCount := w.config.ShardCount
	if shard := record.GetKeyShard(homeKey, shardCount); homeKey != "" && shard != id.GetShard(shardCount) {
		return id.MoveToShard(shard, shardCount)
	}
	return id
}

func (w *Writer) chooseHomeKey(keys []string) (homeKey string) {
	bestScore := math.MinInt
	for _, key := range keys {
		score := 2 * w.config.HotKeys.getScore(key, w.now)
		if w.isCongested(record.GetKeyShard(key, w.config.ShardCount)) {
			score-- // Readers of the other keys would wait for that node.
		}
		if score > bestScore {
			homeKey, bestScore = key, score
		}
	}
	return homeKey
}

// TimeQuery corrects the IDClock by the first reply of up to three shards.
type TimeQuery struct {
	task
	Err error
	// HasReply means that a shard answered, with or without a cluster time.
	HasReply bool
}

func (q *TimeQuery) startOperation() {
	w := q.writer
	shardCount := w.config.ShardCount
	firstShard := int(w.environment.GetRandom() % uint64(shardCount))
	for offset := range min(3, shardCount) {
		q.sendStatusQuery(w.getProbeAttempt((firstShard+offset)%shardCount), false, 0)
	}
}

func (q *TimeQuery) handleReply(_ *request, reply *message.Message) {
	q.HasReply = true
	clusterTimeMs := getOutcome(reply).ClusterTimeMs
	if q.writer.observeClusterTime(clusterTimeMs); clusterTimeMs != 0 {
		q.finishTask()
	} else if q.liveCount == 0 {
		q.cancelOperation(errNoClusterTime)
	}
}

func (q *TimeQuery) handleFailure(*request, *message.Failure) {}

func (q *TimeQuery) cancelOperation(cause error) {
	q.Err = cause
	q.finishTask()
}
