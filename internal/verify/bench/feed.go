package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/feedadmin"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/feed"
)

const feedProbeInterval = 10 * time.Millisecond

// FeedResult describes the consumers of a run with a change feed, from its warmup to the end of its load.
type FeedResult struct {
	ConsumerCount int `json:"consumers"`
	// TransactionCount counts a transaction once per consumer that got a part of it.
	TransactionCount int64 `json:"transactions"`
	// The lag is the time from the acknowledgment of a probe commit to the delivery of its whole atomic unit.
	ProbeCount int     `json:"probes"`
	LagP50Ms   float64 `json:"lag_p50_ms"`
	LagP99Ms   float64 `json:"lag_p99_ms"`
	LagMaxMs   float64 `json:"lag_max_ms"`
}

// feedMeter follows a feed of all keys of the run.
type feedMeter struct {
	*runner
	client           *jubilee.Client
	name, probeKey   string
	transactionCount atomic.Int64

	mutex sync.Mutex
	// acknowledgedAt and deliveredAt are indexed by the ID of a probe commit.
	acknowledgedAt, deliveredAt map[jubilee.TransactionID]time.Time
}

// measureFeed runs load while the consumers follow a feed, which it then deletes.
func (r *runner) measureFeed(ctx context.Context, load func() error) (result *FeedResult, err error) {
	if r.options.FeedConsumerCount == 0 {
		return nil, load()
	}
	administrator, err := feedadmin.Open(r.cluster.config, (*router.Factory).NewAdminClient)
	if err != nil {
		return nil, err
	}
	defer administrator.Close()
	m := &feedMeter{
		runner: r, name: fmt.Sprint("bench-", r.random.Uint32()), probeKey: r.options.Workload.KeyPrefix + "feed-probe/",
		acknowledgedAt: map[jubilee.TransactionID]time.Time{}, deliveredAt: map[jubilee.TransactionID]time.Time{},
	}
	if m.client, err = jubilee.Open(r.cluster.configPath, jubilee.Options{}); err != nil {
		return nil, err
	}
	defer m.client.Close()
	settings := feedadmin.Settings{
		Name: m.name, KeyPrefix: r.options.Workload.KeyPrefix, Retention: feed.DefaultRetention, MaxShardBytes: feed.DefaultMaxShardBytes,
	}
	if err := m.runWithTimeout(ctx, func(ctx context.Context) error { return administrator.CreateFeed(ctx, settings) }); err != nil {
		return nil, err
	}
	err = m.runConsumers(ctx, load)
	deleteFeed := func(ctx context.Context) error { return administrator.DeleteFeed(ctx, m.name) }
	return m.summarizeLags(), errors.Join(err, m.runWithTimeout(context.WithoutCancel(ctx), deleteFeed))
}

func (m *feedMeter) runWithTimeout(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, m.options.RecoveryTimeout)
	defer cancel()
	return step(ctx)
}

func (m *feedMeter) runConsumers(ctx context.Context, load func() error) error {
	var consumers, probes sync.WaitGroup
	defer consumers.Wait()
	ctx, stopConsumers := context.WithCancel(ctx)
	defer stopConsumers()
	for index := range m.options.FeedConsumerCount {
		consumers.Go(func() { m.followPartition(ctx, index) })
	}
	probeContext, stopProbes := context.WithCancel(ctx)
	probes.Go(func() {
		for count := 0; wait.ForDuration(probeContext, feedProbeInterval) == nil; count++ {
			probes.Go(func() { m.commitProbe(ctx, m.probeKey+strconv.Itoa(count%1000)) })
		}
	})
	err := load()
	stopProbes()
	probes.Wait()
	if err != nil {
		return err
	}
	return m.runWithTimeout(ctx, func(ctx context.Context) error {
		for m.countMissingProbes() > 0 {
			if err := wait.ForDuration(ctx, feedProbeInterval); err != nil {
				return fmt.Errorf("the feed lacks %d acknowledged commits: %w", m.countMissingProbes(), context.Cause(ctx))
			}
		}
		return nil
	})
}

// commitProbe deletes an absent key, so that the run leaves no probe.
func (m *feedMeter) commitProbe(ctx context.Context, key string) {
	if committed, err := m.client.NewSession().Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.DeleteKey(key)}}); err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.acknowledgedAt[committed.ID] = time.Now()
	}
}

func (m *feedMeter) followPartition(ctx context.Context, index int) {
	var previous jubilee.Version
	var probeIDs []jubilee.TransactionID
	request := jubilee.ScanChangesRequest{Feed: m.name, Follow: true, PartitionIndex: index, PartitionCount: m.options.FeedConsumerCount}
	for batch, err := range m.client.ScanChanges(ctx, request) {
		if err != nil && ctx.Err() == nil && !errors.Is(err, jubilee.ErrFeedDelayed) {
			m.abort(err)
		}
		m.transactionCount.Add(int64(len(batch.Transactions)))
		for _, transaction := range batch.Transactions {
			if transaction.Version <= previous {
				m.violations.add(fmt.Errorf("the feed has transaction %s at %s after one at %s", transaction.ID, transaction.Version, previous))
			}
			if previous = transaction.Version; strings.HasPrefix(transaction.Changes[0].Key, m.probeKey) {
				probeIDs = append(probeIDs, transaction.ID)
			}
		}
		if err == nil && !batch.IsPartial {
			m.mutex.Lock()
			for _, id := range probeIDs {
				m.deliveredAt[id] = time.Now()
			}
			m.mutex.Unlock()
			probeIDs = nil
		}
	}
}

func (m *feedMeter) countMissingProbes() (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id := range m.acknowledgedAt {
		if m.deliveredAt[id].IsZero() {
			count++
		}
	}
	return count
}

// summarizeLags runs after the consumers have stopped.
func (m *feedMeter) summarizeLags() *FeedResult {
	result := &FeedResult{ConsumerCount: m.options.FeedConsumerCount, TransactionCount: m.transactionCount.Load(), ProbeCount: len(m.acknowledgedAt)}
	var lagsMs []float64
	for id, acknowledgedAt := range m.acknowledgedAt {
		lagsMs = append(lagsMs, max(m.deliveredAt[id].Sub(acknowledgedAt).Seconds()*1000, 0))
	}
	if slices.Sort(lagsMs); len(lagsMs) > 0 {
		result.LagP50Ms, result.LagP99Ms, result.LagMaxMs = lagsMs[len(lagsMs)/2], lagsMs[len(lagsMs)*99/100], slices.Max(lagsMs)
	}
	return result
}
