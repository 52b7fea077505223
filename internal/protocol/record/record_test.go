package record

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestMoveToShardKeepsTimeAndValidity(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		shardCount := 1 + random.IntN(8192)
		shard, timeMs := random.IntN(shardCount), random.Int64N(1<<48)
		id := NewID(timeMs, random.Uint64(), random.Uint64()).MoveToShard(shard, shardCount)
		require.Equal(t, shard, id.GetShard(shardCount))
		require.Equal(t, timeMs, id.GetTimeMs())
		require.True(t, id.IsValid())
		require.EqualValues(t, 7, id.UUID().Version())
		require.Equal(t, id, ConvertUUID(id.UUID()))
	}
}

func TestDecodeNamesBothFormatVersions(t *testing.T) {
	value := Encode(&Status{State: Status_COMMITTED})
	value[0] = 9
	require.ErrorContains(t, Decode(value, &Status{}), "format version 9 is outside the supported versions 1 to 2")
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(&Data{Epoch: 3, Exists: true, Entries: []*Entry{{Name: "a", HasField: true}}, Versions: []*Version{{PrepareTs: 4}}}))
	f.Add(Encode(&Status{State: Status_COMMITTED, CommitTs: 9, WrittenShards: []uint32{1, 2}}))
	f.Add(Encode(&Shard{Epoch: 1, ResolvedState: &ResolvedState{UnresolvedVersions: []*UnresolvedVersion{{Key: "k"}}}}))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, pair := range [][2]Record{{&Data{}, &Data{}}, {&Chunk{}, &Chunk{}}, {&Status{}, &Status{}}, {&Shard{}, &Shard{}}} {
			if Decode(value, pair[0]) != nil {
				continue
			}
			require.NoError(t, Decode(Encode(pair[0]), pair[1]))
			require.True(t, proto.Equal(pair[0].(proto.Message), pair[1].(proto.Message)))
		}
	})
}

func FuzzParseChunkKey(f *testing.F) {
	f.Add(GetChunkKey(ChunkID{Key: "list/1", Epoch: 2, SerialNumber: 3, Index: 4}))
	f.Add("c")
	f.Fuzz(func(t *testing.T, storeKey string) {
		if id, err := ParseChunkKey(storeKey); err == nil {
			require.Equal(t, storeKey, GetChunkKey(id))
		}
		if expected := (ChunkID{Key: storeKey, Epoch: 1, SerialNumber: 2, Index: 3}); len(storeKey) <= MaxNameBytes {
			actual, err := ParseChunkKey(GetChunkKey(expected))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
