package router

import "jubilee.example/jubilee/internal/protocol/message"

// IsReply reports whether m is a reply, as opposed to a request or a notification.
func IsReply(m *message.Message) bool {
	switch m.Body.(type) {
	case *message.Message_ReadReply, *message.Message_PrepareReply, *message.Message_Outcome,
		*message.Message_StatusReply, *message.Message_SnapshotReply, *message.Message_Failure:
		return true
	}
	return false
}

// ExpectsReply reports whether m, which is not a reply, is a request, as opposed to a notification.
func ExpectsReply(m *message.Message) bool { return m.GetResolve() == nil }
