package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	retransmissionTimeout = 500 * time.Millisecond
	retryDelay            = 25 * time.Millisecond
	// A request of bulk.MinBytes or more also waits for its transfer at 20 Mbit/s. Each timeout halves that rate, up to maxRateHalvings times.
	transferTimePerByte, maxRateHalvings = 400 * time.Nanosecond, 3
)

// ErrSnapshotLost means that a shard no longer has the states of the snapshot. Only a new one helps.
var ErrSnapshotLost = errors.New("the snapshot is no longer available")

var (
	errRequestRefused = errors.New("refused the request")
	errHistoryChanged = fmt.Errorf("%w, because an operator has accepted a loss of writes", ErrSnapshotLost)
	errGap            = errors.New("the backup has a gap")
	errFeedTrimmed    = fmt.Errorf("%w: the feed no longer has the changes", errGap)
	errRolledBack     = fmt.Errorf("%w: the cluster has returned to an older state", errGap)
	errFeedDeleted    = fmt.Errorf("%w: the feed of this backup was deleted or lost, or the cluster was created again; "+
		"the existing restore points stay valid, and a further backup needs a new directory", ErrInvalidInput)
)

// Cluster sends snapshot requests to the agents of one cluster. It is safe for concurrent use.
type Cluster struct {
	// HasLeaderRecords may be set before the first use if the shards store their past leaders, as the bundled store does (B10).
	HasLeaderRecords bool

	id         string
	shardCount int
	router     router.Router
	// pendingReplies maps the ID of each request in progress to its chan *message.Message.
	pendingReplies *sync.Map
	// historyIDs, unless it is nil, has the history ID that a reply of each shard must have.
	historyIDs []uint64
	// halfFinished is nil except in the view that visitAllShards passes on.
	halfFinished chan struct{}
}

// Connect returns the Cluster of the Router that connect creates, which needs the admin role except for Import.
func Connect(clusterID string, shardCount int, connect Connector) (*Cluster, error) {
	c := &Cluster{id: clusterID, shardCount: shardCount, pendingReplies: &sync.Map{}}
	var err error
	c.router, err = connect(c)
	return c, err
}

// Close releases the connections.
func (c *Cluster) Close() error { return c.router.Close() }

// ReceiveReplies implements router.Receiver.
func (c *Cluster) ReceiveReplies(replies []*message.Message) {
	for _, reply := range replies {
		if pending, isPending := c.pendingReplies.Load(reply.RequestId); isPending && reply.GetFailure().GetReason() != message.Failure_IN_PROGRESS {
			select {
			case pending.(chan *message.Message) <- reply:
			default: // The request is retransmitted if it needs this reply.
			}
		}
	}
}

// HandleConnectionLoss implements router.Receiver. The retransmission timeout is fast enough.
func (c *Cluster) HandleConnectionLoss([]int) {}

// callShard retransmits body until the agent of shard gives a result, for at most timeout.
func (c *Cluster) callShard(ctx context.Context, timeout time.Duration, shard int, body *message.SnapshotRequest) (*message.SnapshotReply, error) {
	reply, err := c.sendRequest(ctx, timeout, shard, &message.Message{Body: &message.Message_Snapshot{Snapshot: body}})
	return reply.GetSnapshotReply(), err
}

// requireHistories returns a view of c whose calls fail on a shard that no longer has its element of historyIDs (B3).
func (c *Cluster) requireHistories(historyIDs []uint64) *Cluster {
	view := *c
	view.historyIDs = historyIDs
	return &view
}

