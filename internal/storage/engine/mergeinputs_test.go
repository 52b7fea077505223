package engine

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/kv"
)

func (m *modelShard) writeValue(key string, value []byte) {
	m.version++
	m.Apply([]Record{append(NewRecord(key, m.version, 0), value...)}, fmt.Append(nil, m.version))
	m.model[key] = kv.Result{Version: m.version, Value: value}
}

func TestMergeOfManyRunsHasBoundedInputs(t *testing.T) {
	for name, test := range map[string]struct{ runCount, valueBytes, maxInputCount int64 }{
		"small values": {3 * maxMergeInputCount, 100, maxMergeInputCount + 1},
		"large values": {12, maxMergeBufferBytes / 8, 8},
	} {
		t.Run(name, func(t *testing.T) {
			var maxInputCount int64
			observeMerge := func(_ []string, attribute slog.Attr) slog.Attr {
				if attribute.Key == "run_count" {
					maxInputCount = max(maxInputCount, attribute.Value.Int64())
				}
				return attribute
			}
			engine, err := openEngine(faultfs.NewDisk(1).GetFS(), func(options *Options) {
				options.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: observeMerge}))
			})
			require.NoError(t, err)
			m := newModelShard(t, engine.OpenShard(1, 0), 1)
			require.NoError(t, m.runMerge(t.Context(), func(job *backgroundJob) error { // The permit keeps the merger waiting.
				for range test.runCount {
					m.writeKeys(5, 0, 200)
					m.writeValue("hot", make([]byte, test.valueBytes))
					require.NoError(t, m.Flush())
				}
				return m.mergeAllRuns(job)
			}))
			require.Len(t, m.getManifest().runs, 1)
			dropTable(m.Shard)
			m.requireContents(m.Shard)
			require.NoError(t, engine.Close())
			require.Positive(t, maxInputCount)
			require.LessOrEqual(t, maxInputCount, test.maxInputCount)
		})
	}
}

func TestIncompressibleValuesDoNotStopTheCompressionOfOthers(t *testing.T) {
	const groupCount, imageBytes, textCount, textBytes = 50, 6000, 30, 1000
	shard, random := openTestShard(t, 0), rand.NewChaCha8([32]byte{})
	writer := shard.NewSnapshotWriter([]byte("state"))
	for index := range groupCount * (textCount + 1) {
		value := bytes.Repeat([]byte("text"), textBytes/4)
		if index%(textCount+1) == 0 {
			value = make([]byte, imageBytes)
			_, _ = random.Read(value)
		}
		require.NoError(t, writer.AddEntry(fmt.Appendf(nil, "%06d", index), 1, value))
	}
	require.NoError(t, shard.InstallSnapshot(writer))
	require.Less(t, shard.engine.GetDiskBytes(), int64(groupCount*(imageBytes+textCount*textBytes/4)))
}
