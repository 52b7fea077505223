package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeCallsLeaveCapacityForSmallerOnes(t *testing.T) {
	const maxCalls, maxBytes = 8192, 256 << 20
	handler, totalBytes := &admissionHandler{budget: newBudget(maxCalls, maxBytes)}, int64(0)
	countAdmitted := func(byteCount int64) (count int) {
		for (&reservation{handler: handler}).tryReserve(byteCount) {
			count, totalBytes = count+1, totalBytes+byteCount
		}
		return count
	}
	require.Equal(t, 12, countAdmitted(16<<20))
	require.Equal(t, 60, countAdmitted(1<<20))
	require.Equal(t, 128, countAdmitted(1000))
	require.Less(t, totalBytes, int64(maxBytes))
	require.True(t, (&reservation{handler: handler, isMessage: true}).tryReserve(1<<20), "a full budget must not end a stream")

	handler.budget = newBudget(maxCalls, maxBytes)
	require.Equal(t, maxCalls, countAdmitted(0))
	handler.budget = newBudget(maxCalls, maxBytes)
	require.Equal(t, 1, countAdmitted(2*maxBytes))
}

func TestStreamMessagesLeaveCapacityForSmallerCallsAndMessages(t *testing.T) {
	const maxBytes = 256 << 20
	handler := &admissionHandler{budget: newBudget(8192, maxBytes)}
	for (&reservation{handler: handler, isMessage: true}).tryReserve(256 << 10) {
		require.LessOrEqual(t, handler.budget.used.Load(), int64(maxBytes/4*5))
	}
	require.True(t, (&reservation{handler: handler}).tryReserve(1000))
	require.True(t, (&reservation{handler: handler, isMessage: true}).tryReserve(1000))
}
