package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestQuickSeedsWithWatches(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "watches", "watch: snapshot read", "watch: ended by a condition", "liveness: watches are current",
		"agent: W3 invalidation sent", "writer: W4 subscription unknown", "writer: W4 subscription timed out")
}

// watchCounter watches the name that addCounter writes, and waits for the first snapshot.
func (s *scenario) watchCounter(key string) *watchClient {
	w := s.startWatch(s.startWriter(), []*message.KeyRead{{Key: key, Selection: message.KeyRead_NAMES, Names: []string{"a"}}}, nil)
	s.waitUntil("the watch has a snapshot", func() bool { return w.states != nil })
	return w
}

func TestWatchSeesAWriteThatOnlyADeposedAgentResolved(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key, deposed := s.keys[0], s.getNewestHost(0)
		s.requireCommit(s.addClient(), putCounter(key, 1))
		commit := s.holdMessages(isCommit)
		waitForCommit := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(1), Writes: []writer.Write{addCounter(key, 1)}})
		commit.waitForMessage()
		deposed.adjustClock(0, 0) // No timer reveals its successor.
		s.takeOver(0)
		s.watchCounter(key)

		s.routeNextRequest(deposed, isResolve)
		commit.deliverAll()
		s.NoError(waitForCommit().Err)
		s.runFor(time.Millisecond)
		deposed.adjustClock(time.Second, 1)
		s.waitUntil("the deposed agent has folded the version", func() bool { return len(s.loadDataRecord(key).Versions) == 0 })
		s.requireCommit(s.addClient(), writer.Write{Key: key, Kind: record.Operation_SET_FIELD, Name: "b"})
	}, func(config *agent.Config) { config.RewriteDelay = time.Millisecond })
}

func TestWatchIsUnconfirmedWhileItsAgentCannotCheckOwnership(t *testing.T) {
	runScenario(t, func(s *scenario) {
		w := s.watchCounter(s.keys[0])
		s.cutShard(0, cutStore)
		s.waitUntil("the registration is unconfirmed", func() bool {
			_, isUnconfirmed := w.watcher.FindUnconfirmedShard()
			return isUnconfirmed
		})
		s.healPartition()
	})
}

func TestWatchReadsWhileTheStatusShardOfACommitIsCutOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
		s.watchCounter(s.keys[0])
		resolves := s.holdMessages(isResolve)
		s.NoError(s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{addCounter(s.keys[0], 1)}})().Err)
		s.cutShard(2, cutBothWays)
		s.checkWatches()
		s.healPartition()
		resolves.deliverAll()
	})
}
