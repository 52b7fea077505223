// Package writerhost runs the state machines of package writer for blocking callers.
//
// A caller runs the first step of its operation itself, the router's
// goroutines run the steps that replies cause, and the caller is woken once, at the end. The state
// is divided into stripes, each a Writer with its own mutex and timer.
package writerhost

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	defaultTimeout     = 10 * time.Second
	defaultMaxInFlight = 65536
	// maxStripeCount is a trade-off: each stripe learns latencies, hot keys and down shards alone.
	maxStripeCount = 32
	// A further stripe is used for every callsPerStripe calls in progress. Below minConcentratedCapacity of MaxInFlight
	// per stripe all are used, because the first would reach its limit of parked requests early.
	callsPerStripe, minConcentratedCapacity = 32, 1024
	prefetchReplyCount                      = 16
)

// ErrClosed is the cause in the error of a call during or after Close.
var ErrClosed = errors.New("client is closed")

// Options has the fields of jubilee.Options.
type Options struct {
	DefaultTimeout time.Duration
	MaxInFlight    int
	CredentialName string
	Logger         *slog.Logger
	TracerProvider trace.TracerProvider
}

// Cluster describes the cluster that a Host uses.
type Cluster struct {
	// CredentialsID identifies the cluster and the files of its credentials.
	CredentialsID string
	// StoreServerCount is the length of topology.Store.Servers, or 0 without an outside store.
	StoreServerCount int
	// VersionGate is raised by the Router of Connect. It is nil for a cluster within this process.
	VersionGate *version.Gate

	ShardCount int
	Tokens     *token.Codec
	Connect    func(router.Receiver) (router.Router, error)
	// WatchTokens, if set, keeps the secrets of Tokens current until ctx ends.
	WatchTokens func(ctx context.Context)
}

// Host runs the calls of one client under one configuration. Its methods are safe for concurrent use.
type Host struct {
	options       Options
	cluster       Cluster
	router        router.Router
	loop          *eventloop.Loop // That of a router.Client, or nil.
	polling       pollingPolicy
	concurrency   concurrencyMeter
	origin        time.Time
	stripes       []*stripe
	isClosed      atomic.Bool
	isAbandoned   atomic.Bool // See abandonCluster.
	inFlightCount atomic.Int64
	nodes         nodeTable
	gate          clientGate
	resumeGate    gate         // See admitResumedCall.
	newCallsUntil atomic.Int64 // A time.Duration. See hasSpareCapacity.
	// longOutageEnd is the time.Duration at which the latest outage of at least longOutage ended.
	longOutageEnd    atomic.Int64
	shedder          shedder
	largeCommits     *bulk.Budget
	tracer           trace.Tracer // nil without a TracerProvider.
	stopWatcher      context.CancelFunc
	watcher          sync.WaitGroup
	watchReadPermits chan struct{}

	// hasRecentReply is cleared by PollContact.
	hasRecentReply atomic.Bool

	timeMutex sync.Mutex
	timeQuery *timeQuery
}

// New validates options and connects to cluster.
func New(cluster Cluster, options Options) (*Host, error) {
	if options.DefaultTimeout < 0 || options.MaxInFlight < 0 {
		return nil, fmt.Errorf("%w: DefaultTimeout %s and MaxInFlight %d must not be negative",
			writer.ErrInvalidArgument, options.DefaultTimeout, options.MaxInFlight)
	}
	if options.DefaultTimeout == 0 {
		options.DefaultTimeout = defaultTimeout
	}
	if options.MaxInFlight == 0 {
		options.MaxInFlight = defaultMaxInFlight
	}
	h := &Host{options: options, cluster: cluster, origin: time.Now()}
	h.largeCommits = newLargeCommitBudget()
	h.watchReadPermits = make(chan struct{}, maxWatchReads)
	// The stripe count is a power of two, so that the low bits of a request ID select its stripe.
	stripeCount := 1 << (bits.Len(uint(min(runtime.GOMAXPROCS(0), maxStripeCount))) - 1)
	config := writer.NewConfig(cluster.ShardCount, 0, writer.NewIDClock(h.origin.UnixMilli(), 0))
	h.nodes = nodeTable{byShard: make([]atomic.Pointer[node], cluster.ShardCount), byKey: map[nodeKey]*node{}}
	h.gate.limit.Store(minBurstLimit)
	h.gate.hasLargeCluster = cluster.ShardCount >= minLargeClusterShards
	h.resumeGate.limit.Store(minLimit)
	h.shedder.waitingBound = int64(max(minQueueBound, options.MaxInFlight/32*3))
	h.shedder.severity, h.shedder.clientWindow = &h.gate.severity, &h.gate.window
	config.FindPeer = func(shard int) (*writer.Peer, time.Duration) {
		found, expectedReplyInterval := h.findNode(shard)
		return &found.peer, expectedReplyInterval + found.getTimeoutExtension(h.getElapsed())
	}
	config.IsUploading = func(shard int, maxIdleTime time.Duration) bool {
		client, isClient := h.router.(*router.Client)
		return isClient && client.IsUploading(shard, maxIdleTime)
	}
	config.VersionGate = cluster.VersionGate
	config.RequestIDStride = uint64(stripeCount)
	// Calls that wait for down shards leave at least half of the capacity to the others.
	config.MaxParkedRequests = max(1, options.MaxInFlight/2/stripeCount)
	for index := range stripeCount {
		config.FirstRequestID = rand.Uint64()*uint64(stripeCount) + uint64(index)
		h.stripes = append(h.stripes, newStripe(h, config))
	}
	var err error
	if h.router, err = cluster.Connect(h); err != nil {
		return nil, err
	}
	if client, isClient := h.router.(*router.Client); isClient {
		h.loop, config.LossDetector.OnLossy = client.GetLoop(), client.ObserveLoss
	}
	if options.TracerProvider != nil {
		h.tracer = options.TracerProvider.Tracer("jubilee.example/jubilee")
	}
	var ctx context.Context
	if ctx, h.stopWatcher = context.WithCancel(context.Background()); cluster.WatchTokens != nil {
		h.watcher.Go(func() { cluster.WatchTokens(ctx) })
	}
	h.refreshTime(timeQueryInterval)
	return h, nil
}

