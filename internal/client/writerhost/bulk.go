package writerhost

import "context"

// Commits of at least minBulkBytes run up to maxBulkBytes at a time, and further ones wait in arrival order.
// More would only fill the send queues in front of small requests.
const (
	minBulkBytes = 64 << 10
	maxBulkBytes = 32 << 20
)

func (c *Call) acquireBulkBytes(ctx context.Context, byteCount int64) error {
	h := c.stripe.host
	waitContext, cancel := context.WithTimeout(ctx, getQueueTimeout(c.deadline-c.readyAt))
	defer cancel()
	if h.bulkBytes.Acquire(waitContext, byteCount) != nil {
		return getWaitError(ctx)
	}
	return nil
}
