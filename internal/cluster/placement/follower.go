// Package placement keeps the placement table: the Follower of each process tracks it, and the
// Controller changes it. docs/internals/placement.md describes the design.
package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
)

const (
	// pollInterval is the mean time between two polls of an idle process, and minPollInterval the least.
	pollInterval    = 30 * time.Second
	minPollInterval = 250 * time.Millisecond
	// maxUnansweredPolls is the number of consecutive unanswered polls after which the seeds and the removed nodes are asked.
	maxUnansweredPolls = 3
	// maxOlderPolls is the number of polls during which a client hears only of older tables before it adopts
	// one. The cluster has then lost its table, and counts the versions again.
	maxOlderPolls = 12
	// requestInterval is the least time between two requests that announcements cause.
	requestInterval = 50 * time.Millisecond
	// fetchWidth is the number of addresses that Fetch dials at a time, and fetchTimeout its limit for each.
	fetchWidth   = 4
	fetchTimeout = 2 * time.Second
	// After slowFetchThreshold, an address no longer counts toward fetchWidth. The last of 32 seeds is then dialed within 1.4 s.
	slowFetchThreshold = 200 * time.Millisecond
)

// FollowerConfig configures a Follower. Cluster, Initial and Transport are required.
type FollowerConfig struct {
	Cluster   *topology.Config
	Initial   *topology.Placement
	Transport *transport.Transport
	// CheckTable, if set, can refuse a newer table before any component receives it.
	CheckTable func(*topology.Placement) error
	// OnChange receives each newer table, after the Transport and before GetPlacement. Calls are sequential.
	OnChange func(*topology.Placement)
	// GetNeighbors returns the nodes to which a storage node announces each new version, and which it polls.
	GetNeighbors func() []topology.NodeID
	// IsTableConfirmed, if set, reports whether a storage node has reason to take its table for the latest.
	IsTableConfirmed func() bool
	// DrawNode, if set, returns the node that a client polls, or zero for a random one.
	DrawNode func() topology.NodeID
	Logger   *slog.Logger
}

