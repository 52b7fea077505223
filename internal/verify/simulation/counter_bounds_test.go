package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

func TestRaceRepeatedPrepareDoesNotUseExpiredEscrow(t *testing.T) {
	runScenario(t, func(s *scenario) {
		bounded, c := addCounter(s.keys[0], 1), s.addWaitingClient()
		bounded.Bounds = &writer.CounterBounds{Max: 1}
		replies := s.holdMessages(func(e envelope) bool { return e.receiver == c.host.process && e.message.GetPrepareReply() != nil })
		waitForCommit := s.startCommit(c, writer.CommitRequest{ID: s.newID(1), Writes: []writer.Write{bounded}})
		s.waitUntil("the reply is lost", func() bool { return len(replies.envelopes) > 0 })
		replies.isStopped = true

		host := s.getNewestHost(0)
		clock := host.lastSentClock + hlc.ConvertDuration(time.Second) // The guard expires, and is not yet removed.
		s.deliverMessage(envelope{sender: host.process, receiver: host.process, message: &message.Message{Clock: clock}})
		s.requireCommit(s.addClient(), addCounter(s.keys[0], 1))
		s.ErrorIs(waitForCommit().Err, writer.ErrConditionFailed)
	})
}
