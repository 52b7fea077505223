package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/sequencer"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/kv"
)

// In these scenarios each constant is both a shard and an index of scenario.keys. The sequencer has neither key.
const listShard, cardShard = 1, 2

func isTicketRequest(e envelope) bool { return e.message.GetTicket() != nil }
func isTicketReply(e envelope) bool   { return e.message.GetTicketReply() != nil }

// runTicketScenario runs script with tickets. It disables collection, whose resolvedTs would spread a jump of one clock.
func runTicketScenario(t *testing.T, script func(s *scenario)) {
	t.Parallel()
	disableCollection := func(config *agent.Config) { config.CollectInterval = 24 * time.Hour }
	for seed := range uint64(8) {
		s := newScenario(t, seed, []func(*agent.Config){disableCollection})
		s.startTickets()
		script(s)
		s.requireNoViolation()
	}
}

// startTickets restarts the agents with tickets. Their messages spread no jump of the list's or sequencer's clock.
func (s *scenario) startTickets() {
	s.ticketConfig = sequencer.Config{Period: time.Millisecond, MaxDelayPercent: 100_000}
	for shard := range s.shardCount {
		s.restartAgent(shard)
	}
	s.holdMessages(func(e envelope) bool {
		if isTicketRequest(e) && e.sender.zone == listShard || isTicketReply(e) {
			e.message.Clock = 0
		}
		return false
	})
	s.requireCommit(s.addClient(), putCounter(s.keys[listShard], 1), putCounter(s.keys[cardShard], 1))
	s.requestTickets()
	read := s.startRead(s.addClient(), s.keys[listShard], s.keys[cardShard])()
	s.Equal(1, read.Result.RoundCount, "a client without watermarks needs two rounds unless tickets are in use")
}

// requestTickets reads another key of each shard. Separate clients relay no clock between them.
func (s *scenario) requestTickets() {
	for range 3 {
		for _, shard := range []int{listShard, cardShard} {
			s.NoError(s.startRead(s.addClient(), s.keys[shard+s.shardCount])().Err)
		}
		s.runFor(time.Millisecond)
	}
}

// routeRequests sends all matching requests for the shard of host to host.
func (s *scenario) routeRequests(host *agentHost, matches func(envelope) bool) {
	const maxRequestCount = 100
	for range maxRequestCount {
		s.routeNextRequest(host, matches)
	}
}

// deposeAgent starts another agent of shard, and returns the previous one, which no longer reaches the store.
func (s *scenario) deposeAgent(shard int) *agentHost {
	deposed := s.getNewestHost(shard)
	s.interceptBatch = func(host *agentHost, _ kv.Batch, _ func([]kv.Result, error)) bool { return host == deposed }
	s.takeOver(shard)
	return deposed
}

// ticketRace holds the faults at three points of a read of the list and the card. Each may be nil.
type ticketRace struct {
	beforeRead, beforeRemoval, afterCard func(s *scenario, reader *client)
}

var ticketRaces = map[string]ticketRace{
	"no fault":            {},
	"restarted sequencer": {beforeRemoval: func(s *scenario, _ *client) { s.restartAgent(sequencer.RootShard) }},
	"cut-off sequencer":   {beforeRemoval: func(s *scenario, _ *client) { s.holdMessages(isTicketRequest) }},
	"deposed sequencer with lower tickets": {beforeRead: func(s *scenario, _ *client) {
		deposed := s.deposeAgent(sequencer.RootShard)
		s.routeRequests(deposed, func(e envelope) bool { return isTicketRequest(e) && e.sender.zone == cardShard })
		s.advanceClock(sequencer.RootShard, time.Hour)
		s.requestTickets()
	}},
	"sequencer whose successor has lower tickets, as after an accepted loss": {
		beforeRead: func(s *scenario, _ *client) {
			s.holdShardRecord(sequencer.RootShard)
			s.advanceClock(sequencer.RootShard, time.Hour)
		},
		beforeRemoval: func(s *scenario, _ *client) { s.restartAgent(sequencer.RootShard) },
	},
	"deposed agent of the list with a reused check and a new ticket": {
		beforeRemoval: func(s *scenario, reader *client) {
			s.advanceClock(listShard, time.Minute)
			s.requestTickets() // Its ownership check covers the card's commitTs (O7).
			s.routeNextRequest(s.deposeAgent(listShard), isSentBy(reader))
		},
		afterCard: func(s *scenario, _ *client) {
			s.requestTickets()
			hosts := s.hosts[listShard]
			s.routeNextRequest(hosts[len(hosts)-2], isRead) // The deposed agent then requests a ticket.
		},
	},
	"restarted agent of the list": {afterCard: func(s *scenario, _ *client) { s.restartAgent(listShard) }},
	"restarted agent of the card": {afterCard: func(s *scenario, _ *client) { s.restartAgent(cardShard) }},
	"lost Resolves":               {beforeRemoval: func(s *scenario, _ *client) { s.holdMessages(isResolve) }},
	"writers of release 0.4.0":    {beforeRemoval: func(s *scenario, _ *client) { s.oldWriterRate = 1 }},
	"trimmed history":             {afterCard: func(s *scenario, _ *client) { s.runFor(200 * time.Millisecond) }},
}

