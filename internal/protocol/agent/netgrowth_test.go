package agent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

const cappedFieldBytes = 100

func setSizedField(name string, sizeBytes int) *record.Operation {
	return &record.Operation{Kind: record.Operation_SET_FIELD, Name: name, Value: make([]byte, sizeBytes-len(name))}
}

func setCappedField(name string) *record.Operation { return setSizedField(name, cappedFieldBytes) }

// newCappedList returns a harness whose testKey has MaxItemBytes, with the fields "a" and "b".
func newCappedList(t *testing.T) *harness {
	h := newHarness(func(c *Config) { c.MinIndexedVersions = 2 })
	operations := []any{setCappedField("a"), setCappedField("b")}
	for freeBytes := record.MaxItemBytes - 2*cappedFieldBytes; freeBytes > 0; freeBytes -= record.MaxValueBytes {
		operations = append(operations, setSizedField(fmt.Sprint(freeBytes), min(freeBytes, record.MaxValueBytes)))
	}
	t1.requireCommit(t, h, operations...)
	return h
}

func (t transaction) requireReply(test *testing.T, h *harness, expected string, elements ...any) {
	test.Helper()
	t.sendPrepare(elements...).run(h)
	require.Equal(test, expected, describeReply(h.lastReply))
}

func TestCappedListCostDoesNotGrowWithBacklog(t *testing.T) {
	const backlogLength = 200
	h := newHarness(nil)
	operations := make([]any, record.MaxItemEntries)
	for index := range operations {
		operations[index] = setField(fmt.Sprint(index))
	}
	t1.requireCommit(t, h, operations...)
	next := t2
	replaceField := func() {
		next++
		next.requireReply(t, h, "prepared", deleteField(fmt.Sprint(next)), setField(fmt.Sprint("new", next)))
	}
	for range backlogLength {
		replaceField()
	}
	p := &prepareKey{request: &prepareRequest{attempt: &attemptState{}}, write: h.agent.findKey(testKey).undecided[0].Write}
	p.key = h.agent.findKey(testKey)
	t3.sendRetraction().run(h)
	require.Less(t, testing.AllocsPerRun(1, func() {
		p.measureGrowth()
		require.NoError(t, p.checkLimits())
	}), float64(backlogLength)/4)
	(next + 1).requireReply(t, h, "prepared", deleteField("0"))
	t2.requireReply(t, h, "INVALID", setField("excess"))
}

func TestCappedListRefusesGrowth(t *testing.T) {
	t.Run("a write adds more than it frees", func(t *testing.T) {
		t2.requireReply(t, newCappedList(t), "INVALID", deleteField("a"), setSizedField("c", cappedFieldBytes+1))
	})
	t.Run("an undecided version frees another field", func(t *testing.T) {
		h := newCappedList(t)
		t2.requireReply(t, h, "prepared", deleteField("a"))
		t3.requireReply(t, h, "INVALID", setCappedField("c"))
	})
	t.Run("an undecided version frees the same field", func(t *testing.T) {
		h := newCappedList(t)
		t2.requireReply(t, h, "prepared", deleteField("a"), setCappedField("c"))
		t3.requireReply(t, h, "INVALID", deleteField("a"), setCappedField("d"))
	})
	t.Run("a later write has freed the field of a version", func(t *testing.T) {
		h := newCappedList(t)
		t2.requireReply(t, h, "prepared", deleteField("a"), setCappedField("c"))
		t3.requireCommit(t, h, deleteField("a"))
		h.advanceTime(time.Millisecond)
		read := t5.newRead(noLock, "a")
		read.GetRead().Reserver = nil
		t5.sendMessage(read).run(h) // Its refresh lets the deletion be folded.
		require.Nil(t, h.agent.findKey(testKey).base.GetItem().GetEntry("a"))
		t4.requireReply(t, h, "INVALID", setCappedField("d"))
	})
	t.Run("an unfolded version has freed the same field", func(t *testing.T) {
		h := newCappedList(t)
		t2.requireReply(t, h, "prepared", deleteField("a"), setCappedField("c"))
		t3.requireReply(t, h, "prepared", deleteField("b"), setCappedField("d"))
		k := h.agent.findKey(testKey)
		p := &prepareKey{lock: lock{key: k}, write: k.undecided[0].Write}
		h.agent.learnOutcome(t2.getAttempt(1).Decode(), h.agent.clock.Read()+1, nil)
		p.measureGrowth()
		require.False(t, p.isWithinTotals())
	})
	t.Run("the field is freed while the Prepare waits", func(t *testing.T) {
		h := newCappedList(t)
		t2.requireReply(t, h, "prepared", requireAbsent("d"))
		t4.requireReply(t, h, "waits for older", deleteField("a"), setCappedField("d"))
		t3.requireCommit(t, h, deleteField("a"), setCappedField("c"))
		t2.sendRetraction().run(h)
		require.Equal(t, "INVALID", describeReply(h.lastReply))
	})
}

func TestCappedListStaysWithinItsLimit(t *testing.T) {
	h, random := newCappedList(t), rand.New(rand.NewPCG(1, 1))
	drawName := func() string { return string(rune('a' + random.IntN(8))) }
	var prepared []transaction
	refusalCount := 0
	for next := t2; next < 3000; next++ {
		next.sendPrepare(deleteField(drawName()), setSizedField(drawName(), 1+random.IntN(cappedFieldBytes))).run(h)
		if describeReply(h.lastReply) == "prepared" {
			prepared = append(prepared, next)
		} else {
			refusalCount++
		}
		for len(prepared) > random.IntN(6) {
			index := random.IntN(len(prepared))
			[]step{prepared[index].sendCommit(), prepared[index].sendRetraction()}[random.IntN(4)/3].run(h)
			prepared = slices.Delete(prepared, index, index+1)
			state := h.agent.findKey(testKey).getStateAt(hlc.Infinity, &wholeFootprint)
			require.LessOrEqual(t, state.Item.SumEntryBytes(), record.MaxItemBytes)
		}
	}
	require.InDelta(t, 1500, refusalCount, 1200)
}
