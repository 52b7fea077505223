package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/credentials"
)

// versionsProtocol is the ALPN name with which both sides agree that helloVersions follows helloBody.
const versionsProtocol = "jubilee-versions"

// ErrIncompatibleVersion means that two processes have no version in which they may communicate.
var ErrIncompatibleVersion = errors.New("incompatible releases")

// helloVersions holds the range of versions that the sender supports, and what it knows of the cluster's.
type helloVersions struct {
	MinVersion, MaxVersion version.Version
	State                  version.State
}

func (t *Transport) newHelloVersions() helloVersions {
	return helloVersions{version.Previous, version.Current, t.config.VersionGate.GetState()}
}

func (s *tlsSession) hasNegotiatedVersions() bool {
	return s.stream.ConnectionState().NegotiatedProtocol == versionsProtocol
}

// checkVersions returns an error if this process must exchange no frame with the peer of s.
func (t *Transport) checkVersions(s *tlsSession) error {
	peer, own, role := s.peerVersions, t.config.VersionGate.GetState(), t.config.Credentials.Identity.Role
	switch {
	case peer.MinVersion > version.Current || peer.MaxVersion < version.Previous:
		return fmt.Errorf("%w: peer %s supports versions %d to %d, but this process supports %d to %d",
			ErrIncompatibleVersion, s.peer, peer.MinVersion, peer.MaxVersion, version.Previous, version.Current)
	case !isNode(s.peerProcess) || role == credentials.RoleAdmin: // An administrator must reach an old node to name it.
		return nil
	//mutation:upgrade.oldNode false
	case peer.MaxVersion < own.MinNodeVersion:
		return fmt.Errorf("%w: peer %s runs release %s, but `jubilee upgrade finalize` requires %s on every node",
			ErrIncompatibleVersion, s.peer, peer.MaxVersion.GetRelease(), own.MinNodeVersion.GetRelease())
	}
	return nil
}

// acceptVersions completes a handshake. A node then has saved the MinNodeVersion of its peer, and a client knows
// that its peer has saved one which covers the client's messages.
func (t *Transport) acceptVersions(s *tlsSession) error {
	if err := t.checkVersions(s); err != nil || !isNode(s.peerProcess) {
		return err
	}
	peer, own, role := s.peerVersions.State, t.config.VersionGate.GetState(), t.config.Credentials.Identity.Role
	switch {
	//mutation:upgrade.restoredNode false
	case role == credentials.RoleClient && peer.MinNodeVersion < own.ClusterVersion:
		return fmt.Errorf("peer %s has cluster version %d, but this process has seen version %d; "+
			"if the cluster was restored to an earlier time, restart this process", s.peer, peer.ClusterVersion, own.ClusterVersion)
	case role == credentials.RoleStorage && peer.MinNodeVersion > version.Current:
		return fmt.Errorf("%w: this node runs release %s, but peer %s requires %s",
			ErrIncompatibleVersion, version.Release, s.peer, peer.MinNodeVersion.GetRelease())
	//mutation:upgrade.saveBeforeFrames true
	case role == credentials.RoleStorage && peer.MinNodeVersion <= own.MinNodeVersion:
		t.queueVersionState(peer) // The connection need not wait for the disk.
		return nil
	}
	return t.AdoptVersionState(peer)
}

// AdoptVersionState saves next, and only then raises the Gate and disconnects the nodes that next excludes.
func (t *Transport) AdoptVersionState(next version.State) error {
	t.versionMutex.Lock()
	defer t.versionMutex.Unlock()
	known := t.config.VersionGate.GetState()
	next = known.MergeState(next)
	//mutation:upgrade.stateFromStore replace t.adoptedState => known
	if next == t.adoptedState {
		return nil
	}
	if next != known && t.config.SaveVersionState != nil {
		if err := t.config.SaveVersionState(next); err != nil {
			return fmt.Errorf("save the cluster version: %w", err)
		}
	}
	t.config.VersionGate.RaiseState(next)
	t.adoptedState = next
	for _, connection := range t.listConnections(isNode) {
		if err := t.checkVersions(connection.session.Load()); err != nil {
			connection.Refuse(err)
		}
	}
	return nil
}

// queueVersionState makes adoptQueuedStates adopt the state of a storage node. It does not block.
func (t *Transport) queueVersionState(state version.State) { t.queuedVersions.RaiseState(state) }

// announceVersionState runs once per tick. A storage node sends each new state once on each connection.
func (c *Connection) announceVersionState() {
	config, session := &c.transport.config, c.session.Load()
	if session == nil || !session.isLocalNode || session.isPreviousRelease() {
		return
	}
	state := config.VersionGate.GetState()
	if state == session.announcedState {
		return
	}
	isQueued := c.enqueueFrame(channelVersionState, Bytes(state.EncodeState()), 0)
	if isQueued {
		session.announcedState = state
	}
}

// CheckPeerReleases returns ErrIncompatibleVersion if one of nodes runs a release that this one does not support.
// It ignores the nodes that do not answer.
func (t *Transport) CheckPeerReleases(ctx context.Context, nodes []NodeID) error {
	errs := make([]error, len(nodes))
	var probes sync.WaitGroup
	for index, node := range nodes {
		probes.Go(func() { _, errs[index] = t.probeAddress(ctx, node, *t.getDestination(node).address.Load()) })
	}
	probes.Wait()
	for _, err := range errs {
		if errors.Is(err, ErrIncompatibleVersion) {
			return err
		}
	}
	return nil
}

// adoptQueuedStates has its own goroutine, because SaveVersionState may block.
func (t *Transport) adoptQueuedStates() {
	for wait.ForDuration(t.ctx, t.config.DeadPeerTimeout/deadPeerTicks) == nil {
		_ = t.AdoptVersionState(t.queuedVersions.GetState()) // The store reports a failed disk, and the next tick retries.
	}
}
