package etcd

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
)

const (
	sweepInterval = time.Minute
	// urgentSweepInterval applies while space is low, and after an error.
	urgentSweepInterval = 5 * time.Second
	// uncompactedRevisionLimit is the revision from which a cluster that was never compacted gets a warning.
	uncompactedRevisionLimit = 500_000
)

// swapInSteps executes a write of a value that exceeds etcd's request size, or a write that met a
// reservation. It stores the value in immutable fragments, and then swaps the head. An absent key is
// reserved first, so that the swap expects a revision that cannot recur.
func (c *cluster) swapInSteps(ctx context.Context, operation adapter.Operation) (kv.Result, error) {
	head := c.keys.getHeadKey(operation.Shard, operation.Key)
	isLarge := operation.Kind == kv.CompareAndSwap && len(operation.Value) > maxInlineBytes
	for {
		if err := c.verifyUsage(maxQuotaPercent, 0); isLarge && err != nil {
			return kv.Result{}, err
		}
		response, _, err := c.readRange(ctx, &etcdserverpb.RangeRequest{Key: head})
		if err != nil {
			return kv.Result{}, err
		}
		current := getFirstKey(response)
		revision := current.GetModRevision()
		version, write := kv.Version(revision), (*etcdserverpb.RequestOp)(nil)
		if isReserved(current.GetValue()) {
			version = 0
		}
		switch {
		case version != operation.ExpectedVersion:
			return kv.Result{Mismatch: true}, nil
		case !isLarge:
			write = newInlineWrite(head, operation)
		case current == nil:
			if _, err := c.sendRequest(ctx, newConditional(head, 0, newPut(head, []byte{formatReserved}))); err != nil {
				return kv.Result{}, err
			}
			continue
		default:
			group, err := c.writeFragments(ctx, head, revision, operation.Value)
			if err != nil {
				c.discardGroup(ctx, head, group)
				return kv.Result{}, err
			}
			write = newPut(head, encodeFragmented(group, len(operation.Value)))
		}
		swap, err := c.sendRequest(ctx, newConditional(head, revision, write))
		if err != nil {
			return kv.Result{}, err
		}
		_ = c.collectFragments(ctx, c.keys.getHeadFragmentPrefix(head), false) // The sweeper repeats it.
		if !swap.Responses[0].GetResponseTxn().Succeeded {
			continue // A reservation may have replaced another, so the key may still be absent.
		}
		if operation.Kind == kv.CompareAndDelete {
			return kv.Result{}, nil
		}
		return kv.Result{Version: kv.Version(swap.Header.Revision)}, nil
	}
}

func (c *cluster) writeFragments(ctx context.Context, head []byte, replacedRevision int64, value []byte) (group groupID, err error) {
	binary.BigEndian.PutUint64(group[:], uint64(replacedRevision))
	rand.Read(group[8:])
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(maxConcurrentRequests)
	for index, fragment := range slices.Collect(slices.Chunk(value, maxInlineBytes)) {
		writes.Go(func() error {
			if err := c.verifyUsage(maxQuotaPercent, 0); err != nil {
				return err
			}
			_, err := c.sendRequest(ctx, newPut(c.keys.getFragmentKey(head, group, index), fragment))
			return err
		})
	}
	return group, writes.Wait()
}

// discardGroup deletes a group that no swap names. The sweeper would keep it, and that of every retry, until the head changes.
func (c *cluster) discardGroup(ctx context.Context, head []byte, group groupID) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeInterval)
	defer cancel()
	_, _ = c.sendRequest(ctx, newDelete(c.keys.getGroupRange(head, group))) // Otherwise it stays until then.
}

