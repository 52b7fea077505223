package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

func retainOutcomes(config *agent.Config) { config.OutcomeRetention = time.Minute }

func TestKeyIsReadableIfAnotherShardKnowsTheOutcomeOfItsWrite(t *testing.T) {
	for name, expectedCounter := range map[string]int64{"committed": 1, "retracted": 0} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				c, request := s.addClient(), s.newIncrement()
				s.holdMessages(func(e envelope) bool { return isStatus(e) || isResolve(e) && isSentBy(c)(e) && e.message.Shard == 0 })
				if expectedCounter == 0 {
					s.holdMessages(func(e envelope) bool { return e.message.GetBegin() != nil })
				}
				s.Equal(expectedCounter == 1, s.startCommit(c, request)().Err == nil)
				s.restartAgent(0)
				s.runFor(time.Second)
				s.requireCounters(expectedCounter, expectedCounter)
			}, retainOutcomes)
		})
	}
}

func TestKeyIsReadableAfterALongOutageIfAnotherShardKnowsTheOutcome(t *testing.T) {
	const outcomeRetention = 100 * time.Millisecond
	runScenario(t, func(s *scenario) {
		c := s.addClient()
		s.holdMessages(func(e envelope) bool { return isStatus(e) || isResolve(e) && isSentBy(c)(e) && e.message.Shard == 0 })
		s.NoError(s.startCommit(c, s.newIncrement())().Err)
		s.getNewestHost(0).isCrashed = true
		s.runFor(20 * outcomeRetention)
		s.takeOver(0)
		s.runFor(time.Second)
		s.requireCounters(1, 1)
	}, func(config *agent.Config) { config.OutcomeRetention = outcomeRetention })
}

func TestKeyIsReadableByTheClientThatKnowsTheOutcomeOfItsWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		c := s.addClient()
		c.timeout = 3 * time.Second
		s.holdMessages(isStatus)
		resolves := s.holdMessages(isResolve)
		s.NoError(s.startCommit(c, s.newIncrement())().Err)
		resolves.isStopped = true
		s.NoError(s.startRead(c, s.keys[0])().Err)
		s.requireCounters(1)
	}, retainOutcomes)
}

// Neither the reader nor a reachable shard has learned the outcome.
func TestKeyIsReadableWhileTheStatusShardOfItsWriteIsCutOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitInDoubt(putCounter(s.keys[0], 1))
		read := s.startRead(s.addClient(), s.keys[0])()
		knownbug.ExpectError(s.t, "key-blocked-by-status-shard", read.Err, "is blocked waiting for shard")
	}, shortenCommitWindow)
}
