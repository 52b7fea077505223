package writerhost

// PollContact reports whether any node has replied since the previous call. If none has, it sends a probe.
func (h *Host) PollContact() (hasContact bool) {
	hasContact = h.hasRecentReply.Swap(false)
	if !hasContact {
		h.refreshTime(0)
	}
	return hasContact
}
