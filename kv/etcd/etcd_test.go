package etcd

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
	"jubilee.example/jubilee/kv/kvtest"
)

const shardCount = 4

func newConfig(servers ...*storeserver.Server) Config {
	config := Config{ShardCount: shardCount}
	for _, server := range servers {
		config.Clusters = append(config.Clusters, Cluster{URL: server.URL})
	}
	return config
}

func openStore(t *testing.T, config Config) *Store {
	store, err := Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func countKeys(t *testing.T, c *cluster, start, end []byte) int {
	response, _, err := c.readRange(t.Context(), &etcdserverpb.RangeRequest{Key: start, RangeEnd: end, CountOnly: true})
	require.NoError(t, err)
	return int(response.Count)
}

func countFragments(t *testing.T, c *cluster) int {
	return countKeys(t, c, c.keys.getFragmentPrefix(), getPrefixEnd(c.keys.getFragmentPrefix()))
}

func executeOperation(t *testing.T, c *cluster, operation kv.Operation) kv.Result {
	results, err := c.Execute(t.Context(), []adapter.Operation{{Operation: operation}}, nil)
	require.NoError(t, err)
	return results[0]
}

func TestConformance(t *testing.T) {
	t.Parallel()
	store := openStore(t, newConfig(storeserver.StartEtcd(t), storeserver.StartEtcd(t)))
	kvtest.Run(t, kvtest.Config{Store: store, ShardCount: shardCount})
	for _, c := range store.clusters {
		require.Equal(t, countKeys(t, c, []byte{0}, []byte{0}), countKeys(t, c, []byte("jubilee/"), []byte("jubilee0")), "keys under the prefix")
	}
}

func TestLinearizableAcrossCrashes(t *testing.T) {
	t.Parallel()
	server := storeserver.StartEtcd(t)
	server.CheckLinearizabilityAcrossCrashes(shardCount, openStore(t, newConfig(server)), openStore(t, newConfig(server)))
}

func TestFragmentedValuesAreLinearizableDuringSweeps(t *testing.T) {
	t.Parallel()
	server := storeserver.StartEtcd(t)
	first, second := openStore(t, newConfig(server)), openStore(t, newConfig(server))
	c := first.clusters[0]
	load := kvtest.StartLoad(kvtest.LoadConfig{Stores: []kv.Store{first, second}, ShardCount: 1, KeyCount: 2, ClientCount: 4, ValueBytes: maxInlineBytes + 1})
	defer load.Stop()
	for range 20 {
		require.NoError(t, load.WaitForWrites(4))
		require.NoError(t, c.collectFragments(t.Context(), c.keys.getFragmentPrefix(), true))
	}
	_, err := load.StopAndCheck()
	require.NoError(t, err)
	require.NoError(t, c.collectFragments(t.Context(), c.keys.getFragmentPrefix(), true))
	require.LessOrEqual(t, countFragments(t, c), 4, "two values have two fragments each")
}

func TestCrashedWriterOfFragments(t *testing.T) {
	t.Parallel()
	c := openStore(t, newConfig(storeserver.StartEtcd(t))).clusters[0]
	head, large := c.keys.getHeadKey(0, "key"), bytes.Repeat([]byte("x"), 2*maxInlineBytes)
	sweep := func() { require.NoError(t, c.collectFragments(t.Context(), c.keys.getFragmentPrefix(), true)) }
	// startCreation stops before the swap of the head, and returns that request.
	startCreation := func() *etcdserverpb.RequestOp {
		reservation, err := c.sendRequest(t.Context(), newPut(head, []byte{formatReserved}))
		require.NoError(t, err)
		group, err := c.writeFragments(t.Context(), head, reservation.Header.Revision, large)
		require.NoError(t, err)
		return newConditional(head, reservation.Header.Revision, newPut(head, encodeFragmented(group, len(large))))
	}

	delayedSwap := startCreation()
	require.Zero(t, executeOperation(t, c, kv.Operation{Kind: kv.Get, Key: "key"}))
	page, err := c.Scan(t.Context(), 0, kv.ScanRequest{Limit: 1})
	require.NoError(t, err)
	require.Zero(t, page)
	sweep()
	sweep()
	require.Zero(t, countKeys(t, c, []byte{0}, []byte{0}))
	response, err := c.sendRequest(t.Context(), delayedSwap)
	require.NoError(t, err)
	require.False(t, response.Responses[0].GetResponseTxn().Succeeded, "a swap whose fragments were collected")

	startCreation()
	small := executeOperation(t, c, kv.Operation{Kind: kv.CompareAndSwap, Key: "key", Value: []byte("small")})
	require.False(t, small.Mismatch, "creation of a reserved key")
	require.Zero(t, countFragments(t, c))

	version := executeOperation(t, c, kv.Operation{Kind: kv.CompareAndSwap, Key: "key", ExpectedVersion: small.Version, Value: large}).Version
	sweep()
	require.Equal(t, kv.Result{Value: large, Version: version}, executeOperation(t, c, kv.Operation{Kind: kv.Get, Key: "key"}))
	executeOperation(t, c, kv.Operation{Kind: kv.CompareAndDelete, Key: "key", ExpectedVersion: version})
	sweep()
	require.Zero(t, countKeys(t, c, []byte{0}, []byte{0}))
}

func TestUnsafeMembersAreRefused(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--unsafe-no-fsync", "--max-txn-ops=127", "--max-request-bytes=1000000", "--max-request-bytes=100000"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			_, err := Open(t.Context(), newConfig(storeserver.StartEtcd(t, flag)))
			require.ErrorIs(t, err, kv.ErrMisconfigured)
			require.ErrorContains(t, err, strings.Split(flag, "=")[0])
		})
	}
}

