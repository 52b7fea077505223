package storeserver

import (
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/kvtest"
)

// CheckLinearizabilityAcrossCrashes crashes s twice under a checked load on stores, which are adapters for s.
func (s *Server) CheckLinearizabilityAcrossCrashes(shardCount int, stores ...kv.Store) {
	load := kvtest.StartLoad(kvtest.LoadConfig{Stores: stores, ShardCount: shardCount, Interval: time.Millisecond})
	defer load.Stop()
	for range 2 {
		require.NoError(s.t, load.WaitForWrites(50))
		s.Crash()
		s.Start()
	}
	require.NoError(s.t, load.WaitForWrites(50))
	summary, err := load.StopAndCheck()
	require.NoError(s.t, err)
	require.Positive(s.t, summary.FailedRequestCount)
}
