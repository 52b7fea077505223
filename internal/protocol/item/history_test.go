package item

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// drawLongHistory returns writes with the commitTs 1 to count, which seldom overlap. Their tickets are of two sequencers, or absent.
func drawLongHistory(random *rand.Rand, count int) (writes []*Write) {
	for commitTs := uint64(1); commitTs <= uint64(count); commitTs++ {
		write := NewWrite([]*record.Operation{{Kind: record.Operation_SET_FIELD, Name: fmt.Sprint(random.IntN(40))}})
		if write.CommitTs = commitTs; random.IntN(8) == 0 {
			write = *drawWrite(random, commitTs)
		}
		drawEarlierTs := func() uint64 { return commitTs - random.Uint64N(min(commitTs, 20)) }
		write.OriginTs, write.Tickets = drawEarlierTs(), sequencer.Bounds{Sequencer: 1, OriginTicket: drawEarlierTs(), KnownTicket: drawEarlierTs()}
		switch random.IntN(60) {
		case 0:
			write.Tickets.Sequencer = 2
		case 1, 2:
			write.Tickets.OriginTicket = 0
		}
		writes = append(writes, &write)
	}
	return writes
}

func requireBoundsOfReplay(t *testing.T, base *Base, folded []*Write, snapshotTs uint64, footprint *Footprint) {
	t.Helper()
	origin := base.FindOrigin(snapshotTs)
	ticket, unboundedTs := origin.GetBounds(1)
	originTs, conditionTs, knownTicket := base.GetFloorTs(), base.GetFloorTs(), hlc.Infinity
	require.GreaterOrEqual(t, unboundedTs, base.GetFloorTs())
	for _, write := range folded {
		isRelevant := write.Footprint.IsWhole() || write.Footprint.Overlaps(footprint)
		if isRelevant {
			conditionTs = max(conditionTs, write.OriginTs)
		}
		if write.CommitTs <= snapshotTs {
			originTs = max(originTs, write.OriginTs)
			require.True(t, write.OriginTs <= unboundedTs || write.Tickets.GetOriginTicket(1) <= ticket, "origin of %d", write.CommitTs)
		} else if isRelevant {
			knownTicket = min(knownTicket, write.Tickets.GetKnownTicket(1))
		}
	}
	require.Equal(t, originTs, origin.OriginTs)
	require.Equal(t, conditionTs, base.FindOriginTs(footprint, 0))
	require.Equal(t, knownTicket, base.FindKnownTicket(snapshotTs, footprint, 1))
}

func requireNamesOfReplay(t *testing.T, base *Base, writes, unfolded []*Write, startTs uint64, footprint *Footprint) {
	t.Helper()
	var expected []string
	hasWhole := false
	for _, write := range writes[startTs:] {
		expected, hasWhole = append(expected, write.Footprint.ListNames()...), hasWhole || write.Footprint.IsWhole()
	}
	expected = slices.DeleteFunc(expected, func(name string) bool { return hasWhole || !footprint.Contains(name) })
	slices.Sort(expected)
	names, isKnown := base.ListWrittenNames(startTs, uint64(len(writes)), unfolded, footprint)
	require.Equal(t, !hasWhole, isKnown)
	require.Equal(t, fmt.Sprint(slices.Compact(expected)), fmt.Sprint(names))
}

func TestLongHistoryEqualsReplay(t *testing.T) {
	const writeCount, retainedCount, foldWindow = 6 * minIndexedRecords, 3 * minIndexedRecords, 12
	footprints := []Footprint{NewWholeFootprint(), NewNamesFootprint([]string{"a"}), NewNamesFootprint([]string{"b", "c", "7"}), {}}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		writes := drawLongHistory(random, writeCount)
		base, unfolded, folded := NewBase(nil, 0, 0), slices.Clone(writes), []*Write(nil)
		for len(unfolded) > 0 {
			index := random.IntN(min(len(unfolded), foldWindow))
			write := unfolded[index]
			if slices.ContainsFunc(unfolded[:index], func(earlier *Write) bool { return earlier.Footprint.Overlaps(&write.Footprint) }) {
				continue
			}
			base.Fold(write, time.Duration(len(folded)))
			folded, unfolded = append(folded, write), slices.Delete(unfolded, index, index+1)
			base.TrimHistory(time.Duration(len(folded) - retainedCount))
			snapshotTs := base.GetFloorTs() + random.Uint64N(base.GetTs()+1-base.GetFloorTs())
			for _, footprint := range footprints {
				actual := formatState(base.GetStateAt(snapshotTs, unfolded, &footprint), &footprint)
				require.Equal(t, replayWrites(writes, snapshotTs, &footprint), actual, "seed %d at %d", seed, snapshotTs)
				requireBoundsOfReplay(t, &base, folded, snapshotTs, &footprint)
				requireNamesOfReplay(t, &base, writes, unfolded, snapshotTs, &footprint)
			}
		}
		require.False(t, base.TrimHistory(writeCount))
		require.Zero(t, base.undoLog)
	}
}

// G4 folds the unblocked names of a version before the others, so two records can have one commitTs.
func TestLongHistoryRevertsEachPartOfASplitWrite(t *testing.T) {
	base := NewBase(New(nil), 1, 0)
	foldField := func(name string, commitTs uint64) {
		write := NewWrite([]*record.Operation{{Kind: record.Operation_SET_FIELD, Name: name}})
		write.CommitTs = commitTs
		base.Fold(&write, 0)
	}
	foldField("free", 2)
	foldField("blocked", 2)
	for index := range uint64(minIndexedRecords) {
		foldField("other", 3+index)
	}
	for _, names := range [][]string{{"free"}, {"blocked"}, {"blocked", "free"}} {
		footprint := NewNamesFootprint(names)
		for _, name := range names {
			require.Nil(t, base.GetStateAt(1, nil, &footprint).Item.GetEntry(name), "field %s of %v", name, names)
		}
		writtenNames, _ := base.ListWrittenNames(1, base.GetTs(), nil, &footprint)
		require.Equal(t, names, writtenNames)
	}
}
