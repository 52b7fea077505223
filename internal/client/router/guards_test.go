package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestOnlyAResolveOfACommitWithoutGuardsIsDeferrable(t *testing.T) {
	var guards guardTable
	attempt := &record.AttemptRef{Nonce: 12345}
	for shard, conditions := range [][]*record.Condition{nil, {{}}} {
		prepare := &message.PrepareRequest{Attempt: attempt, Keys: []*message.KeyPrepare{{}, {Conditions: conditions}}}
		require.False(t, guards.isDeferrable(&message.Message{Shard: uint32(shard), Body: &message.Message_Prepare{Prepare: prepare}}))
	}
	newResolve := func(shard uint32, commitTs uint64) *message.Message {
		return &message.Message{Shard: shard, Body: &message.Message_Resolve{Resolve: &message.Resolve{Attempt: attempt, CommitTs: commitTs}}}
	}
	require.True(t, guards.isDeferrable(newResolve(0, 7)))
	require.False(t, guards.isDeferrable(newResolve(1, 7)), "a guard holds off other writes")
	require.False(t, guards.isDeferrable(newResolve(0, 0)), "a retraction precedes a retry")
}