// Follower holds the newest placement table that its process has seen. A process that hears of a
// newer version requests it from the sender. Its methods are safe for concurrent use.
type Follower struct {
	config       FollowerConfig
	current      atomic.Pointer[topology.Placement]
	installMutex sync.Mutex
	lastError    atomic.Pointer[error]

	// received holds a table that awaits Install. Further ones are dropped, and requested again.
	received        chan []byte
	refreshRequests chan struct{}
	// announcedVersion is the highest version of any storage node so far.
	announcedVersion atomic.Uint64
	// announcer is the last connection that announced a newer version.
	announcer           atomic.Pointer[transport.Connection]
	announcements       chan struct{}
	unansweredPollCount atomic.Int32
	// olderPollCount is 0, or 1 plus the number of polls since the first of consecutive messages with an older version.
	olderPollCount atomic.Int32
	isClient       bool
	confirmation   atomic.Pointer[tableConfirmation]

	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// tableConfirmation is a message of a node that took version for the latest.
type tableConfirmation struct {
	version    uint64
	receivedAt time.Time
}

// NewFollower returns a Follower whose table changes only through Install and Fetch, until Start.
func NewFollower(config FollowerConfig) *Follower {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	isClient := config.GetNeighbors == nil
	if isClient {
		config.GetNeighbors = func() []topology.NodeID { return nil }
	}
	if config.DrawNode == nil {
		config.DrawNode = func() topology.NodeID { return 0 }
	}
	f := &Follower{
		config: config, isClient: isClient, cancel: func() {},
		received: make(chan []byte, 1), refreshRequests: make(chan struct{}, 1), announcements: make(chan struct{}, 1),
	}
	f.current.Store(config.Initial)
	return f
}

// Start follows the cluster's table in the background, until Close.
func (f *Follower) Start() {
	var ctx context.Context
	ctx, f.cancel = context.WithCancel(context.Background())
	f.workers.Go(func() { f.runInstaller(ctx) })
	f.workers.Go(func() { f.runPoller(ctx) })
}

// Close ends the work of Start.
func (f *Follower) Close() {
	f.cancel()
	f.workers.Wait()
}

// GetPlacement returns the current table.
func (f *Follower) GetPlacement() *topology.Placement { return f.current.Load() }

// GetConfirmedPlacement returns the current table if a node has confirmed it since minTime, and otherwise nil.
func (f *Follower) GetConfirmedPlacement(minTime time.Time) *topology.Placement {
	current, latest := f.GetPlacement(), f.confirmation.Load()
	if latest == nil || latest.version != current.GetVersion() || latest.receivedAt.Before(minTime) {
		return nil
	}
	return current
}

// GetError returns nil, or the reason why the process has no table.
func (f *Follower) GetError() error {
	if err := f.lastError.Load(); err != nil && f.GetPlacement().GetVersion() == 0 {
		return *err
	}
	return nil
}

// Install makes next the current table, unless that is at least as new. It refuses the table of a
// cluster with another configuration.
func (f *Follower) Install(next *topology.Placement) error { return f.installTable(next, false) }

func (f *Follower) installTable(next *topology.Placement, mayBeOlder bool) error {
	f.installMutex.Lock()
	defer f.installMutex.Unlock()
	current := f.GetPlacement()
	if err := CheckCompatible(current, next); err != nil || next.GetVersion() <= current.GetVersion() && !mayBeOlder {
		return err
	}
	if f.config.CheckTable != nil {
		if err := f.config.CheckTable(next); err != nil {
			return err
		}
	}
	f.config.Transport.SetNodes(next)
	if f.config.OnChange != nil {
		f.config.OnChange(next)
	}
	f.current.Store(next)
	for _, neighbor := range f.config.GetNeighbors() {
		f.config.Transport.Send(neighbor, transport.ChannelPlacement, f.NewAnnouncement(), 0)
	}
	return nil
}

// InstallEncoded is Install for the result of Placement.Encode.
func (f *Follower) InstallEncoded(encoded []byte) error {
	next, err := topology.DecodePlacement(encoded)
	if err != nil {
		return err
	}
	return f.Install(next)
}

// CheckCompatible returns an error unless the two tables descend from the same configuration.
func CheckCompatible(local, other *topology.Placement) error {
	switch {
	case other.GetShardCount() != local.GetShardCount():
		return fmt.Errorf("the placement table has %d shards, but shard_count is %d", other.GetShardCount(), local.GetShardCount())
	case local.GetVersion() != 0 && other.GetFingerprint() != local.GetFingerprint():
		return fmt.Errorf("the placement table has fingerprint %016x, but storage_nodes implies %016x: "+
			"restore the original list, replica_count and placement_version (absent before 0.5.0), or replace them by seeds",
			other.GetFingerprint(), local.GetFingerprint())
	}
	return nil
}

// NewAnnouncement returns a message that states the current version, and whether that is confirmed.
func (f *Follower) NewAnnouncement() *topologypb.Message {
	isUnconfirmed := f.config.IsTableConfirmed != nil && !f.config.IsTableConfirmed() // The version must be at least as new as the confirmed one.
	return &topologypb.Message{Version: f.GetPlacement().GetVersion(), IsUnconfirmed: isUnconfirmed}
}

// NewRequest returns a message that asks for a newer table.
func (f *Follower) NewRequest() *topologypb.Message {
	return &topologypb.Message{Version: f.GetPlacement().GetVersion(), RequestsTable: true}
}

// Receive handles the payload of a transport.ChannelPlacement frame, and does not block. It returns
// the message if a storage node sent it, and otherwise nil.
func (f *Follower) Receive(connection *transport.Connection, payload []byte) *topologypb.Message {
	received, current := &topologypb.Message{}, f.GetPlacement()
	if err := received.UnmarshalVT(payload); err != nil {
		connection.Refuse(fmt.Errorf("decode placement message: %w", err))
		return nil
	}
	if received.RequestsTable {
		reply := f.NewAnnouncement()
		current = f.GetPlacement() // It must be at least as new as the confirmed one.
		reply.Version = current.GetVersion()
		if received.Version < reply.Version {
			reply.Table = current.Encode()
		}
		connection.Send(transport.ChannelPlacement, reply, 0)
	}
	if connection.GetPeer().Role != credentials.RoleStorage {
		return nil
	}
	f.unansweredPollCount.Store(0)
	if received.Version >= current.GetVersion() {
		f.olderPollCount.Store(0)
		if f.isClient && !received.IsUnconfirmed {
			f.confirmation.Store(&tableConfirmation{received.Version, time.Now()})
		}
	} else if f.isClient {
		f.olderPollCount.CompareAndSwap(0, 1)
		f.RequestRefresh()
	}
	switch {
	case len(received.Table) > 0:
		offerValue(f.received, received.Table)
	case received.Version > current.GetVersion():
		f.HandleAnnouncement(connection, received.Version)
	}
	return received
}

// HandleAnnouncement requests the table of a storage node that has a newer version. It does not block.
func (f *Follower) HandleAnnouncement(connection *transport.Connection, version uint64) {
	for previous := f.announcedVersion.Load(); previous < version && !f.announcedVersion.CompareAndSwap(previous, version); {
		previous = f.announcedVersion.Load()
	}
	f.announcer.Store(connection)
	offerValue(f.announcements, struct{}{})
}

// GetLatestVersion returns the highest version that the process knows to exist. It may not have that table yet.
func (f *Follower) GetLatestVersion() uint64 {
	return max(f.GetPlacement().GetVersion(), f.announcedVersion.Load())
}

func offerValue[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

// RequestRefresh makes the Follower ask a node for a newer table soon. It does not block.
func (f *Follower) RequestRefresh() { offerValue(f.refreshRequests, struct{}{}) }

// runInstaller turns a burst of announcements into one request, and a second after requestInterval.
func (f *Follower) runInstaller(ctx context.Context) {
	announcements := f.announcements
	var intervalEnd <-chan time.Time
	for {
		select {
		case encoded := <-f.received:
			next, err := topology.DecodePlacement(encoded)
			if err == nil {
				err = f.installTable(next, f.olderPollCount.Swap(0) > maxOlderPolls)
			}
			if err != nil {
				f.recordError(err)
			}
		case <-announcements:
			f.announcer.Load().Send(transport.ChannelPlacement, f.NewRequest(), 0)
			announcements, intervalEnd = nil, time.After(requestInterval)
		case <-intervalEnd:
			announcements = f.announcements
		case <-ctx.Done():
			return
		}
	}
}

func (f *Follower) recordError(err error) {
	if previous := f.lastError.Swap(&err); previous == nil || (*previous).Error() != err.Error() {
		f.config.Logger.Warn("placement table is not available", "error", err)
	}
}

func (f *Follower) runPoller(ctx context.Context) {
	var polledNode topology.NodeID
	for {
		if f.GetPlacement().GetVersion() != 0 {
			select {
			case <-f.refreshRequests:
			case <-time.After(pollInterval/2 + rand.N(pollInterval)):
			case <-ctx.Done():
				return
			}
		}
		nodes := f.GetPlacement().GetNodes()
		if neighbors := f.config.GetNeighbors(); len(neighbors) > 0 {
			f.config.Transport.Send(neighbors[rand.N(len(neighbors))], transport.ChannelPlacement, f.NewRequest(), 0)
		} else if len(nodes) > 0 {
			polledNode = cmp.Or(f.config.DrawNode(), drawOtherNode(nodes, polledNode))
			f.config.Transport.Send(polledNode, transport.ChannelPlacement, f.newPoll(), 0)
		}
		if len(nodes) == 0 || f.unansweredPollCount.Add(1) > maxUnansweredPolls {
			f.unansweredPollCount.Store(0)
			addresses := slices.Concat(f.config.Cluster.Seeds, f.drawRemovedAddresses())
			_ = f.fetchFromAddresses(ctx, addresses, IsNewerThan(f.GetPlacement())) // GetError reports a failure.
		}
		if wait.ForDuration(ctx, minPollInterval) != nil {
			return
		}
	}
}

// drawRemovedAddresses returns the addresses of up to fetchWidth nodes of storage_nodes that a client's table lacks, or
// has at another address. A restore into erased nodes brings those back. The polls cover the others, without a handshake.
func (f *Follower) drawRemovedAddresses() (addresses []string) {
	if !f.isClient {
		return nil
	}
	polledAddresses := f.GetPlacement().ListDialAddresses(f.config.Cluster)
	for _, index := range rand.Perm(len(f.config.Cluster.StorageNodes)) {
		node := f.config.Cluster.StorageNodes[index]
		if address := cmp.Or(f.config.Cluster.AddressOverrides[node.ID], node.Address); address != polledAddresses[node.ID] && len(addresses) < fetchWidth {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// drawOtherNode returns previous only if nodes has no other, so that one dead node delays a new table by at most one poll.
func drawOtherNode(nodes []topology.Node, previous topology.NodeID) topology.NodeID {
	index := rand.N(len(nodes))
	if nodes[index].ID == previous {
		index = (index + 1) % len(nodes)
	}
	return nodes[index].ID
}

// newPoll returns NewRequest, or after maxOlderPolls a request for any table.
func (f *Follower) newPoll() *topologypb.Message {
	if count := f.olderPollCount.Load(); count > 0 && f.olderPollCount.CompareAndSwap(count, count+1) && count >= maxOlderPolls {
		return &topologypb.Message{RequestsTable: true}
	}
	return f.NewRequest()
}

// Fetch asks the seeds, and then the nodes of the configuration file, until one answers.
func (f *Follower) Fetch(ctx context.Context) error {
	return f.FetchUntil(ctx, func(*topology.Placement) bool { return true })
}

// Requirement reports whether a table is recent enough for its user.
type Requirement func(*topology.Placement) bool

// IsNewerThan requires a later version than that of previous.
func IsNewerThan(previous *topology.Placement) Requirement {
	return func(current *topology.Placement) bool { return current.GetVersion() > previous.GetVersion() }
}

// ListsNodes requires an entry for each of nodes.
func ListsNodes(nodes ...topology.NodeID) Requirement {
	return func(current *topology.Placement) bool {
		return !slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return topology.FindNode(current.GetTable(), node) == nil })
	}
}

// FetchUntil is Fetch, but asks further nodes while the table does not meet requirement: a removed node,
// or one with an old disk, answers with a stale table. It returns nil if any node has answered.
func (f *Follower) FetchUntil(ctx context.Context, requirement Requirement) error {
	addresses := slices.Clone(f.config.Cluster.Seeds)
	for _, index := range rand.Perm(len(f.config.Cluster.StorageNodes)) {
		addresses = append(addresses, f.config.Cluster.StorageNodes[index].Address)
	}
	return f.fetchFromAddresses(ctx, addresses, requirement)
}

// FetchFromAllSeeds returns when every seed has answered or failed.
func (f *Follower) FetchFromAllSeeds(ctx context.Context) {
	var fetches sync.WaitGroup
	for _, address := range f.config.Cluster.Seeds {
		fetches.Go(func() { _ = f.fetchFromAddress(ctx, address) })
	}
	fetches.Wait()
}

func (f *Follower) fetchFromAddresses(ctx context.Context, addresses []string, requirement Requirement) (err error) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasAnswer, results, permits := false, make(chan error, len(addresses)), make(chan struct{}, fetchWidth)
	for startedCount, finishedCount := 0, 0; finishedCount < len(addresses); {
		nextPermit := permits
		if startedCount == len(addresses) {
			nextPermit = nil
		}
		select {
		case nextPermit <- struct{}{}:
			address, releasePermit := addresses[startedCount], sync.OnceFunc(func() { <-permits })
			startedCount++
			time.AfterFunc(slowFetchThreshold, releasePermit)
			fetches.Go(func() {
				err := f.fetchFromAddress(ctx, address)
				if err != nil {
					err = fmt.Errorf("get placement table from %s: %w", address, err)
				}
				if results <- err; err != nil || !requirement(f.GetPlacement()) {
					releasePermit()
				}
			})
		case err = <-results:
			finishedCount++
			if hasAnswer = hasAnswer || err == nil; err == nil && requirement(f.GetPlacement()) {
				return nil
			}
		}
	}
	if hasAnswer {
		return nil
	}
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		f.lastError.Store(&err)
	}
	return err
}

func (f *Follower) fetchFromAddress(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	replies := make(chan *topologypb.Message, 1)
	connection, err := f.config.Transport.DialSeed(ctx, address, func(_ *transport.Connection, frames []transport.Frame) {
		for _, frame := range frames {
			if reply := new(topologypb.Message); frame.Channel == transport.ChannelPlacement && reply.UnmarshalVT(frame.Payload) == nil {
				offerValue(replies, reply)
			}
		}
	})
	if err != nil {
		return err
	}
	defer connection.Close()
	connection.Send(transport.ChannelPlacement, f.NewRequest(), 0)
	select {
	case reply := <-replies:
		if len(reply.Table) > 0 {
			next, err := topology.DecodePlacement(reply.Table)
			if err == nil {
				err = f.config.Transport.VerifySeed(ctx, connection, address, next)
			}
			if err != nil {
				return err
			}
			return f.Install(next)
		} else if reply.Version == 0 || reply.Version > f.GetPlacement().GetVersion() {
			return errors.New("the node sent no table")
		}
		return nil
	case <-connection.GetContext().Done():
		return context.Cause(connection.GetContext())
	case <-ctx.Done():
		return ctx.Err()
	}
}
