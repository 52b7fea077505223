package backup

import "sync"

// sampleRateFactor is the share of Options.Rate that the first shard gets, relative to another shard.
const sampleRateFactor = 4

// progressEstimator sets the totalSteps of a meter to the estimated item count of a copy. No store reports that count,
// but keys are hashed, so one complete shard is a sample of all. It is safe for concurrent use.
type progressEstimator struct {
	meter  *meter
	shards []int
	// mutex guards the rest, which describes the completed shards. The sampled ones were scanned from their first key.
	mutex                               sync.Mutex
	shardCount, itemCount               int
	sampledShardCount, sampledItemCount int
}

func newProgressEstimator(meter *meter, shards []int) *progressEstimator {
	meter.totalSteps.Store(0)
	meter.completedSteps.Store(0)
	return &progressEstimator{meter: meter, shards: shards}
}

// shouldSkipWait lets the first shard end early. At equal rates, concurrent shards would all end together.
func (e *progressEstimator) shouldSkipWait(shard, pageNumber int) bool {
	return len(e.shards) > 1 && shard == e.shards[0] && pageNumber%sampleRateFactor != 0
}

func (e *progressEstimator) addCompletedShard(itemCount int, isWholeShard bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.shardCount, e.itemCount = e.shardCount+1, e.itemCount+itemCount
	if isWholeShard {
		e.sampledShardCount, e.sampledItemCount = e.sampledShardCount+1, e.sampledItemCount+itemCount
	}
	if e.sampledItemCount > 0 {
		e.meter.totalSteps.Store(int64(e.itemCount + (len(e.shards)-e.shardCount)*e.sampledItemCount/e.sampledShardCount))
	}
}
