package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyLogIsOfNoEarlierHistory(t *testing.T) {
	record := SyncRecord{Last: Position{Term: MinHistoryStep + 3, Index: 9}}
	require.True(t, record.IsOfLaterHistory(Log{Term: 2, Last: Position{Term: 2, Index: 5}}))
	require.False(t, record.IsOfLaterHistory(Log{Term: MinHistoryStep + 2, Last: Position{Term: MinHistoryStep + 2, Index: 5}}))
	require.False(t, record.IsOfLaterHistory(Log{}), "the record must still prove an empty directory old")
}
