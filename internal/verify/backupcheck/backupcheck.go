// Package backupcheck compares a backup with a recorded history.
package backupcheck

import (
	"context"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/history"
)

// clusterTimeTolerance bounds the difference between the cluster's time and that of a history.
const clusterTimeTolerance = time.Second

// ShardVisitor calls visit with each item of one shard of a backup.
type ShardVisitor func(ctx context.Context, shard int, visit func(*record.Item) error) error

// CheckHistory checks the backup as one read of every key in the history of files. It holds about
// 150 bytes per item in memory.
func CheckHistory(ctx context.Context, visitShard ShardVisitor, shardCount int, backupTime time.Time, files ...history.File) (*history.Report, error) {
	var reads []history.Read
	for shard := range shardCount {
		err := visitShard(ctx, shard, func(item *record.Item) error {
			read := history.Read{Key: item.Key, Exists: true, Version: item.Version, Value: history.HashValue(item.Value)}
			for _, entry := range item.Entries {
				if entry.HasField {
					read.Digest.AddField(entry.Name, history.HashValue(entry.Field))
				}
				if entry.HasCounter {
					read.Digest.AddCounter(entry.Name, entry.Counter)
				}
			}
			reads = append(reads, read)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return history.CheckCopy(ctx, reads, backupTime.Add(-clusterTimeTolerance), files...)
}
