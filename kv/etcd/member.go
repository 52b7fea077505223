package etcd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
)

const (
	probeInterval = 500 * time.Millisecond
	probeTimeout  = 2 * time.Second
	// slowProbeTimeout replaces probeTimeout after a probe that took so long. A request can wait for two syncs of 3 s.
	slowProbeTimeout = 7 * time.Second
	// verificationInterval bounds the time for which a member that restarted between two probes goes unchecked.
	verificationInterval = time.Minute
	// A member syncs at most startupSyncCount times before it applies --unsafe-no-fsync, and later
	// counts one sync per log segment of 64 MB.
	startupSyncCount = 3
	bytesPerSegment  = 32 << 20
	windowBytes      = 16 << 20
	// Keepalives replace a connection whose packets are lost, which TCP keeps for 15 minutes. The interval is the minimum of gRPC.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
	// minProbeWrites gives a member with a slow disk the syncs that verifyDurability expects.
	minProbeWrites = 4
)

var errNoSync = fmt.Errorf("%w: the member does not sync its log (--unsafe-no-fsync), so a power failure loses acknowledged writes", kv.ErrMisconfigured)

// unverifiedError refuses a member whose HTTP interface does not answer, unless its process has been verified before.
type unverifiedError struct{ error }

func (e unverifiedError) Unwrap() error { return e.error }

// dialOptions reconnects within a second, not gRPC's two minutes. Static windows need no bandwidth probes.
var dialOptions = []grpc.DialOption{
	grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, MaxDelay: probeInterval}, MinConnectTimeout: 5 * time.Second}),
	grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
}

// memberState is the result of the last probe.
type memberState struct {
	// client is nil until the member has been verified.
	client etcdserverpb.KVClient
	err    error
	// These are 0 if the member did not report them.
	term, clusterID                 uint64
	isLeader, isRefused, lacksLease bool
	// quorumSeenAt is the time of the probe if that excluded hasOneOtherVoter, and otherwise zero.
	quorumSeenAt time.Time
	// These are from the last probe that got a status, which began at usageAt. writtenBytes is that of the cluster at that time.
	usedBytes, quotaBytes, writtenBytes int64
	usageAt                             time.Time
	// isUsageStale is set if that was an earlier probe.
	isUsageStale bool
	// lowUsages has the probes of the last headroomWindow with less usage than all later ones, the lowest first.
	lowUsages []usageSample
}

// getPreference ranks a verified member that missed a probe last but one, since overload can cause that.
func (s *memberState) getPreference(term uint64) int {
	switch {
	case s.client == nil:
		return 0
	case s.err != nil || s.term < term:
		return 1
	case !s.isLeader:
		return 2
	}
	return 3
}

// requiresLoggedReads reports whether the member may be, or soon become, a leader that has removed itself from a cluster of
// two. That confirms reads without the other member, but accepts no log entry.
func (s *memberState) requiresLoggedReads() bool { return time.Since(s.quorumSeenAt) > 2*probeInterval }

func hasOneOtherVoter(list *etcdserverpb.MemberListResponse) bool {
	voterCount := 0
	for _, listed := range list.Members {
		if !listed.IsLearner && listed.ID != list.Header.MemberId {
			voterCount++
		}
	}
	return voterCount == 1
}

// member monitors one endpoint. Except for state, only the monitor uses its fields.
type member struct {
	cluster      *cluster
	config       clientv3.Config
	state        atomic.Pointer[memberState]
	foreignState *memberState // Constant.
	client       *clientv3.Client
	httpClient   *http.Client
	// isSlow is set if the last probe took at least probeTimeout.
	isSlow bool
	// verifiedAt is zero if the member must be verified, as after each failed probe.
	verifiedAt time.Time
	// probedConnection has the addresses of the last probe's TCP connection. verifiedConnection is its value at the last complete verification.
	probedConnection, verifiedConnection string
	hasLimits                            bool
	foreignWarning                       sync.Once
}

func newMember(owner *cluster, config clientv3.Config) *member {
	m := &member{cluster: owner, config: config, httpClient: &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS.Clone(), DisableKeepAlives: true}}}
	m.foreignState = &memberState{err: fmt.Errorf("%s, member %s: it lacks the keys under %q, so it is not used", owner.name, config.Endpoints[0], owner.keys)}
	m.state.Store(&memberState{err: errors.New("not connected yet")})
	return m
}

// getState excludes a member that lacks data which the cluster is known to have, as an empty etcd on a reinstalled host does.
func (m *member) getState() *memberState {
	if state := m.state.Load(); !state.lacksLease || m.cluster.homeID.Load() == 0 {
		return state
	}
	return m.foreignState
}

func (m *member) runMonitor(ctx context.Context) {
	for wait.ForDuration(ctx, probeInterval) == nil {
		_ = m.probeMember(ctx) // The state has the error.
	}
	if m.client != nil {
		m.client.Close()
	}
}

