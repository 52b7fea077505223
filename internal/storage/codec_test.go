package storage

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

func newTestFrame(messageType raftpb.MessageType) *storagepb.Frame {
	return &storagepb.Frame{
		Sender:         &storagepb.Endpoint{Incarnation: 7, Epoch: 1},
		RaftMessages:   []*storagepb.RaftMessage{{Shard: 1, Type: int32(messageType), Term: 2, Index: 3, Entries: []*storagepb.RaftEntry{{Term: 2, Data: []byte("data")}}}},
		Reports:        []*storagepb.StateReport{{Shard: 1, Term: 2, Incarnations: []uint64{1, 2, 3}}},
		SnapshotChunks: []*storagepb.SnapshotChunk{{Records: []*storagepb.SnapshotRecord{{Key: []byte("key"), Version: 1}}}},
	}
}

func TestDecodeFrameDetectsEveryFlippedBit(t *testing.T) {
	encoded := encodeFrame(nil, newTestFrame(raftpb.MsgApp))
	_, err := decodeFrame(encoded)
	require.NoError(t, err)
	for bit := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := decodeFrame(damaged)
		require.Error(t, err, "bit %d", bit)
	}
}

func TestDecodeFrameRefusesLocalRaftMessages(t *testing.T) {
	for _, messageType := range []raftpb.MessageType{raftpb.MsgHup, raftpb.MsgProp, raftpb.MsgSnap, raftpb.MsgStorageAppendResp, 99} {
		_, err := decodeFrame(encodeFrame(nil, newTestFrame(messageType)))
		require.ErrorContains(t, err, "invalid Raft message")
	}
}

// FuzzDecodeFrame supplies a valid header, so that the input reaches the parser.
func FuzzDecodeFrame(f *testing.F) {
	f.Add([]byte{})
	f.Add(encodeFrame(nil, newTestFrame(raftpb.MsgApp))[frameHeaderBytes:])
	f.Add(encodeFrame(nil, newTestFrame(raftpb.MsgHeartbeatResp))[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _ = decodeFrame(payload)
		header := binary.LittleEndian.AppendUint32([]byte{FormatVersion}, crc32.Checksum(payload, castagnoli))
		frame, err := decodeFrame(append(header, payload...))
		if err != nil {
			return
		}
		encoded := encodeFrame(nil, frame)
		actual, err := decodeFrame(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, encodeFrame(nil, actual))
		for _, expected := range frame.RaftMessages {
			converted := encodeRaftMessage(expected.Shard, decodeRaftMessage(1, 2, expected))
			require.Equal(t, expected.Index, converted.Index)
			require.Len(t, converted.Entries, len(expected.Entries))
		}
	})
}
