package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/kv"
)

func newTestRecord(version kv.Version, value []byte) engine.Record {
	return append(engine.NewRecord("key", version, len(value)), value...)
}

func encodeTestCommand(record, base engine.Record) []byte {
	var encoder commandEncoder
	encoder.startCommand()
	encoder.appendWrite(record, base, 0)
	return encoder.finishCommand()
}

func TestDeltaAgainstAnotherVersionIsCorruption(t *testing.T) {
	value := bytes.Repeat([]byte("value"), 100)
	writes, err := decodeCommand(nil, encodeTestCommand(newTestRecord(2, value), newTestRecord(1, value)))
	require.NoError(t, err)
	_, err = writes[0].buildRecord(2, newTestRecord(3, value), engine.NewRecord)
	require.ErrorIs(t, err, engine.ErrCorrupt)
}

func FuzzDecodeCommand(f *testing.F) {
	value := bytes.Repeat([]byte("value"), 20)
	f.Add([]byte{commandVersion + 1}, []byte{})
	f.Add(encodeTestCommand(newTestRecord(0, nil), nil), value)
	f.Add(encodeTestCommand(newTestRecord(2, value), newTestRecord(1, value)), value)
	f.Add(append(encodeTestCommand(newTestRecord(2, value), nil), writeCopy, 1, 'k', 4, 3, 0, 4, 7), value)
	f.Add([]byte{commandVersion, writeExcerpt, 1, 'k', 1, 1, 's', 1, 4, 3, 0, 4, 7}, value)
	f.Fuzz(func(t *testing.T, data, baseValue []byte) {
		base := newTestRecord(1, baseValue)
		writes, _ := decodeCommand(nil, data)
		for _, write := range writes {
			if write.kind == writeExcerpt {
				_ = write.joinSources(slices.Repeat([]engine.Lookup{{Record: base}}, len(write.sources)), new([]byte))
			}
			if record, err := write.buildRecord(2, base, engine.NewRecord); err == nil {
				require.Equal(t, write.key, record.GetKey())
			}
		}
		for _, expected := range []engine.Record{newTestRecord(0, nil), newTestRecord(2, slices.Concat(data, baseValue))} {
			writes, err := decodeCommand(nil, encodeTestCommand(expected, base))
			require.NoError(t, err)
			require.Len(t, writes, 1)
			actual, err := writes[0].buildRecord(2, base, engine.NewRecord)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestNewContentIsSentAsACopyOnlyInAFinalizedCluster(t *testing.T) {
	for _, isFinalized := range []bool{false, true} {
		t.Run(fmt.Sprint("finalized=", isFinalized), func(t *testing.T) {
			gate := &version.Gate{}
			if isFinalized {
				gate = nil
			}
			c := startCluster(t, 1, slowDownElections, func(config *Config) { config.VersionGate = gate })
			c.createKeys(0, "first", 1)
			var value []byte
			for index := range 300 {
				value = fmt.Append(value, index)
			}
			copied := slices.Concat([]byte("prefix"), value, []byte("suffix"))
			var hasSentTwice atomic.Bool
			c.network.setFilter(func(sent sentMessage) bool {
				hasSentTwice.CompareAndSwap(false, bytes.Contains(sent.data, copied))
				return true
			})
			c.waitUntil("a node has executed the batch", func() bool {
				return slices.ContainsFunc(c.ids, func(id NodeID) bool {
					_, err := executeOperations(c.machines[id], 0, kv.Operation{Kind: kv.CompareAndSwap, Key: "original", Value: value},
						kv.Operation{Kind: kv.CompareAndSwap, Key: "copy", Value: copied, IsNewContent: true})
					return err == nil
				})
			})
			c.requireEqualReplicas()
			require.Equal(t, copied, c.executeOnShard(0, kv.Operation{Kind: kv.Get, Key: "copy"}).Value)
			require.Equal(t, !isFinalized, hasSentTwice.Load())
		})
	}
}
