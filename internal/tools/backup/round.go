package backup

import (
	"context"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/shardround"
)

// visitAllShards calls visit for all shards at once, and stops at the first error. visit must send only small requests, through round,
// which adds the early copies of package shardround.
func (c *Cluster) visitAllShards(ctx context.Context, visit func(ctx context.Context, round *Cluster, shard int) error) error {
	round := *c
	round.halfFinished = make(chan struct{})
	var finishedCount atomic.Int64
	return visitShards(ctx, listShards(0, c.shardCount), c.shardCount, func(ctx context.Context, shard int) error {
		err := visit(ctx, &round, shard)
		if shardround.ShouldStartCopies(int(finishedCount.Add(1)), c.shardCount) {
			close(round.halfFinished)
		}
		return err
	})
}

// replyWaiter waits for the replies to one request, and sends its copies within a round.
type replyWaiter struct {
	cluster *Cluster
	request *message.Message
	replies chan *message.Message
	// copyInterval is 0 until half of the shards have finished.
	copyInterval time.Duration
}

// waitForReply returns nil after timeout.
func (w *replyWaiter) waitForReply(ctx context.Context, timeout time.Duration) (*message.Message, error) {
	for expiry := time.After(timeout); ; {
		halfFinished, copyTimer := w.cluster.halfFinished, (<-chan time.Time)(nil)
		if w.copyInterval > 0 {
			halfFinished, copyTimer = nil, time.After(w.copyInterval)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-expiry:
			return nil, nil
		case reply := <-w.replies:
			return reply, nil
		case <-halfFinished:
			w.copyInterval = shardround.FirstCopyInterval
		case <-copyTimer:
			w.cluster.router.Send(w.request, false) // A copy is no sign that the node has failed.
			w.copyInterval = shardround.GetNextCopyInterval(w.copyInterval)
		}
	}
}
