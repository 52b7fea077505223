package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const shortCommitWindow = 100 * time.Millisecond

func shortenCommitWindow(config *agent.Config) { config.CommitWindow = shortCommitWindow }

// commitInDoubt commits writes with their status key on the third shard, and keeps the outcome from all
// other agents until the versions' maxCommitTs has passed.
func (s *scenario) commitInDoubt(writes ...writer.Write) *messageFilter {
	held := s.holdMessages(func(e envelope) bool {
		return isResolve(e) && e.message.GetResolve().Attempt.Decode().ID.GetShard(3) == 2 || isStatus(e)
	})
	s.NoError(s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(2), Writes: writes})().Err)
	s.runFor(2 * shortCommitWindow)
	return held
}

func setField(key, name string) writer.Write {
	return writer.Write{Key: key, Kind: record.Operation_SET_FIELD, Name: name, Value: []byte(name)}
}

func deleteField(key, name string) writer.Write {
	return writer.Write{Key: key, Kind: record.Operation_DELETE_FIELD, Name: name}
}

func TestPutUnblocksKeyWhoseStatusShardIsCutOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitInDoubt(addCounter(s.keys[0], 1))
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		s.requireCounters(5)
	}, shortenCommitWindow)
}

func TestFieldWriteUnblocksFieldWhoseStatusShardIsCutOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		s.commitInDoubt(setField(s.keys[0], "b"))
		s.requireCommit(s.addClient(), deleteField(s.keys[0], "b"))
		s.requireCounters(5)
	}, shortenCommitWindow)
}

func TestRaceFieldWriteOverwritesOnlyItsField(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		for index, writes := range [][]writer.Write{
			{addCounter(s.keys[0], 1)}, {setField(s.keys[1], "a")}, {setField(s.keys[0], "a"), setField(s.keys[0], "b")},
		} {
			held := s.commitInDoubt(writes...)
			request := writer.CommitRequest{ID: s.newID(index % 2), Writes: []writer.Write{deleteField(writes[0].Key, "a")}}
			waitForCommit := s.startCommit(s.addWaitingClient(), request)
			s.runFor(shortCommitWindow / 2)
			held.deliverAll()
			s.NoError(waitForCommit().Err)
		}
		s.requireCounters(6, 0)
	}, shortenCommitWindow)
}

func TestRaceReadRestartsWhenItsVersionIsOverwritten(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitInDoubt(putCounter(s.keys[0], 5))
		waitForRead := s.startRead(s.addWaitingClient(), s.keys[0])
		s.runFor(5 * time.Millisecond)
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 7))
		s.Equal([]int64{7}, getCounters(waitForRead().Result.States))
	}, shortenCommitWindow)
}
