package raft

// handleLeaderMessage handles an Append, a Heartbeat or a Snapshot of the current term.
func (g *Group) handleLeaderMessage(leader uint64, message *Message) {
	if g.role != roleFollower {
		g.becomeFollower(g.term, leader)
	}
	g.leader, g.elapsedTicks = leader, 0
	if message.Type == Heartbeat {
		g.raiseCommit(message.Commit) // The leader has limited it to what this member has acknowledged.
		g.host.Send(leader, Message{Type: HeartbeatResponse, Term: g.term, ReadRound: message.ReadRound})
		return
	}
	response, previous := Message{Type: AppendResponse, Term: g.term}, Position{Index: message.Index, Term: message.LogTerm}
	switch {
	case previous.Index < g.commit: // Every later leader has the committed entries.
		response.Index = g.commit
	case message.Type == Snapshot:
		if previous.Index > g.commit && !g.hasEntry(previous) {
			g.host.ResetLog(previous)
		}
		g.raiseCommit(previous.Index)
		response.Index = previous.Index
	case g.hasEntry(previous):
		// An entry that the log has must stay, because this Append may be older than one that was acknowledged.
		entries := message.Entries
		for len(entries) > 0 && g.hasEntry(entries[0].GetPosition()) {
			entries = entries[1:]
		}
		if len(entries) > 0 {
			g.host.AppendEntries(entries)
		}
		response.Index = previous.Index + uint64(len(message.Entries))
		g.raiseCommit(min(message.Commit, response.Index))
	default:
		hint := g.findPossibleMatch(previous)
		response.IsRejection, response.Index, response.RejectHint, response.LogTerm = true, previous.Index, hint.Index, hint.Term
	}
	g.host.SendAfterSync(leader, response)
}

func (g *Group) hasEntry(position Position) bool {
	term, exists := g.host.GetTerm(position.Index)
	return exists && term == position.Term
}

// findPossibleMatch returns the last entry of the log that another log with an entry at other can have too. Terms
// never fall along a log, so that skips all entries of later terms. The term is zero if the log starts after the result.
func (g *Group) findPossibleMatch(other Position) Position {
	for index := min(other.Index, g.host.GetLast().Index); index > 0; index-- {
		if term, exists := g.host.GetTerm(index); !exists {
			return Position{Index: index}
		} else if term <= other.Term {
			return Position{Index: index, Term: term}
		}
	}
	return Position{}
}
