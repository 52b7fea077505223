package backup

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/message"
)

// PurgeRecords returns once no record of the store has data that was deleted or overwritten before the call (S11).
func (c *Cluster) PurgeRecords(ctx context.Context, timeout time.Duration, logger *slog.Logger) error {
	highest, err := c.callAllShards(ctx, timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_PROBE})
	if err != nil {
		return fmt.Errorf("read the clocks of the shards: %w", err)
	}
	if len(highest.Pins) > 0 {
		logger.Warn("waiting for a backup or export that keeps old values; `jubilee release-snapshot` ends an abandoned one", "snapshot", highest.Pins[0].SnapshotTs)
	}
	// Agents of release 0.5.0 do not wait for the backup. Later ones count this time toward their own delay (F8).
	//mutation:F8.backupDelay false
	if highest.FeedCatalog.FindFeed(FeedName) != nil {
		logger.Info("waiting so that a continuous backup can copy the changes that the purge deletes", "delay", MaxPointAge)
		if err := wait.ForDuration(ctx, MaxPointAge); err != nil {
			return err
		}
	}
	if _, err = c.callAllShards(ctx, timeout, highest.ClockTs, &message.SnapshotRequest{Action: message.SnapshotRequest_PURGE, SnapshotTs: highest.ClockTs}); err != nil {
		return fmt.Errorf("wait until the agents have removed the old records: %w", err)
	}
	return nil
}
