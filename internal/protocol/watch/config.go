// Package watch implements rules W1 to W7 of docs/internals/protocol/watches.md as deterministic state machines.
// A Table is the side of one shard agent, a Subscription that of one client at one shard, and a Watcher
// tells one watch when to repeat its read.
package watch

import (
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/message"
)

// Feature gates WatchRequest, which the agents of earlier versions ignore.
var Feature = version.Feature{Name: "a watch", Version: 5}

const (
	// maxBatchLength bounds the registration IDs in one message.
	maxBatchLength = 4096
	// registrationBytes and nameBytes estimate an agent's memory for a registration and for each of its names.
	registrationBytes, nameBytes = 512, 192
)

// TableConfig holds the parameters of a Table. They affect only progress.
type TableConfig struct {
	// Lease is how long a subscription lasts without a request.
	Lease time.Duration
	// RetryInterval precedes the first repetition of an unacknowledged batch.
	RetryInterval time.Duration
	// InvalidationInterval is the mean time between two invalidations of a small key, after a burst of
	// BurstDuration/InvalidationInterval (W6).
	InvalidationInterval, BurstDuration time.Duration
	// DelayReportInterval is the time after which a subscriber learns, or learns again, that an invalidation is delayed (W6).
	DelayReportInterval time.Duration
	// MaxBytes bounds the estimated memory of the registrations.
	MaxBytes int
}

// NewTableConfig returns the default configuration.
func NewTableConfig() TableConfig {
	return TableConfig{
		Lease: 30 * time.Second, RetryInterval: 50 * time.Millisecond,
		InvalidationInterval: time.Millisecond, BurstDuration: 2 * time.Second, DelayReportInterval: 3 * time.Second, MaxBytes: 64 << 20,
	}
}

// SubscriptionConfig holds a client's parameters. They affect only progress.
type SubscriptionConfig struct {
	// The time between two renewals is RenewalSpacing times the client's subscriptions, within these bounds.
	MinRenewalInterval, MaxRenewalInterval, RenewalSpacing time.Duration
	// RequestTimeout is how long a request may stay unanswered before the subscription is opened again.
	RequestTimeout time.Duration
}

// NewSubscriptionConfig returns the default configuration. W7 needs MaxRenewalInterval plus RequestTimeout below 10 s.
func NewSubscriptionConfig() SubscriptionConfig {
	return SubscriptionConfig{
		MinRenewalInterval: time.Second, MaxRenewalInterval: 4 * time.Second, RenewalSpacing: 2 * time.Millisecond,
		RequestTimeout: 5 * time.Second,
	}
}

// GetRenewalInterval returns the time between two requests of an idle subscription.
func (c *SubscriptionConfig) GetRenewalInterval(subscriptionCount int) time.Duration {
	return min(max(time.Duration(subscriptionCount)*c.RenewalSpacing, c.MinRenewalInterval), c.MaxRenewalInterval)
}

func estimateBytes(selection *message.KeyRead) int {
	return registrationBytes + nameBytes*len(selection.GetNames()) + selection.SizeVT()
}