func TestStoreStopsBeforeTheQuotaAndResumesAfterCompaction(t *testing.T) {
	t.Parallel()
	// Larger values leave so many free pages that the file can reach the quota itself.
	const quotaBytes, valueBytes = 16 << 20, 16 << 10
	server, ctx := storeserver.StartEtcd(t, fmt.Sprint("--quota-backend-bytes=", quotaBytes)), t.Context()
	c := openStore(t, newConfig(server)).clusters[0]
	other, err := clientv3.New(clientv3.Config{Endpoints: []string{strings.TrimPrefix(server.URL, "etcd://")}})
	require.NoError(t, err)
	defer other.Close()
	swapKey := func() error {
		_, err := c.Execute(ctx, []adapter.Operation{{Operation: kv.Operation{Kind: kv.CompareAndSwap, Key: "key"}}}, nil)
		return err
	}
	versions := map[string]kv.Version{}
	for _, key := range []string{"lease", "garbage", "s"} {
		versions[key] = executeOperation(t, c, kv.Operation{Kind: kv.CompareAndSwap, Key: key}).Version
	}
	_, err = c.writeFragments(ctx, c.keys.getHeadKey(0, "orphan"), 1, []byte("x"))
	require.NoError(t, err)
	// The size in use includes pages that etcd frees a moment later, so it can fall below the limit again.
	var revision int64
	var refusal error
	for deadline := time.Now().Add(2 * time.Minute); ; {
		require.True(t, time.Now().Before(deadline), "the store has not stopped")
		// A hash commits etcd's pending batch, which updates the size in use.
		_, err = other.HashKV(ctx, other.Endpoints()[0], 0)
		require.NoError(t, err)
		status, err := other.Status(ctx, other.Endpoints()[0])
		require.NoError(t, err)
		if status.DbSizeInUse <= quotaBytes/100*maxQuotaPercent {
			response, err := other.Put(ctx, "other", strings.Repeat("x", valueBytes))
			require.NoError(t, err)
			revision = response.Header.Revision
		} else if refusal = swapKey(); errors.Is(refusal, errLowSpace) {
			break
		} else {
			time.Sleep(50 * time.Millisecond)
		}
	}
	require.ErrorContains(t, refusal, "--auto-compaction-retention")
	require.NotErrorIs(t, refusal, kv.ErrMisconfigured, "an agent must start in this state")
	require.NotZero(t, executeOperation(t, c, kv.Operation{Kind: kv.CompareAndSwap, Key: "lease", ExpectedVersion: versions["lease"]}).Version)
	shardWrite := kv.Operation{Kind: kv.CompareAndSwap, Key: "s", ExpectedVersion: versions["s"], Value: make([]byte, 2*maxUpdateBytes)}
	require.NotZero(t, executeOperation(t, c, shardWrite).Version)
	require.Zero(t, executeOperation(t, c, kv.Operation{Kind: kv.CompareAndDelete, Key: "garbage", ExpectedVersion: versions["garbage"]}))
	require.NoError(t, c.collectFragments(ctx, c.keys.getFragmentPrefix(), true))
	require.Zero(t, countFragments(t, c))
	started := openStore(t, newConfig(server)).clusters[0]

	_, err = other.Compact(ctx, revision, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := other.Put(ctx, "other", "etcd has raised no alarm")
		_, selectionErr := started.sendRequest(ctx, newPut([]byte("started"), nil))
		return err == nil && swapKey() == nil && selectionErr == nil
	}, time.Minute, 50*time.Millisecond)
}

