package etcd

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"jubilee.example/jubilee/kv"
)

const (
	// maxQuotaPercent leaves space for other applications: at its quota, etcd refuses all writes until an operator disarms the alarm.
	// The quota applies to the size of the file, whose free pages can add a quarter to the size in use.
	maxQuotaPercent = 70
	// maxUpdateQuotaPercent applies to the replacement of a value by one of at most maxUpdateBytes, which can resolve its versions.
	maxUpdateQuotaPercent = 75
	maxUpdateBytes        = 4 << 10
	// maxControlQuotaPercent applies to the lease and the shard record, whose keys have one byte, and to kv.ControlKeyPrefix. Agents need them to delete
	// their garbage, also after a burst of writes has exceeded the other limits between two probes.
	maxControlQuotaPercent = 90
	// minWriterCount is the lower bound of Cluster.WriterCount.
	minWriterCount = 3
	// headroomWindow includes two compactions of the recommended retention.
	headroomWindow = 30 * time.Second
	// minHeadroomPercent of the quota is too little space to be worth the deletion of unread changes.
	minHeadroomPercent = 1
)

type usageSample struct {
	usedBytes int64
	usageAt   time.Time
}

// addUsageSample adds the current usage to a copy of lowUsages, which earlier states share.
func (s *memberState) addUsageSample() {
	isObsolete := func(sample usageSample) bool {
		return sample.usedBytes >= s.usedBytes || s.usageAt.Sub(sample.usageAt) > headroomWindow
	}
	s.lowUsages = append(slices.DeleteFunc(slices.Clone(s.lowUsages), isObsolete), usageSample{s.usedBytes, s.usageAt})
}

// errLowSpace does not match kv.ErrMisconfigured, because the next compaction can end it.
var errLowSpace = errors.New("low on space")

// verifyUsage returns errLowSpace if a member uses more than maxPercent of its quota. The bytes that
// this node has written since the member's last probe count writeWeight times.
func (c *cluster) verifyUsage(maxPercent, writeWeight int64) error {
	for _, m := range c.members {
		state := m.getState()
		//mutation:etcd.ignoreStaleUsage false
		if c.isUsageSuperseded(state) { // A member that stays down must not stop the writes.
			continue
		}
		if usedBytes := state.usedBytes + writeWeight*(c.writtenBytes.Load()-state.writtenBytes); state.quotaBytes > 0 && usedBytes > state.quotaBytes/100*maxPercent {
			return fmt.Errorf("%s, member %s: %w: about %d bytes are in use, more than %d%% of the quota of %d; compact the history (--auto-compaction-retention=10s) or raise --quota-backend-bytes",
				c.name, m.config.Endpoints[0], errLowSpace, usedBytes, maxPercent, state.quotaBytes)
		}
	}
	return nil
}

func (c *cluster) isUsageSuperseded(state *memberState) bool {
	return state.isUsageStale && slices.ContainsFunc(c.members, func(m *member) bool { return m.getState().usageAt.After(state.usageAt) })
}

// verifySpace refuses no read and no deletion.
func (c *cluster) verifySpace(operation kv.Operation) error {
	switch {
	case operation.Kind != kv.CompareAndSwap:
		return nil
	case operation.ExpectedVersion != 0 && len(operation.Key) == 1, strings.HasPrefix(operation.Key, kv.ControlKeyPrefix):
		return c.verifyUsage(maxControlQuotaPercent, 0)
	case operation.ExpectedVersion != 0 && len(operation.Value) <= maxUpdateBytes:
		return c.verifyUsage(maxUpdateQuotaPercent, 0)
	}
	return c.verifyShare()
}

// verifyShare assumes that each agent node writes as much as this one between two probes.
func (c *cluster) verifyShare() error {
	return c.verifyUsage(maxQuotaPercent, int64(max(c.writerCount, minWriterCount)))
}

// Submit implements kv.Store. It refuses a batch before that shares a call with others, which would fail with it.
func (s *Store) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	if c := s.clusters[max(shard, 0)%len(s.clusters)]; c.verifyShare() != nil {
		for _, operation := range batch.Operations {
			if err := c.verifySpace(operation); err != nil {
				done(nil, fmt.Errorf("%w: %w: %w", kv.ErrUnavailable, kv.ErrNoSpace, err))
				return
			}
		}
	}
	s.Store.Submit(shard, batch, done)
}

// GetWriteRefusal implements kv.SpaceReporter.
func (s *Store) GetWriteRefusal(shard int) error {
	return s.clusters[shard%len(s.clusters)].verifyUsage(maxQuotaPercent, 0)
}

// GetHeadroomBytes implements kv.HeadroomReporter. It returns 0 if no member reports its quota.
func (s *Store) GetHeadroomBytes(shard int) int64 {
	c := s.clusters[shard%len(s.clusters)]
	var headrooms []int64
	for _, m := range c.members {
		if state := m.getState(); state.quotaBytes > 0 && !c.isUsageSuperseded(state) {
			percentBytes := state.quotaBytes / 100
			headrooms = append(headrooms, max(percentBytes*maxQuotaPercent-state.lowUsages[0].usedBytes, percentBytes*minHeadroomPercent))
		}
	}
	if len(headrooms) == 0 {
		return 0
	}
	return slices.Min(headrooms) / int64(c.shardCount)
}
