package jubilee_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
)

func TestLargeCommitsPassThoseThatWaitForADownShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const cutShard, parkedCount = 2, 40 // They exceed the 32 MiB of large commits in progress.
		cluster, value := startCluster(t), make([]byte, 1<<20)
		cluster.SetShardReachable(cutShard, false)
		var parked errgroup.Group
		for index := range parkedCount {
			parked.Go(func() error {
				write := jubilee.PutValue(findKey(cluster, fmt.Sprint(index), cutShard), value)
				_, err := cluster.Client.NewSession().Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{write}})
				return err
			})
		}
		time.Sleep(5 * time.Second)
		write := jubilee.PutValue(findKey(cluster, "healthy", 0), value)
		_, err := cluster.Client.NewSession().Commit(newFaultContext(t), jubilee.CommitRequest{Writes: []jubilee.Write{write}})
		require.NoError(t, err)
		cluster.SetShardReachable(cutShard, true)
		require.NoError(t, parked.Wait())
	})
}
