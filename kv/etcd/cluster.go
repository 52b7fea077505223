package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/url"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"jubilee.example/jubilee/internal/base/serverurl"
	"jubilee.example/jubilee/kv"
)

const defaultPort = "2379"

// cluster is the adapter.Server of one etcd cluster.
type cluster struct {
	// writtenBytes is the total size of the values of all writes.
	writtenBytes atomic.Int64
	writerCount  int
	shardCount   int

	name    string
	keys    keySpace
	members []*member
	logger  *slog.Logger
	term    atomic.Pointer[raftTerm]
	// leaseHead is the key of the lease of this cluster's first shard. homeID is 0, or the ID of the etcd cluster in which a probe has found it.
	leaseHead []byte
	homeID    atomic.Uint64
	// revision is the highest of any response, and loss is set once a later response had a lower one.
	revision atomic.Int64
	loss     atomic.Pointer[error]
}

// raftTerm is the highest term of the latest probes. A restore from a snapshot lowers it.
// Its context ends with it, and so do the requests
// that began in it: etcd never answers a write that a failed leader dropped.
type raftTerm struct {
	number uint64
	ctx    context.Context
	cancel context.CancelFunc
}

func newRaftTerm(number uint64) *raftTerm {
	ctx, cancel := context.WithCancel(context.Background())
	return &raftTerm{number: number, ctx: ctx, cancel: cancel}
}

func (c *cluster) updateTerm() {
	current, number := c.term.Load(), uint64(0)
	for _, m := range c.members {
		number = max(number, m.getState().term)
	}
	if number != 0 && number != current.number && c.term.CompareAndSwap(current, newRaftTerm(number)) {
		current.cancel()
	}
}

func newCluster(config *Config, index int) (*cluster, error) {
	c := &cluster{name: fmt.Sprintf("etcd cluster %d", index+1), keys: keySpace(config.Prefix + "/"), logger: config.Logger}
	c.writerCount = config.Clusters[index].WriterCount
	c.shardCount = max((config.ShardCount+len(config.Clusters)-1)/len(config.Clusters), 1)
	c.term.Store(newRaftTerm(0))
	c.leaseHead = c.keys.getHeadKey(index, "l")
	clientConfig, err := parseURL(config.Clusters[index])
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", c.name, kv.ErrMisconfigured, err)
	}
	for _, endpoint := range clientConfig.Endpoints {
		memberConfig := clientConfig
		memberConfig.Endpoints = []string{endpoint}
		c.members = append(c.members, newMember(c, memberConfig))
	}
	return c, nil
}

// parseURL quotes no part of the URL that could be a password.
func parseURL(address Cluster) (config clientv3.Config, err error) {
	parsed, err := serverurl.ParseURL(address.URL)
	if err != nil || parsed.Scheme != "etcd" && parsed.Scheme != "etcds" || parsed.Host == "" || strings.Trim(parsed.Path, "/") != "" {
		return config, errors.New("the URL is not etcd://[USER@]HOST:PORT[,HOST:PORT...] or its etcds form")
	}
	config = clientv3.Config{Username: parsed.User.Username(), Password: address.Password, DialTimeout: probeTimeout, Logger: zap.NewNop(), DialOptions: dialOptions}
	config.DialKeepAliveTime, config.DialKeepAliveTimeout = keepaliveInterval, keepaliveTimeout
	if (config.Username == "") != (config.Password == "") {
		return config, errors.New("a user needs a password, and a password needs a user")
	}
	scheme, parameters := "http", parsed.Query()
	if parsed.Scheme == "etcds" {
		scheme = "https"
		if config.TLS, err = loadTLSConfig(parameters); err != nil {
			return config, err
		}
	}
	for name := range parameters {
		return config, fmt.Errorf("parameter %.20q is unknown; only etcds URLs have parameters: ca_file, cert_file and key_file", name)
	}
	for host := range strings.SplitSeq(parsed.Host, ",") {
		if _, _, err := net.SplitHostPort(host); err != nil {
			host = net.JoinHostPort(strings.Trim(host, "[]"), defaultPort)
		}
		config.Endpoints = append(config.Endpoints, scheme+"://"+host)
	}
	return config, nil
}

