package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// hotWritesPerSecond is the write rate from which a key is reported as hot.
	hotWritesPerSecond = 50
	// From statusOffloadShardCount shards on, the messages of a node rarely share a packet, and a list with
	// statusOffloadWritesPerSecond saturates its node with status requests. journal/hot-nodes.md has the measurements.
	statusOffloadShardCount      = 160
	statusOffloadWritesPerSecond = 1000
)

// rateMeter counts events in windows of one second.
type rateMeter struct {
	second                      int64
	currentCount, previousCount int32
}

func (m *rateMeter) rotateWindows(now time.Duration) {
	switch second := int64(now / time.Second); second {
	case m.second:
	case m.second + 1:
		*m = rateMeter{second: second, previousCount: m.currentCount}
	default:
		*m = rateMeter{second: second}
	}
}

func (m *rateMeter) countEvent(now time.Duration) {
	m.rotateWindows(now)
	m.currentCount++
}

func (m *rateMeter) getRate(now time.Duration) int {
	m.rotateWindows(now)
	return int(max(m.currentCount, m.previousCount))
}

func (m *rateMeter) isHot(now time.Duration) bool { return m.getRate(now) >= hotWritesPerSecond }

// hasHighFieldWriteRate reports whether the writers of k should put their status keys on other shards (T3). That holds only
// if operations set or delete fields: such versions rarely overlap, so this agent rarely has to ask for a status.
func (a *Agent) hasHighFieldWriteRate(k *keyState, operations []*record.Operation) bool {
	return a.config.ShardCount >= statusOffloadShardCount && len(operations) > 0 && k.writeRate.getRate(a.now) >= statusOffloadWritesPerSecond &&
		!slices.ContainsFunc(operations, func(operation *record.Operation) bool {
			return operation.Kind != record.Operation_SET_FIELD && operation.Kind != record.Operation_DELETE_FIELD
		})
}
