package agent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestLargestItemCountsBytesAndEntries(t *testing.T) {
	require.Equal(t, ItemUsage{Key: testKey, Ratio: 1}, newCappedList(t).agent.GetStatistics().LargestItem)

	h := newHarness(nil)
	operations := make([]any, record.MaxItemEntries/100)
	for index := range operations {
		operations[index] = setField(fmt.Sprint(index))
	}
	t1.requireCommit(t, h, operations...)
	require.Equal(t, ItemUsage{Key: testKey, Ratio: 0.01}, h.agent.GetStatistics().LargestItem)
}

func TestLargestItemExpiresAfterTwoWindows(t *testing.T) {
	newTracker := func() *largestItemTracker {
		tracker := &largestItemTracker{}
		tracker.recordWrite("large", item.New(make([]byte, 2)), largestItemWindow-1)
		tracker.recordWrite("deleted", nil, largestItemWindow-1)
		return tracker
	}
	tracker := newTracker()
	tracker.recordWrite("small", item.New(make([]byte, 1)), largestItemWindow)
	for index, expectedKey := range []string{"large", "small", ""} {
		require.Equal(t, expectedKey, tracker.getLargestItem(time.Duration(index+2)*largestItemWindow-1).Key)
	}
	require.Zero(t, newTracker().getLargestItem(2*largestItemWindow))
}
