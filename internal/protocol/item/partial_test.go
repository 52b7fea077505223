package item

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func newItemWithFields(names ...string) *Item {
	state := New(nil)
	for _, name := range names {
		state.SetEntry(&record.Entry{Name: name, HasField: true})
	}
	return state
}

// newPartialBase returns the fields a to e at timestamp 1, of which only those in subset are in memory.
func newPartialBase(subset *Subset) *Base {
	base := NewBase(newItemWithFields("a", "b", "c", "d", "e"), 1, 0)
	base.OmitContent(subset, false)
	return &base
}

func newNameSubset(names ...string) *Subset {
	subset := &Subset{}
	subset.AddNames(names...)
	return subset
}

func foldOperation(base *Base, kind record.Operation_Kind, name string) {
	write := NewWrite([]*record.Operation{{Kind: kind, Name: name}})
	write.CommitTs = base.GetTs() + 1
	base.Fold(&write, 0)
}

func TestPartialItemKeepsItsTotalsAndWrites(t *testing.T) {
	base := newPartialBase(newNameSubset("a", "xy"))
	require.False(t, base.HasEntries(newNameSubset("a", "b")))
	foldOperation(base, record.Operation_DELETE_FIELD, "a")
	foldOperation(base, record.Operation_SET_FIELD, "xy")
	require.Equal(t, []int{5, 6}, []int{base.GetItem().CountEntries(), base.GetItem().SumEntryBytes()})
	require.Panics(t, func() { base.GetItem().ListEntries() })

	base.RestoreContent(newItemWithFields("a", "b", "c", "d", "e"))
	require.Equal(t, newItemWithFields("b", "c", "d", "e", "xy").ListEntries(), base.GetItem().ListEntries())
	require.Equal(t, []int{5, 6}, []int{base.GetItem().CountEntries(), base.GetItem().SumEntryBytes()})
}

func TestItemWithoutUnusedEntriesStaysComplete(t *testing.T) {
	require.False(t, newPartialBase(newNameSubset("a", "b", "c", "d", "e")).IsPartial())
}

func TestPageOfPartialItemSurvivesDeletions(t *testing.T) {
	subset := newNameSubset("a")
	subset.AddPage(Page{StartAfter: "", Limit: 1})
	base := newPartialBase(subset)
	foldOperation(base, record.Operation_DELETE_FIELD, "a")
	entries, nextName := base.GetItem().ListRange("", 1)
	require.Equal(t, []string{"b", "c"}, []string{entries[0].Name, nextName})
}

func TestRangeConditionKeepsItsEntries(t *testing.T) {
	subset := &Subset{}
	hash := record.HashEntries(newItemWithFields("b", "c").iterateRange(nameRange{}))
	condition := &record.Condition{Kind: record.Condition_RANGE_EQUALS, Name: "a", EndName: "c", Value: hash}
	subset.AddCondition(condition)
	state := State{Item: newPartialBase(subset).GetItem()}
	require.True(t, state.SatisfiesCondition(condition))
}

func TestHistoryBeforeOmissionKeepsTheTotals(t *testing.T) {
	base, whole := NewBase(newItemWithFields("a", "b"), 1, 0), NewWholeFootprint()
	foldOperation(&base, record.Operation_SET_FIELD, "a")
	base.OmitContent(&Subset{}, false)
	require.Equal(t, 2, base.GetStateAt(1, nil, &whole).Item.CountEntries())
}

func TestReplacedPartialItemLeavesNoHistory(t *testing.T) {
	base := newPartialBase(&Subset{})
	foldOperation(base, record.Operation_PUT, "")
	require.False(t, base.HasEntries(newNameSubset("a")), "the state at timestamp 1 lacks it")
	base.DiscardPartialHistory()
	require.True(t, base.HasEntries(newNameSubset("a")))
	require.EqualValues(t, 2, base.GetFloorTs())
}

func TestOmittedValueCountsTowardTheItemLimit(t *testing.T) {
	base := NewBase(New(make([]byte, record.MaxItemBytes)), 1, 0)
	base.OmitContent(newNameSubset("a"), true)
	require.Panics(t, func() { base.GetItem().GetValue() })
	write := NewWrite([]*record.Operation{{Kind: record.Operation_SET_FIELD, Name: "a"}})
	require.False(t, IsFarFromLimits(base.GetItem(), Totals{}, &write))
	require.ErrorContains(t, CheckLimits(base.GetItem(), nil, nil, &write), record.ItemBytesExceededSuffix)
}
