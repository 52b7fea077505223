package item

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

var testNames = []string{"a", "b", "c"}

func drawWrite(random *rand.Rand, commitTs uint64) *Write {
	var operations []*record.Operation
	for range 1 + random.IntN(3) {
		kind := record.Operation_SET_FIELD + record.Operation_Kind(random.IntN(3))
		if random.IntN(8) == 0 {
			kind = record.Operation_PUT + record.Operation_Kind(random.IntN(2))
		}
		operations = append(operations, &record.Operation{
			Kind: kind, Name: testNames[random.IntN(len(testNames))], Value: fmt.Append(nil, commitTs), Delta: random.Int64N(9),
		})
	}
	write := NewWrite(operations)
	write.CommitTs = commitTs
	return &write
}

// replayWrites is the reference: it applies the writes up to snapshotTs in order, to plain maps.
func replayWrites(writes []*Write, snapshotTs uint64, footprint *Footprint) string {
	var value []byte
	var version uint64
	exists, fields, counters := false, map[string]string{}, map[string]int64{}
	for _, write := range writes[:snapshotTs] {
		version = write.CommitTs
		for _, operation := range write.Operations {
			switch operation.Kind {
			case record.Operation_PUT, record.Operation_DELETE:
				exists, value, fields, counters = operation.Kind == record.Operation_PUT, operation.Value, map[string]string{}, map[string]int64{}
			case record.Operation_SET_FIELD:
				exists, fields[operation.Name] = true, string(operation.Value)
			case record.Operation_DELETE_FIELD:
				delete(fields, operation.Name)
			case record.Operation_ADD_COUNTER:
				exists = true
				counters[operation.Name] += operation.Delta
			}
			if !exists {
				value = nil
			}
		}
	}
	if !exists {
		return "absent"
	}
	text := fmt.Sprintf("%d %q", version, value)
	for _, name := range testNames {
		if counter, hasCounter := counters[name]; footprint.Contains(name) {
			text += fmt.Sprintf(" %s=%q,%v,%d", name, fields[name], hasCounter, counter)
		}
	}
	return text
}

func formatState(state State, footprint *Footprint) string {
	if state.Item == nil {
		return "absent"
	}
	text := fmt.Sprintf("%d %q", state.Version, state.Item.GetValue())
	for _, name := range testNames {
		if entry := state.Item.GetEntry(name); footprint.Contains(name) {
			text += fmt.Sprintf(" %s=%q,%v,%d", name, entry.GetField(), entry.GetHasCounter(), entry.GetCounter())
		}
	}
	return text
}

func TestStateAtEqualsReplayForEveryFoldOrder(t *testing.T) {
	footprints := []Footprint{NewWholeFootprint(), NewNamesFootprint([]string{"a"}), {}}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		writes := make([]*Write, 8)
		for index := range writes {
			writes[index] = drawWrite(random, uint64(index+1))
		}
		base, unfolded := NewBase(nil, 0, 0), slices.Clone(writes)
		for len(unfolded) > 0 {
			index := random.IntN(len(unfolded))
			write := unfolded[index]
			if slices.ContainsFunc(unfolded[:index], func(earlier *Write) bool { return earlier.Footprint.Overlaps(&write.Footprint) }) {
				continue
			}
			base.Fold(write, 0)
			unfolded = slices.Delete(unfolded, index, index+1)
			if random.IntN(10) == 0 {
				require.False(t, base.TrimHistory(0))
				require.Equal(t, base.GetTs(), base.GetFloorTs())
			}
			for snapshotTs := base.GetFloorTs(); snapshotTs <= uint64(len(writes)); snapshotTs++ {
				for _, footprint := range footprints {
					actual := formatState(base.GetStateAt(snapshotTs, unfolded, &footprint), &footprint)
					require.Equal(t, replayWrites(writes, snapshotTs, &footprint), actual, "seed %d at %d", seed, snapshotTs)
				}
			}
		}
	}
}

func TestListRangePagesInNameOrder(t *testing.T) {
	state := New(nil)
	for _, name := range []string{"c", "a", "b", "ab"} {
		state.SetEntry(&record.Entry{Name: name, HasField: true})
	}
	var names []string
	for startAfter, hasMore := "", true; hasMore; startAfter = names[len(names)-1] {
		entries, nextName := state.ListRange(startAfter, 2)
		hasMore = nextName != ""
		require.Len(t, entries, 2)
		for _, entry := range entries {
			names = append(names, entry.Name)
		}
	}
	require.True(t, slices.IsSortedFunc(names, cmp.Compare))
	require.Equal(t, []string{"a", "ab", "b", "c"}, names)
}
