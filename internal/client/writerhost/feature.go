package writerhost

import (
	"context"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// WaitForFeature lets the Host learn whether feature is permitted. That takes a connection, which connect opens, and a
// node announces a finalization on an open one only within 250 ms.
func (h *Host) WaitForFeature(ctx context.Context, feature version.Feature, connect func() error) error {
	const pollInterval, maxPollCount = 50 * time.Millisecond, 40
	gate := h.GetVersionGate()
	if gate.PermitsFeature(feature) {
		return nil
	}
	err := connect()
	for count := 0; count < maxPollCount && err == nil && !gate.PermitsFeature(feature); count++ {
		err = wait.ForDuration(ctx, pollInterval)
	}
	return err
}

// RequireFeature fails if the cluster version does not permit feature. It may connect to shard to learn that.
func (h *Host) RequireFeature(ctx context.Context, feature version.Feature, shard int) error {
	err := h.WaitForFeature(ctx, feature, func() error {
		call := Call{stripe: h.chooseStripe()}
		return h.ExplainError(call.probeShard(ctx, shard, h.getElapsed()+h.options.DefaultTimeout))
	})
	if err != nil {
		return err
	}
	if err := h.GetVersionGate().CheckFeature(feature); err != nil {
		return fmt.Errorf("%w: %w", writer.ErrInvalidArgument, err)
	}
	return nil
}

// RequireReadFeatures is RequireFeature for the kinds of selection that an earlier release would misread.
func (h *Host) RequireReadFeatures(ctx context.Context, selections []*message.KeyRead) error {
	for _, selection := range selections {
		//mutation:U1.descendingPage false
		if selection.IsDescending {
			return h.RequireFeature(ctx, writer.DescendingPageFeature, record.GetKeyShard(selection.Key, h.cluster.ShardCount))
		}
	}
	return nil
}
