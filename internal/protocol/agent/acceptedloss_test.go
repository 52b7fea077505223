package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestAcceptedLossClosesOnlyEmptyShardWithoutLossID(t *testing.T) {
	isClosed := func(shard *record.Shard) bool {
		o := &ownership{executionContext: &executionContext{}, storedShard: shard}
		o.config.GetLossID = func() uint64 { return 7 }
		o.loadLossID(shard)
		return o.awaitsIDExpiry()
	}
	require.True(t, isClosed(&record.Shard{}))
	require.False(t, isClosed(&record.Shard{Epoch: 3}), "an earlier release has accepted the loss")
}
