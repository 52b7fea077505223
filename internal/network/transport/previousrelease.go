package transport

import (
	"jubilee.example/jubilee/internal/base/version"
)

// impliedVersions describes a peer without versionsProtocol, which runs release 0.4.0.
var impliedVersions = helloVersions{MinVersion: 4, MaxVersion: 4, State: version.State{MinNodeVersion: 4, ClusterVersion: 4}}

func (s *tlsSession) isPreviousRelease() bool { return s.peerVersions.MaxVersion < version.Current }

// CountOldClients returns the number of connections from clients and coordinators of the previous release.
func (t *Transport) CountOldClients() (connectionCount int) {
	for _, connection := range t.listConnections(func(peer nodeProcess) bool { return !isNode(peer) }) {
		if connection.session.Load().isPreviousRelease() {
			connectionCount++
		}
	}
	return connectionCount
}
