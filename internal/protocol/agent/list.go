package agent

import (
	"iter"
	"math/bits"

	"jubilee.example/jubilee/internal/base/prefetch"
)

// ringList is a list in a ring buffer, from which any value can be removed. Unlike a linked list, it does not touch the
// neighbors of a value, and can prefetch the next values. The zero value is empty.
type ringList[T any] struct {
	// ring has the entries at the positions from start to before end, modulo its length, which is 0 or a power of two.
	// A removed entry is zero. The first and the last are not.
	ring       []listEntry[T]
	start, end listPosition
	length     int
}

// listPosition is a field of each value, which the list updates.
type listPosition int

type listEntry[T any] struct {
	position *listPosition
	value    *T
}

func (l *ringList[T]) getEntry(position listPosition) *listEntry[T] {
	return &l.ring[int(position)&(len(l.ring)-1)]
}

// getFirst requires a list that is not empty.
func (l *ringList[T]) getFirst() *T { return l.getEntry(l.start).value }

// getValue returns the value at offset positions after the first, or nil.
func (l *ringList[T]) getValue(offset int) *T {
	if position := l.start + listPosition(offset); position < l.end {
		return l.getEntry(position).value
	}
	return nil
}

func (l *ringList[T]) pushBack(position *listPosition, value *T) {
	l.reserveEntry()
	*position, *l.getEntry(l.end) = l.end, listEntry[T]{position, value}
	l.end++
}

func (l *ringList[T]) pushFront(position *listPosition, value *T) {
	l.reserveEntry()
	l.start--
	*position, *l.getEntry(l.start) = l.start, listEntry[T]{position, value}
}

// reserveEntry counts one more value. It moves the entries of a full ring to one that is at most half full.
func (l *ringList[T]) reserveEntry() {
	l.length++
	if int(l.end-l.start) < len(l.ring) {
		return
	}
	previous := *l
	l.ring, l.end = make([]listEntry[T], 2<<bits.Len(uint(l.length))), l.start
	for position := previous.start; position < previous.end; position++ {
		if entry := *previous.getEntry(position); entry.value != nil {
			*entry.position, *l.getEntry(l.end) = l.end, entry
			l.end++
		}
	}
}

func (l *ringList[T]) removeValue(position listPosition) {
	*l.getEntry(position) = listEntry[T]{}
	l.length--
	if l.length == 0 {
		l.start, l.end = 0, 0
		return
	}
	for position == l.start && l.getEntry(position).value == nil {
		position++
		l.start++
	}
	for position == l.end-1 && l.getEntry(position).value == nil {
		position--
		l.end--
	}
}

// iterateValues yields the values in order. The list must not change meanwhile.
func (l *ringList[T]) iterateValues() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for offset := range int(l.end - l.start) {
			prefetch.LoadObject(l.getValue(offset + prefetchDistance))
			if value := l.getValue(offset); value != nil && !yield(value) {
				return
			}
		}
	}
}
