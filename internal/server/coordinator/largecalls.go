package coordinator

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
)

// minLargeBytes is the size from which a request or a reply waits for other large ones. If all were admitted at once,
// the budget would refuse most of them after their transfer or their execution, and goodput would fall as callers are added.
const minLargeBytes = 512 << 10

// tryAcquireLargeBytes replaces the share of r in budget.largeBytes. If it fails, r has none.
func (r *reservation) tryAcquireLargeBytes(byteCount int64) bool {
	r.limitLargeBytes(0)
	if byteCount = min(byteCount, r.handler.budget.capacity/2); !r.handler.budget.largeBytes.TryAcquire(byteCount) {
		return false
	}
	r.largeBytes = byteCount
	return true
}

// waitForLargeBytes is tryAcquireLargeBytes with a wait of up to three quarters of the call's timeout.
func (r *reservation) waitForLargeBytes(ctx context.Context, byteCount int64) error {
	r.limitLargeBytes(0)
	timeout := r.handler.options.DefaultTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout/4*3)
	defer cancel()
	if byteCount = min(byteCount, r.handler.budget.capacity/2); r.handler.budget.largeBytes.Acquire(ctx, byteCount) != nil {
		return r.handler.byteRefusal.countError()
	}
	r.largeBytes = byteCount
	return nil
}

func (r *reservation) limitLargeBytes(maxBytes int64) {
	if r.largeBytes > maxBytes {
		r.handler.budget.largeBytes.Release(r.largeBytes - maxBytes)
		r.largeBytes = maxBytes
	}
}

// executeChargedRead adds the size of the reply to admitted. That size is known only afterwards, so a large reply that has
// to wait is dropped to free its memory, and the read is then repeated. Refusing a read has no effect.
func (s *service) executeChargedRead(ctx context.Context, request *jubileev1.ReadRequest, header *tokenHeader, admitted *reservation) (*jubileev1.ReadResponse, error) {
	reply, err := s.executeRead(ctx, request, header)
	byteCount := int64(proto.Size(reply))
	if byteCount >= minLargeBytes && !admitted.tryAcquireLargeBytes(byteCount) {
		if err = admitted.waitForLargeBytes(ctx, byteCount); err == nil {
			reply, err = s.executeRead(ctx, request, header)
			byteCount = int64(proto.Size(reply))
		}
	}
	if err == nil {
		err = admitted.setReservedBytes(admitted.reservedBytes + byteCount)
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}