func (m *member) probeMember(ctx context.Context) error {
	previous, startTime := m.state.Load(), time.Now()
	state := memberState{client: previous.client, lacksLease: previous.lacksLease}
	//mutation:etcd.keepUsage replace previous.quotaBytes => 0
	state.usedBytes, state.quotaBytes, state.writtenBytes = previous.usedBytes, previous.quotaBytes, previous.writtenBytes
	state.usageAt, state.isUsageStale, state.lowUsages = previous.usageAt, true, previous.lowUsages
	if state.err = m.checkHealth(ctx, &state); state.err == nil && time.Since(m.verifiedAt) > verificationInterval {
		if state.err = m.verifyMember(ctx); state.err == nil {
			state.client, m.verifiedAt = etcdserverpb.NewKVClient(m.client.ActiveConnection()), time.Now()
		}
	}
	m.isSlow = time.Since(startTime) >= probeTimeout
	if state.err != nil {
		m.verifiedAt, state.isRefused = time.Time{}, errors.Is(state.err, kv.ErrMisconfigured)
		if state.isRefused || state.client != nil && m.client.ActiveConnection().GetState() != connectivity.Ready { // It may restart with other flags.
			state.client = nil
		}
		if isAccessError(state.err) {
			state.err = fmt.Errorf("%w: %w; the user needs read and write access to the prefix %q", kv.ErrMisconfigured, rpctypes.Error(state.err), m.cluster.keys)
		}
		state.err = fmt.Errorf("%s, member %s: %w", m.cluster.name, m.config.Endpoints[0], state.err)
	}
	m.state.Store(&state)
	if !state.lacksLease && state.clusterID != 0 { // Only now: with homeID set, getState would exclude the previous state.
		m.cluster.homeID.Store(state.clusterID)
	}
	m.cluster.updateTerm()
	return state.err
}

func isAccessError(err error) bool {
	err = rpctypes.Error(err)
	return errors.Is(err, rpctypes.ErrAuthFailed) || errors.Is(err, rpctypes.ErrPermissionDenied) || errors.Is(err, rpctypes.ErrUserEmpty)
}

func (m *member) getTimeout() time.Duration {
	if m.isSlow {
		return slowProbeTimeout
	}
	return probeTimeout
}

// checkHealth sets what the member reports in state.
func (m *member) checkHealth(ctx context.Context, state *memberState) (err error) {
	startTime, writtenBytes := time.Now(), m.cluster.writtenBytes.Load()
	if m.client == nil {
		m.config.DialTimeout = m.getTimeout()
		if m.client, err = clientv3.New(m.config); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, m.getTimeout())
	defer cancel()
	connection := m.client.ActiveConnection()
	if m.config.Username != "" && m.isSlow && m.state.Load().err != nil {
		// etcd neither accepts nor rejects a token until it has applied the token's log index, which a restore
		// may have removed. clientv3 requests a new token before it opens any stream.
		if _, err := etcdserverpb.NewLeaseClient(connection).LeaseKeepAlive(ctx); err != nil {
			return err
		}
	}
	homeID, knownRevision := m.cluster.homeID.Load(), m.cluster.revision.Load()
	var server peer.Peer
	response, err := etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: m.cluster.leaseHead}, grpc.Peer(&server))
	if err != nil {
		return err
	}
	m.probedConnection = fmt.Sprint(server.LocalAddr, server.Addr)
	switch state.lacksLease = len(response.Kvs) == 0; {
	case !state.lacksLease:
	case homeID == response.Header.ClusterId && knownRevision > 0 && response.Header.Revision >= knownRevision:
		m.cluster.loss.CompareAndSwap(nil, new(fmt.Errorf("keys under %q were deleted from %s", m.cluster.keys, m.cluster.name)))
	case homeID != 0:
		m.foreignWarning.Do(func() { m.cluster.logger.Warn("etcd member is of another cluster", "error", m.foreignState.err) })
	}
	listTime := time.Now()
	if list, err := etcdserverpb.NewClusterClient(connection).MemberList(ctx, &etcdserverpb.MemberListRequest{}); err == nil && !hasOneOtherVoter(list) {
		state.quorumSeenAt = listTime
	}
	// A user without the root role may get no status. Requests then go to any member.
	memberStatus, err := etcdserverpb.NewMaintenanceClient(connection).Status(ctx, &etcdserverpb.StatusRequest{})
	state.term, state.isLeader = response.Header.RaftTerm, err == nil && memberStatus.Leader == memberStatus.Header.MemberId
	state.clusterID = response.Header.ClusterId
	if err == nil || isAccessError(err) {
		state.usedBytes, state.quotaBytes, state.writtenBytes = memberStatus.GetDbSizeInUse(), memberStatus.GetDbSizeQuota(), writtenBytes
		state.usageAt, state.isUsageStale = startTime, false
		state.addUsageSample()
	}
	return nil
}

func (m *member) verifyMember(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*m.getTimeout())
	defer cancel()
	err := m.verifyVersion(ctx)
	if err == nil {
		err = m.verifyDurability(ctx)
	}
	switch {
	case err == nil:
		m.verifiedConnection = m.probedConnection
	// A connection ends with its process, whose version and flags are constant. HTTP needs a new one, which a draining proxy refuses.
	//mutation:etcd.sameConnection true 2 of 2
	case errors.As(err, new(unverifiedError)) && m.probedConnection == m.verifiedConnection:
		return nil
	case errors.Is(err, kv.ErrMisconfigured):
		m.verifiedConnection = ""
	}
	return err
}

