package storage

import "jubilee.example/jubilee/internal/storage/engine"

// maxCacheShrinkBytes bounds what the Raft loop evicts from one shard's table in one tick.
const maxCacheShrinkBytes = 1 << 20

// resizesPerTick bounds the mean number of tables that a tick visits.
const resizesPerTick = 32

// tableUsage sums up the write-back tables of a node's leaders, or of its other replicas.
type tableUsage struct{ count, usedBytes int }

// divideKeyCache returns the limits of the table of each leader and of each other replica. Only leaders
// serve reads, so they take the memory of the others as they need it. Those keep the average size of
// their unflushed records and recent writes. journal/data-beyond-cache.md has the measurements.
func divideKeyCache(totalBytes int, leaders, followers tableUsage) (leader, follower engine.TableLimits) {
	shareBytes := totalBytes / (leaders.count + followers.count)
	// The extra eighth lets a full leader grow.
	spareBytes := (totalBytes - leaders.usedBytes - leaders.usedBytes/8) / max(followers.count, 1)
	followerBytes := min(max(spareBytes, shareBytes*3/8), shareBytes)
	leaderBytes := (totalBytes - max(followers.usedBytes, followers.count*followerBytes)) / max(leaders.count, 1)
	follower = engine.TableLimits{ShareBytes: shareBytes, CapacityBytes: followerBytes, FollowerCapacityBytes: followerBytes}
	leader = follower
	leader.CapacityBytes = max(leaderBytes, shareBytes)
	return leader, follower
}

func (inc *incarnation) getCacheShare(shardCount int) int {
	return int(inc.config.KeyCacheBytes) / shardCount
}

// getMaxIndexBytes lets the indexes of table files take memory from the tables, because a missing index costs far more.
func (c *Config) getMaxIndexBytes() int64 { return c.BlockCacheBytes + c.KeyCacheBytes/2 }

// resizeCaches divides KeyCacheBytes among the tables, and trims the tails of the replicas that get no further entries.
func (inc *incarnation) resizeCaches() {
	if count := uint64(len(inc.checkpointOrder)); count == 0 || inc.tickCount%(1+count/resizesPerTick) != 0 {
		return
	}
	var leaders, followers tableUsage
	for _, r := range inc.checkpointOrder {
		usage := &followers
		if r.leadership != nil {
			usage = &leaders
		}
		usage.count++
		usage.usedBytes += r.applier.store.GetTableBytes()
	}
	indexBytes := min(inc.engine.GetIndexBytes(), inc.config.getMaxIndexBytes())
	leader, follower := divideKeyCache(int(inc.config.KeyCacheBytes-max(indexBytes-inc.config.BlockCacheBytes, 0)), leaders, followers)
	for _, r := range inc.checkpointOrder {
		limits := follower
		if r.leadership != nil {
			limits = leader
		}
		r.cacheBytes = limits.ShareBytes
		r.applier.store.SetLimits(limits, maxCacheShrinkBytes)
		r.trimTail()
	}
}
