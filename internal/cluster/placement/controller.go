package placement

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/access"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/kv"
)

// TableShard and TableKey locate the table in the store. The key is absent at the initial version.
const (
	TableShard = 0
	TableKey   = "m"
)

const (
	tickInterval = 200 * time.Millisecond
	// maxProbeAge is the age beyond which a new controller ignores the outages in its predecessor's probe.
	maxProbeAge = 3 * maxProbeInterval
)

// ErrUnavailable marks the errors of Controller.Change after which the caller should repeat the change,
// possibly on another node.
var ErrUnavailable = errors.New("placement table is unavailable")

// Network is the part of transport.Transport that a Controller uses.
type Network interface {
	Send(node topology.NodeID, channel transport.Channel, payload transport.Payload, maxDelay time.Duration) bool
}

// ControllerConfig configures a Controller. Every field is required.
type ControllerConfig struct {
	NodeID   topology.NodeID
	Store    kv.Store
	Follower *Follower
	Network  Network
	// AnswerProbe returns the message with the report of this node.
	AnswerProbe func(probe *topologypb.Message) *topologypb.Message
	// GetHistoryID returns the storage.Configuration.HistoryID of TableShard.
	GetHistoryID func() uint64
	Logger       *slog.Logger
}

// Controller changes the table while its node leads TableShard. Every change is a CAS, so two
// controllers cannot fork the table, and a new one inherits only the durations of outages.
type Controller struct {
	config   ControllerConfig
	isLeader atomic.Bool
	wakeups  chan struct{}
	// monitor is nil unless the Controller is active.
	monitor     atomic.Pointer[monitor]
	status      atomic.Pointer[ControllerStatus]
	updateMutex sync.Mutex
	// isStoreUncertain is set from a failed CAS until the next read.
	isStoreUncertain atomic.Bool
	lastProbe        atomic.Pointer[receivedProbe]
}

type receivedProbe struct {
	outageDurationsMs map[topology.NodeID]uint64
	receivedAt        time.Time
}

// ControllerStatus is the outcome of the latest plan.
type ControllerStatus struct {
	// Version is that of the table for which the plan was computed.
	Version uint64
	// PendingWork is empty if the placement is final, and otherwise says what the controller waits for.
	PendingWork string
}

// NewController returns an inactive Controller.
func NewController(config ControllerConfig) *Controller {
	return &Controller{config: config, wakeups: make(chan struct{}, 1)}
}

// SetLeader reports whether the node serves TableShard. It does not block.
func (c *Controller) SetLeader(isLeader bool) {
	c.isLeader.Store(isLeader)
	offerValue(c.wakeups, struct{}{})
}

// GetStatus returns nil unless the Controller is active.
func (c *Controller) GetStatus() *ControllerStatus { return c.status.Load() }

// HandleReport records a message with a Report. It does not block.
func (c *Controller) HandleReport(from topology.NodeID, message *topologypb.Message) {
	if active := c.monitor.Load(); active != nil {
		active.recordReport(from, message)
	}
}

// HandleProbe records a probe from any controller, this one included. It does not block.
// It returns the outages of the previous probe for the report, since a controller that has just restarted knows none.
func (c *Controller) HandleProbe(probe *topologypb.Message) (earlierOutagesMs map[topology.NodeID]uint64) {
	earlierOutagesMs = map[topology.NodeID]uint64{}
	for node, duration := range c.getInheritedOutages() {
		earlierOutagesMs[node] = uint64(duration.Milliseconds())
	}
	c.lastProbe.Store(&receivedProbe{outageDurationsMs: probe.OutageDurationsMs, receivedAt: time.Now()})
	return earlierOutagesMs
}

// getInheritedOutages returns the outages in the last probe, extended by its age.
func (c *Controller) getInheritedOutages() map[topology.NodeID]time.Duration {
	probe := c.lastProbe.Load()
	if probe == nil || time.Since(probe.receivedAt) > maxProbeAge {
		return nil
	}
	outages := map[topology.NodeID]time.Duration{}
	for node, durationMs := range probe.outageDurationsMs {
		outages[node] = time.Duration(durationMs)*time.Millisecond + time.Since(probe.receivedAt)
	}
	return outages
}

