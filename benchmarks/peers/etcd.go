package peers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/freeport"
)

// etcdFlags applies to all three members; journal/peers.md has the measurements.
var etcdFlags = []string{
	"--quota-backend-bytes=8589934592", "--auto-compaction-mode=periodic", "--auto-compaction-retention=5m",
	"--max-txn-ops=200000", "--max-request-bytes=16777216", "--snapshot-count=100000", "--log-level=error",
}

// EtcdOptions configures StartEtcd. A zero number selects its default.
type EtcdOptions struct {
	BinaryPath string
	// Directory is an empty directory for the data.
	Directory string
	// ConnectionCount is the number of gRPC connections to the leader. Default: 4.
	ConnectionCount int
	// GCPercent is the GOGC of the members. Default: 400.
	GCPercent int
	// Flags override the defaults.
	Flags []string
}

// etcdStore sends each transaction as one Txn to the leader, which saves a follower's forwarding.
type etcdStore struct{ clients []etcdserverpb.KVClient }

// StartEtcd starts three members.
func StartEtcd(ctx context.Context, options EtcdOptions) (*Peer, error) {
	p := &Peer{hasVersions: true, servers: serverGroup{
		directory: options.Directory, stopSignal: syscall.SIGKILL, variables: []string{fmt.Sprint("GOGC=", cmp.Or(options.GCPercent, 400))},
	}}
	if err := p.startEtcd(ctx, &options); err != nil {
		return nil, errors.Join(fmt.Errorf("start etcd: %w", err), p.Close())
	}
	return p, nil
}

func (p *Peer) startEtcd(ctx context.Context, options *EtcdOptions) error {
	basePort, err := freeport.Reserve(ctx, 2*replicaCount)
	if err != nil {
		return err
	}
	var clientPorts, peerPorts []int
	for index := range replicaCount {
		clientPorts, peerPorts = append(clientPorts, basePort+index), append(peerPorts, basePort+replicaCount+index)
	}
	formatURL := func(port int) string { return fmt.Sprintf("http://127.0.0.1:%d", port) }
	var members []string
	for index, port := range peerPorts {
		members = append(members, formatDataDirectory(index)+"="+formatURL(port))
	}
	for index := range replicaCount {
		clientURL, peerURL := formatURL(clientPorts[index]), formatURL(peerPorts[index])
		if err := p.servers.startServer(options.BinaryPath, slices.Concat([]string{
			"--name", formatDataDirectory(index), "--initial-cluster", strings.Join(members, ","),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
		}, etcdFlags, options.Flags)...); err != nil {
			return err
		}
	}
	var leaderPort int
	if err := p.servers.waitUntilReady(ctx, func(ctx context.Context) (err error) {
		leaderPort, err = p.findEtcdLeader(ctx, clientPorts)
		return err
	}); err != nil {
		return err
	}
	p.URL = fmt.Sprintf("etcd://127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d", clientPorts[0], clientPorts[1], clientPorts[2])
	var store etcdStore
	var connections []*grpc.ClientConn
	p.closeClient = func() {
		for _, connection := range connections {
			connection.Close()
		}
	}
	for range cmp.Or(options.ConnectionCount, 4) {
		connection, err := dialEtcd(leaderPort)
		if err != nil {
			return err
		}
		connections, store.clients = append(connections, connection), append(store.clients, etcdserverpb.NewKVClient(connection))
	}
	p.store = store
	return nil
}

