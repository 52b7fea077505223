package engine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func (m *modelShard) copyRound(reader *SnapshotReader, writer *SnapshotWriter) {
	for page := (kv.ScanResult{HasMore: true}); page.HasMore; {
		var err error
		page, err = reader.ReadPage(1)
		require.NoError(m.t, err)
		for _, entry := range page.Entries {
			require.NoError(m.t, writer.AddEntry([]byte(entry.Key), entry.Version, entry.Value))
		}
	}
}

func TestIteratorOverManyLargeBlocksHasBoundedBuffers(t *testing.T) {
	m := newModelShard(t, openTestShard(t, 0), 1)
	m.engine.options.fileBytes = defaultFileBytes
	require.NoError(t, m.runMerge(t.Context(), func(*backgroundJob) error { // The permit keeps the merger waiting.
		for range 32 {
			m.writeKeys(10, 0, 200)
			// The buffer of the first large block is reused for blocks with several records.
			for _, key := range []string{"a", fmt.Sprint("a", m.random.IntN(200))} {
				m.writeValue(key, bytes.Repeat([]byte{byte(m.version)}, 512<<10))
			}
			require.NoError(t, m.Flush())
		}
		iterator, keyCount := newMergingIterator(m.getManifest().runs, "", "", nil), 0
		for ; iterator.record != nil; iterator.advanceToNextKey() {
			bufferBytes := 0
			for _, input := range iterator.inputs {
				bufferBytes += cap(input.buffer.data)
			}
			require.Less(t, bufferBytes, 9<<20)
			require.Equal(t, m.model[iterator.record.GetKey()], iterator.record.GetResult())
			keyCount++
		}
		require.Len(t, m.model, keyCount)
		return iterator.err
	}))
}

func TestSnapshotRoundReadsABoundedNumberOfFlushes(t *testing.T) {
	m, receiver := newModelShard(t, openTestShard(t, 0), 1), openTestShard(t, 0)
	reader, err := m.NewSnapshotReader()
	require.NoError(t, err)
	abandonedReader, err := m.NewSnapshotReader()
	require.NoError(t, err)
	for range 2*maxMergeInputCount + 1 {
		m.writeKeys(5, 0, 200)
		require.NoError(t, m.Flush())
	}
	for hasChanges := true; hasChanges; {
		hasChanges, err = reader.StartNextRound()
		require.NoError(t, err)
		require.LessOrEqual(t, len(reader.iterator.inputs), maxMergeInputCount)
		writer := receiver.NewIncrementalWriter(reader.State)
		m.copyRound(reader, writer)
		require.NoError(t, receiver.InstallSnapshot(writer))
	}
	reader.Close()
	abandonedReader.Close()
	require.Equal(t, fmt.Sprint(m.version), string(receiver.getManifest().state))
	m.requireContents(receiver)
	require.NoError(t, m.Purge(t.Context()), "the closed readers pin no file")
}
