package logqueue

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledOutputDropsAndCountsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, recordBytes = 5000, 1000
		reader, output := io.Pipe()
		droppedCount := 0
		writer := NewWriter(output, func(count int) { droppedCount += count })
		for range recordCount {
			_, err := writer.Write(make([]byte, recordBytes))
			require.NoError(t, err)
		}
		writer.Flush(time.Second)

		go func() {
			writer.Flush(time.Second)
			output.Close()
		}()
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Positive(t, droppedCount)
		require.Equal(t, (recordCount-droppedCount)*recordBytes, len(content))
	})
}
