package classic

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/benchmarks/classic/classicpb"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/commitfault"
	"jubilee.example/jubilee/internal/verify/workload"
)

// TestMain lets the test executable serve as a storage node.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != NodeCommand {
		m.Run()
	} else if err := RunNode(os.Args[2:]); err != nil {
		panic(err)
	}
}

func startCluster(t *testing.T) *localcluster.Cluster {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{ShardCount: 6})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	return cluster
}

func openClient(t *testing.T, cluster *localcluster.Cluster, options Options) *Client {
	client, err := NewClient(cluster.Config, options)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// runContendedLoad runs few keys, with abandoned commits and with writers that outlive the expiry.
func runContendedLoad(t *testing.T, system bench.System, name string) (*bench.Result, error) {
	options := bench.Options{
		Workload: workload.Config{Name: name, KeyCount: 100, MemberCount: 20, KeysPerTransaction: 4, ValueBytes: 16},
		System:   system, GetServerCPUTime: func() (time.Duration, error) { return 0, nil },
		Rate: 100, Duration: time.Second, Timeout: time.Minute, ClosedLoopConcurrencies: []int{16}, ClosedLoopDuration: 2 * time.Second,
		AbandonRate: new(20.0), SlowWriterDelay: 500 * time.Millisecond, Log: t.Output(),
	}
	options.Cluster.Directory = t.TempDir()
	return bench.Run(t.Context(), options)
}

func TestHistoryIsCorrectUnderContentionAndOrphans(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for index, name := range []string{"boards", "boards", "hot-list", "hot-update"} {
		options := Options{Expiry: 200 * time.Millisecond, DisableQueues: index == 0}
		t.Run(fmt.Sprintf("%s %+v", name, options), func(t *testing.T) {
			t.Parallel()
			result, err := runContendedLoad(t, openClient(t, cluster, options), name)
			require.NoError(t, err)
			assert.Positive(t, result.Report.CommitCount)
			assert.Positive(t, result.AbandonedCount+result.ClosedLoops[0].AbandonedCount)
			assert.Zero(t, result.Report.UnknownCount)
			assert.Zero(t, result.Report.SkippedCount)
			assert.Equal(t, result.Report.WrittenKeyCount, result.Report.ReadBackKeyCount)
		})
	}
}

// unvalidatedReader reads each key in a snapshot of its own, except in the read-back.
type unvalidatedReader struct{ *Client }

func (u unvalidatedReader) Execute(ctx context.Context, transaction *workload.Transaction) (bench.SystemResult, error) {
	if transaction.Kind != workload.Read || len(transaction.Reads) > 4 {
		return u.Client.Execute(ctx, transaction)
	}
	var combined bench.SystemResult
	for index := range transaction.Reads {
		result, err := u.newCaller().readSnapshot(ctx, transaction.Reads[index:index+1])
		if err != nil {
			return result, err
		}
		combined.Items = append(combined.Items, result.Items...)
		time.Sleep(50 * time.Millisecond)
	}
	return combined, nil
}

func TestCheckerDetectsUnvalidatedReads(t *testing.T) {
	t.Parallel()
	_, err := runContendedLoad(t, unvalidatedReader{openClient(t, startCluster(t), Options{Expiry: 200 * time.Millisecond})}, "boards")
	assert.ErrorIs(t, err, bench.ErrViolation)
}

func newPut(value string, keys ...string) *workload.Transaction {
	commit := &workload.Transaction{Kind: workload.Commit}
	for _, key := range keys {
		commit.Writes = append(commit.Writes, workload.Write{Operation: workload.Put, Key: key, Value: []byte(value)})
	}
	return commit
}

func readValue(t *testing.T, client *Client, key string) string {
	result, err := client.Execute(t.Context(), &workload.Transaction{Kind: workload.Read, Reads: []workload.Selector{{Key: key}}})
	require.NoError(t, err)
	return string(result.Items[0].Value)
}

func settleID(t *testing.T, client *Client, id uuid.UUID) jubilee.Outcome {
	result, err := client.Settle(t.Context(), id)
	require.NoError(t, err)
	return result.Outcome
}

func TestOrphans(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	longExpiry, shortExpiry := openClient(t, cluster, Options{Expiry: time.Hour}), openClient(t, cluster, Options{Expiry: time.Second})
	abandonPut := func(t *testing.T, step commitfault.Step) (first, second string, id uuid.UUID) {
		first, second = fmt.Sprint(step, "/first"), fmt.Sprint(step, "/second")
		_, err := longExpiry.Execute(t.Context(), newPut("old", first, second))
		require.NoError(t, err)
		result, _ := longExpiry.Execute(commitfault.AttachFault(t.Context(), commitfault.Fault{AbandonAt: step}), newPut("orphan", first, second))
		return first, second, result.ID
	}

	t.Run("an undecided one blocks writers until it expires, and no reader", func(t *testing.T) {
		first, second, id := abandonPut(t, commitfault.AfterAllPrepares)
		assert.Equal(t, "old", readValue(t, longExpiry, first))
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := longExpiry.Execute(ctx, newPut("blocked", first))
		assert.ErrorIs(t, err, jubilee.ErrNotCommitted)

		_, err = shortExpiry.Execute(t.Context(), newPut("new", first))
		require.NoError(t, err)
		decided, err := longExpiry.newCaller().decideStatus(t.Context(), id, statusCommitted)
		require.NoError(t, err)
		assert.Equal(t, statusAborted, decided)
		assert.Equal(t, "new", readValue(t, longExpiry, first))
		assert.Equal(t, "old", readValue(t, longExpiry, second))
	})

	t.Run("a committed one blocks nobody", func(t *testing.T) {
		first, second, id := abandonPut(t, commitfault.BeforeResolve)
		_, err := longExpiry.Execute(t.Context(), newPut("new", first))
		require.NoError(t, err)
		assert.Equal(t, "orphan", readValue(t, longExpiry, second))
		assert.Equal(t, jubilee.OutcomeCommitted, settleID(t, longExpiry, id))
	})
}

// interleavedStore executes the operations of a round one at a time, and calls interleave before each read of an item.
type interleavedStore struct {
	operationStore
	interleave func()
}

func (s interleavedStore) executeOperations(ctx context.Context, operations ...*classicpb.Operation) (results []*classicpb.Result, err error) {
	for _, operation := range operations {
		if operation.Key[0] != 0 {
			s.interleave()
		}
		result, err := s.operationStore.executeOperations(ctx, operation)
		if err != nil {
			return nil, err
		}
		results = append(results, result...)
	}
	return results, nil
}

func TestReadValidation(t *testing.T) {
	t.Parallel()
	client := openClient(t, startCluster(t), Options{Expiry: time.Hour})
	commitCount := 0
	// readDuringCommits reads two keys, and commits writtenKeys before the store reads that shouldCommit selects.
	readDuringCommits := func(writtenKeys []string, shouldCommit func(readIndex int) bool) bench.SystemResult {
		reader, readIndex := client.newCaller(), 0
		reader.store = interleavedStore{reader.store, func() {
			if shouldCommit(readIndex) {
				commitCount++
				_, err := client.Execute(t.Context(), newPut(fmt.Sprint(commitCount), writtenKeys...))
				require.NoError(t, err)
			}
			readIndex++
			require.Less(t, readIndex, 20, "the read starves")
		}}
		result, err := reader.readSnapshot(t.Context(), []workload.Selector{{Key: "first"}, {Key: "second"}})
		require.NoError(t, err)
		return result
	}
	for pattern := range 1 << 6 {
		result := readDuringCommits([]string{"first", "second"}, func(readIndex int) bool { return pattern>>readIndex&1 == 1 })
		assert.Equal(t, result.Items[0].Value, result.Items[1].Value, "commits before the reads %06b", pattern)
	}
	result := readDuringCommits([]string{"first"}, func(int) bool { return true })
	assert.NotEqual(t, result.Items[0].Value, result.Items[1].Value)
}
