package raftlog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesToAZeroedSpareNeedNoGrowth(t *testing.T) {
	const segmentBytes = 8 * zeroFillBytes
	options := Options{Directory: t.TempDir(), SegmentBytes: segmentBytes}
	log := openAsyncLog(t, options)
	updates := []Update{{Group: 1, Metadata: make([]byte, zeroFillBytes/2)}}
	fillSegment := func() {
		require.Empty(t, log.spareRequests)
		for log.getActiveSegment().length < segmentBytes {
			require.NoError(t, log.Write(updates, true))
		}
		require.Len(t, log.spareRequests, 1)
		<-log.spareRequests
		log.prepareZeroedSpare()
	}
	fillSegment()
	require.NoError(t, log.Write(updates, true))
	for range 3 {
		require.True(t, log.StartWrite(updates))
		waitUntilDurable(t, log)
	}
	_, err := log.StartPurge()
	require.NoError(t, err)
	for len(log.spareRequests) > 0 {
		<-log.spareRequests
	}
	fillSegment()
	sparePath := filepath.Join(options.Directory, zeroedSpareName)
	require.NoError(t, os.Truncate(sparePath, 1), "a crash can leave a partial file")
	expected := readModel(t, log)
	require.NoError(t, log.Close())
	require.Equal(t, expected, readModel(t, openAsyncLog(t, options)))
	require.NoFileExists(t, sparePath)
}