// Close cancels the running operations and closes the router. Further calls have no effect.
func (h *Host) Close() error {
	if h.isClosed.Swap(true) {
		return nil
	}
	h.stopWatcher()
	h.watcher.Wait()
	h.gate.admitAll()
	h.resumeGate.admitAll()
	for _, known := range h.nodes.listNodes() {
		known.admitAll()
	}
	for _, s := range h.stripes {
		s.mutex.Lock()
		s.writer.CancelAll(ErrClosed)
		s.timer.Stop()
		s.unlockWriter()
	}
	return h.router.Close()
}

// CancelRequest ends the call that awaits the reply to requestID, with cause in its error. Package
// jubileetest uses it to inject an unknown outcome.
func (h *Host) CancelRequest(requestID uint64, cause error) {
	s := h.getStripe(requestID)
	s.mutex.Lock()
	s.writer.CancelRequest(requestID, cause)
	s.unlockWriter()
}

// GetShardCount returns the number of shards.
func (h *Host) GetShardCount() int { return h.cluster.ShardCount }

// GetVersionGate returns the cluster version that the Host has learned from its connections.
func (h *Host) GetVersionGate() *version.Gate { return h.cluster.VersionGate }

// GetDefaultTimeout returns the timeout of a call whose context has no deadline.
func (h *Host) GetDefaultTimeout() time.Duration { return h.options.DefaultTimeout }

// GetTracer returns nil if the Host has no TracerProvider.
func (h *Host) GetTracer() trace.Tracer { return h.tracer }

// GetTokens returns the codec of the cluster's session tokens.
func (h *Host) GetTokens() *token.Codec { return h.cluster.Tokens }

// ReceiveReplies implements router.Receiver.
func (h *Host) ReceiveReplies(replies []*message.Message) {
	h.hasRecentReply.Store(true)
	for chunk := range slices.Chunk(replies, prefetchReplyCount) {
		for step := range writer.PrefetchStepCount {
			for _, reply := range chunk {
				h.getStripe(reply.RequestId).writer.PrefetchReply(reply.RequestId, step)
			}
		}
		for _, reply := range chunk {
			if len(reply.ThrottleReports) > 0 {
				h.observeThrottleReports(reply.ThrottleReports)
			}
			s := h.getStripe(reply.RequestId)
			s.mutex.Lock()
			s.writer.Receive(reply)
			s.unlockWriter()
		}
	}
}

// HandleConnectionLoss implements router.Receiver.
func (h *Host) HandleConnectionLoss(shards []int) {
	for _, s := range h.stripes {
		s.mutex.Lock()
		s.writer.HandleConnectionLoss(shards)
		s.unlockWriter()
	}
}

// ExplainError adds the state of the connections to an error that names a shard, so that a refused
// certificate or a stopped node is not reported as a mere timeout.
func (h *Host) ExplainError(err error) error {
	var shardError *writer.ShardError
	client, isClient := h.router.(*router.Client)
	if !isClient || !errors.As(err, &shardError) || shardError.Shard >= h.cluster.ShardCount {
		return err
	}
	if connectionError := client.GetConnectionError(shardError.Shard); connectionError != nil {
		return fmt.Errorf("%w (%s)", err, strings.ReplaceAll(connectionError.Error(), "\n", "; "))
	}
	return err
}

func (h *Host) getElapsed() time.Duration { return time.Since(h.origin) }

func (h *Host) getStripe(requestID uint64) *stripe {
	return h.stripes[requestID&uint64(len(h.stripes)-1)]
}

// chooseStripe uses no more stripes than the calls in progress need, since each has its own timer and cache lines.
func (h *Host) chooseStripe() *stripe {
	stripeCount := len(h.stripes)
	if h.options.MaxInFlight >= minConcentratedCapacity*stripeCount {
		stripeCount = min(stripeCount, 1+int(h.inFlightCount.Load())/callsPerStripe)
	}
	return h.stripes[rand.IntN(stripeCount)]
}
