package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func TestSmallFollowerHoldsTheRecentWritesOfItsLeader(t *testing.T) {
	const shareBytes, keyCount, valueBytes = 256 << 10, 5000, 300
	limits := TableLimits{ShareBytes: shareBytes, CapacityBytes: shareBytes * 3 / 8, FollowerCapacityBytes: shareBytes * 3 / 8}
	leader, follower := openTestShard(t, shareBytes), openTestShard(t, shareBytes)
	follower.engine.mergePermit <- struct{}{} // A merge would flush too.
	follower.SetLimits(limits, 0)
	limits.CapacityBytes = 4 * shareBytes
	leader.SetLimits(limits, 0)
	random, deltaCount, missCount := rand.New(rand.NewPCG(1, 2)), 0, 0
	versions := map[string]kv.Version{}
	for version := kv.Version(1); version <= 20_000; version++ {
		key := fmt.Sprint("k", random.IntN(keyCount))
		if set := newLookupSet(key); leader.FindCached(set) && set.Lookups[0].IsRecentWrite {
			if deltaCount++; !follower.FindCached(newLookupSet(key)) {
				missCount++
			}
		}
		versions[key] = version
		for _, shard := range []*Shard{leader, follower} {
			shard.Apply([]Record{NewRecord(key, version, valueBytes)[:keyLengthBytes+len(key)+versionBytes+valueBytes]}, []byte("state"))
			if shouldFlush, _ := shard.GetPressure(); shouldFlush {
				require.NoError(t, shard.Flush())
			}
		}
		require.LessOrEqual(t, follower.GetTableBytes(), shareBytes*4/5)
	}
	require.Greater(t, deltaCount, 100)
	require.Less(t, missCount, deltaCount/4)
	require.InEpsilon(t, 4*shareBytes, leader.GetTableBytes(), 0.01)
	for key, expected := range versions {
		set := newLookupSet(key)
		require.NoError(t, follower.Load(set))
		require.Equal(t, expected, set.Lookups[0].Record.GetVersion())
	}
}

func TestSetLimitsEvictsInSteps(t *testing.T) {
	const shareBytes, stepBytes = 1 << 20, 10 << 10
	shard := openTestShard(t, shareBytes)
	for index := range 1000 {
		shard.Apply([]Record{append(NewRecord(fmt.Sprint(index), 1, 200), make([]byte, 200)...)}, []byte("state"))
	}
	require.NoError(t, shard.Flush())
	before := shard.GetTableBytes()
	shard.SetLimits(TableLimits{}, stepBytes)
	require.InDelta(t, before-stepBytes, shard.GetTableBytes(), 400)
	shard.SetLimits(TableLimits{}, shareBytes)
	require.Zero(t, shard.GetTableBytes())
}
