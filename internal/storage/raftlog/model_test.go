package raftlog

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// modelGroup is the expected state of a group, in a form that compares with reflect.DeepEqual.
type modelGroup struct {
	Truncated Position
	Entries   []modelEntry
	HardState [3]uint64
	Metadata  string
}

type modelEntry struct {
	Index, Term uint64
	Type        raftpb.EntryType
	Data        string
}

// model is an immutable reference implementation of the log's contents.
type model map[uint64]modelGroup

func newModelEntry(entry *raftpb.Entry) modelEntry {
	return modelEntry{entry.GetIndex(), entry.GetTerm(), entry.GetType(), string(entry.GetData())}
}

func flattenHardState(state *raftpb.HardState) [3]uint64 {
	return [3]uint64{state.GetTerm(), state.GetVote(), state.GetCommit()}
}

func (m model) withUpdate(update Update) model {
	next := maps.Clone(m)
	if update.Remove {
		delete(next, update.Group)
		return next
	}
	state := next[update.Group]
	if update.Reset != nil {
		state.Truncated, state.Entries = *update.Reset, nil
	}
	if update.Truncate != nil {
		state.Truncated = *update.Truncate
	}
	var entries []modelEntry
	for _, entry := range state.Entries {
		if entry.Index > state.Truncated.Index && (len(update.Entries) == 0 || entry.Index < update.Entries[0].GetIndex()) {
			entries = append(entries, entry)
		}
	}
	for _, entry := range update.Entries {
		entries = append(entries, newModelEntry(entry))
	}
	state.Entries = entries
	if update.HardState != nil {
		state.HardState = flattenHardState(update.HardState)
	}
	if update.Metadata != nil {
		state.Metadata = string(update.Metadata)
	}
	next[update.Group] = state
	return next
}

// generateUpdate returns a random update that is valid in m.
func (m model) generateUpdate(random *rand.Rand) Update {
	update := Update{Group: random.Uint64N(3)}
	state := m[update.Group]
	count := uint64(len(state.Entries))
	switch draw := random.IntN(40); {
	case draw == 0:
		update.Remove = true
	case draw == 1:
		update.Reset = &Position{Index: random.Uint64N(1000), Term: random.Uint64N(1000)}
	case draw < 4:
		update.Metadata = make([]byte, random.IntN(3))
	case draw < 12 && count > 0:
		entry := state.Entries[random.Uint64N(count)]
		update.Truncate = &Position{Index: entry.Index, Term: entry.Term}
	default:
		index := state.Truncated.Index + count + 1
		if draw < 16 {
			index -= random.Uint64N(count + 1)
		}
		for offset := range 1 + random.Uint64N(3) {
			entry := newEntry(index+offset, random.Uint64(), random.IntN(1<<random.IntN(14)))
			entry.Type = new(raftpb.EntryType(random.IntN(3)))
			update.Entries = append(update.Entries, entry)
		}
		if random.IntN(2) == 0 {
			update.HardState = &raftpb.HardState{Term: new(random.Uint64()), Vote: new(random.Uint64N(4)), Commit: new(index)}
		}
	}
	return update
}

// newEntry returns an entry whose data depends on its index and term.
func newEntry(index, term uint64, sizeBytes int) *raftpb.Entry {
	var seed [32]byte
	copy(seed[:], fmt.Sprintf("%x/%x", index, term))
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return &raftpb.Entry{Index: &index, Term: &term, Data: data}
}

// readModel reads the whole log through its public methods.
func readModel(t testing.TB, log *Log) model {
	actual := model{}
	for _, id := range log.ListGroups() {
		state, _ := log.GetState(id)
		contents := modelGroup{Truncated: state.Truncated, HardState: flattenHardState(state.HardState), Metadata: string(state.Metadata)}
		entries, err := log.ReadEntries(id, state.Truncated.Index+1, state.LastIndex+1, math.MaxUint64)
		require.NoError(t, err)
		for _, entry := range entries {
			term, err := log.GetTerm(id, entry.GetIndex())
			require.NoError(t, err)
			require.Equal(t, entry.GetTerm(), term)
			contents.Entries = append(contents.Entries, newModelEntry(entry))
		}
		actual[id] = contents
	}
	return actual
}
