package jubileeagent_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/jubileeagent"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
	"jubilee.example/jubilee/kv/kvtest"
)

// mapStore is a complete adapter.SingleKeyStore. A real one calls a database in each method.
type mapStore struct {
	mutex       sync.Mutex
	entries     map[shardKey]kv.Entry
	lastVersion kv.Version // One counter for all keys, so that no version repeats after a deletion.
}

type shardKey struct {
	shard int
	key   string
}

func newMapStore() *mapStore { return &mapStore{entries: map[shardKey]kv.Entry{}} }

func (s *mapStore) Get(_ context.Context, shard int, key string) ([]byte, kv.Version, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.entries[shardKey{shard, key}]
	return entry.Value, entry.Version, nil
}

func (s *mapStore) CompareAndSwap(_ context.Context, shard int, key string, expected kv.Version, value []byte) (kv.Version, bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries[shardKey{shard, key}].Version != expected {
		return 0, false, nil
	}
	s.lastVersion++
	s.entries[shardKey{shard, key}] = kv.Entry{Key: key, Value: value, Version: s.lastVersion}
	return s.lastVersion, true, nil
}

func (s *mapStore) CompareAndDelete(_ context.Context, shard int, key string, expected kv.Version) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries[shardKey{shard, key}].Version != expected {
		return false, nil
	}
	delete(s.entries, shardKey{shard, key})
	return true, nil
}

func (s *mapStore) Scan(_ context.Context, shard int, request kv.ScanRequest) (kv.ScanResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var entries []kv.Entry
	for id, entry := range s.entries {
		if id.shard == shard && id.key >= request.Start && (request.End == "" || id.key < request.End) {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b kv.Entry) int { return strings.Compare(a.Key, b.Key) })
	return kv.ScanResult{Entries: entries[:min(len(entries), request.Limit)], HasMore: len(entries) > request.Limit}, nil
}

func TestMapStoreConformance(t *testing.T) {
	store := adapter.NewSingleKey(newMapStore(), 4)
	defer store.Close()
	kvtest.Run(t, kvtest.Config{Store: store, ShardCount: 4})
}

func TestWrongArgumentsAreRefused(t *testing.T) {
	store := adapter.NewSingleKey(newMapStore(), 4)
	defer store.Close()
	options := jubileeagent.ClusterOptions{Directory: t.TempDir(), ShardCount: 5, AgentAddresses: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}}
	_, err := jubileeagent.CreateCluster(t.Context(), store, options)
	require.ErrorContains(t, err, "shard 4 is outside 0 to 3")

	options.ShardCount = 4
	configPath, err := jubileeagent.CreateCluster(t.Context(), store, options)
	require.NoError(t, err, "the failure left nothing behind")
	_, err = jubileeagent.Start(adapter.NewSingleKey(newMapStore(), 4), jubileeagent.Options{ConfigPath: configPath, NodeID: 1})
	require.ErrorIs(t, err, jubileeagent.ErrWrongStore)
	_, err = jubileeagent.Start(store, jubileeagent.Options{ConfigPath: configPath, NodeID: 4})
	require.ErrorContains(t, err, "id 4")
}

func TestMonitoringHandlerFollowsTheNode(t *testing.T) {
	store := adapter.NewSingleKey(newMapStore(), 4)
	defer store.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	// The other two nodes have listeners that never accept.
	addresses := []string{listener.Addr().String()}
	for range 2 {
		unused, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer unused.Close()
		addresses = append(addresses, unused.Addr().String())
	}
	configPath, err := jubileeagent.CreateCluster(t.Context(), store, jubileeagent.ClusterOptions{Directory: t.TempDir(), ShardCount: 4, AgentAddresses: addresses})
	require.NoError(t, err)
	node, err := jubileeagent.Start(store, jubileeagent.Options{ConfigPath: configPath, NodeID: 1, Listener: listener})
	require.NoError(t, err)
	handler := node.GetMonitoringHandler().ServeHTTP
	require.HTTPSuccess(t, handler, http.MethodGet, "/readyz", nil)
	require.HTTPBodyContains(t, handler, http.MethodGet, "/metrics", nil, "jubilee_node_serving_shards")
	require.NoError(t, node.Close())
	require.HTTPStatusCode(t, handler, http.MethodGet, "/readyz", nil, http.StatusServiceUnavailable)
}