func TestUserWithAccessToThePrefixOnly(t *testing.T) {
	t.Parallel()
	server := storeserver.StartEtcd(t, "--bcrypt-cost=4")
	address, ctx := strings.TrimPrefix(server.URL, "etcd://"), t.Context()
	root, err := clientv3.New(clientv3.Config{Endpoints: []string{address}})
	require.NoError(t, err)
	defer root.Close()
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	for _, name := range []string{"root", "application"} {
		requireSuccess(root.UserAdd(ctx, name, "correct-secret"))
		requireSuccess(root.RoleAdd(ctx, name))
		requireSuccess(root.UserGrantRole(ctx, name, name))
	}
	requireSuccess(root.RoleGrantPermission(ctx, "application", "jubilee/", "jubilee0", clientv3.PermissionType(clientv3.PermReadWrite)))
	requireSuccess(root.AuthEnable(ctx))

	// The first member is down.
	valid := Cluster{URL: "etcd://application@" + transporttest.ReserveAddress(t) + "," + address, Password: "correct-secret"}
	c := openStore(t, Config{ShardCount: 1, Clusters: []Cluster{valid}}).clusters[0]
	require.NotZero(t, executeOperation(t, c, kv.Operation{Kind: kv.CompareAndSwap, Key: "key", Value: make([]byte, 2*maxInlineBytes)}).Version)
	require.NoError(t, c.checkCompaction(ctx))
	for _, config := range []Config{
		{ShardCount: 1, Clusters: []Cluster{valid}, Prefix: "other"},
		{ShardCount: 1, Clusters: []Cluster{{URL: valid.URL, Password: "incorrect-secret"}}},
		{ShardCount: 1, Clusters: []Cluster{{URL: server.URL}}},
	} {
		_, err := Open(ctx, config)
		require.ErrorIs(t, err, kv.ErrMisconfigured)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestParseURL(t *testing.T) {
	config, err := parseURL(Cluster{URL: "etcds://user@a:1,b,c:3,[::1]:4,[::2]", Password: "secret"})
	require.NoError(t, err)
	require.Equal(t, []string{"https://a:1", "https://b:2379", "https://c:3", "https://[::1]:4", "https://[::2]:2379"}, config.Endpoints)
	for _, invalid := range []string{"", "http://a:1", "etcd://", "etcd://a:1/path", "etcd://a:1?ca_file=x", "etcds://a:1?ca=x", "etcds://a:1?ca_file=/absent", "etcd://user@a:1"} {
		_, err := parseURL(Cluster{URL: invalid})
		require.Error(t, err, invalid)
	}
}

func FuzzFragmentKey(f *testing.F) {
	f.Add("key", uint16(3), uint8(1))
	f.Fuzz(func(t *testing.T, key string, shard uint16, index uint8) {
		const keys = keySpace("jubilee/")
		keys.parseFragmentKey([]byte(key))
		expectedHead, expectedGroup := keys.getHeadKey(int(shard), key), groupID{index}
		head, group, isValid := keys.parseFragmentKey(keys.getFragmentKey(expectedHead, expectedGroup, int(index)))
		require.Equal(t, []any{expectedHead, expectedGroup, true}, []any{head, group, isValid})
	})
}
