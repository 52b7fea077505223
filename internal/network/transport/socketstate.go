package transport

import "time"

// socketState is what the kernel knows about a TCP connection.
type socketState struct {
	// receivedBytes includes the input that this process has not read.
	receivedBytes uint64
	// acknowledgedBytes is the output that the peer's host, or a proxy, has received.
	acknowledgedBytes uint64
	// outputIdleTime is the time since the last transmission of data or the last acknowledgment, whichever was earlier.
	outputIdleTime time.Duration
	// isAcknowledging means that no retransmission is outstanding, so the peer's host, or a proxy, is reachable.
	isAcknowledging bool
	isClosedByPeer  bool
}

// getState returns the zero value if the socket is closed, and on other systems than Linux.
func (s *socket) getState() (state socketState) {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	_ = s.raw.Control(func(descriptor uintptr) { state = readSocketState(descriptor) })
	return state
}
