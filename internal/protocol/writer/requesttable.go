package writer

import (
	"math/bits"
	"sync/atomic"
)

const requestRingSize = 1024

// requestTable maps request IDs to requests. IDs are sequential, so the requests of one round are adjacent in
// ring, where a hash table would take a cache miss for each.
type requestTable struct {
	// ring is atomic for Writer.PrefetchReply.
	ring [requestRingSize]atomic.Pointer[request]
	// overflow holds the requests whose element of ring a later request has taken.
	overflow map[uint64]*request
	// strideBits is the number of low bits that all IDs have in common.
	strideBits int
	length     int
}

func newRequestTable(idStride uint64) *requestTable {
	return &requestTable{overflow: make(map[uint64]*request), strideBits: bits.TrailingZeros64(idStride)}
}

func (t *requestTable) getElement(id uint64) *atomic.Pointer[request] {
	return &t.ring[id>>t.strideBits%requestRingSize]
}

func (t *requestTable) addRequest(r *request) {
	if earlier := t.getElement(r.message.RequestId).Swap(r); earlier != nil {
		t.overflow[earlier.message.RequestId] = earlier
	}
	t.length++
}

// findRequest returns nil if t has no request with id.
func (t *requestTable) findRequest(id uint64) *request {
	if r := t.getElement(id).Load(); r != nil && r.message.RequestId == id {
		return r
	}
	return t.overflow[id]
}

// removeRequest removes r, which must be in t.
func (t *requestTable) removeRequest(r *request) {
	if !t.getElement(r.message.RequestId).CompareAndSwap(r, nil) {
		delete(t.overflow, r.message.RequestId)
	}
	t.length--
}
