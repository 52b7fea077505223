package lease

import (
	"context"
	"fmt"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/kv"
)

// These format versions have the layout of formatVersion. Release 0.4.0 acquires no lease that has one of them.
const (
	fencedFormatVersion    = 3
	finalizedFormatVersion = 4
)

var statesByFormat = map[uint8]version.State{
	formatVersion: version.Unfinalized, fencedFormatVersion: version.Fenced, finalizedFormatVersion: version.Finalized,
}

func selectFormatVersion(state version.State) uint8 {
	switch {
	case state.ClusterVersion >= version.Current:
		return finalizedFormatVersion
	case state.MinNodeVersion >= version.Current:
		return fencedFormatVersion
	}
	return formatVersion
}

// CheckVersionStates returns an error until the holders of the leases of shards have stored at least state. g may be nil without shards.
func (g *GuardedStore) CheckVersionStates(ctx context.Context, shards []int, state version.State) error {
	return visitShards(len(shards), func(index int) error {
		current, _, err := readRecord(ctx, g.store, g.cluster, shards[index])
		if expected := selectFormatVersion(state); err == nil && current.FormatVersion < expected {
			return fmt.Errorf("the lease record of shard %d has format version %d, expected %d", shards[index], current.FormatVersion, expected)
		}
		return err
	})
}

// RequiresConversion reports whether a release before the previous one has last written the lease of shard.
func (g *GuardedStore) RequiresConversion(ctx context.Context, shard int) bool {
	result, _ := executeOperation(ctx, g.store, shard, kv.Operation{Kind: kv.Get, Key: storeKey})
	return len(result.Value) > 0 && result.Value[0] < formatVersion
}
