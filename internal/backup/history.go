package backup

import (
	"context"
	"time"

	"jubilee.example/jubilee/internal/history"
	"jubilee.example/jubilee/internal/record"
)

// clusterTimeTolerance bounds the difference between the cluster's time and that of a history.
const clusterTimeTolerance = time.Second

// CheckHistory checks the backup as one read of every key in the history of files. It holds about
// 150 bytes per item in memory.
func (d *Directory) CheckHistory(ctx context.Context, files ...history.File) (*history.Report, error) {
	var reads []history.Read
	for shard := range d.ShardCount {
		err := d.VisitShard(ctx, shard, func(item *record.Item) error {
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
	return history.CheckCopy(ctx, reads, d.Time.Add(-clusterTimeTolerance), files...)
}
