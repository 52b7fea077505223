package writerhost

import (
	"context"
	"fmt"
)

// Commits of at least minBulkBytes run up to maxBulkBytes at a time, and further ones wait in arrival order.
// More would only fill the send queues in front of small requests.
const (
	minBulkBytes = 64 << 10
	maxBulkBytes = 32 << 20
)

func (c *Call) acquireBulkBytes(ctx context.Context, byteCount int64) error {
	h := c.stripe.host
	waitContext, cancel := context.WithTimeout(ctx, (c.deadline-c.readyAt)/4*3)
	defer cancel()
	switch err := h.bulkBytes.Acquire(waitContext, byteCount); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("wait for admission: %w", ctx.Err())
	}
	return errQueueTimeout
}
