package engine

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func formatValue(key string, version kv.Version) []byte {
	return fmt.Appendf(nil, "%s:%020d", key, version)
}

func applyPrivateValue(shard *Shard, key string, version kv.Version) Record {
	value := formatValue(key, version)
	record := append(shard.AllocateRecord(key, version, len(value)), value...)
	shard.ApplyPrivate([]Record{record}, []byte("state"))
	return record
}

func TestMemoryOfRecordIsReusedOnlyIfNoReaderReceivedIt(t *testing.T) {
	for name, test := range map[string]struct {
		read     func(*Shard)
		isReused bool
	}{
		"no read":  {func(*Shard) {}, true},
		"borrowed": {func(s *Shard) { s.FindCached(&LookupSet{Lookups: newLookupSet("a").Lookups, IsBorrowed: true}) }, true},
		"lookup":   {func(s *Shard) { s.FindCached(newLookupSet("a")) }, false},
		"scan":     {func(s *Shard) { _, _ = s.Scan(kv.ScanRequest{Limit: 1}) }, false},
		"load":     {func(s *Shard) { s.table.putClean(NewRecord("a", 0, 0), hashKey("a")) }, false},
		"flush":    {func(s *Shard) { s.table.startFlush() }, false},
	} {
		shard := openTestShard(t, 1<<20)
		first := applyPrivateValue(shard, "a", 1)
		test.read(shard)
		applyPrivateValue(shard, "a", 2)
		require.Equal(t, test.isReused, &applyPrivateValue(shard, "a", 3)[0] == &first[0], name)
	}
}

func TestReadsAndFlushesSeeIntactValuesWhileRecordsAreReused(t *testing.T) {
	const keyCount = 8
	shard := openTestShard(t, 1<<20)
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isStopped.Store(true)
	applyPrivateValue(shard, "0", 1)
	workers.Go(func() {
		for version := kv.Version(2); !isStopped.Load(); version++ {
			applyPrivateValue(shard, fmt.Sprint(version%keyCount), version)
		}
	})
	for range 100 {
		cached, err := shard.Scan(kv.ScanRequest{Limit: 2})
		require.NoError(t, err)
		reader, err := shard.NewSnapshotReader()
		require.NoError(t, err)
		flushed, err := reader.ReadPage(1 << 20)
		require.NoError(t, err)
		reader.Close()
		for _, entry := range append(cached.Entries, flushed.Entries...) {
			assert.Equal(t, formatValue(entry.Key, entry.Version), entry.Value)
		}
	}
}
