package peers

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/workload"
)

func findBinary(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skip(err)
	}
	path, err = filepath.EvalSymlinks(path) // The other programs of an installation are beside the target.
	require.NoError(t, err)
	return path
}

func TestPostgres(t *testing.T) {
	binaryDirectory := filepath.Dir(findBinary(t, "postgres"))
	// The user nobody cannot enter the parent of t.TempDir.
	directory, err := os.MkdirTemp("", "jubilee-postgres-test-")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	peer, err := StartPostgres(t.Context(), PostgresOptions{
		BinaryDirectory: binaryDirectory, Directory: directory, ReadConnectionCount: 4, WriteConnectionCount: 8, Settings: []string{"shared_buffers=32MB"},
	})
	require.NoError(t, err)
	defer func() { assert.NoError(t, peer.Close()) }()
	checkItems(t, peer)
	assert.Zero(t, runLoad(t, peer, "peer-write").CheckedTransactionCount)
	runLoad(t, peer, "boards")
}

func TestEtcd(t *testing.T) {
	peer, err := StartEtcd(t.Context(), EtcdOptions{BinaryPath: findBinary(t, "etcd"), Directory: t.TempDir()})
	require.NoError(t, err)
	defer func() { assert.NoError(t, peer.Close()) }()
	checkItems(t, peer)
	for _, name := range []string{"peer-mix", "hot-list", "boards"} {
		result := runLoad(t, peer, name)
		assert.Greater(t, result.CheckedTransactionCount, int(result.SucceededCount))
		assert.Zero(t, result.Report.SkippedCount)
	}
}

func TestStartErrorHasTheServerLog(t *testing.T) {
	directory := t.TempDir()
	group := serverGroup{directory: directory}
	err := group.runTool(findBinary(t, "sh"), "-c", "echo invalid setting >&2; exit 3")
	assert.ErrorContains(t, err, "exit status 3")
	assert.ErrorContains(t, err, "invalid setting")
}

// runLoad has so few keys that unsorted writes would deadlock.
func runLoad(t *testing.T, peer *Peer, name string) *bench.Result {
	result, err := bench.Run(t.Context(), bench.Options{
		Workload: workload.Config{Name: name, KeyCount: 100, MemberCount: 200},
		System:   peer, GetServerCPUTime: func() (time.Duration, error) { return 0, nil },
		Rate: 100, Duration: time.Second, Timeout: time.Minute, ClosedLoopConcurrencies: []int{16}, ClosedLoopDuration: time.Second, Log: t.Output(),
	})
	require.NoError(t, err)
	assert.Empty(t, result.FailureExamples)
	assert.Empty(t, result.ClosedLoops[0].FailureExamples)
	assert.Positive(t, result.SucceededCount)
	return result
}

func checkItems(t *testing.T, peer *Peer) {
	for _, writes := range [][]workload.Write{
		{
			{Operation: workload.Put, Key: "card", Value: []byte("old")},
			{Operation: workload.Put, Key: "list", Fields: map[string][]byte{"ann": []byte("1"), "bob": []byte("2")}},
			{Operation: workload.Put, Key: "list2", Fields: map[string][]byte{"eve": []byte("3")}},
		},
		{{Operation: workload.DeleteField, Key: "list", Field: "ann"}, {Operation: workload.Put, Key: "card", Value: []byte("new")}},
		{{Operation: workload.SetField, Key: "list", Field: "cat", Value: []byte("4")}},
	} {
		_, err := peer.Execute(t.Context(), &workload.Transaction{Kind: workload.Commit, Writes: writes})
		require.NoError(t, err)
	}
	_, err := peer.Execute(t.Context(), &workload.Transaction{
		Kind: workload.Commit, Conditions: []workload.Condition{{Key: "list", Field: "ann"}}, Writes: []workload.Write{{Operation: workload.Put, Key: "card", Value: []byte("denied")}},
	})
	require.ErrorIs(t, err, errFalseCondition)
	result, err := peer.Execute(t.Context(), &workload.Transaction{
		Kind: workload.Read, Reads: []workload.Selector{{Key: "list"}, {Key: "absent"}, {Key: "list2", Field: "eve"}, {Key: "card"}},
	})
	require.NoError(t, err)
	assert.Equal(t, map[string][]byte{"bob": []byte("2"), "cat": []byte("4")}, result.Items[0].Fields)
	assert.False(t, result.Items[1].Exists)
	assert.Equal(t, map[string][]byte{"eve": []byte("3")}, result.Items[2].Fields)
	assert.Equal(t, "new", string(result.Items[3].Value))
}
