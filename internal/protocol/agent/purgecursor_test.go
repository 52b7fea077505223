package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// deletedKey occurs in no record of a new harness.
const deletedKey = "secret"

func (h *harness) runPurge(t *testing.T) {
	h.agent.purger.startPurge(h.agent.clock.Read())
	for step := 0; step < 10_000 && h.agent.purger.isPurging; step++ {
		h.advanceTime(time.Millisecond)
	}
	require.False(t, h.agent.purger.isPurging)
}

func (h *harness) requireShardRecordWithoutDeletedKey(t *testing.T) {
	t.Helper()
	require.NotContains(t, string(record.Encode(h.agent.storedShard)), deletedKey)
	require.NotContains(t, string(record.Encode(h.agent.proposedShard)), deletedKey)
}

func TestPurgeRemovesDeletedNameFromShardRecord(t *testing.T) {
	for name, addName := range map[string]func(*record.Shard){
		"data scan": func(shard *record.Shard) {
			shard.DataScan = &record.ScanProgress{Cursor: []byte(record.DataKeyPrefix + deletedKey + "\x00")}
		},
		"chunk scan": func(shard *record.Shard) {
			shard.ChunkScan = &record.ScanProgress{Cursor: []byte(record.ChunkKeyPrefix + deletedKey + "\x00")}
		},
		"unresolved list": func(shard *record.Shard) {
			shard.ResolvedState = &record.ResolvedState{UnresolvedVersions: []*record.UnresolvedVersion{{Key: deletedKey, Attempt: t1.getAttempt(1)}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(func(c *Config) { c.CommitWindow = time.Millisecond })
			t1.requireCommit(t, h, setField("a"))
			h.runPurge(t)
			addName(h.agent.proposedShard)
			h.agent.isShardDirty = true
			h.runUntilIdle()
			h.runPurge(t)
			h.requireShardRecordWithoutDeletedKey(t)
		})
	}
}

func TestPageReadBeforePurgeStoresNoCursor(t *testing.T) {
	h := newHarness(nil)
	h.advanceTime(time.Second)
	s := h.agent.scanner.newScan(record.DataKeyPrefix, record.DataKeyEnd, func(*scan, kv.Entry) bool { return true }, nil)
	h.agent.collector.records.resumeScan(&h.agent.proposedShard.DataScan, s)
	h.advanceTime(time.Second) // The scan ends. The test then plays pages whose visits outlast the purge.
	h.runPurge(t)
	s.request.Start, s.hasMore = record.DataKeyPrefix+deletedKey+"\x00", true
	s.finishPage(nil)
	h.requireShardRecordWithoutDeletedKey(t)
	s.request.Start = record.DataKeyPrefix + "next\x00"
	s.finishPage(nil)
	require.Equal(t, s.request.Start, string(h.agent.proposedShard.DataScan.Cursor))
}

func TestPurgeWaitsUntilShardRecordIsStored(t *testing.T) {
	h := newHarness(nil)
	h.advanceTime(time.Second)
	releaseWrites := h.holdWrites(record.ShardKey)
	h.agent.purger.startPurge(h.agent.clock.Read())
	h.advanceTime(time.Second)
	require.True(t, h.agent.purger.isPurging)
	releaseWrites()
	h.advanceTime(time.Second)
	require.False(t, h.agent.purger.isPurging)
}
