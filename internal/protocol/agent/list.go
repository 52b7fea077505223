package agent

import "iter"

// linkedList is a doubly linked list whose nodes are embedded in their values. Unlike container/list,
// it does not allocate when a value is added. The zero value is empty.
type linkedList[T any] struct {
	first, last *listNode[T]
	length      int
}

// listNode is the position of value in at most one linkedList.
type listNode[T any] struct {
	previous, next *listNode[T]
	value          *T
}

func (l *linkedList[T]) pushBack(node *listNode[T], value *T) { l.insertAfter(l.last, node, value) }

// insertAfter adds node after previous, or at the front if previous is nil.
func (l *linkedList[T]) insertAfter(previous, node *listNode[T], value *T) {
	link := &l.first
	if previous != nil {
		link = &previous.next
	}
	*node = listNode[T]{previous: previous, next: *link, value: value}
	if *link = node; node.next == nil {
		l.last = node
	} else {
		node.next.previous = node
	}
	l.length++
}

func (l *linkedList[T]) removeNode(node *listNode[T]) {
	if node.previous == nil {
		l.first = node.next
	} else {
		node.previous.next = node.next
	}
	if node.next == nil {
		l.last = node.previous
	} else {
		node.next.previous = node.previous
	}
	node.previous, node.next = nil, nil
	l.length--
}

// iterateValues yields the values in order. The list must not change meanwhile.
func (l *linkedList[T]) iterateValues() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for node := l.first; node != nil && yield(node.value); {
			node = node.next
		}
	}
}
