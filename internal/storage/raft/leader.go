package raft

// leaderState is zero unless the member is the leader.
type leaderState struct {
	// firstIndex is the index of the first entry of its term.
	firstIndex     uint64
	heartbeatTicks int
	isHeartbeatDue bool
	// readRound is the last round that StartRead has returned, and confirmedRound the last that a quorum has echoed.
	readRound, confirmedRound uint64
	// successor is the target of the transfer in progress, or zero.
	successor uint64
	// proposed keeps the argument of Host.AppendEntries from being allocated.
	proposed [1]Entry
}

func (g *Group) becomeLeader() {
	g.startRole(roleLeader, g.config.ID)
	g.firstIndex = g.host.GetLast().Index + 1
	for index := range g.members {
		g.members[index].progress = progress{next: g.firstIndex}
	}
	g.Propose(nil)
}

// Propose appends an entry, and retains data. It returns false unless this member is a leader without a transfer in progress.
func (g *Group) Propose(data []byte) bool {
	if g.role != roleLeader || g.successor != 0 {
		return false
	}
	index := g.host.GetLast().Index + 1
	g.proposed[0] = Entry{Index: index, Term: g.term, Data: data}
	g.host.AppendEntries(g.proposed[:])
	g.proposed[0].Data = nil
	g.host.SendAfterSync(g.config.ID, Message{Type: AppendResponse, Term: g.term, Index: index})
	for index := range g.members {
		g.members[index].isAppendDue = true
	}
	return true
}

// StartRead returns the number of a new read round of a leader. Once GetConfirmedRound has reached it in the same term,
// no later term had a leader at the time of this call.
func (g *Group) StartRead() uint64 {
	g.readRound, g.isHeartbeatDue = g.readRound+1, true
	g.confirmRound(g.findMember(g.config.ID), g.readRound)
	return g.readRound
}

// GetConfirmedRound returns the last read round of the current term that a quorum has confirmed, or zero.
func (g *Group) GetConfirmedRound() uint64 { return g.confirmedRound }

func (g *Group) confirmRound(sender *member, round uint64) {
	if sender.readRound = max(sender.readRound, round); round > g.confirmedRound {
		g.confirmedRound = max(g.confirmedRound, g.getQuorumValue(func(m *member) uint64 { return m.readRound }))
	}
}

// Flush sends what the calls since the last one have made necessary. Only a leader has such messages.
func (g *Group) Flush() {
	if g.role != roleLeader {
		return
	}
	for index := range g.members {
		follower := &g.members[index]
		if follower.id == g.config.ID {
			continue
		}
		for follower.isAppendDue {
			follower.isAppendDue = g.sendEntries(follower)
		}
		if g.isHeartbeatDue {
			heartbeat := Message{Type: Heartbeat, Term: g.term, Commit: min(g.commit, follower.match)}
			if g.readRound > g.confirmedRound {
				heartbeat.ReadRound = g.readRound
			}
			g.host.Send(follower.id, heartbeat)
		}
	}
	g.isHeartbeatDue = false
}

// SendEmptyAppends announces the commit index and probes for lost appends, where no Append with entries has done so.
// The host calls it periodically, which bounds the time for which a follower lags.
func (g *Group) SendEmptyAppends() {
	for index := range g.members {
		if follower := &g.members[index]; g.role == roleLeader && follower.id != g.config.ID && follower.isEmptyAppendDue {
			if previousTerm, exists := g.host.GetTerm(follower.next - 1); exists {
				g.sendAppend(follower, previousTerm, nil)
			}
		}
	}
}

// tickLeader ends the leadership if no quorum has answered for an election timeout. That timeout also ends a transfer.
func (g *Group) tickLeader() {
	if g.heartbeatTicks++; g.heartbeatTicks >= g.config.HeartbeatTicks {
		g.heartbeatTicks, g.isHeartbeatDue = 0, true
	}
	if g.elapsedTicks < g.config.ElectionTicks {
		return
	}
	if !g.hasQuorum(func(m *member) bool { return m.isActive || m.id == g.config.ID }) {
		g.becomeFollower(g.term, 0)
	}
	g.elapsedTicks, g.successor = 0, 0
	for index := range g.members {
		g.members[index].isActive = false
	}
}

func (g *Group) handleResponse(sender *member, response *Message) {
	sender.isActive = true
	switch {
	case response.Type == HeartbeatResponse:
		if sender.isProbeSent = false; sender.match < g.host.GetLast().Index || sender.state == stateProbing {
			sender.requestAppend()
		}
		g.confirmRound(sender, response.ReadRound)
	case response.IsRejection:
		hint := response.RejectHint
		if response.LogTerm > 0 {
			hint = g.findPossibleMatch(Position{Index: hint, Term: response.LogTerm}).Index
		}
		sender.handleRejection(response.Index, hint)
	case response.Index > sender.match || (sender.state == stateProbing && response.Index == sender.next-1):
		g.handleAcknowledgment(sender, response.Index)
		if response.Index > g.commit {
			g.advanceCommit()
		}
		if sender.id == g.successor {
			g.continueTransfer(sender)
		}
	}
}

// advanceCommit counts the copies only of an entry of the current term. Those of an earlier one can still be replaced.
func (g *Group) advanceCommit() {
	if index := g.getQuorumValue(func(m *member) uint64 { return m.match }); index > g.commit && index >= g.firstIndex {
		g.raiseCommit(index)
		for index := range g.members {
			if follower := &g.members[index]; follower.state == stateReplicating {
				follower.isEmptyAppendDue = true
			}
		}
	}
}

// TransferLeadership makes a leader refuse proposals, and ask the voter id to campaign once that has all entries.
func (g *Group) TransferLeadership(id uint64) {
	if successor := g.findMember(id); g.role == roleLeader && successor.isVoter() && id != g.config.ID && id != g.successor {
		g.successor, g.elapsedTicks = id, 0
		g.continueTransfer(successor)
	}
}

// IsTransferring reports whether a transfer is in progress.
func (g *Group) IsTransferring() bool { return g.successor != 0 }

func (g *Group) continueTransfer(successor *member) {
	if successor.match == g.host.GetLast().Index {
		g.host.Send(successor.id, Message{Type: TimeoutNow, Term: g.term})
	} else {
		successor.requestAppend()
	}
}
