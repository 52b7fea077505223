package simulation

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

const shortCommitWindow = 100 * time.Millisecond

func shortenCommitWindow(config *agent.Config) { config.CommitWindow = shortCommitWindow }

// holdOutcomes holds the Resolves and status queries of the attempts whose status key is on the third shard.
func (s *scenario) holdOutcomes() *messageFilter {
	return s.holdMessages(func(e envelope) bool { return isThirdShardResolve(e) || isStatus(e) && e.message.Shard == 2 })
}

func isThirdShardResolve(e envelope) bool {
	return isResolve(e) && e.message.GetResolve().Attempt.Decode().ID.GetShard(3) == 2
}

// commitInDoubt commits writes with their status key on the third shard, and keeps the outcome from all
// other agents until the versions' maxCommitTs has passed.
func (s *scenario) commitInDoubt(writes ...writer.Write) *messageFilter {
	held := s.holdMessages(func(e envelope) bool { return isThirdShardResolve(e) || isStatus(e) })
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

func TestRaceAdditionDoesNotOverwriteField(t *testing.T) {
	runScenario(t, func(s *scenario) {
		outcomes := s.commitInDoubt(setField(s.keys[0], "a"))
		waitForCommit := s.startCommit(s.addWaitingClient(), writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{addCounter(s.keys[0], 1)}})
		s.runFor(shortCommitWindow / 2)
		outcomes.deliverAll()
		s.NoError(waitForCommit().Err)
		s.requireCounters(1)
	}, shortenCommitWindow)
}

func TestRaceFieldDeletionKeepsVersionThatCreatesItem(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key := s.keys[0]
		waitForCreation, creation := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(key, "a")}})
		s.runFor(shortCommitWindow * 3 / 4)
		waitForDeletion, deletion := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{deleteField(key, "a")}})
		outcomes := s.holdOutcomes()
		creation.deliverAll()
		s.NoError(waitForCreation().Err)
		s.runFor(shortCommitWindow / 2)
		deletion.deliverAll()
		s.NoError(waitForDeletion().Err)
		s.runFor(shortCommitWindow)
		outcomes.deliverAll()
		s.True(s.startRead(s.addWaitingClient(), key)().Result.States[0].Exists)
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

func TestFieldWritesUnblockSeveralFields(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key := s.keys[0]
		s.requireCommit(s.addClient(), putCounter(key, 5))
		// Each field gets an undecided version, and a committed one behind it that does not overwrite it.
		var waitFunctions []func() *writer.Commit
		var heldCommits []*messageFilter
		for _, name := range []string{"a", "b"} {
			s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(key, name)}})
			waitForCommit, held := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{setField(key, name)}})
			waitFunctions, heldCommits = append(waitFunctions, waitForCommit), append(heldCommits, held)
		}
		s.holdMessages(isStatus)
		for index, held := range heldCommits {
			held.deliverAll()
			s.NoError(waitFunctions[index]().Err)
		}
		s.runFor(2 * shortCommitWindow)
		s.requireCommit(s.addClient(), deleteField(key, "a"))
		s.requireCommit(s.addClient(), deleteField(key, "b"))
		s.requireCounters(5)
	}, shortenCommitWindow)
}

const smallKeyVersionCount = 4

func limitKeyVersions(config *agent.Config) { config.MaxKeyVersions = smallKeyVersionCount }

func TestWritesBehindBlockedAdditionDoNotFillKey(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key := s.keys[0]
		s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{addCounter(key, 1)}})
		waitForCommit, held := s.startUntilPrepared(writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{addCounter(key, 2), setField(key, "b")}})
		queries := s.holdMessages(isStatus)
		held.deliverAll()
		s.NoError(waitForCommit().Err)
		s.runFor(2 * shortCommitWindow)
		for range 4 * smallKeyVersionCount {
			s.requireCommit(s.addClient(), deleteField(key, "b"))
		}
		s.restartAgent(0)
		queries.isStopped = true
		s.requireCounters(2)
	}, shortenCommitWindow, limitKeyVersions)
}

