package backup

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/message"
)

// maxEstimateError is how far a time may differ from the reference, since a horizon that is ahead refuses IDs meanwhile.
const maxEstimateError = 10 * time.Minute

// ExpireOutcomes expires every transaction ID from before the call, and then opens the shards that an accepted loss of
// writes has closed (S14). A shard that fails does not stop the others.
// Without trustsLocalClock, it fails unless a node has had a cluster time since its host's boot.
func (c *Cluster) ExpireOutcomes(ctx context.Context, timeout time.Duration, trustsLocalClock bool, logger *slog.Logger) error {
	const action, maxSilentDelay = message.SnapshotRequest_EXPIRE_OUTCOMES, 2 * time.Second
	errs, states := make([]error, c.shardCount), make([]*message.SnapshotReply, c.shardCount)
	visitRemainingShards := func(visit func(shard int) error) {
		var group sync.WaitGroup
		for shard := range c.shardCount {
			if errs[shard] == nil {
				group.Go(func() { errs[shard] = visit(shard) })
			}
		}
		group.Wait()
	}
	// The times are read first, so that a late duplicate of a request expires no further ID.
	visitRemainingShards(func(shard int) (err error) {
		states[shard], err = c.callShard(ctx, timeout, shard, &message.SnapshotRequest{Action: action})
		return err
	})
	localTimeMs := time.Now().UnixMilli()
	if err := checkLocalClock(states, localTimeMs, trustsLocalClock); err != nil {
		return err
	}
	plan := planExpiry(states, errs, localTimeMs)
	if plan.delay > maxSilentDelay {
		logger.Warn("waiting until the cluster time, or without it every clock, has passed the earlier transaction IDs", "delay", plan.delay)
	}
	// A shard whose estimate is ahead would otherwise store a horizon that expires the new IDs of other clocks.
	if err := wait.ForDuration(ctx, plan.skew); err != nil {
		return err
	}
	visitRemainingShards(func(shard int) error {
		_, err := c.callShard(ctx, plan.delay+timeout, shard, &message.SnapshotRequest{Action: action, IdHorizonMs: plan.horizonMs, SnapshotTs: states[shard].ClockTs})
		return err
	})
	visitRemainingShards(func(shard int) (err error) {
		if lossID := states[shard].LossId; lossID != 0 {
			_, err = c.callShard(ctx, timeout, shard, &message.SnapshotRequest{Action: message.SnapshotRequest_OPEN_AFTER_LOSS, LossId: lossID})
		}
		return err
	})
	failedShards := slices.DeleteFunc(listShards(0, c.shardCount), func(shard int) bool { return errs[shard] == nil })
	if len(failedShards) > 0 {
		return fmt.Errorf("%d of %d shards have not confirmed it, first shard %d: %w", len(failedShards), c.shardCount, failedShards[0], errs[failedShards[0]])
	}
	return nil
}

// checkLocalClock fails if no shard has a cluster time, and no lossHorizon is known to cover the lost IDs.
// An extrapolated time covers them. Otherwise only the operator can verify localTimeMs: a shard record gives only a lower bound.
func checkLocalClock(states []*message.SnapshotReply, localTimeMs int64, trustsLocalClock bool) error {
	var minTimeMs, extrapolatedTimeMs, estimatedTimeMs int64
	for _, state := range states {
		if state.GetClusterTimeMs() != 0 {
			return nil
		}
		minTimeMs, estimatedTimeMs = max(minTimeMs, state.GetMinTimeMs()), max(estimatedTimeMs, state.GetEstimatedTimeMs())
		extrapolatedTimeMs = max(extrapolatedTimeMs, state.GetExtrapolatedTimeMs())
	}
	maxClockLag, localTime := 2*time.Second, time.UnixMilli(localTimeMs)
	if extrapolatedTimeMs != 0 {
		minTimeMs, maxClockLag = extrapolatedTimeMs, maxEstimateError
	}
	//mutation:S14.slowClock false
	if lag := time.UnixMilli(minTimeMs).Sub(localTime); lag > maxClockLag {
		return fmt.Errorf("the nodes have no cluster time, and this host's clock is at least %s behind their last one: "+
			"correct this clock, use another host, or start enough nodes for a cluster time", lag.Truncate(time.Second))
	}
	//mutation:S14.unverifiedClock false
	if estimatedTimeMs != 0 && extrapolatedTimeMs == 0 && !trustsLocalClock {
		return fmt.Errorf("the nodes have had no cluster time since their hosts started, and a slow clock would let a lost ID commit again: "+
			"start enough nodes for a cluster time, or check that the time is now %s and add --trust-local-clock", localTime.Format(time.RFC3339))
	}
	return nil
}

// expiryPlan has the lossHorizon of all shards, and the time until the slowest clock reaches it.
type expiryPlan struct {
	horizonMs int64
	delay     time.Duration
	// skew is the greatest difference between the clocks, or 0 if every shard has a cluster time.
	skew time.Duration
}

// planExpiry lets localTimeMs replace the cluster time if no shard has one, and then also covers each extrapolated time. A shard whose estimate is
// more than maxEstimateError from that time gets an element of errs, since its horizon could refuse IDs for long.
func planExpiry(states []*message.SnapshotReply, errs []error, localTimeMs int64) (plan expiryPlan) {
	var referenceMs int64
	for _, state := range states {
		referenceMs = max(referenceMs, state.GetClusterTimeMs())
	}
	if referenceMs == 0 {
		referenceMs, plan.horizonMs = localTimeMs, localTimeMs
		for _, state := range states {
			//mutation:S14.extrapolatedTime replace state.GetExtrapolatedTimeMs() => 0*state.GetExtrapolatedTimeMs()
			plan.horizonMs = max(plan.horizonMs, state.GetExtrapolatedTimeMs())
		}
	}
	minTimeMs, maxTimeMs := referenceMs, max(referenceMs, plan.horizonMs)
	for shard, state := range states {
		if errs[shard] != nil {
			continue
		}
		if state.EstimatedTimeMs != 0 {
			if offset := time.UnixMilli(state.EstimatedTimeMs).Sub(time.UnixMilli(referenceMs)); offset.Abs() > maxEstimateError {
				errs[shard] = fmt.Errorf("its node has no cluster time, and its clock differs by %s from that of other nodes or this host: "+
					"correct the clocks, or start more nodes", offset.Round(time.Second))
				continue
			}
			minTimeMs, maxTimeMs = min(minTimeMs, state.EstimatedTimeMs), max(maxTimeMs, state.EstimatedTimeMs)
		}
		plan.horizonMs = max(plan.horizonMs, state.UsedIdBoundMs)
	}
	plan.delay, plan.skew = time.Duration(max(plan.horizonMs-minTimeMs, 0))*time.Millisecond, time.Duration(maxTimeMs-minTimeMs)*time.Millisecond
	return plan
}
