// Package bootstrap decides whether a storage node may start a shard of which no replica has data.
// That is right once, in a new cluster. Later it would report every key of the shard as absent.
//
// The initial node with the lowest ID is the arbiter. It grants a permit to the data directory of each
// initial node once all of them are eligible: neither their data directory nor their credentials
// directory shows an earlier bootstrap. A node records the bootstrap in its credentials directory before
// it uses the permit, and gives up the permit once its shards have started. A later bootstrap by an
// administrator needs none. journal/bootstrap.md has the argument.
package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

const (
	// The interval between two steps doubles between these bounds.
	minStepInterval = 25 * time.Millisecond
	maxStepInterval = time.Second
	// warningInterval precedes the first warning about a blocked shard, and separates later ones.
	warningInterval = 10 * time.Second
	// maxQueuedMessages bounds the inbox. A dropped message is requested again.
	maxQueuedMessages = 1024
	maxListedNodes    = 10
)

var errBootstrapped = errors.New("the cluster was bootstrapped before")

// Progress summarizes the replicas of a node.
type Progress struct {
	// IsKnown is false while the disk has failed.
	IsKnown bool
	// HasHistory means that a replica has seen an election, or that the placement table has changed.
	HasHistory bool
	// HasUnstartedShard means that a replica knows of no committed entry.
	HasUnstartedShard bool
	// BlockedShards lists the shards that wait for a permit.
	BlockedShards []int
}

// Config configures a Participant. All fields are required.
type Config struct {
	NodeID topology.NodeID
	// InitialNodes holds the IDs of storage_nodes. It is empty if the configuration has only seeds.
	InitialNodes                        []topology.NodeID
	DataDirectory, CredentialsDirectory string
	GetProgress                         func() Progress
	// Send may lose, repeat, delay and reorder messages. It must not block.
	Send   func(to topology.NodeID, message *topologypb.Bootstrap)
	Logger *slog.Logger
}

type envelope struct {
	from    topology.NodeID
	message *topologypb.Bootstrap
}

// Participant is one storage node's part in the bootstrap. Its methods are safe for concurrent use.
type Participant struct {
	config    Config
	inbox     chan envelope
	hasPermit atomic.Bool
	// blocker explains why the node has no permit.
	blocker atomic.Pointer[error]

	// mutex guards the remaining fields, and is held during file I/O.
	mutex    sync.Mutex
	state    state
	isStored bool
	// candidates, on the arbiter, maps each eligible node to its DirectoryID.
	candidates map[topology.NodeID]uint64
}

// New reads the node's state. It writes nothing, because the store may not have claimed the directory yet.
func New(config Config) *Participant {
	p := &Participant{
		config: config, inbox: make(chan envelope, maxQueuedMessages), candidates: map[topology.NodeID]uint64{},
	}
	var err error
	if p.state, p.isStored, err = readState(config.DataDirectory); err != nil {
		config.Logger.Warn("ignoring the bootstrap state", "error", err)
	}
	p.hasPermit.Store(p.state.Phase == phasePermitted)
	return p
}

// HasPermit reports whether the node may start shards without data. It does not block.
func (p *Participant) HasPermit() bool { return p.hasPermit.Load() }

// GetError returns nil, or the reason why a shard without data does not start and the remedy.
func (p *Participant) GetError() error {
	shards, blocker := p.config.GetProgress().BlockedShards, p.blocker.Load()
	if len(shards) == 0 || blocker == nil || p.HasPermit() {
		return nil
	}
	return fmt.Errorf("no replica of shard %d has data, and %w; unless a data directory can be restored, `jubilee node bootstrap` starts such shards empty", shards[0], *blocker)
}

// Receive accepts a message of the authenticated storage node from. It does not block.
func (p *Participant) Receive(from topology.NodeID, message *topologypb.Bootstrap) {
	select {
	case p.inbox <- envelope{from, message}:
	default:
	}
}

// Run takes part in the bootstrap until ctx ends. It uses no timer once all shards of the node have started.
func (p *Participant) Run(ctx context.Context) {
	interval, warningTime, nextStep := minStepInterval, time.Now(), time.After(0)
	for {
		select {
		case <-ctx.Done():
			return
		case received := <-p.inbox:
			p.runLocked(func() error { return p.handleMessage(received.from, received.message) })
		case <-nextStep:
			if p.takeStep() {
				nextStep, interval = time.After(interval), min(2*interval, maxStepInterval)
			}
			if err := p.GetError(); err != nil && time.Since(warningTime) > warningInterval {
				warningTime = time.Now()
				p.config.Logger.Warn("shards wait for a bootstrap", "error", err)
			}
		}
	}
}

// runLocked reports the error of action as the blocker.
func (p *Participant) runLocked(action func() error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := action(); err != nil {
		p.blocker.Store(&err)
	}
}