func TestPutUnblocksKeyThatIsFullOfBlockedVersions(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for range smallKeyVersionCount {
			s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{addCounter(s.keys[0], 1)}})
		}
		s.holdMessages(isStatus)
		s.runFor(2 * s.agentConfig.OrphanTimeout)
		s.requireCommit(s.addClient(), setField(s.keys[0], "b"))
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		s.requireCounters(5)
	}, shortenCommitWindow, limitKeyVersions)
}

func TestPutUnblocksKeyAtDoubledVersionLimit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdOutcomes()
		for _, name := range entryNames[:2] {
			s.startUntilPrepared(writer.CommitRequest{ID: s.newID(2), Writes: []writer.Write{setField(s.keys[0], name)}})
			s.runFor(2 * s.agentConfig.OrphanTimeout)
		}
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 5))
		s.requireCounters(5)
	}, shortenCommitWindow, func(config *agent.Config) { config.MaxKeyVersions = 1 })
}

// readBesideBlockedField reads the first key, whose field "c" has a version with an unreachable status shard.
func (s *scenario) readBesideBlockedField(keys []*message.KeyRead, conditions ...writer.Condition) error {
	s.requireCommit(s.addClient(), setField(s.keys[0], "a"), setField(s.keys[0], "b"))
	s.commitInDoubt(setField(s.keys[0], "c"))
	c := s.addClient()
	return startCall(s, c, func(done func(*writer.Read)) { c.readKeys(keys, conditions, done) })().Err
}

func TestExistenceIsReadableBesideBlockedField(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.NoError(s.readBesideBlockedField(selectAll(s.keys[1]), writer.Condition{Key: s.keys[0], Kind: record.Condition_KEY_EXISTS}))
	})
}

func TestPageIsReadableBesideBlockedFieldAfterLaterWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key := s.keys[0]
		readSelection := func(selection *message.KeyRead) error {
			c := s.addClient()
			return startCall(s, c, func(done func(*writer.Read)) { c.readKeys([]*message.KeyRead{selection}, nil, done) })().Err
		}
		s.NoError(s.readBesideBlockedField(selectAll(s.keys[1])))
		s.Error(readSelection(&message.KeyRead{Key: key, Selection: message.KeyRead_METADATA}), "the version depends on the outcome")
		s.requireCommit(s.addClient(), setField(key, "d"))
		s.NoError(readSelection(&message.KeyRead{Key: key, Selection: message.KeyRead_RANGE, Limit: 1}))
		s.NoError(readSelection(&message.KeyRead{Key: key, Selection: message.KeyRead_RANGE, StartAfter: "c", Limit: 5}))
		s.NoError(readSelection(&message.KeyRead{Key: key, Selection: message.KeyRead_METADATA}))
		s.Error(readSelection(&message.KeyRead{Key: key, Selection: message.KeyRead_RANGE, Limit: 2}), "the blocked field may be the next name")
	}, shortenCommitWindow)
}

func TestPageWithoutVersionIsReadableBesideBlockedField(t *testing.T) {
	runScenario(t, func(s *scenario) {
		page := &message.KeyRead{Key: s.keys[0], Selection: message.KeyRead_RANGE, Limit: 1, IgnoresVersion: true}
		s.NoError(s.readBesideBlockedField([]*message.KeyRead{page}))
		c, longerPage := s.addClient(), &message.KeyRead{Key: page.Key, Selection: page.Selection, Limit: 2, IgnoresVersion: true}
		read := startCall(s, c, func(done func(*writer.Read)) { c.readKeys([]*message.KeyRead{longerPage}, nil, done) })()
		s.Error(read.Err, "the blocked field may be the next name")
	}, shortenCommitWindow)
}

// Without a later write, the version in the page depends on the outcome.
func TestPageIsReadableBesideBlockedField(t *testing.T) {
	runScenario(t, func(s *scenario) {
		err := s.readBesideBlockedField([]*message.KeyRead{{Key: s.keys[0], Selection: message.KeyRead_RANGE, Limit: 1}})
		knownbug.ExpectError(s.t, "page-blocked-by-other-field", err, "is blocked waiting for shard")
	}, shortenCommitWindow)
}