// readFragments reads at the revision of the head, because a later write may have deleted them.
func (c *cluster) readFragments(ctx context.Context, head []byte, group groupID, sizeBytes int, revision int64) ([]byte, error) {
	start, end := c.keys.getGroupRange(head, group)
	response, _, err := c.readRange(ctx, &etcdserverpb.RangeRequest{Key: start, RangeEnd: end, Revision: revision})
	if err != nil {
		return nil, err
	}
	value := make([]byte, 0, min(sizeBytes, kv.MaxValueBytes))
	for _, fragment := range response.Kvs {
		value = append(value, fragment.Value...)
	}
	if len(value) != sizeBytes {
		return nil, fmt.Errorf("%s: the fragments of key %q have %d bytes, expected %d", c.name, head, len(value), sizeBytes)
	}
	return value, nil
}

// collectFragments deletes the unused groups under prefix. A group can be installed only by a swap
// that expects its replaced revision. So once its head has another revision and does not name it, no
// head ever will, whatever requests are delayed. cancelsReservations also deletes the reservations
// of those groups; a writer that is still alive starts again.
func (c *cluster) collectFragments(ctx context.Context, prefix []byte, cancelsReservations bool) error {
	for start, end := prefix, getPrefixEnd(prefix); ; {
		page, _, err := c.readRange(ctx, &etcdserverpb.RangeRequest{Key: start, RangeEnd: end, KeysOnly: true, Limit: maxPageEntries})
		if err != nil {
			return err
		}
		for _, fragment := range page.Kvs {
			if slices.Compare(fragment.Key, start) < 0 { // Its group has been visited.
				continue
			}
			head, group, isValid := c.keys.parseFragmentKey(fragment.Key)
			if !isValid {
				return fmt.Errorf("%s: key %q is not that of a fragment", c.name, fragment.Key)
			}
			if err := c.collectGroup(ctx, head, group, cancelsReservations); err != nil {
				return err
			}
			_, start = c.keys.getGroupRange(head, group)
		}
		if !page.More {
			return nil
		}
	}
}

func (c *cluster) collectGroup(ctx context.Context, head []byte, group groupID, cancelsReservation bool) error {
	response, _, err := c.readRange(ctx, &etcdserverpb.RangeRequest{Key: head})
	if err != nil {
		return err
	}
	current := getFirstKey(response)
	installedGroup, _, _ := decodeFragmented(current.GetValue())
	switch {
	case installedGroup == group:
	case current == nil: // The condition keeps the fragments of a head that an administrator has put back.
		_, err = c.sendRequest(ctx, newConditional(head, 0, newDelete(c.keys.getGroupRange(head, group))))
	case current.GetModRevision() != group.getReplacedRevision():
		_, err = c.sendRequest(ctx, newDelete(c.keys.getGroupRange(head, group)))
	case cancelsReservation && isReserved(current.GetValue()):
		_, err = c.sendRequest(ctx, newConditional(head, current.ModRevision, newDelete(head, nil)))
	}
	return err
}

// runSweeper collects the fragments of writers that crashed, and those that earlier releases left.
func (c *cluster) runSweeper(ctx context.Context) {
	var err error
	for sweptAt := time.Now(); wait.ForDuration(ctx, urgentSweepInterval) == nil; {
		isDue := time.Since(sweptAt) >= sweepInterval
		if !isDue && err == nil && c.verifyUsage(maxQuotaPercent, 0) == nil {
			continue
		}
		sweepContext, cancel := context.WithTimeout(ctx, 10*sweepInterval)
		if err = c.collectFragments(sweepContext, c.keys.getFragmentPrefix(), isDue || err == nil); isDue {
			sweptAt = time.Now()
			if err := errors.Join(err, c.checkCompaction(sweepContext)); err != nil && ctx.Err() == nil {
				c.logger.Warn("etcd maintenance failed", "error", err)
			}
		}
		cancel()
	}
}

// checkCompaction only reports: compaction also discards the history of other applications' keys.
func (c *cluster) checkCompaction(ctx context.Context) error {
	_, revision, err := c.readRange(ctx, &etcdserverpb.RangeRequest{Key: c.keys.getProbeKey(), Revision: 1})
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return nil
	}
	if err == nil && revision > uncompactedRevisionLimit {
		return fmt.Errorf("%s has reached revision %d with no compaction, and will exhaust its space quota; set --auto-compaction-retention=10s", c.name, revision)
	}
	return err
}
