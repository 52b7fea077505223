// Package feedadmin creates, lists and deletes change feeds for blocking callers.
package feedadmin

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/record"
)

// Settings describes a feed.
type Settings struct {
	Name, KeyPrefix string
	Retention       time.Duration
	MaxShardBytes   uint64
}

// Status is the state of a feed. Its fields are those of feed.Status.
type Status struct {
	Settings
	RetainedBytes uint64
	IsReadable    bool
}

// Client administers the feeds of one cluster. Each method needs every shard, and waits for it until ctx ends.
type Client struct{ Host *writerhost.Host }

// RouterFactory is NewAdminClient of router.Factory, or NewClient, which suffices for ListFeeds.
type RouterFactory func(*router.Factory, *topology.Config, router.Receiver, *slog.Logger) (*router.Client, error)

// Open connects to the cluster of config.
func Open(config *topology.Config, newRouter RouterFactory) (*Client, error) {
	routers := &router.Factory{}
	host, err := writerhost.New(writerhost.Cluster{
		ShardCount: config.ShardCount, VersionGate: routers.GetVersionGate(config),
		Connect: func(receiver router.Receiver) (router.Router, error) {
			return newRouter(routers, config, receiver, nil)
		},
	}, writerhost.Options{})
	return &Client{host}, err
}

// Close closes the connections.
func (c *Client) Close() error { return c.Host.Close() }

// CreateFeed creates the feed, unless it exists with those settings. It has every transaction that is submitted after the return.
func (c *Client) CreateFeed(ctx context.Context, settings Settings) error {
	definition := &record.Feed{
		Name: settings.Name, KeyPrefix: settings.KeyPrefix, MaxShardBytes: settings.MaxShardBytes,
		RetentionMs: uint64(max(settings.Retention.Milliseconds(), 0)),
	}
	err := feed.ValidateFeed(definition)
	if err == nil {
		err = c.Host.AdministerFeeds(ctx, func(admin feed.Admin, done func(error)) { admin.CreateFeed(definition, done) })
	}
	return wrapError("create", settings.Name, err)
}

// DeleteFeed removes the feed from every shard. It fails with feed.ErrNotFound if none had it.
func (c *Client) DeleteFeed(ctx context.Context, name string) error {
	return wrapError("delete", name, c.Host.AdministerFeeds(ctx, func(admin feed.Admin, done func(error)) { admin.DeleteFeed(name, done) }))
}

// ListFeeds returns every feed that any shard has, including partly created or deleted ones.
func (c *Client) ListFeeds(ctx context.Context) (feeds []Status, err error) {
	err = c.Host.AdministerFeeds(ctx, func(admin feed.Admin, done func(error)) {
		admin.ListFeeds(func(listed []feed.Status, err error) {
			for _, status := range listed {
				settings := Settings{status.Name, status.KeyPrefix, status.GetRetention(), status.MaxShardBytes}
				feeds = append(feeds, Status{settings, status.RetainedBytes, status.IsReadable})
			}
			done(err)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("list the feeds: %w", err)
	}
	return feeds, nil
}

func wrapError(verb, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s feed %.64q: %w", verb, name, err)
}
