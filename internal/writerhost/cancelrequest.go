package writerhost

// CancelRequest ends the call that awaits the reply to requestID, with cause in its error. Package
// jubileetest uses it to inject an unknown outcome.
func (h *Host) CancelRequest(requestID uint64, cause error) {
	s := h.stripes[requestID&uint64(len(h.stripes)-1)]
	s.mutex.Lock()
	s.writer.CancelRequest(requestID, cause)
	s.unlock()
}
