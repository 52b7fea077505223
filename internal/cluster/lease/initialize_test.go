package lease

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

// interruptedStore applies remainingCount more batches. The last of them loses its reply.
type interruptedStore struct {
	kv.Store
	remainingCount atomic.Int64
}

func (s *interruptedStore) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	switch remainingCount := s.remainingCount.Add(-1); {
	case remainingCount > 0:
		s.Store.Submit(shard, batch, done)
	case remainingCount == 0:
		s.Store.Submit(shard, batch, func([]kv.Result, error) { done(nil, kv.ErrUnavailable) })
	default:
		done(nil, kv.ErrUnavailable)
	}
}

func TestOneOfConcurrentCreationsSucceeds(t *testing.T) {
	store, directory, results := memory.NewStore(3), t.TempDir(), make(chan error)
	const callCount = 8
	for range callCount {
		go func() { results <- CreateCluster(t.Context(), store, directory, newCluster(), nil) }()
	}
	successCount := 0
	for range callCount {
		if err := <-results; err == nil {
			successCount++
		} else {
			assert.ErrorIs(t, err, fs.ErrExist)
		}
	}
	require.Equal(t, 1, successCount)
	require.FileExists(t, filepath.Join(directory, topology.FileName))
}

func TestCreationIsRepeatableAfterAnInterruptionAtEachRequest(t *testing.T) {
	for requestCount := 1; ; requestCount++ {
		store, directory := &interruptedStore{Store: memory.NewStore(3)}, t.TempDir()
		createCluster := func(store kv.Store, directory string, shardCount int) error {
			cluster := newCluster()
			cluster.ShardCount = shardCount
			return CreateCluster(t.Context(), store, directory, cluster, nil)
		}
		store.remainingCount.Store(int64(requestCount))
		if createCluster(store, directory, 2) == nil {
			return
		}
		require.NoError(t, createCluster(store.Store, directory, 1+requestCount%3), "request %d", requestCount)
		cluster, err := topology.Load(filepath.Join(directory, topology.FileName))
		require.NoError(t, err)
		require.NoError(t, VerifyStore(t.Context(), store.Store, cluster))
		require.ErrorIs(t, createCluster(store.Store, t.TempDir(), 2), ErrWrongStore)
		require.ErrorIs(t, createCluster(store, directory, 2), fs.ErrExist)
	}
}

func TestAcquiredLeaseIsNeverInitializedAgain(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		require.ErrorContains(t, initializeStore(t.Context(), nodes[0], t.TempDir(), nodes[0].cluster), "already initialized")
	})
}

func TestOnlyTheFilesOfThePendingIDAreReplaced(t *testing.T) {
	store, directory, cluster := memory.NewStore(1), t.TempDir(), newCluster()
	repeatCreation := func(pendingID string) error {
		require.NoError(t, os.WriteFile(filepath.Join(directory, PendingIDFileName), []byte(pendingID), 0o600))
		return CreateCluster(t.Context(), store, directory, newCluster(), nil)
	}
	require.NoError(t, CreateCluster(t.Context(), store, directory, cluster, nil))
	require.NoError(t, repeatCreation(cluster.ClusterID))
	require.NoError(t, os.Remove(filepath.Join(directory, topology.FileName)))
	require.NoError(t, repeatCreation(cluster.ClusterID))
	require.ErrorIs(t, repeatCreation(newCluster().ClusterID), fs.ErrExist)
}
