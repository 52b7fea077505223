package jubileetest

import (
	"cmp"
	"context"
	"time"

	"jubilee.example/jubilee/internal/client/feedadmin"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/feed"
)

// FeedOptions has the flags of `jubilee feed create`. The zero value selects the defaults.
type FeedOptions struct {
	KeyPrefix string
	// Retention defaults to 24 hours, and MaxShardBytes to 1 GiB. A shard applies them every 5 s.
	Retention     time.Duration
	MaxShardBytes uint64
}

func (c *Cluster) getFeedAdmin() *feedadmin.Client {
	return &feedadmin.Client{Host: (*writerhost.Handle)(c.Client).GetHost()}
}

// CreateFeed creates a change feed for [jubilee.Client.ScanChanges]. It waits until all shards are reachable.
func (c *Cluster) CreateFeed(ctx context.Context, name string, options FeedOptions) error {
	return c.getFeedAdmin().CreateFeed(ctx, feedadmin.Settings{
		Name: name, KeyPrefix: options.KeyPrefix,
		Retention: cmp.Or(options.Retention, feed.DefaultRetention), MaxShardBytes: cmp.Or(options.MaxShardBytes, feed.DefaultMaxShardBytes),
	})
}

// DeleteFeed deletes a change feed. The cursors of that feed are expired in a later one with its name.
func (c *Cluster) DeleteFeed(ctx context.Context, name string) error {
	return c.getFeedAdmin().DeleteFeed(ctx, name)
}
