package transport

// CountRaftSegments returns how many TCP segments the present Raft connection to node has sent, and how many of them
// it has had to retransmit. Both are zero without a connection, and on other systems than Linux.
func (t *Transport) CountRaftSegments(node NodeID) (sentCount, lostCount uint32) {
	destination := t.getDestination(node)
	if destination == nil {
		return 0, 0
	}
	connection := destination.links[laneRaft].current.Load()
	if connection == nil || connection.session.Load() == nil {
		return 0, 0
	}
	s := connection.session.Load().socket
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	// Control fails only if the socket is closed.
	_ = s.raw.Control(func(descriptor uintptr) { sentCount, lostCount = countSegments(descriptor) })
	return sentCount, lostCount
}
