package raft

// startRole forgets everything that belongs to an earlier role.
func (g *Group) startRole(next role, leader uint64) {
	g.role, g.leader, g.leaderState = next, leader, leaderState{}
	g.elapsedTicks, g.timeoutTicks = 0, g.config.ElectionTicks+int(g.random.Uint64()%uint64(g.config.ElectionTicks))
}

func (g *Group) setVote(term, candidate uint64) {
	if term != g.term || candidate != g.vote {
		g.term, g.vote = term, candidate
		g.host.SaveVote(term, candidate)
	}
}

func (g *Group) becomeFollower(term, leader uint64) {
	if term > g.term {
		g.setVote(term, 0)
	}
	g.startRole(roleFollower, leader)
}

// StepDown makes a leader a follower of the next term.
func (g *Group) StepDown() {
	if g.role == roleLeader {
		g.becomeFollower(g.term+1, 0)
	}
}

// ForgetLeader lets a follower grant votes before its election timeout.
func (g *Group) ForgetLeader() {
	if g.role == roleFollower {
		g.leader = 0
	}
}

// Campaign starts a pre-vote, unless this member is the leader or a learner. It changes no term, so it disturbs nobody if it fails.
func (g *Group) Campaign() {
	if g.role != roleLeader && g.findMember(g.config.ID).isVoter() {
		g.role, g.leader = rolePreCandidate, 0
		g.requestVotes(Message{Type: PreVote, Term: g.term + 1}, PreVoteResponse)
	}
}

func (g *Group) startElection(isTransfer bool) {
	g.setVote(g.term+1, g.config.ID)
	g.startRole(roleCandidate, 0)
	g.requestVotes(Message{Type: Vote, Term: g.term, IsTransfer: isTransfer}, VoteResponse)
}

// requestVotes counts this member's own vote like any other, once it is durable.
func (g *Group) requestVotes(request Message, responseType MessageType) {
	last := g.host.GetLast()
	request.Index, request.LogTerm = last.Index, last.Term
	for index := range g.members {
		m := &g.members[index]
		if m.hasGranted, m.hasRefused = false, false; m.id == g.config.ID {
			g.host.SendAfterSync(m.id, Message{Type: responseType, Term: request.Term})
		} else if m.isVoter() {
			g.host.Send(m.id, request)
		}
	}
}

func (g *Group) handleVoteRequest(candidate uint64, request *Message) {
	response := Message{Type: VoteResponse, Term: request.Term}
	if request.Type == PreVote {
		response.Type = PreVoteResponse
	}
	last := g.host.GetLast()
	isLogCurrent := request.LogTerm > last.Term || (request.LogTerm == last.Term && request.Index >= last.Index)
	// Only a PreVote can have a later term here.
	isVoteAvailable := request.Term > g.term || g.vote == candidate || (g.vote == 0 && g.leader == 0)
	if !isLogCurrent || !isVoteAvailable {
		response.Term, response.IsRejection = g.term, true
	} else if request.Type == Vote {
		g.elapsedTicks = 0
		g.setVote(g.term, candidate)
	}
	g.host.SendAfterSync(candidate, response)
}

func (g *Group) handleVoteResponse(voter *member, response *Message) {
	isForElection := g.role == roleCandidate && response.Type == VoteResponse
	isForPreVote := g.role == rolePreCandidate && response.Type == PreVoteResponse && (response.IsRejection || response.Term == g.term+1)
	if (!isForElection && !isForPreVote) || voter.hasGranted || voter.hasRefused {
		return
	}
	voter.hasGranted, voter.hasRefused = !response.IsRejection, response.IsRejection
	switch hasWon := g.hasQuorum(func(m *member) bool { return m.hasGranted }); {
	case hasWon && isForElection:
		g.becomeLeader()
	case hasWon:
		g.startElection(false)
	case !g.hasQuorum(func(m *member) bool { return !m.hasRefused }):
		g.becomeFollower(g.term, 0)
	}
}