// takeStep requests a permit, or gives it up. It returns whether a further step is needed.
func (p *Participant) takeStep() (isPending bool) {
	p.runLocked(func() (err error) {
		progress := p.config.GetProgress()
		isStarted := progress.IsKnown && !progress.HasUnstartedShard
		switch {
		case !progress.IsKnown:
		case p.state.Phase == phaseNew && (!isStarted || !progress.HasHistory):
			err = p.requestPermit(progress)
		case isStarted:
			_ = WriteMarker(p.config.CredentialsDirectory) // If that is read-only, the node is never eligible.
			err = p.setPhase(phaseComplete)
		case p.state.Phase != phasePermitted:
			err = errBootstrapped
		}
		isPending = !isStarted || p.state.Phase != phaseComplete
		return err
	})
	return isPending
}

// requestPermit also asks if the node is not eligible: it may have been so when the arbiter decided.
func (p *Participant) requestPermit(progress Progress) error {
	if !slices.Contains(p.config.InitialNodes, p.config.NodeID) {
		return errors.New("storage_nodes does not list this node")
	}
	if err := p.setPhase(phaseNew); err != nil {
		return err
	}
	blocker := errBootstrapped
	if !progress.HasHistory {
		blocker = checkMarkerAbsent(p.config.CredentialsDirectory)
	}
	p.sendMessage(p.getArbiter(), &topologypb.Bootstrap{Kind: topologypb.Bootstrap_REQUEST, DirectoryId: p.state.DirectoryID, IsEligible: blocker == nil})
	if blocker != nil {
		return blocker
	}
	if p.getArbiter() != p.config.NodeID {
		return fmt.Errorf("node %d has not confirmed that all nodes of storage_nodes are new", p.getArbiter())
	}
	missing := slices.DeleteFunc(slices.Clone(p.config.InitialNodes), func(node topology.NodeID) bool {
		_, isCandidate := p.candidates[node]
		return isCandidate || node == p.config.NodeID
	})
	return fmt.Errorf("%d nodes of storage_nodes have not reported that they are new, among them %v", len(missing), missing[:min(len(missing), maxListedNodes)])
}

func (p *Participant) getArbiter() topology.NodeID { return slices.Min(p.config.InitialNodes) }

func (p *Participant) sendMessage(to topology.NodeID, message *topologypb.Bootstrap) {
	if to == p.config.NodeID {
		p.Receive(to, message)
	} else {
		p.config.Send(to, message)
	}
}

func (p *Participant) handleMessage(from topology.NodeID, message *topologypb.Bootstrap) error {
	switch {
	case message.Kind == topologypb.Bootstrap_REQUEST:
		return p.handleRequest(from, message)
	case p.state.Phase != phaseNew || message.DirectoryId != p.state.DirectoryID:
		return nil
	case message.Kind == topologypb.Bootstrap_GRANT:
		if err := WriteMarker(p.config.CredentialsDirectory); err != nil {
			return err
		}
		return p.setPhase(phasePermitted)
	default:
		_ = WriteMarker(p.config.CredentialsDirectory) // If that is read-only, the node is never eligible.
		return p.setPhase(phaseComplete)
	}
}

// handleRequest runs on the arbiter. It leaves a request unanswered while the decision is open.
func (p *Participant) handleRequest(from topology.NodeID, request *topologypb.Bootstrap) error {
	switch {
	case slices.Contains(p.state.GrantedIDs, request.DirectoryId):
		p.sendMessage(from, &topologypb.Bootstrap{Kind: topologypb.Bootstrap_GRANT, DirectoryId: request.DirectoryId})
	case len(p.state.GrantedIDs) > 0 || p.state.Phase != phaseNew:
		p.sendMessage(from, &topologypb.Bootstrap{Kind: topologypb.Bootstrap_DENIAL, DirectoryId: request.DirectoryId})
	case !request.IsEligible || !slices.Contains(p.config.InitialNodes, from) || p.config.GetProgress().HasHistory:
		delete(p.candidates, from)
	default:
		if p.candidates[from] = request.DirectoryId; len(p.candidates) == len(p.config.InitialNodes) {
			return p.grantAll()
		}
	}
	return nil
}

func (p *Participant) grantAll() error {
	next := p.state
	next.GrantedIDs = slices.Sorted(maps.Values(p.candidates))
	if err := p.saveState(next); err != nil {
		return err
	}
	p.config.Logger.Info("bootstrapping a new cluster", "node_count", len(p.candidates))
	for node, directoryID := range p.candidates {
		p.sendMessage(node, &topologypb.Bootstrap{Kind: topologypb.Bootstrap_GRANT, DirectoryId: directoryID})
	}
	return nil
}

func (p *Participant) setPhase(next phase) error {
	if p.isStored && p.state.Phase == next {
		return nil
	}
	changed := p.state
	changed.Phase = next
	return p.saveState(changed)
}

func (p *Participant) saveState(next state) error {
	if err := writeState(p.config.DataDirectory, next); err != nil {
		return fmt.Errorf("the bootstrap state cannot be saved: %w", err)
	}
	p.state, p.isStored = next, true
	p.hasPermit.Store(next.Phase == phasePermitted)
	return nil
}
