package writer

import (
	"math"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	hotKeyCapacity = 1024
	// hotKeyLifetime is long, because one of 1,000 clients writes even the hottest key only a few times per second.
	hotKeyLifetime = 10 * time.Second
	// busyListScore makes a key the last choice of a home key.
	busyListScore = -1
)

// HotKeyTable holds the write rates that agents have reported (T3). A hot key whose status keys are elsewhere waits for the
// slowest of all those shards. Writers with one origin of elapsed time may share it. A collision only changes a home key.
type HotKeyTable [hotKeyCapacity]atomic.Uint64

// hotKeyEntry has 16 bits of the key's hash, its score in 16 bits, and in the low 32 the second at which it expires.
type hotKeyEntry uint64

func (e hotKeyEntry) getTag() uint16 { return uint16(e >> 48) }

func (e hotKeyEntry) getScore(now time.Duration) int {
	if uint32(now/time.Second) >= uint32(e) {
		return 0
	}
	return int(int16(e >> 32))
}

func (t *HotKeyTable) findSlot(key string) (slot *atomic.Uint64, tag uint16) {
	hash := record.GetKeyShard(key, hotKeyCapacity<<16)
	return &t[hash%hotKeyCapacity], uint16(hash / hotKeyCapacity)
}

// getScore returns the write rate of key, busyListScore, or 0 without a recent report.
func (t *HotKeyTable) getScore(key string, now time.Duration) int {
	slot, tag := t.findSlot(key)
	if entry := hotKeyEntry(slot.Load()); entry.getTag() == tag {
		return entry.getScore(now)
	}
	return 0
}

// setScore keeps a busy list or a hotter key in the same slot.
func (t *HotKeyTable) setScore(key string, score int, now time.Duration) {
	slot, tag := t.findSlot(key)
	entry := hotKeyEntry(slot.Load())
	if other := entry.getScore(now); entry.getTag() == tag || uint(score) >= uint(other) {
		slot.Store(uint64(tag)<<48 | uint64(uint16(min(score, math.MaxInt16)))<<32 | uint64(uint32((now+hotKeyLifetime)/time.Second)))
	}
}

// addReports takes the valid reply to a Prepare of keys. It counts the reports of an agent that sends no rate.
func (t *HotKeyTable) addReports(keys []*message.KeyPrepare, reply *message.PrepareReply, now time.Duration) {
	for _, index := range reply.HotKeyIndexes {
		key, score := keys[index].Key, int(min(reply.HotWriteRate, math.MaxInt16))
		//mutation:T3.writeRate true
		if score == 0 {
			score = max(t.getScore(key, now), 0) + 1
		}
		t.setScore(key, score, now)
	}
	for _, index := range reply.BusyKeyIndexes {
		t.setScore(keys[index].Key, busyListScore, now)
	}
}
