package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotReaderReleasesTheFilesThatItHasRead(t *testing.T) {
	const keyCount, valueBytes, pageCount = 400, 4 << 10, 10
	m, random := newModelShard(t, openTestShard(t, 0), 1), rand.NewChaCha8([32]byte{})
	rewriteShard := func() {
		for index := range keyCount {
			value := make([]byte, valueBytes)
			_, _ = random.Read(value)
			m.writeValue(fmt.Sprintf("%04d", index), value)
		}
		require.NoError(t, m.runMerge(t.Context(), m.mergeAllRuns))
	}
	rewriteShard()
	reader, err := m.NewSnapshotReader()
	require.NoError(t, err)
	defer reader.Close()
	rewriteShard()
	initialBytes := m.GetPinnedBytes()
	for range pageCount {
		page, err := reader.ReadPage(keyCount / pageCount * valueBytes)
		require.NoError(t, err)
		require.Len(t, page.Entries, keyCount/pageCount)
	}
	require.Greater(t, initialBytes-m.GetPinnedBytes(), int64(keyCount*valueBytes*8/10))
}
