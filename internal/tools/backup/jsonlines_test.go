package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestExportReturnsWhatWasImported shows that sampleLines has the bytes of an export.
func TestEachExportedLineWithCountersIsRecognized(t *testing.T) {
	for line := range bytes.Lines([]byte(sampleLines)) {
		line = bytes.TrimSpace(line)
		var item jsonItem
		_, err := item.parseLine(line)
		require.NoError(t, err)
		require.Equal(t, len(item.Counters) > 0, item.isExportedCounterLine(line), "%s", line)
	}
}
