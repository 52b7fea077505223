package nodememory

import (
	"context"
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// A cgroup of machineMiB gives a node the budget memoryLimit.
const machineMiB, memoryLimit = 512, "384MiB"

var (
	shardCount   = flag.Int("shards", 1000, "number of shards, each of which has a replica on every node")
	clientCount  = flag.Int("clients", 128, "number of clients that the callers share; each needs up to 50 MiB")
	loadDuration = flag.Duration("load-duration", 20*time.Second, "duration of the overload")
)

func TestMain(m *testing.M) { testbinary.RunTests(m) }

type callFunction func(context.Context, *jubilee.Session) error

// load is a call that callerCount goroutines repeat.
type load struct {
	name                       string
	callerCount                int
	call                       callFunction
	successCount, failureCount atomic.Int64
}

func (l *load) repeatCall(ctx context.Context, client *jubilee.Client) {
	for ctx.Err() == nil {
		if l.call(ctx, client.NewSession()) == nil {
			l.successCount.Add(1)
		} else {
			l.failureCount.Add(1)
			_ = wait.ForDuration(ctx, rand.N(200*time.Millisecond))
		}
	}
}

// drawKeys returns keyCount consecutive ones of totalCount keys.
func drawKeys(prefix string, totalCount, keyCount int) (keys []string) {
	for first := rand.IntN(totalCount); len(keys) < keyCount; {
		keys = append(keys, prefix+strconv.Itoa((first+len(keys))%totalCount))
	}
	return keys
}

func newCommit(listKeys func() []string, valueBytes int, fields map[string][]byte) callFunction {
	value := make([]byte, valueBytes)
	cryptorand.Read(value)
	return func(ctx context.Context, session *jubilee.Session) error {
		var request jubilee.CommitRequest
		for _, key := range listKeys() {
			request.Writes = append(request.Writes, jubilee.PutItem(key, value, fields, nil))
		}
		_, err := session.Commit(ctx, request)
		return err
	}
}

func newRead(listKeys func() []string) callFunction {
	return func(ctx context.Context, session *jubilee.Session) error {
		_, err := session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(listKeys()...)})
		return err
	}
}

func newMembers(memberCount int) map[string][]byte {
	members := map[string][]byte{}
	for number := range memberCount {
		members[strconv.Itoa(number)] = []byte("x")
	}
	return members
}

// newLoads gives the first three loads ten times the callers with which they have shown faults.
func newLoads() []*load {
	var shardKeys []string
	for number := 0; len(shardKeys) < 15+6; number++ {
		if key := fmt.Sprint("upload/", number); record.GetKeyShard(key, *shardCount) == 0 {
			shardKeys = append(shardKeys, key)
		}
	}
	members := newMembers(90_000)
	files, lists := func() []string { return drawKeys("file/", 100, 4) }, func() []string { return drawKeys("list/", 20, 1) }
	return []*load{
		{name: "15 MiB to one shard", callerCount: 640, call: newCommit(func() []string { return shardKeys[:15] }, 1<<20, nil)},
		{name: "4 values of 1 MiB", callerCount: 240, call: newCommit(files, 1<<20, nil)},
		{name: "2 values of 100 KB", callerCount: 160, call: newCommit(func() []string { return drawKeys("page/", 4000, 2) }, 100_000, nil)},
		{name: "90,000 fields", callerCount: 20, call: newCommit(lists, 0, members)},
		{name: "6 times 90,000 fields to one shard", callerCount: 2, call: newCommit(func() []string { return shardKeys[15:] }, 0, members)},
		{name: "4,000 fields", callerCount: 200, call: newCommit(func() []string { return drawKeys("set/", 3000, 1) }, 0, newMembers(4000))},
		{name: "reads of 4 MiB", callerCount: 80, call: newRead(files)},
		{name: "reads of lists", callerCount: 20, call: newRead(lists)},
		{name: "small commits", callerCount: 20, call: newCommit(func() []string { return drawKeys("card/", 200_000, 3) }, 200, nil)},
	}
}

// getPeakResidentMiB includes the pages of the executable.
func getPeakResidentMiB(t *testing.T, node *localcluster.Node) int {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.GetPID()))
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(content), "VmHWM:")
	var peakKiB int
	_, err = fmt.Sscan(rest, &peakKiB)
	require.NoError(t, err)
	return peakKiB >> 10
}

func repeatUntilSuccess(t *testing.T, client *jubilee.Client, call callFunction) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	for {
		err := call(ctx, client.NewSession())
		if err == nil {
			return
		}
		if wait.ForDuration(ctx, 100*time.Millisecond) != nil {
			require.NoError(t, err)
		}
	}
}

func TestNodesStayWithin512MiBUnderAllLoadsTogether(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	binaryPath := testbinary.GetPath(t)
	t.Setenv("GOMEMLIMIT", memoryLimit)
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{BinaryPath: binaryPath, ShardCount: *shardCount})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	clients := make([]*jubilee.Client, *clientCount)
	for index := range clients {
		clients[index], err = jubilee.Open(cluster.ConfigPath, jubilee.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, clients[index].Close()) })
		repeatUntilSuccess(t, clients[index], newCommit(func() []string { return drawKeys("connect/", 100_000, 10) }, 10, nil))
	}

	ctx, cancel := context.WithTimeout(t.Context(), *loadDuration)
	defer cancel()
	var callers sync.WaitGroup
	loads := newLoads()
	for _, l := range loads {
		for index := range l.callerCount {
			callers.Go(func() { l.repeatCall(ctx, clients[index%len(clients)]) })
		}
	}
	callers.Wait()
	for _, l := range loads {
		t.Logf("%s: %d succeeded, %d failed", l.name, l.successCount.Load(), l.failureCount.Load())
	}

	// No reservation has leaked or deadlocked: each client completes a commit that needs one.
	for index, client := range clients {
		repeatUntilSuccess(t, client, newCommit(func() []string { return []string{fmt.Sprint("last/", index)} }, 100_000, nil))
	}
	for _, node := range cluster.StorageNodes {
		require.True(t, node.IsRunning(), node.Name)
		peakMiB := getPeakResidentMiB(t, node)
		t.Logf("%s: at most %d MiB resident", node.Name, peakMiB)
		assert.LessOrEqual(t, peakMiB, machineMiB, node.Name)
	}
}
