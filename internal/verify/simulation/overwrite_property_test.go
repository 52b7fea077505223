package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/testtier"
)

const mixtureVersionLimit = 8

// blockedKeyModel tracks which calls on one key G9 must serve while a status shard is cut off. The oracle checks their results.
type blockedKeyModel struct {
	*scenario
	generator *rand.Rand
	key       string
	// These describe the operations of the undecided versions that no write has replaced.
	blockedFields, blockedCounters map[string]bool
	isWholeBlocked                 bool
	isCertainToExist               bool
}

func TestOverwritesFreeRandomMixtures(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for mixture := range uint64(24) {
		t.Run(fmt.Sprint("mixture", mixture), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				m := &blockedKeyModel{scenario: s, generator: rand.New(rand.NewPCG(mixture, s.random.Uint64())), key: s.keys[0]}
				m.blockedFields, m.blockedCounters = map[string]bool{}, map[string]bool{}
				outcomes := m.createMixture()
				for index := 0; index < 3*mixtureVersionLimit && !m.isWholeBlocked; index++ {
					m.writeUnblockedNames(entryNames[3:]) // No undecided version has these names.
				}
				for index := m.generator.IntN(8); index > 0 && !m.isWholeBlocked; index-- {
					m.writeUnblockedNames(entryNames[:4])
				}
				if m.generator.IntN(2) == 0 {
					s.requireCommit(s.addClient(), m.drawWholeWrite())
					s.NoError(s.startRead(s.addClient(), m.key)().Err, "a put or delete frees the key")
				}
				outcomes.isStopped = true
				s.NoError(s.startRead(s.addWaitingClient(), m.key)().Err)
			}, shortenCommitWindow, func(config *agent.Config) { config.MaxKeyVersions = mixtureVersionLimit })
		})
	}
}

func (m *blockedKeyModel) drawWholeWrite() writer.Write {
	if m.generator.IntN(3) == 0 {
		return deleteKey(m.key)
	}
	return putCounter(m.key, m.generator.Int64N(1000))
}

func (m *blockedKeyModel) drawEntryWrites(names []string) (writes []writer.Write) {
	for _, index := range m.generator.Perm(len(names))[:1+m.generator.IntN(2)] {
		write := deleteField(m.key, names[index])
		switch m.generator.IntN(4) {
		case 0:
			write.Kind, write.Delta = record.Operation_ADD_COUNTER, m.generator.Int64N(1000)
		case 1, 2:
			write.Kind, write.Value = record.Operation_SET_FIELD, fmt.Append(nil, m.generator.Uint32())
		}
		writes = append(writes, write)
	}
	return writes
}

// createMixture prepares concurrent writes, and commits most of them in a random order. The returned filter holds
// the outcomes of those whose status key is on the third shard.
func (m *blockedKeyModel) createMixture() *messageFilter {
	if m.generator.IntN(2) == 0 {
		m.requireCommit(m.addClient(), putCounter(m.key, 1))
	}
	var commits []*messageFilter
	for range 1 + m.generator.IntN(mixtureVersionLimit-2) {
		statusShard, names := 0, entryNames[:4]
		if m.generator.IntN(2) == 0 {
			statusShard, names = 2, entryNames[:3]
		}
		writes := m.drawEntryWrites(names)
		if m.generator.IntN(3+4*statusShard) == 0 {
			writes = []writer.Write{m.drawWholeWrite()}
		}
		if statusShard == 2 {
			m.markBlocked(writes)
		}
		_, commit := m.startUntilPrepared(writer.CommitRequest{ID: m.newID(statusShard), Writes: writes})
		if statusShard == 0 || m.generator.IntN(4) > 0 {
			commits = append(commits, commit)
		}
	}
	outcomes := m.holdOutcomes()
	for _, index := range m.generator.Perm(len(commits)) {
		commits[index].deliverAll()
	}
	m.runFor(2 * shortCommitWindow)
	m.startRead(m.addClient(), m.key)() // The agent then knows that the status shard is unreachable.
	return outcomes
}

func (m *blockedKeyModel) markBlocked(writes []writer.Write) {
	for _, write := range writes {
		switch write.Kind {
		case record.Operation_PUT, record.Operation_DELETE:
			m.isWholeBlocked = true
		case record.Operation_ADD_COUNTER:
			m.blockedCounters[write.Name] = true
		default:
			m.blockedFields[write.Name] = true
		}
	}
}

// writeUnblockedNames commits a write of some of names that needs no outcome, and then reads all names that are not blocked.
func (m *blockedKeyModel) writeUnblockedNames(names []string) {
	writes := slices.DeleteFunc(m.drawEntryWrites(names), func(write writer.Write) bool {
		return m.blockedCounters[write.Name] || m.blockedFields[write.Name] && write.Kind == record.Operation_ADD_COUNTER
	})
	if len(writes) == 0 {
		return
	}
	m.requireCommit(m.addClient(), writes...)
	for _, write := range writes {
		delete(m.blockedFields, write.Name)
		m.isCertainToExist = m.isCertainToExist || write.Kind != record.Operation_DELETE_FIELD
	}
	if m.generator.IntN(16) == 0 {
		m.restartAgent(0)
	}
	if m.isCertainToExist {
		selection := &message.KeyRead{Key: m.key, Selection: message.KeyRead_NAMES}
		selection.Names = slices.DeleteFunc(slices.Clone(entryNames[:]), func(name string) bool { return m.blockedFields[name] || m.blockedCounters[name] })
		c := m.addWaitingClient() // A read that arrives before the outcome of the write that creates the item needs a retry.
		read := startCall(m.scenario, c, func(done func(*writer.Read)) { c.readKeys([]*message.KeyRead{selection}, nil, done) })()
		m.NoError(read.Err, "read of names %v", selection.Names)
	}
}