func dialEtcd(port int) (*grpc.ClientConn, error) {
	const windowBytes = 16 << 20 // A static window needs no bandwidth probes.
	return grpc.NewClient(fmt.Sprintf("passthrough:///127.0.0.1:%d", port), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
}

// findEtcdLeader returns the client port of the leader, if every member answers. It sets p.Version.
func (p *Peer) findEtcdLeader(ctx context.Context, clientPorts []int) (leaderPort int, err error) {
	for _, port := range clientPorts {
		connection, err := dialEtcd(port)
		if err != nil {
			return 0, err
		}
		defer connection.Close()
		status, err := etcdserverpb.NewMaintenanceClient(connection).Status(ctx, &etcdserverpb.StatusRequest{})
		if err != nil {
			return 0, err
		}
		if status.Leader == status.Header.MemberId {
			leaderPort, p.Version = port, status.Version
		}
	}
	if leaderPort == 0 {
		return 0, errors.New("no member is the leader")
	}
	return leaderPort, nil
}

func (s etcdStore) executeTransaction(ctx context.Context, operations []*etcdserverpb.RequestOp, conditions ...*etcdserverpb.Compare) (*etcdserverpb.TxnResponse, error) {
	return s.clients[rand.N(len(s.clients))].Txn(ctx, &etcdserverpb.TxnRequest{Compare: conditions, Success: operations})
}

// readRows sends a read-only Txn, which is linearizable and writes no Raft entry.
func (s etcdStore) readRows(ctx context.Context, keys, listKeys []string) ([]row, error) {
	operations := make([]*etcdserverpb.RequestOp, len(keys))
	for index, key := range keys {
		request := &etcdserverpb.RangeRequest{Key: []byte(key)}
		if slices.Contains(listKeys, key) {
			request.Key, request.RangeEnd = []byte(key+memberSeparator), []byte(key+memberLimit)
		}
		operations[index] = &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: request}}
	}
	response, err := s.executeTransaction(ctx, operations)
	rows := make([]row, 0, len(keys))
	for _, result := range response.GetResponses() {
		for _, found := range result.GetResponseRange().GetKvs() {
			rows = append(rows, row{key: string(found.Key), value: found.Value, version: jubilee.Version(found.ModRevision)})
		}
	}
	return rows, err
}

func (s etcdStore) writeRows(ctx context.Context, rows []row, deletedKeys []string) (jubilee.Version, error) {
	return s.writeConditionally(ctx, rows, deletedKeys)
}

func compareRevision(key string, relation etcdserverpb.Compare_CompareResult, version jubilee.Version) *etcdserverpb.Compare {
	return &etcdserverpb.Compare{Key: []byte(key), Result: relation, Target: etcdserverpb.Compare_MOD, TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: int64(version)}}
}

func (s etcdStore) writeRowsIfExists(ctx context.Context, rows []row, requiredKey string) (jubilee.Version, error) {
	return s.writeConditionally(ctx, rows, nil, compareRevision(requiredKey, etcdserverpb.Compare_GREATER, 0))
}

// updateRows is optimistic: it repeats until no row has changed since its read.
func (s etcdStore) updateRows(ctx context.Context, readKeys []string, rows []row) ([]row, jubilee.Version, error) {
	for {
		previous, err := s.readRows(ctx, readKeys, nil)
		if err != nil {
			return nil, 0, fmt.Errorf("%w: %w", jubilee.ErrNotCommitted, err)
		}
		conditions := make([]*etcdserverpb.Compare, len(previous))
		for index, found := range previous {
			conditions[index] = compareRevision(found.key, etcdserverpb.Compare_EQUAL, found.version)
		}
		if version, err := s.writeConditionally(ctx, rows, nil, conditions...); !errors.Is(err, errFalseCondition) {
			return previous, version, err
		}
	}
}

func (s etcdStore) writeConditionally(ctx context.Context, rows []row, deletedKeys []string, conditions ...*etcdserverpb.Compare) (jubilee.Version, error) {
	if len(rows) == 0 { // Deleting only absent keys creates no revision, and the checker needs one per commit.
		rows = []row{{key: "revision"}}
	}
	operations := make([]*etcdserverpb.RequestOp, 0, len(rows)+len(deletedKeys))
	for _, written := range rows {
		request := &etcdserverpb.PutRequest{Key: []byte(written.key), Value: written.value}
		operations = append(operations, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: request}})
	}
	for _, key := range deletedKeys {
		request := &etcdserverpb.DeleteRangeRequest{Key: []byte(key)}
		operations = append(operations, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}})
	}
	response, err := s.executeTransaction(ctx, operations, conditions...)
	if err == nil && !response.Succeeded {
		return 0, errFalseCondition
	}
	return jubilee.Version(response.GetHeader().GetRevision()), err
}