// loadTLSConfig removes the parameters that it uses.
func loadTLSConfig(parameters url.Values) (*tls.Config, error) {
	takeParameter := func(name string) string {
		defer parameters.Del(name)
		return parameters.Get(name)
	}
	return transport.TLSInfo{TrustedCAFile: takeParameter("ca_file"), CertFile: takeParameter("cert_file"), KeyFile: takeParameter("key_file")}.ClientConfig()
}

// selectMember returns the state of the leader, which saves a follower's forwarding, or else of
// another member that answers. One unsafe member makes the cluster unsafe, since it counts toward a quorum.
func (c *cluster) selectMember() (*memberState, error) {
	selected, term := c.members[0].getState(), c.term.Load().number
	var clusterID uint64
	for _, m := range c.members {
		state := m.getState()
		if state.isRefused {
			return nil, state.err
		}
		if clusterID = cmp.Or(clusterID, state.clusterID); state.clusterID != 0 && state.clusterID != clusterID {
			return nil, fmt.Errorf("%s: %w: the URL lists members of two clusters, with IDs %x and %x", c.name, kv.ErrMisconfigured, clusterID, state.clusterID)
		}
		if state.getPreference(term) > selected.getPreference(term) {
			selected = state
		}
	}
	if selected.client == nil {
		return nil, selected.err
	}
	return selected, nil
}

var receiveLimit = grpc.MaxCallRecvMsgSize(math.MaxInt32)

// sendRequest executes operations in one request. It is a linearizable read if all are ranges.
func (c *cluster) sendRequest(ctx context.Context, operations ...*etcdserverpb.RequestOp) (*etcdserverpb.TxnResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.term.Load().ctx, cancel)()
	selected, err := c.selectMember()
	if err != nil {
		return nil, err
	}
	request := &etcdserverpb.TxnRequest{Success: operations}
	if selected.requiresLoggedReads() {
		request.Failure = []*etcdserverpb.RequestOp{newDelete(c.keys.getProbeKey(), nil)} // It never executes.
	}
	knownRevision := c.revision.Load()
	response, err := selected.client.Txn(clientv3.WithRequireLeader(ctx), request, receiveLimit)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.name, err)
	}
	revision := response.Header.Revision
	if revision < knownRevision {
		c.loss.CompareAndSwap(nil, new(fmt.Errorf("%s has revision %d, but had %d", c.name, revision, knownRevision)))
	}
	for revision > knownRevision && !c.revision.CompareAndSwap(knownRevision, revision) {
		knownRevision = c.revision.Load()
	}
	return response, nil
}

// readRange returns the response to one range request, and the revision of the cluster at that time.
func (c *cluster) readRange(ctx context.Context, request *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, int64, error) {
	response, err := c.sendRequest(ctx, newRange(request))
	if err != nil {
		return nil, 0, err
	}
	return response.Responses[0].GetResponseRange(), response.Header.Revision, nil
}

func newRange(request *etcdserverpb.RangeRequest) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: request}}
}

func newPut(key, value []byte) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: value}}}
}

func newDelete(key, end []byte) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: key, RangeEnd: end}}}
}

// newConditional executes write if key was last modified at revision, which is 0 for an absent key.
func newConditional(key []byte, revision int64, write *etcdserverpb.RequestOp, otherwise ...*etcdserverpb.RequestOp) *etcdserverpb.RequestOp {
	condition := &etcdserverpb.Compare{Key: key, Target: etcdserverpb.Compare_MOD, TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: revision}}
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{condition}, Success: []*etcdserverpb.RequestOp{write}, Failure: otherwise,
	}}}
}
