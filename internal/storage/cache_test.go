package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeadersTakeTableMemoryOnlyAsTheyNeedIt(t *testing.T) {
	const totalBytes, shareBytes = 1200, 80
	for name, test := range map[string]struct {
		leaders, followers                         tableUsage
		expectedLeaderBytes, expectedFollowerBytes int
	}{
		"the data fits":          {tableUsage{5, 200}, tableUsage{10, 400}, shareBytes, shareBytes},
		"full leaders grow":      {tableUsage{5, 400}, tableUsage{10, 750}, 90, 75},
		"followers keep a floor": {tableUsage{5, 900}, tableUsage{10, 250}, 180, 30},
		"flushes fall behind":    {tableUsage{5, 900}, tableUsage{10, 700}, 100, 30},
		"no leader":              {tableUsage{}, tableUsage{15, 1200}, shareBytes, shareBytes},
	} {
		leader, follower := divideKeyCache(totalBytes, test.leaders, test.followers)
		require.Equal(t, test.expectedLeaderBytes, leader.CapacityBytes, name)
		require.Equal(t, test.expectedFollowerBytes, follower.CapacityBytes, name)
		require.Equal(t, follower.CapacityBytes, leader.FollowerCapacityBytes, name)
		require.Equal(t, []int{shareBytes, shareBytes}, []int{leader.ShareBytes, follower.ShareBytes}, name)
	}
	leader, _ := divideKeyCache(totalBytes, tableUsage{15, 1200}, tableUsage{})
	require.Equal(t, shareBytes, leader.CapacityBytes)
}
