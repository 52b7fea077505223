// Package hlc implements the logical timestamps of rule T1 (docs/internals/protocol.md).
package hlc

import (
	"math"
	"time"
)

// Timestamp is logical time since the creation of the cluster. The high 51 bits count
// microseconds. In a commit timestamp the low 13 bits are the status shard, which makes it unique.
type Timestamp = uint64

const (
	shardBits = 13

	// MaxShardCount is the number of shards that commit timestamps can distinguish.
	MaxShardCount = 1 << shardBits
	// Infinity is above every timestamp that a clock reaches.
	Infinity Timestamp = math.MaxUint64
	// MaxValid is the largest timestamp that a message may carry, about 66 years.
	MaxValid Timestamp = 15 << 60
)

// ConvertDuration returns the timestamp difference that corresponds to a non-negative duration.
func ConvertDuration(duration time.Duration) Timestamp {
	return Timestamp(duration.Microseconds()) << shardBits
}

// GetStatusShard returns the shard that issued commitTs.
func GetStatusShard(commitTs Timestamp) int { return int(commitTs % MaxShardCount) }

// Clock advances with monotonic elapsed time and moves up to every timestamp that it observes.
// It never decreases. It is not safe for concurrent use.
type Clock struct {
	current Timestamp
	// jumpedAt is the value of elapsed at the last step of at least minJump.
	elapsed, jumpedAt time.Duration
}

// minJump is 10 ms, which is above the steps that ordinary messages cause.
const minJump = 10_000 << shardBits

// NewClock returns a clock that reads 0 at the monotonic time elapsed.
func NewClock(elapsed time.Duration) Clock { return Clock{elapsed: elapsed, jumpedAt: elapsed} }

// Advance adds the monotonic time that has passed since the previous call.
func (c *Clock) Advance(elapsed time.Duration) {
	if step := (elapsed - c.elapsed).Truncate(time.Microsecond); step > 0 {
		c.current += ConvertDuration(step)
		c.elapsed += step
	}
}

// Observe moves the clock up to timestamp.
func (c *Clock) Observe(timestamp Timestamp) {
	if timestamp >= c.current+minJump {
		c.jumpedAt = c.elapsed
	}
	c.current = max(c.current, timestamp)
}

// GetJumpAge returns for how long the clock has advanced without a large step.
func (c *Clock) GetJumpAge() time.Duration { return c.elapsed - c.jumpedAt }

// Read returns the current timestamp.
func (c *Clock) Read() Timestamp { return c.current }

// GetTimeUntil returns a positive elapsed time after which the clock exceeds timestamp, which it has not reached.
func (c *Clock) GetTimeUntil(timestamp Timestamp) time.Duration {
	return time.Duration((timestamp-c.current)>>shardBits+1) * time.Microsecond
}

// Tick returns a timestamp above every earlier reading.
func (c *Clock) Tick() Timestamp {
	c.current++
	return c.current
}

// TickForShard is Tick, restricted to the timestamps that only shard may issue.
func (c *Clock) TickForShard(shard int) Timestamp {
	next := c.current&^(MaxShardCount-1) | Timestamp(shard)
	if next <= c.current {
		next += MaxShardCount
	}
	c.current = next
	return next
}

// MinBound returns the lower of two upper bounds, of which 0 means none.
func MinBound(first, second Timestamp) Timestamp {
	if first == 0 || second == 0 {
		return max(first, second)
	}
	return min(first, second)
}

// SubtractTimestamps returns the duration by which later exceeds earlier, or 0 if it does not.
func SubtractTimestamps(later, earlier Timestamp) time.Duration {
	return time.Duration((max(later, earlier)-earlier)>>shardBits) * time.Microsecond
}
