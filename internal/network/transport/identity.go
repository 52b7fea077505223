package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
)

// Certificates cannot distinguish a process from a copy of its files. Addresses can, so the handshake enforces:
//
//   - The process that answers at the address of a storage node is that node. Another process with its
//     certificate is accepted only while none answers there, and is disconnected when one does.
//     A process with a newer table than both is also accepted, because that table may have changed the address.
//   - A process connects to the storage nodes of one deployment only.
//   - A client does not use a node whose placement table is of an earlier history than its own.
//
// journal/copied-clusters.md has the cases.

var (
	// ErrDuplicateNode means that two processes run as one storage node.
	ErrDuplicateNode = errors.New("a storage node is running twice")
	// ErrOtherDeployment means that the peer has the same cluster ID and credentials, but other node addresses.
	ErrOtherDeployment = errors.New("the peer belongs to another copy of the cluster")
)

// probeTimeoutDivisor is the ratio of HandshakeTimeout to the timeout of a probe, which is part of a handshake.
const probeTimeoutDivisor = 5

// nodeProcess identifies one run of a storage node. The zero value means none.
type nodeProcess struct {
	Node       NodeID
	ProcessID  uint64 // Random.
	Deployment topology.DeploymentID
}

// purpose is the use of a connection, which the side that dials states.
type purpose uint8

const (
	// purposeClient has the rights of the certificate, except those of a storage node.
	purposeClient purpose = iota
	// purposeNode connects two storage nodes.
	purposeNode
	// purposeProbe ends after the handshake.
	purposeProbe
)

// verdict is the answer of the accepting side to the nodeProcess that the dialling side has named.
type verdict uint8

const (
	verdictSameDeployment verdict = iota
	verdictOtherDeployment
	verdictDuplicateNode
	verdictConnectionLimit
)

// identity is the state of the checks of one Transport.
type identity struct {
	processID  uint64
	deployment atomic.Pointer[topology.Deployment]

	mutex sync.Mutex
	// lastPeer is the storage node of the last successful dial with purposeClient.
	lastPeer nodeProcess
}

func newIdentity() *identity { return &identity{processID: rand.Uint64() | 1} }

func (t *Transport) getOwnProcess() nodeProcess {
	return nodeProcess{Node: t.config.Credentials.Identity.NodeID, ProcessID: t.identity.processID, Deployment: t.identity.deployment.Load().ID}
}

// getReferenceProcess returns the storage node whose deployment the peer of a dial must share.
func (t *Transport) getReferenceProcess(purpose purpose) nodeProcess {
	if purpose == purposeNode {
		return t.getOwnProcess()
	}
	// Only a running process can be verified. The latest connection is the least likely to be stale.
	if connections := t.listConnections(isNode); purpose == purposeClient && len(connections) > 0 {
		return slices.MaxFunc(connections, func(a, b *Connection) int { return cmp.Compare(a.id, b.id) }).session.Load().peerProcess
	}
	t.identity.mutex.Lock()
	defer t.identity.mutex.Unlock()
	return t.identity.lastPeer
}

func isNode(process nodeProcess) bool { return process.Node != 0 }

type probeResult struct {
	nodeProcess
	placementVersion uint64
}

// probeAddress returns the process that answers as node at address.
func (t *Transport) probeAddress(ctx context.Context, node NodeID, address string) (probeResult, error) {
	ctx, cancel := context.WithTimeout(ctx, t.config.HandshakeTimeout/probeTimeoutDivisor)
	defer cancel()
	probe, err := t.dialAddress(ctx, address, laneProtocol, purposeProbe, t.config.Credentials.NewClientConfig(node))
	if err != nil {
		return probeResult{}, err
	}
	probe.socket.Close()
	return probeResult{probe.peerProcess, probe.peerPlacementVersion}, nil
}

// verifyProcess runs on the accepting side. remote names the dialling process, or the last peer of a client.
func (t *Transport) verifyProcess(ctx context.Context, remote helloBody) verdict {
	claimed, purpose := remote.Process, remote.Purpose
	placementVersion := t.placementVersion.Load() // The address is at least as recent.
	deployment, destination := t.identity.deployment.Load(), t.getDestination(claimed.Node)
	hasOverlap := deployment.Overlaps(claimed.Deployment)
	if purpose == purposeProbe || purpose == purposeClient && deployment.MatchesAll(claimed.Deployment) {
		return verdictSameDeployment
	}
	if destination != nil {
		address := *destination.address.Load()
		switch actual, err := t.probeAddress(ctx, claimed.Node, address); {
		case err == nil && actual.ProcessID == claimed.ProcessID: // Other addresses are aliases.
			return verdictSameDeployment
		case purpose == purposeClient && err == nil && actual.Deployment != claimed.Deployment: // A restart keeps the addresses.
			return verdictOtherDeployment
		case purpose == purposeClient:
		case err == nil && remote.PlacementVersion > max(placementVersion, actual.placementVersion):
		case err == nil && hasOverlap && deployment.Overlaps(actual.Deployment):
			return verdictDuplicateNode
		case hasOverlap:
			t.config.Logger.Warn("a storage node has connected, but does not answer at its address; if it has moved, run `jubilee node set-address`",
				"peer_node_id", claimed.Node, "address", address, "error", err)
		}
	}
	if hasOverlap {
		return verdictSameDeployment
	}
	return verdictOtherDeployment
}

