package coordinator

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

const (
	contactPollInterval = time.Second
	// isolationPollCount outlasts an election. Counting polls, not time, keeps a pause of this process from being an isolation.
	isolationPollCount = 4
	// isolatedConnectionAge replaces Options.MaxConnectionAge, so that callers return to their load balancer.
	isolatedConnectionAge = time.Second
)

// isolationDetector detects that no node of the cluster answers this coordinator. It is safe for concurrent use.
type isolationDetector struct{ silentPollCount atomic.Int64 }

func (d *isolationDetector) isIsolated() bool { return d.silentPollCount.Load() >= isolationPollCount }

// watchContact calls pollContact until ctx ends.
func (d *isolationDetector) watchContact(ctx context.Context, pollContact func() bool, logger *slog.Logger) {
	for wait.ForDuration(ctx, contactPollInterval) == nil {
		wasIsolated, hasContact := d.isIsolated(), pollContact()
		if hasContact {
			d.silentPollCount.Store(0)
		} else {
			d.silentPollCount.Add(1)
		}
		if wasIsolated && hasContact {
			logger.Info("coordinator reaches the cluster again")
		} else if !wasIsolated && d.isIsolated() {
			logger.Warn("coordinator is not ready, because no node answers it", "timeout", isolationPollCount*contactPollInterval)
		}
	}
}
