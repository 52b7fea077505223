package etcd

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/kv"
)

func TestSmallWriteDeletesTheFragmentsThatItReplaces(t *testing.T) {
	t.Parallel()
	c := openStore(t, newConfig(storeserver.StartEtcd(t))).clusters[0]
	large := kv.Operation{Kind: kv.CompareAndSwap, Key: "key\xff\x00", Value: make([]byte, 2*maxInlineBytes)}
	executeOperation(t, c, large)
	large.Key = "key\xff"
	for _, kind := range []kv.OperationKind{kv.CompareAndDelete, kv.CompareAndSwap} {
		version := executeOperation(t, c, large).Version
		require.True(t, executeOperation(t, c, kv.Operation{Kind: kind, Key: large.Key, ExpectedVersion: version + 1}).Mismatch)
		require.Equal(t, 4, countFragments(t, c))
		executeOperation(t, c, kv.Operation{Kind: kind, Key: large.Key, ExpectedVersion: version})
		require.Equal(t, 2, countFragments(t, c), "those of the other key remain")
	}
}

// newProbedCluster returns a cluster with no monitors, whose members have been probed once.
func newProbedCluster(t *testing.T, servers ...*storeserver.Server) *cluster {
	var addresses []string
	for _, server := range servers {
		addresses = append(addresses, strings.TrimPrefix(server.URL, "etcd://"))
	}
	c, err := newCluster(&Config{Prefix: "jubilee", Logger: slog.New(slog.DiscardHandler), Clusters: []Cluster{{URL: "etcd://" + strings.Join(addresses, ",")}}}, 0)
	require.NoError(t, err)
	for _, m := range c.members {
		require.Eventually(t, func() bool { return m.probeMember(t.Context()) == nil }, time.Minute, probeInterval/10)
		t.Cleanup(func() { m.client.Close() })
	}
	return c
}

// segmentMetrics answers as a member that never syncs, and begins a log segment after the first request.
type segmentMetrics struct{ requestCount int }

func (s *segmentMetrics) RoundTrip(*http.Request) (*http.Response, error) {
	text := fmt.Sprintf("etcd_disk_wal_fsync_duration_seconds_count %d\netcd_disk_wal_write_bytes_total %d\n", 1+min(s.requestCount, 1), 64_000_000+s.requestCount)
	s.requestCount++
	return &http.Response{Body: io.NopCloser(strings.NewReader(text))}, nil
}

func TestSyncOfANewSegmentDoesNotCountAsDurability(t *testing.T) {
	t.Parallel()
	m := newProbedCluster(t, storeserver.StartEtcd(t)).members[0]
	m.httpClient.Transport = &segmentMetrics{}
	require.ErrorContains(t, m.verifyDurability(t.Context()), "--unsafe-no-fsync")
}

func TestOtherCopyIsRefusedAndItsLowerRevisionIsALoss(t *testing.T) {
	t.Parallel()
	first := storeserver.StartEtcd(t)
	c := newProbedCluster(t, first, storeserver.StartEtcd(t))
	_, err := c.sendRequest(t.Context())
	require.ErrorContains(t, err, "members of two clusters")

	store, members := &Store{clusters: []*cluster{c}}, c.members
	c.members = members[:1]
	executeOperation(t, c, kv.Operation{Kind: kv.CompareAndSwap, Key: "key"})
	require.NoError(t, store.GetLoss())
	c.members = members[1:]
	executeOperation(t, c, kv.Operation{Kind: kv.Get, Key: "key"})
	require.ErrorContains(t, store.GetLoss(), "has revision 1, but had 2")
}

