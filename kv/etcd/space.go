package etcd

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// maxQuotaPercent leaves space for other applications: at its quota, etcd refuses all writes until an operator disarms the alarm.
	// The quota applies to the size of the file, whose free pages can add a quarter to the size in use.
	maxQuotaPercent = 70
	// maxUpdateQuotaPercent applies to the replacement of a value by one of at most maxUpdateBytes.
	// Agents need that to keep their leases, and so to delete their garbage.
	maxUpdateQuotaPercent = 75
	maxUpdateBytes        = 4 << 10
)

// errLowSpace does not match kv.ErrMisconfigured, because the next compaction can end it.
var errLowSpace = errors.New("low on space")

// verifyUsage returns errLowSpace if a member uses more than maxPercent of its quota.
func (c *cluster) verifyUsage(maxPercent int64) error {
	for _, m := range c.members {
		if state := m.getState(); state.quotaBytes > 0 && state.usedBytes > state.quotaBytes/100*maxPercent {
			return fmt.Errorf("%s, member %s: %w: %d bytes are in use, more than %d%% of the quota of %d; compact the history (--auto-compaction-retention=10s) or raise --quota-backend-bytes",
				c.name, m.config.Endpoints[0], errLowSpace, state.usedBytes, maxPercent, state.quotaBytes)
		}
	}
	return nil
}

// verifySpace refuses no read and no deletion.
func (c *cluster) verifySpace(operations ...*etcdserverpb.RequestOp) error {
	for _, operation := range operations {
		put, maxPercent := operation.GetRequestPut(), int64(maxQuotaPercent)
		if conditional := operation.GetRequestTxn(); conditional != nil {
			if put = conditional.Success[0].GetRequestPut(); conditional.Compare[0].GetModRevision() != 0 && len(put.GetValue()) <= maxUpdateBytes {
				maxPercent = maxUpdateQuotaPercent
			}
		}
		if put == nil {
			continue
		}
		if err := c.verifyUsage(maxPercent); err != nil {
			return err
		}
	}
	return nil
}

// GetWriteRefusal implements kv.SpaceReporter.
func (s *Store) GetWriteRefusal(shard int) error {
	return s.clusters[shard%len(s.clusters)].verifyUsage(maxQuotaPercent)
}
