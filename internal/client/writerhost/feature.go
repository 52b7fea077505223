package writerhost

import (
	"context"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/base/wait"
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