// The card gets a lower commitTs than the earlier removal, between the two requests of one read.
func TestTicketsKeepRealTimeOrder(t *testing.T) {
	for name, race := range ticketRaces {
		t.Run(name, func(t *testing.T) {
			runTicketScenario(t, func(s *scenario) {
				reader := s.addClient()
				s.NoError(s.startRead(reader, s.keys[listShard])().Err) // Only the card is above its watermarks.
				injectFault := func(fault func(*scenario, *client)) {
					if fault != nil {
						fault(s, reader)
					}
					s.requestTickets()
				}
				injectFault(race.beforeRead)
				cardReads, waitForRead := s.startReadOfList(reader)
				injectFault(race.beforeRemoval)
				s.removeAndWrite(s.keys[cardShard])
				injectFault(race.afterCard)
				cardReads.deliverAll()
				s.Equal([]int64{2, 2}, getCounters(waitForRead().Result.States))
			})
		})
	}
}

// startReadOfList reads the list, and holds the requests of that read for the card.
func (s *scenario) startReadOfList(reader *client) (*messageFilter, func() *writer.Read) {
	cardReads := s.holdMessages(func(e envelope) bool { return isSentBy(reader)(e) && e.message.Shard == cardShard })
	waitForRead := s.startRead(reader, s.keys[listShard], s.keys[cardShard])
	s.runFor(5 * time.Millisecond)
	return cardReads, waitForRead
}

// removeAndWrite changes the list, and then writes key with a lower commitTs.
func (s *scenario) removeAndWrite(key string) {
	s.advanceClock(listShard, time.Minute)
	removalTs := s.requireCommit(s.addClient(), putCounter(s.keys[listShard], 2))
	s.Less(s.requireCommit(s.addClient(), putCounter(key, 2)), removalTs)
}

// The card's Begin precedes the read, but its condition sees a write that follows the removal (N4).
func TestOriginTicketFollowsConditions(t *testing.T) {
	runTicketScenario(t, func(s *scenario) {
		for range 10 { // The status agent reports bounds once it has measured round 1 and the lead.
			s.requireCommit(s.addClient(), putCounter(s.keys[cardShard], 1))
			s.requestTickets()
		}
		author, flagKey := s.addClient(), s.keys[cardShard+s.shardCount]
		prepares := s.holdMessages(func(e envelope) bool { return isSentBy(author)(e) && isPrepare(e) })
		outcomes := s.copyMessages(func(e envelope) bool {
			return e.receiver == author.host.process && e.message.GetOutcome().GetTicketBounds() != nil
		})
		waitForCommit := s.startCommit(author, writer.CommitRequest{
			ID:         s.newID(cardShard),
			Conditions: []writer.Condition{requireCounter(flagKey, 2)},
			Writes:     []writer.Write{putCounter(s.keys[cardShard], 2)},
		})
		s.requestTickets()
		cardReads, waitForRead := s.startReadOfList(s.addClient())
		s.removeAndWrite(flagKey)
		s.requestTickets()
		prepares.deliverAll()
		s.NoError(waitForCommit().Err)
		s.NotEmpty(outcomes.envelopes)
		s.requestTickets()
		cardReads.deliverAll()
		s.Equal([]int64{2, 2}, getCounters(waitForRead().Result.States))
	})
}

// A ReadAt reuses an ownership check of a deposed agent (O7). Its successor has since acknowledged a write, and the deposed agent has since got a ticket.
func TestRaceKnownTicketEndsAtTheOwnershipCheck(t *testing.T) {
	runTicketScenario(t, func(s *scenario) {
		key := s.keys[listShard]
		snapshotTs := s.startRead(s.addClient(), key)().Result.SnapshotTs
		s.requestTickets()
		deposed := s.deposeAgent(listShard)
		s.requireCommit(s.addClient(), putCounter(key, 2))
		sender := s.startWriter().process
		replies := s.holdMessages(func(e envelope) bool { return e.sender == deposed.process && e.message.GetReadReply() != nil })
		const readCount = 3 // Each makes the deposed agent request a ticket. The oracle checks the bounds of each reply.
		for requestID := range uint64(readCount) {
			s.routeNextRequest(deposed, func(e envelope) bool { return e.sender == sender })
			read := &message.ReadRequest{Keys: selectAll(key), SnapshotTs: snapshotTs, RequestsTickets: true}
			s.sendMessage(envelope{sender: sender, message: &message.Message{Shard: listShard, RequestId: requestID + 1, Body: &message.Message_Read{Read: read}}})
			s.runFor(5 * time.Millisecond)
		}
		s.Len(replies.envelopes, readCount)
	})
}
