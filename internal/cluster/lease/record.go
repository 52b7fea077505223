// Package lease selects, through an outside store, which agent node runs the agent of each shard.
// A lease only prevents wasted work: two agents on one shard are safe (O1 to O5).
//
// The lease record also names the cluster and the shard. Only CreateCluster and an administrator's request create it, so a store
// that is empty, reordered or used by another cluster is refused.
package lease

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/kv"
)

const (
	// storeKey is outside the key ranges of package record.
	storeKey      = "l"
	formatVersion = 2
	// maxConcurrentShards bounds the requests of CreateCluster and VerifyStore.
	maxConcurrentShards = 256
	// endedTermCount bounds the size of the record, which every batch of an agent reads.
	endedTermCount = 16
)

// ErrWrongStore means that a shard of the store does not hold that shard of this cluster.
var ErrWrongStore = errors.New("wrong store")

// ErrMissingShard accompanies ErrWrongStore if a shard has no lease record.
var ErrMissingShard = errors.New("missing from its server")

// leaseRecord is stored in big-endian order.
type leaseRecord struct {
	FormatVersion     uint8
	ClusterID         uuid.UUID
	Shard, ShardCount uint32
	// Holder is 0 if the lease is free. Incarnation distinguishes the processes of one node.
	Holder      topology.NodeID
	Incarnation uint64
	// Term counts the acquisitions.
	Term uint64
	leaseExtension
}

// leaseExtension holds the fields that format version 1 lacks.
type leaseExtension struct {
	// WriteCount counts the writes of the record.
	WriteCount uint64
	// WritePolls is the recent duration of the holder's writes, in polls. It delays the expiry.
	WritePolls uint8
	// IsHalted is the mark of a process that knows of errDiverged. Only CommitAcceptance clears it.
	IsHalted bool
	// HistoryID holds the acceptance number above acceptanceShift. Clients discard the positions of lower IDs.
	HistoryID uint64
	// RankWriteCounts is a version vector: the writes of one candidate cannot replace the lost ones of another.
	RankWriteCounts rankWriteCounts
	// EndedTerms[i] describes term Term-1-i. It is zero if that term ended in format version 1.
	EndedTerms [endedTermCount]endedTerm
}

// rankWriteCounts counts the acquisitions and renewals by Config.Rank.
type rankWriteCounts [3]uint64

// endedTerm holds the low 32 bits of the Incarnation of a term, and its last WriteCount.
type endedTerm struct {
	Incarnation uint32
	WriteCount  uint64
}

func (r leaseRecord) newSwap(expected kv.Version) kv.Operation {
	value, _ := binary.Append(nil, binary.BigEndian, r) // Every field has a fixed size.
	return kv.Operation{Kind: kv.CompareAndSwap, Key: storeKey, ExpectedVersion: expected, Value: value}
}

func newMissingShardError(shard int) error {
	return fmt.Errorf("%w: shard %d is %w: the order or number of the servers, or the prefix, differs from that at initialization, or data was lost", ErrWrongStore, shard, ErrMissingShard)
}

// decodeRecord parses what a Get of storeKey found, and checks that it belongs to shard of cluster.
func decodeRecord(cluster *topology.Config, shard int, result kv.Result) (decoded leaseRecord, err error) {
	if result.Version == 0 {
		return decoded, newMissingShardError(shard)
	}
	if len(result.Value) > 0 && result.Value[0] == 1 {
		result.Value = slices.Concat([]byte{formatVersion}, result.Value[1:], make([]byte, binary.Size(leaseExtension{})))
	}
	byteCount, err := binary.Decode(result.Value, binary.BigEndian, &decoded)
	switch {
	case err != nil || byteCount != len(result.Value) || decoded.FormatVersion < formatVersion || decoded.FormatVersion > finalizedFormatVersion:
		return decoded, fmt.Errorf("%w: the lease record of shard %d does not have format version 1 to %d", ErrWrongStore, shard, finalizedFormatVersion)
	case decoded.ClusterID.String() != cluster.ClusterID:
		return decoded, fmt.Errorf("%w: shard %d belongs to cluster %s, not to %s; use that cluster's files, recreate them with `jubilee init --cluster-id`, or use another prefix", ErrWrongStore, shard, decoded.ClusterID, cluster.ClusterID)
	case int(decoded.Shard) != shard || int(decoded.ShardCount) != cluster.ShardCount:
		return decoded, fmt.Errorf("%w: shard %d of %d was initialized as shard %d of %d", ErrWrongStore, shard, cluster.ShardCount, decoded.Shard, decoded.ShardCount)
	}
	return decoded, nil
}

// executeOperation waits for the result of one operation.
func executeOperation(ctx context.Context, store kv.Store, shard int, operation kv.Operation) (kv.Result, error) {
	results, err := wait.ForCallback(ctx, func(done func([]kv.Result, error)) {
		store.Submit(shard, kv.Batch{Operations: []kv.Operation{operation}}, done)
	})
	switch {
	case err == nil:
		return results[0], nil
	case errors.Is(err, ctx.Err()) && !errors.Is(err, kv.ErrUnavailable):
		return kv.Result{}, fmt.Errorf("%w: no reply from the store: %w", kv.ErrUnavailable, context.Cause(ctx))
	}
	return kv.Result{}, err
}

func readRecord(ctx context.Context, store kv.Store, cluster *topology.Config, shard int) (leaseRecord, kv.Version, error) {
	result, err := executeOperation(ctx, store, shard, kv.Operation{Kind: kv.Get, Key: storeKey})
	if err != nil {
		return leaseRecord{}, 0, err
	}
	decoded, err := decodeRecord(cluster, shard, result)
	return decoded, result.Version, err
}

func visitShards(shardCount int, visit func(shard int) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentShards)
	for shard := range shardCount {
		group.Go(func() error { return visit(shard) })
	}
	return group.Wait()
}

// VerifyStore returns an error if a shard that answers before ctx ends is not that of cluster, or if
// its server is unsafe. Other shards are verified when they answer.
func VerifyStore(ctx context.Context, store kv.Store, cluster *topology.Config) error {
	return visitShards(cluster.ShardCount, func(shard int) error {
		if _, _, err := readRecord(ctx, store, cluster, shard); errors.Is(err, ErrWrongStore) || errors.Is(err, kv.ErrInvalidRequest) || errors.Is(err, kv.ErrMisconfigured) {
			return err
		}
		return nil
	})
}