// HandleConnectionLoss probes node at once, since its process may have ended. It does not block.
func (c *Controller) HandleConnectionLoss(node topology.NodeID) {
	if active := c.monitor.Load(); active != nil {
		active.requestProbe(node)
	}
}

// Run controls the placement whenever the node is the leader, until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	for {
		select {
		case <-c.wakeups:
			if c.isLeader.Load() {
				c.runWhileLeader(ctx)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (c *Controller) runWhileLeader(ctx context.Context) {
	active := newMonitor(c.getInheritedOutages())
	c.monitor.Store(active)
	defer c.monitor.Store(nil)
	defer c.status.Store(nil)
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	// The predecessor, or a CAS with an unknown result, may have stored a version that no node has seen.
	isLoaded := false
	for c.isLeader.Load() {
		var err error
		if !isLoaded || c.isStoreUncertain.Load() {
			_, err = c.updateTable(ctx, func(stored *topology.Placement) (*topology.Placement, error) { return stored, nil })
		}
		if isLoaded = err == nil; isLoaded {
			c.sendProbes(active)
			if status := c.GetStatus(); active.takePlanRequest(status == nil || status.PendingWork != "") {
				err = c.executePlan(ctx, active.getObservation())
			}
		}
		if err != nil {
			active.requestPlan()
			c.setStatus(ControllerStatus{Version: c.config.Follower.GetPlacement().GetVersion(), PendingWork: err.Error()})
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (c *Controller) sendProbes(active *monitor) {
	dueNodes := active.advanceClock(c.config.Follower.GetPlacement())
	probe := active.newProbe()
	for _, node := range dueNodes {
		if node == c.config.NodeID {
			active.recordReport(node, c.config.AnswerProbe(probe))
		} else {
			c.config.Network.Send(node, transport.ChannelPlacement, probe, 0)
		}
		if active.isSuspected(node) {
			c.relayProbe(node, probe)
		}
	}
}

// relayProbe sends probe through the other replicas of TableShard, so that one cut link takes no node out of service.
func (c *Controller) relayProbe(node topology.NodeID, probe *topologypb.Message) {
	relayed := proto.CloneOf(probe)
	relayed.RelayTo = node
	for _, relay := range c.config.Follower.GetPlacement().GetHolders(TableShard) {
		if relay != node && relay != c.config.NodeID && node != c.config.NodeID {
			c.config.Network.Send(relay, transport.ChannelPlacement, relayed, 0)
		}
	}
}

// executePlan uses the store only if the table changes.
func (c *Controller) executePlan(ctx context.Context, observation Observation) error {
	current := c.config.Follower.GetPlacement()
	plan := ComputePlan(current.GetTable(), observation)
	if plan.Next != nil {
		_, err := c.updateTable(ctx, func(stored *topology.Placement) (*topology.Placement, error) {
			if stored != current {
				return stored, nil
			}
			return topology.NewPlacementFromTable(plan.Next)
		})
		if err != nil {
			return err
		}
	}
	c.setStatus(ControllerStatus{Version: current.GetVersion(), PendingWork: plan.PendingWork})
	return nil
}

func (c *Controller) setStatus(status ControllerStatus) {
	if previous := c.status.Swap(&status); previous != nil && previous.PendingWork != status.PendingWork {
		c.config.Logger.Info("placement controller state changed", "version", status.Version, "pending_work", status.PendingWork)
	}
}

// Change applies an operator's change and returns the resulting table.
func (c *Controller) Change(ctx context.Context, change *topologypb.Change) (*topology.Placement, error) {
	if !c.isLeader.Load() {
		return nil, fmt.Errorf("%w: node %d does not lead shard %d", ErrUnavailable, c.config.NodeID, TableShard)
	}
	if err := checkFeatures(c.config.Follower.config.Transport.GetVersionGate(), change); err != nil {
		return nil, err
	}
	return c.updateTable(ctx, func(stored *topology.Placement) (*topology.Placement, error) { return ApplyChange(stored, change) })
}

func checkFeatures(gate *version.Gate, change *topologypb.Change) error {
	switch {
	case change.GetSetLeaderPolicy().GetPolicy() != nil:
		return gate.CheckFeature(leaderPolicyFeature)
	case change.GetSetSettings().GetReplicaCount() == topology.MaxReplicaCount:
		return gate.CheckFeature(topology.FiveReplicasFeature)
	//mutation:A1.versionGate false
	case change.GetAddCredential() != nil:
		return gate.CheckFeature(access.Feature)
	}
	return nil
}

// updateTable reads the table, stores the result of edit if that differs, and installs it.
func (c *Controller) updateTable(ctx context.Context, edit func(*topology.Placement) (*topology.Placement, error)) (*topology.Placement, error) {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	follower := c.config.Follower
	knownVersion := follower.GetPlacement().GetVersion()
	read, err := c.executeOperation(ctx, kv.Operation{Kind: kv.Get, Key: TableKey})
	if err != nil {
		return nil, err
	}
	c.isStoreUncertain.Store(false)
	storedVersion := uint64(topology.InitialVersion)
	if read.Version != 0 {
		stored, err := topology.DecodePlacement(read.Value)
		if err != nil {
			return nil, err
		}
		if err := follower.Install(stored); err != nil {
			return nil, err
		}
		storedVersion = stored.GetVersion()
	}
	current := follower.GetPlacement()
	next, err := edit(current)
	if err != nil {
		return nil, err
	}
	if historyID := c.config.GetHistoryID(); storedVersion < knownVersion || current.GetVersion() < historyID {
		// The shard may have lost writes. The result must exceed the table on which the nodes have acted, and
		// every table of an earlier history, which only the lost nodes may have.
		table := proto.CloneOf(next.GetTable())
		table.Version = max(current.GetVersion()+1, historyID)
		if next, err = topology.NewPlacementFromTable(table); err != nil {
			return nil, err
		}
	}
	if next == current {
		return current, nil
	}
	if _, err := c.executeOperation(ctx, kv.Operation{Kind: kv.CompareAndSwap, Key: TableKey, ExpectedVersion: read.Version, Value: next.Encode()}); err != nil {
		c.isStoreUncertain.Store(true)
		return nil, err
	}
	for _, node := range current.GetNodes() {
		if _, err := next.GetNode(node.ID); err != nil { // After Install, no member contacts a removed node.
			c.config.Network.Send(node.ID, transport.ChannelPlacement, &topologypb.Message{Version: next.GetVersion(), Table: next.Encode()}, 0)
		}
	}
	logChanges(c.config.Logger, current.GetTable(), next.GetTable())
	return next, follower.Install(next)
}

func (c *Controller) executeOperation(ctx context.Context, operation kv.Operation) (kv.Result, error) {
	results, err := wait.ForCallback(ctx, func(done func([]kv.Result, error)) {
		c.config.Store.Submit(TableShard, kv.Batch{Operations: []kv.Operation{operation}}, done)
	})
	if err == nil && results[0].Mismatch {
		err = errors.New("another controller has changed it")
	}
	if err != nil {
		return kv.Result{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return results[0], nil
}

// logCredentials logs the credentials of table that other lacks.
func logCredentials(logger *slog.Logger, event string, table, other *topologypb.Table) {
	for _, credential := range table.Credentials {
		if !access.HasCredential(other, credential.Id) {
			logger.Info(event, "credential", credential.Name, "credential_id", fmt.Sprintf("%016x", credential.Id),
				"read_prefixes", credential.ReadPrefixes, "write_prefixes", credential.WritePrefixes)
		}
	}
}

func logChanges(logger *slog.Logger, previous, next *topologypb.Table) {
	logger = logger.With("version", next.Version)
	for _, node := range next.Nodes {
		if !proto.Equal(node, topology.FindNode(previous, node.Id)) {
			logger.Info("node changed", "node_id", node.Id, "state", node.State.String(), "is_dead", node.IsDead, "address", node.Address)
		}
	}
	logCredentials(logger, "credential added", next, previous)
	logCredentials(logger, "credential revoked", previous, next)
	for index, shard := range next.Shards {
		if move := shard.Move; move.GetVersion() == next.Version {
			logger.Info("move started", "shard_id", index, "source", move.Source, "target", move.Target, "replicas", shard.Replicas)
		} else if move == nil && previous.Shards[index].Move != nil {
			logger.Info("move finished", "shard_id", index, "replicas", shard.Replicas)
		}
	}
}
