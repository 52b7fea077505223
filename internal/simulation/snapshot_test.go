package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/hlc"
	"jubilee.example/jubilee/internal/message"
)

const snapshotLead = 20 * time.Second

// pinSnapshot pins a snapshot on shard 0, snapshotLead above its clock, for a lease that no script outlasts.
func (s *scenario) pinSnapshot() (snapshotTs hlc.Timestamp) {
	snapshotTs = s.loadShardRecord(0).CeilingTs + hlc.ConvertDuration(snapshotLead)
	s.sendSnapshotRequest(&message.SnapshotRequest{Action: message.SnapshotRequest_PIN, SnapshotTs: snapshotTs, LeaseMs: 3_600_000})
	s.waitUntil("the pin is stored", s.isPinned)
	return snapshotTs
}

func (s *scenario) sendSnapshotRequest(body *message.SnapshotRequest) {
	s.sendMessage(envelope{sender: s.startWriter().process, message: &message.Message{Body: &message.Message_Snapshot{Snapshot: body}}})
}

func (s *scenario) isPinned() bool { return len(s.loadShardRecord(0).SnapshotPins) > 0 }

func TestRaceDeposedAgentStoresNoPreImage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		snapshotTs, deposed := s.pinSnapshot(), s.getNewestHost(0)
		s.advanceClock(2, 2*snapshotLead)
		held := s.commitInDoubt(setField(s.keys[0], "b"))
		deposed.pause()
		s.takeOver(0)
		s.Less(s.requireCommit(s.addClient(), setField(s.keys[0], "a")), snapshotTs)

		// The deposed agent learns of the write above the snapshot, but not of the one below it.
		for _, e := range held.envelopes {
			if isResolve(e) {
				deposed.agent.Receive(e.sender.address, e.message)
			}
		}
		deposed.agent.Flush()
		s.runFor(10 * time.Millisecond)
		s.requireNoViolation()
		s.sendSnapshotRequest(&message.SnapshotRequest{Action: message.SnapshotRequest_RELEASE, SnapshotTs: snapshotTs})
	})
}

func TestPinYieldsToPutOnKeyWhoseStatusShardIsCutOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.pinSnapshot()
		s.commitInDoubt(addCounter(s.keys[0], 1))
		s.advanceClock(0, 2*snapshotLead)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		s.runFor(s.agentConfig.RequestTimeout)
		s.True(s.isPinned(), "an outage as long as a failover must not end the snapshot")
		s.waitUntil("the pin is released", func() bool { return !s.isPinned() })
		s.requireCounters(5)
	}, shortenCommitWindow)
}
