package agent

import (
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

// executionContext is what all components of one Agent share: the configuration, time, the scheduler and the reason
// to stop. It holds no key, attempt or record. now and clock never decrease, and err is set at most once.
type executionContext struct {
	config      Config
	environment Environment
	now         time.Duration
	clock       hlc.Clock
	err         error
	// handleStop runs once, after err is set.
	handleStop func()
	pathCounts [pathCount]uint64
	scheduler  // It is last, because prefetchFlush starts here.
}

// stopWithError ends the agent, unless it has already stopped.
func (c *executionContext) stopWithError(err error) {
	if c.err == nil {
		c.err = err
		c.handleStop()
	}
}

// decodeRecord parses a stored value. On failure it stops the agent, which must not guess.
func (c *executionContext) decodeRecord(storeKey string, value []byte, target record.Record) bool {
	var err error
	if data, isData := target.(*record.Data); isData && len(value) <= maxSharedRecordBytes {
		err = record.DecodeShared(value, data)
	} else {
		err = record.Decode(value, target)
	}
	if err != nil {
		c.stopWithError(fmt.Errorf("read store key %q of shard %d: %w", storeKey, c.config.Shard, err))
		return false
	}
	return true
}
