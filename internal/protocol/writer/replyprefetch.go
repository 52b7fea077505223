package writer

import (
	"unsafe"

	"jubilee.example/jubilee/internal/base/prefetch"
)

// This file lets the cache misses of several replies overlap. In a busy client, the state of a request leaves the processor's
// cache before its reply arrives. None of this affects the output. journal/client-cache-misses.md has the measurements.

// PrefetchStep is one link of the chain of pointers from a request ID to the state that its reply needs.
type PrefetchStep int

// The steps of a reply must run in this order, each for several replies in turn.
const (
	prefetchTableElement PrefetchStep = iota
	prefetchRequest
	prefetchOperation
	PrefetchStepCount
)

// PrefetchReply prepares a later Receive. It is optional, and safe for concurrent use with all other methods.
func (w *Writer) PrefetchReply(requestID uint64, step PrefetchStep) {
	element := w.requests.getElement(requestID)
	if step == prefetchTableElement {
		prefetch.LoadObject(element)
	} else if r := element.Load(); step == prefetchRequest {
		prefetch.LoadRange(r, unsafe.Sizeof(prepareCall{}))
	} else if r != nil {
		prefetch.LoadRange(r.task, unsafe.Sizeof(Commit{}))
	}
}