// getError returns nil, or the reason why v refuses a process of node.
func (v verdict) getError(node NodeID) error {
	switch v {
	case verdictSameDeployment:
		return nil
	case verdictDuplicateNode:
		return fmt.Errorf("%w: another process answers at the address of node %d; stop one, or give a new node its own ID with `jubilee node add`", ErrDuplicateNode, node)
	default:
		return fmt.Errorf("%w: it has other addresses for the first %d storage nodes; after moving a node, run `jubilee node set-address`; to copy a cluster, restore a backup into a new one",
			ErrOtherDeployment, topology.DefaultReplicaCount)
	}
}

// acceptDeployment runs in a client that has reached peer at address. Its configuration file alone can move it to
// another deployment, and only while it has no connection to the previous one.
func (t *Transport) acceptDeployment(peer nodeProcess, address string, claimed nodeProcess, answer verdict) error {
	t.identity.mutex.Lock()
	defer t.identity.mutex.Unlock()
	last, cluster := t.identity.lastPeer, t.config.Cluster
	isSame := last.Node == 0 || last.Deployment == peer.Deployment || claimed.Node != 0 && answer == verdictSameDeployment
	if !isSame {
		isConfigured := slices.Contains(cluster.Seeds, address) || slices.ContainsFunc(cluster.StorageNodes, func(node topology.Node) bool { return node.Address == address })
		if !isConfigured || claimed != last || len(t.listConnections(isNode)) > 0 {
			return verdictOtherDeployment.getError(peer.Node)
		}
	}
	t.identity.lastPeer = peer
	return nil
}

// maxVersionsPerHistory exceeds the difference between the tables of two running processes, unless an operator has given up
// data of the table's shard in between.
const maxVersionsPerHistory = 1 << 19

// checkHistory protects a client from abandoned nodes, which can serve old data while they reach no current node.
// An administrator must reach them.
func (t *Transport) checkHistory(s *tlsSession) error {
	version := max(t.placementVersion.Load(), t.config.KnownPlacementVersion)
	if t.config.Credentials.Identity.Role == credentials.RoleClient && version > s.peerPlacementVersion+maxVersionsPerHistory {
		return fmt.Errorf("peer %s has placement version %d, from before the `jubilee node accept-loss` or bootstrap of version %d; if the cluster was restored to that time, restart this process",
			s.peer, s.peerPlacementVersion, version)
	}
	return nil
}

// acceptNodeProcess closes the connections of every other process of the same storage node.
func (t *Transport) acceptNodeProcess(accepted nodeProcess) {
	for _, connection := range t.listConnections(func(other nodeProcess) bool {
		return other.Node == accepted.Node && other.ProcessID != accepted.ProcessID
	}) {
		connection.cancel(fmt.Errorf("another process has connected as storage node %d", accepted.Node))
	}
}

// listConnections returns the established connections whose peer matches.
func (t *Transport) listConnections(matches func(peer nodeProcess) bool) (connections []*Connection) {
	for _, value := range t.connections.Range {
		if session := value.(*Connection).session.Load(); session != nil && matches(session.peerProcess) {
			connections = append(connections, value.(*Connection))
		}
	}
	return connections
}

// VerifySeed returns an error unless placement leads to the process that answered on seed, the result of DialSeed
// for seedAddress. A copied node has a table with the addresses of the original cluster.
func (t *Transport) VerifySeed(ctx context.Context, seed *Connection, seedAddress string, placement *topology.Placement) error {
	expected := seed.session.Load().peerProcess
	address := placement.ListDialAddresses(t.config.Cluster)[expected.Node]
	if address == "" || address == seedAddress {
		return nil
	}
	switch actual, err := t.probeAddress(ctx, expected.Node, address); {
	case err != nil:
		return fmt.Errorf("storage node %d does not answer at its address %s; if it has moved, run `jubilee node set-address`: %w", expected.Node, address, err)
	case actual.ProcessID != expected.ProcessID:
		return verdictDuplicateNode.getError(expected.Node)
	}
	return nil
}