// sendRequest is callShard for a request about a snapshot or a feed.
func (c *Cluster) sendRequest(ctx context.Context, timeout time.Duration, shard int, request *message.Message) (*message.Message, error) {
	request.Shard, request.RequestId = uint32(shard), rand.Uint64()
	waiter := replyWaiter{cluster: c, request: request, replies: make(chan *message.Message, 2)}
	c.pendingReplies.Store(request.RequestId, waiter.replies)
	defer c.pendingReplies.Delete(request.RequestId)
	var failure *message.Failure
	transferTime, timeoutCount := estimateTransferTime(request), 0
	for deadline, isRetry := time.Now().Add(timeout), false; time.Now().Before(deadline); {
		delay := retransmissionTimeout + min(transferTime<<min(timeoutCount, maxRateHalvings), timeout/4, time.Until(deadline))
		if !c.router.Send(request, isRetry) {
			delay = retryDelay
		}
		reply, err := waiter.waitForReply(ctx, delay)
		if err != nil {
			return nil, err
		}
		if isRetry = reply == nil; isRetry {
			timeoutCount++
			continue
		}
		if reply.GetSnapshotReply() != nil || reply.GetFeedReply() != nil {
			if c.historyIDs != nil && reply.HistoryId != c.historyIDs[shard] {
				return nil, fmt.Errorf("%w on shard %d", errHistoryChanged, shard)
			}
			return reply, nil
		}
		failure = reply.GetFailure()
		switch failure.GetReason() {
		case message.Failure_SNAPSHOT_TOO_OLD:
			return nil, fmt.Errorf("%w on shard %d: %s", ErrSnapshotLost, shard, failure.Detail)
		case message.Failure_RESTORING:
			return nil, fmt.Errorf("%w: shard %d is closed until `jubilee restore` completes", ErrInvalidInput, shard)
		case message.Failure_BLOCKED:
			if request.GetSnapshot().GetLimit() > 0 && failure.Key == "" {
				return nil, errScanTimeout
			}
		case message.Failure_FEED_TRIMMED:
			return nil, fmt.Errorf("%w on shard %d: %s", errFeedTrimmed, shard, failure.Detail)
		case message.Failure_FEED_NOT_FOUND:
			return nil, fmt.Errorf("shard %d: %w", shard, errFeedDeleted)
		case message.Failure_PERMISSION_DENIED:
			return nil, fmt.Errorf("%w: %s", jubilee.ErrPermissionDenied, failure.Detail)
		case message.Failure_INVALID:
			return nil, fmt.Errorf("shard %d %w: %s", shard, errRequestRefused, failure.Detail)
		}
		if err := wait.ForDuration(ctx, retryDelay); err != nil {
			return nil, err
		}
	}
	return nil, c.explainTimeout(shard, timeout, failure)
}

func estimateTransferTime(request *message.Message) time.Duration {
	if sizeBytes := request.SizeVT(); sizeBytes >= bulk.MinBytes {
		return time.Duration(sizeBytes) * transferTimePerByte
	}
	return 0
}

func (c *Cluster) getUnmarkedRouter() router.Router {
	if marked, isMarked := c.router.(*markedRouter); isMarked {
		return marked.Router
	}
	return c.router
}

func (c *Cluster) explainTimeout(shard int, timeout time.Duration, lastFailure *message.Failure) error {
	err := fmt.Errorf("shard %d gave no result within %s", shard, timeout)
	if lastFailure.GetKey() != "" {
		return fmt.Errorf("%w: key %q waits for shard %d", err, lastFailure.Key, lastFailure.BlockingShard)
	}
	if client, isClient := c.getUnmarkedRouter().(*router.Client); isClient {
		return errors.Join(err, client.GetConnectionError(shard))
	}
	return err
}

// callAllShards is collectReplies followed by mergeReplies.
func (c *Cluster) callAllShards(ctx context.Context, timeout time.Duration, clockTs uint64, body *message.SnapshotRequest) (*message.SnapshotReply, error) {
	replies, err := c.collectReplies(ctx, timeout, clockTs, body)
	return mergeReplies(replies), err
}

// collectReplies sends body to every shard, whose clock moves up to clockTs. After an error, some replies are nil.
func (c *Cluster) collectReplies(ctx context.Context, timeout time.Duration, clockTs uint64, body *message.SnapshotRequest) ([]*message.Message, error) {
	replies := make([]*message.Message, c.shardCount)
	err := c.visitAllShards(ctx, func(ctx context.Context, round *Cluster, shard int) (err error) {
		replies[shard], err = round.sendRequest(ctx, timeout, shard, &message.Message{Clock: clockTs, Body: &message.Message_Snapshot{Snapshot: body}})
		return err
	})
	return replies, err
}

// mergeReplies returns the highest clock, cluster time and restore time of replies, all their pins, and the first catalog of feeds.
func mergeReplies(replies []*message.Message) *message.SnapshotReply {
	highest := &message.SnapshotReply{}
	for _, envelope := range replies {
		reply := envelope.GetSnapshotReply()
		highest.ClockTs, highest.ClusterTimeMs = max(highest.ClockTs, reply.GetClockTs()), max(highest.ClusterTimeMs, reply.GetClusterTimeMs())
		highest.FeedCatalog = cmp.Or(highest.FeedCatalog, reply.GetFeedCatalog())
		highest.RestoreTimeMs, highest.Pins = max(highest.RestoreTimeMs, reply.GetRestoreTimeMs()), append(highest.Pins, reply.GetPins()...)
	}
	return highest
}

// listShards returns the shards in [start, end).
func listShards(start, end int) (shards []int) {
	for shard := start; shard < end; shard++ {
		shards = append(shards, shard)
	}
	return shards
}

// visitShards calls visit for up to concurrency shards at a time, and stops at the first error.
func visitShards(ctx context.Context, shards []int, concurrency int, visit func(ctx context.Context, shard int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, shard := range shards {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return visit(ctx, shard)
		})
	}
	return group.Wait()
}
