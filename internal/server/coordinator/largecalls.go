package coordinator

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/base/bulk"
)

// minLargeBytes is the size from which a request or a reply waits for other large ones. If all were admitted at once,
// the budget would refuse most of them after their transfer or their execution, and goodput would fall as callers are added.
const minLargeBytes = 512 << 10

// waitForLargeShare replaces r.largeShare. If it fails, r has none.
func (r *reservation) waitForLargeShare(ctx context.Context, byteCount int64) (err error) {
	r.largeShare.ReduceTo(0)
	r.largeShare, err = r.handler.acquireShare(ctx, r.handler.budget.largeCalls, byteCount, r.handler.getWaitTimeout(ctx))
	return err
}

// HandleLockWait implements writerhost.ParkObserver. The call counts as parked if there is room, and otherwise keeps its share.
func (r *reservation) HandleLockWait() {
	if limit := r.handler.budget; !r.largeShare.IsEmpty() && limit.parked.Load()+r.cost <= limit.capacity/2 {
		r.TryPark()
	}
}

// getWaitTimeout returns the timeout parameter of acquireShare for a call with ctx.
func (h *admissionHandler) getWaitTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(h.options.DefaultTimeout, time.Until(deadline))
	}
	return h.options.DefaultTimeout
}

// acquireShare is limiter.Acquire, and counts a refusal.
func (h *admissionHandler) acquireShare(ctx context.Context, limiter *bulk.Limiter, byteCount int64, timeout time.Duration) (bulk.Share, error) {
	share, isAcquired := limiter.Acquire(ctx, byteCount, timeout)
	if !isAcquired {
		return share, h.byteRefusal.countError()
	}
	return share, nil
}

// isExhausted reports whether a call of minLargeBytes would wait for limiter.
func isExhausted(limiter *bulk.Limiter) bool {
	share, isAcquired := limiter.TryAcquire(minLargeBytes)
	share.ReduceTo(0)
	return !isAcquired
}

// tryAcquireLargeShare is waitForLargeShare without the wait.
func (r *reservation) tryAcquireLargeShare(byteCount int64) (isAcquired bool) {
	r.largeShare.ReduceTo(0)
	r.largeShare, isAcquired = r.handler.budget.largeCalls.TryAcquire(byteCount)
	return isAcquired
}

// executeChargedRead adds the size of the reply to admitted. A read whose items were large before waits first. If a reply
// is a quarter larger than expected and has to wait, it is dropped to free its memory, and the read is repeated.
func (s *service) executeChargedRead(ctx context.Context, request *jubileev1.ReadRequest, header *tokenHeader, admitted *reservation) (*jubileev1.ReadResponse, error) {
	for expectedBytes, isRepeated := s.itemSizes.estimateReplyBytes(request), false; ; isRepeated = true {
		if expectedBytes >= minLargeBytes {
			if err := admitted.waitForLargeShare(ctx, expectedBytes); err != nil {
				return nil, err
			}
		}
		reply, err := s.executeRead(ctx, request, header)
		if err != nil {
			return nil, err
		}
		byteCount := int64(proto.Size(reply))
		if max(byteCount, expectedBytes) >= minLargeBytes {
			s.itemSizes.recordItems(request, reply)
		}
		if admitted.largeShare.IsEmpty() { // Also if the read was parked.
			expectedBytes = 0
		}
		if byteCount >= max(minLargeBytes, expectedBytes/4*5) && !isRepeated && !admitted.tryAcquireLargeShare(byteCount) {
			expectedBytes = byteCount
			continue
		}
		if err := admitted.setReservedBytes(admitted.reservedBytes + byteCount); err != nil {
			return nil, err
		}
		return reply, nil
	}
}

// itemSizeTable remembers the sizes of the whole items of large replies. It is safe for concurrent use.
// Each element has the high bits of a key's hash, and the size in its low sizeBitCount bits.
type itemSizeTable [16 << 10]atomic.Uint64

const (
	sizeBitCount = 25
	sizeMask     = 1<<sizeBitCount - 1
)

var keySeed = maphash.MakeSeed()

// findElement returns nil if selector reads only a part of its item. An index with its referenced items has an element of its own.
func (t *itemSizeTable) findElement(selector *jubileev1.KeySelector) (element *atomic.Uint64, tag uint64) {
	hash := maphash.String(keySeed, selector.GetKey())
	if prefix := selector.GetReferencedKeyPrefix(); prefix != "" {
		hash ^= maphash.Comparable(keySeed, struct {
			prefix                string
			fieldCount, pageLimit int
		}{prefix, len(selector.GetFields()), int(selector.GetFieldRange().GetLimit())})
	} else if len(selector.GetFields()) > 0 || selector.GetFieldRange() != nil {
		return nil, 0
	}
	return &t[hash%uint64(len(t))], hash &^ sizeMask
}

func (t *itemSizeTable) estimateReplyBytes(request *jubileev1.ReadRequest) (byteCount int64) {
	for _, selector := range request.GetKeys() {
		if element, tag := t.findElement(selector); element != nil {
			if sizeBytes := element.Load() ^ tag; sizeBytes <= sizeMask {
				byteCount += int64(sizeBytes)
			}
		}
	}
	return byteCount
}

func (t *itemSizeTable) recordItems(request *jubileev1.ReadRequest, reply *jubileev1.ReadResponse) {
	for index, selector := range request.GetKeys() {
		if element, tag := t.findElement(selector); element != nil {
			element.Store(tag | uint64(min(proto.Size(reply.GetItems()[index]), sizeMask)))
		}
	}
}
