package raft

import "slices"

type progressState uint8

const (
	// stateProbing searches for the last entry that both logs have, with one Append per response.
	stateProbing progressState = iota
	// stateReplicating sends entries without waiting for acknowledgments, within a window.
	stateReplicating
	// stateSendingSnapshot sends no Append.
	stateSendingSnapshot
)

// progress is a leader's record of one member.
type progress struct {
	state progressState
	// match is the last entry that the member has acknowledged, and next the first one to send. match is below next.
	match, next uint64
	// readRound is the last round that it has confirmed.
	readRound uint64
	// inflight holds the unacknowledged appends of stateReplicating, oldest first.
	inflight      []inflightAppend
	inflightBytes int
	// isActive means that it has answered since the last check of the quorum.
	isActive    bool
	isProbeSent bool
	// isAppendDue is for Flush, and isEmptyAppendDue for SendEmptyAppends.
	isAppendDue, isEmptyAppendDue bool
}

type inflightAppend struct {
	lastIndex uint64
	sizeBytes int
}

// Progress describes a follower to the host of its leader.
type Progress struct {
	// Match is the last entry that it has acknowledged.
	Match uint64
	// IsReplicating means that the leader is neither probing its log nor sending it a snapshot.
	IsReplicating bool
}

// GetProgress returns the zero value unless this member is the leader, and id is a member.
func (g *Group) GetProgress(id uint64) Progress {
	if m := g.findMember(id); m != nil && g.role == roleLeader {
		return Progress{Match: m.match, IsReplicating: m.state == stateReplicating}
	}
	return Progress{}
}

// newUnknownProgress counts a member as active, so that it has a whole election timeout to answer.
func (g *Group) newUnknownProgress() progress {
	return progress{next: max(g.host.GetLast().Index, 1), isActive: true, isAppendDue: true}
}

// ResetProgress makes a leader forget what the member id has acknowledged, which may have been lost with its disk.
func (g *Group) ResetProgress(id uint64) {
	if m := g.findMember(id); m != nil {
		m.progress = g.newUnknownProgress()
	}
}

func (p *progress) setState(state progressState, next uint64) {
	p.state, p.next = state, max(next, p.match+1)
	p.inflight, p.inflightBytes, p.isProbeSent, p.isEmptyAppendDue = p.inflight[:0], 0, false, false
}

// requestAppend asks for an Append, even if there are no entries to send.
func (p *progress) requestAppend() {
	p.isAppendDue, p.isEmptyAppendDue = true, p.state != stateSendingSnapshot && !p.isProbeSent
}

// sendEntries sends one Append with entries or starts a snapshot, if the state permits. It reports whether a further Append may follow.
func (g *Group) sendEntries(follower *member) bool {
	lastIndex := g.host.GetLast().Index
	isWindowFull := len(follower.inflight) >= g.config.MaxInflightAppends || follower.inflightBytes >= g.config.MaxInflightBytes
	if follower.next > lastIndex || follower.state == stateSendingSnapshot || follower.isProbeSent {
		return false
	}
	previousTerm, exists := g.host.GetTerm(follower.next - 1)
	if !exists && follower.isActive {
		follower.setState(stateSendingSnapshot, g.commit+1)
		g.host.SendSnapshot(follower.id)
	}
	if !exists || isWindowFull {
		return false
	}
	entries := g.host.GetEntries(follower.next, lastIndex+1, g.config.MaxAppendBytes)
	if len(entries) == 0 {
		return false
	}
	g.sendAppend(follower, previousTerm, entries)
	if follower.state == stateProbing {
		follower.isProbeSent = true
		return false
	}
	sent := inflightAppend{lastIndex: entries[len(entries)-1].Index}
	for _, entry := range entries {
		sent.sizeBytes += len(entry.Data)
	}
	follower.next, follower.inflight, follower.inflightBytes = sent.lastIndex+1, append(follower.inflight, sent), follower.inflightBytes+sent.sizeBytes
	return true
}

func (g *Group) sendAppend(follower *member, previousTerm uint64, entries []Entry) {
	follower.isEmptyAppendDue = false
	g.host.Send(follower.id, Message{Type: Append, Term: g.term, Index: follower.next - 1, LogTerm: previousTerm, Commit: g.commit, Entries: entries})
}

func (g *Group) handleAcknowledgment(sender *member, index uint64) {
	sender.match, sender.next, sender.isAppendDue = index, max(sender.next, index+1), true
	switch sender.state {
	case stateReplicating:
		count := 0
		for ; count < len(sender.inflight) && sender.inflight[count].lastIndex <= index; count++ {
			sender.inflightBytes -= sender.inflight[count].sizeBytes
		}
		sender.inflight = slices.Delete(sender.inflight, 0, count)
		return
	case stateSendingSnapshot:
		if _, exists := g.host.GetTerm(index); !exists {
			return
		}
	case stateProbing:
	}
	sender.setState(stateReplicating, index+1)
	sender.isEmptyAppendDue = true
}

// handleRejection ignores the rejection of an Append that has been superseded. hint is the last index that can match.
func (p *progress) handleRejection(rejectedIndex, hint uint64) {
	switch {
	case p.state == stateReplicating && rejectedIndex > p.match:
		p.setState(stateProbing, p.match+1)
	case p.state == stateProbing && rejectedIndex == p.next-1:
		p.setState(stateProbing, min(rejectedIndex, hint+1))
	default:
		return
	}
	p.requestAppend()
}

// FinishSnapshot reports the end of a transfer. The leader probes the member id again after its next response.
func (g *Group) FinishSnapshot(id uint64, isInstalled bool) {
	m := g.findMember(id)
	if m == nil || g.role != roleLeader || m.state != stateSendingSnapshot {
		return
	}
	if !isInstalled {
		m.next = 0
	}
	m.setState(stateProbing, m.next)
	m.isProbeSent = true
}
