package message

// IsReply reports whether m is a reply, as opposed to a request or a notification.
func IsReply(m *Message) bool {
	switch m.Body.(type) {
	case *Message_ReadReply, *Message_PrepareReply, *Message_Outcome,
		*Message_StatusReply, *Message_SnapshotReply, *Message_SyncReply, *Message_TicketReply, *Message_Failure,
		*Message_WatchReply, *Message_Invalidation, *Message_FeedReply, *Message_KeyScanReply:
		return true
	}
	return false
}

// ExpectsReply reports whether m, which is not a reply, is a request, as opposed to a notification.
func ExpectsReply(m *Message) bool {
	switch m.Body.(type) {
	case *Message_Resolve, *Message_Inheritance, *Message_Vote, *Message_ThrottleReport:
		return false
	}
	return true
}

// ManyClientCount is near the highest ClientCount. It takes about 200 clients.
const ManyClientCount = 60

// HasManyClients reports whether the node that has sent the reply m serves hundreds of clients.
func (m *Message) HasManyClients() bool { return m.ClientCount >= ManyClientCount }
