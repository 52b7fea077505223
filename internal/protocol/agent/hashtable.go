package agent

import (
	"hash/maphash"
	"iter"
	"math/bits"

	"jubilee.example/jubilee/internal/base/prefetch"
)

// A hashTable starts with minHashSlots, and does not shrink below minShrunkHashSlots.
const minHashSlots, minShrunkHashSlots = 16, 256

// hashTable maps keys to values that contain their key. A lookup reads one cache line and then the value, where one in a Go map
// takes four dependent cache misses. The table also shrinks. The zero value is empty. journal/protocol-cache-misses.md has the measurements.
type hashTable[T any] struct {
	// slots uses linear probing. Its length is 0 or a power of two, and at most half are used.
	slots  []hashSlot[T]
	length int
}

type hashSlot[T any] struct {
	hash  uint64
	value *T
}

// hashSeed differs between processes, so that no client can choose keys that collide. It affects only iterateValues.
var (
	hashSeed  = maphash.MakeSeed()
	hashMasks = [2]uint64{hashString("0"), hashString("1")}
)

func hashString(key string) uint64 { return maphash.String(hashSeed, key) }

func hashPair(first, second uint64) uint64 {
	high, low := bits.Mul64(first^hashMasks[0], second^hashMasks[1])
	high, low = bits.Mul64(high^low, hashMasks[0]|1)
	return high ^ low
}

func (t *hashTable[T]) getIndex(position uint64) uint64 { return position & uint64(len(t.slots)-1) }

// prefetchSlot prepares a later operation with hash.
func (t *hashTable[T]) prefetchSlot(hash uint64) {
	if len(t.slots) > 0 {
		prefetch.LoadObject(&t.slots[t.getIndex(hash)])
	}
}

// findValue returns the value with hash for which hasKey is true, or nil.
func (t *hashTable[T]) findValue(hash uint64, hasKey func(*T) bool) *T {
	for position := hash; t.length > 0; position++ {
		slot := t.slots[t.getIndex(position)]
		if slot.value == nil {
			break
		}
		if slot.hash == hash {
			prefetch.LoadObject(slot.value)
			if hasKey(slot.value) {
				return slot.value
			}
		}
	}
	return nil
}

// addValue adds value, whose key must not be in t.
func (t *hashTable[T]) addValue(hash uint64, value *T) {
	t.length++
	if 2*t.length > len(t.slots) {
		t.resizeSlots(max(2*len(t.slots), minHashSlots))
	}
	t.fillSlot(hashSlot[T]{hash, value})
}

func (t *hashTable[T]) fillSlot(added hashSlot[T]) {
	index := t.getIndex(added.hash)
	for t.slots[index].value != nil {
		index = t.getIndex(index + 1)
	}
	t.slots[index] = added
}

// removeValue removes value if t has it.
func (t *hashTable[T]) removeValue(hash uint64, value *T) {
	if t.length == 0 {
		return
	}
	free := t.getIndex(hash)
	for ; t.slots[free].value != value; free = t.getIndex(free + 1) {
		if t.slots[free].value == nil {
			return
		}
	}
	for index := t.getIndex(free + 1); t.slots[index].value != nil; index = t.getIndex(index + 1) {
		if t.getIndex(index-t.slots[index].hash) >= t.getIndex(index-free) { // Its probe sequence passes the free slot.
			t.slots[free], free = t.slots[index], index
		}
	}
	t.slots[free] = hashSlot[T]{}
	t.length--
	if len(t.slots) > minShrunkHashSlots && 32*t.length < len(t.slots) {
		t.resizeSlots(len(t.slots) / 2)
	}
}

func (t *hashTable[T]) resizeSlots(slotCount int) {
	previous := t.slots
	t.slots = make([]hashSlot[T], slotCount)
	for _, slot := range previous {
		if slot.value != nil {
			t.fillSlot(slot)
		}
	}
}

// iterateValues yields the values in a random order, so the agent's output must not depend on it.
func (t *hashTable[T]) iterateValues() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, slot := range t.slots {
			if slot.value != nil && !yield(slot.value) {
				return
			}
		}
	}
}