func TestEmptyEtcdAtAListedAddressIsNeverUsed(t *testing.T) {
	t.Parallel()
	home := storeserver.StartEtcd(t)
	executeOperation(t, newProbedCluster(t, home), kv.Operation{Kind: kv.CompareAndSwap, Key: "l"})
	c := newProbedCluster(t, storeserver.StartEtcd(t), home)
	require.NotZero(t, executeOperation(t, c, kv.Operation{Kind: kv.Get, Key: "l"}).Version)
	home.Crash()
	for _, m := range c.members {
		_ = m.probeMember(t.Context())
	}
	_, _, err := c.readRange(t.Context(), &etcdserverpb.RangeRequest{Key: c.leaseHead})
	require.Error(t, err)
	require.Nil(t, c.loss.Load())
}

func TestDeadMemberIsLeftAfterTheTermHasRestarted(t *testing.T) {
	t.Parallel()
	c := newProbedCluster(t, storeserver.StartEtcd(t))
	live, dead := c.members[0], newMember(c, c.members[0].config)
	dead.state.Store(&memberState{client: etcdserverpb.NewKVClient(nil), err: io.EOF})
	c.members = []*member{dead, live}
	c.term.Store(newRaftTerm(100))
	require.Eventually(t, func() bool { return live.probeMember(t.Context()) == nil }, time.Minute, probeInterval/10)
	selected, err := c.selectMember()
	require.NoError(t, err)
	require.Same(t, live.state.Load().client, selected.client)
}

func TestTokenOfALostLogIndexIsReplaced(t *testing.T) {
	t.Parallel()
	ctx, dataDirectory := t.Context(), t.TempDir()
	server := storeserver.StartEtcd(t, "--bcrypt-cost=4", "--data-dir="+dataDirectory)
	address := strings.TrimPrefix(server.URL, "etcd://")
	enableAuthentication := func(writeCount int) {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}})
		require.NoError(t, err)
		defer client.Close()
		requireSuccess := func(_ any, err error) { require.NoError(t, err) }
		for range writeCount {
			requireSuccess(client.Put(ctx, "key", ""))
		}
		requireSuccess(client.UserAdd(ctx, "root", "secret"))
		requireSuccess(client.UserGrantRole(ctx, "root", "root"))
		requireSuccess(client.AuthEnable(ctx))
	}
	enableAuthentication(50)
	c, err := newCluster(&Config{Logger: slog.New(slog.DiscardHandler), Clusters: []Cluster{{URL: "etcd://root@" + address, Password: "secret"}}}, 0)
	require.NoError(t, err)
	isHealthy := func() bool { return c.members[0].probeMember(ctx) == nil }
	require.Eventually(t, isHealthy, time.Minute, probeInterval/10)
	defer c.members[0].client.Close()

	server.Crash()
	require.NoError(t, os.RemoveAll(dataDirectory))
	server.Start()
	enableAuthentication(0)
	require.Eventually(t, isHealthy, time.Minute, probeInterval/10)
}

// gatedWriter discards its input once isOpen returns false.
type gatedWriter struct {
	io.Writer
	isOpen func() bool
}

func (w gatedWriter) Write(data []byte) (int, error) {
	if !w.isOpen() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	server := storeserver.StartEtcd(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var hasFailed atomic.Bool // It silences the connections that exist, as a firewall does that has lost its state.
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			isNew := hasFailed.Load()
			if upstream, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "etcd://")); err == nil {
				for source, target := range map[net.Conn]net.Conn{client: upstream, upstream: client} {
					go func() {
						defer target.Close()
						_, _ = io.Copy(gatedWriter{target, func() bool { return isNew || !hasFailed.Load() }}, source)
					}()
				}
			}
		}
	}()
	c := openStore(t, Config{ShardCount: 1, Clusters: []Cluster{{URL: "etcd://" + listener.Addr().String()}}}).clusters[0]
	hasFailed.Store(true)
	for _, isHealthy := range []bool{false, true} {
		require.Eventually(t, func() bool { return isHealthy == (c.members[0].state.Load().err == nil) }, time.Minute, probeInterval/10)
	}
	executeOperation(t, c, kv.Operation{Kind: kv.Get, Key: "key"})
}