// verifyDurability detects --unsafe-no-fsync, which no API reports: such a member logs a write without
// counting a sync. So the count must grow by more than the log segments that can have begun meanwhile.
func (m *member) verifyDurability(ctx context.Context) error {
	initialCount, initialBytes, err := m.requireLogMetrics(ctx)
	if err != nil {
		return err
	}
	for writeCount, deadline := 1, time.Now().Add(probeTimeout); ; writeCount++ {
		if err := m.sendProbeWrite(ctx); err != nil {
			return err
		}
		switch syncCount, writtenBytes, err := m.requireLogMetrics(ctx); {
		case err != nil:
			return err
		case syncCount-initialCount > 1+math.Floor((writtenBytes-initialBytes)/bytesPerSegment),
			writtenBytes > 0 && syncCount > startupSyncCount+writtenBytes/bytesPerSegment:
			return nil
		case writeCount >= minProbeWrites && time.Now().After(deadline):
			return errNoSync
		}
		_ = wait.ForDuration(ctx, probeInterval/10) // The next write reports the end of ctx.
	}
}

// requireLogMetrics retries readLogMetrics for probeTimeout. It refuses only a member that accepts a write after
// each failure, so that the crash of one member does not stop the cluster.
func (m *member) requireLogMetrics(ctx context.Context) (syncCount, writtenBytes float64, err error) {
	for attemptCount, deadline := 1, time.Now().Add(probeTimeout); ; attemptCount++ {
		if syncCount, writtenBytes, err = m.readLogMetrics(ctx); err == nil {
			return syncCount, writtenBytes, nil
		}
		if err := m.sendProbeWrite(ctx); err != nil {
			return 0, 0, err
		}
		//mutation:etcd.retryMetrics replace attemptCount > 1 && time.Now().After(deadline) => attemptCount > 0 || time.Now().After(deadline)
		if attemptCount > 1 && time.Now().After(deadline) {
			return 0, 0, unverifiedError{fmt.Errorf("%w: cannot verify that the member syncs its log: %w; "+
				"serve /metrics on this port, which --listen-client-http-urls or a proxy can prevent", kv.ErrMisconfigured, err)}
		}
		_ = wait.ForDuration(ctx, probeInterval) // The next write reports the end of ctx.
	}
}

// sendProbeWrite logs a write whose condition is false. The first one is as large as any request.
func (m *member) sendProbeWrite(ctx context.Context) error {
	key := m.cluster.keys.getProbeKey()
	operations := []*etcdserverpb.RequestOp{newConditional(key, -1, newPut(key, nil))}
	if !m.hasLimits {
		operations[0] = m.cluster.encodeOperation(adapter.Operation{Operation: kv.Operation{Kind: kv.CompareAndSwap, ExpectedVersion: math.MaxUint64, Value: make([]byte, maxRequestBytes)}})
		for len(operations) < maxRequestOperations {
			operations = append(operations, newRange(&etcdserverpb.RangeRequest{Key: key}))
		}
	}
	_, err := etcdserverpb.NewKVClient(m.client.ActiveConnection()).Txn(ctx, &etcdserverpb.TxnRequest{Success: operations})
	converted := rpctypes.Error(err)
	switch {
	case errors.Is(converted, rpctypes.ErrNoSpace): // Reads still work, and the limits are checked later.
		return nil
	case errors.Is(converted, rpctypes.ErrTooManyOps), errors.Is(converted, rpctypes.ErrRequestTooLarge),
		status.Code(err) == codes.ResourceExhausted && !errors.Is(converted, rpctypes.ErrTooManyRequests):
		return fmt.Errorf("%w: --max-txn-ops is below 128 or --max-request-bytes is below 1.5 MiB, which are the defaults: %w", kv.ErrMisconfigured, converted)
	}
	m.hasLimits = m.hasLimits || err == nil
	return err
}

func (m *member) fetchPath(ctx context.Context, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.config.Endpoints[0]+path, nil)
	if err != nil {
		return nil, err
	}
	return m.httpClient.Do(request)
}

func (m *member) readLogMetrics(ctx context.Context) (syncCount, writtenBytes float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, slowProbeTimeout)
	defer cancel()
	response, err := m.fetchPath(ctx, "/metrics")
	if err != nil {
		return 0, 0, err
	}
	defer response.Body.Close()
	err = fmt.Errorf("/metrics answers with status %d and no count of log syncs", response.StatusCode)
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		switch name, value, _ := strings.Cut(lines.Text(), " "); name {
		case "etcd_disk_wal_fsync_duration_seconds_count":
			syncCount, err = strconv.ParseFloat(value, 64)
		case "etcd_disk_wal_write_bytes_total":
			writtenBytes, _ = strconv.ParseFloat(value, 64) // 0 stands for an unknown size.
		}
	}
	return syncCount, writtenBytes, err
}
