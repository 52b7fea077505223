package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

// historyBuilder writes histories by hand. Calls are concurrent unless a test sets their Start.
type historyBuilder struct{ history }

func (b *historyBuilder) addWriter(keys ...string) *transaction {
	t := b.addTransaction(uuid.Must(uuid.NewV7()).String(), nil)
	t.SetKeys = keys
	return t
}

func (b *historyBuilder) addReply(t *transaction, outcome result) *call {
	return b.addCall(&call{Method: methodCommit, ID: t.ID, Transaction: t.Number, Result: outcome, Version: "1"})
}

func (b *historyBuilder) addSequentialCommits(writers ...*transaction) {
	for _, t := range writers {
		start := b.getNextSequence()
		b.addReply(t, resultCommitted).Start = start
	}
}

func (b *historyBuilder) addRead(sets ...setRead) *call {
	return b.addCall(&call{Method: methodRead, Result: resultRead, Sets: sets})
}

func newSetRead(key string, writers ...*transaction) setRead {
	members := convertSlice(writers, func(t *transaction) sequence { return t.Number })
	return setRead{Key: key, Members: members, Count: int64(len(members)), Version: fmt.Sprint(len(members))}
}

func (b *historyBuilder) getViolationKinds() []string {
	return slices.Compact(convertSlice(checkHistory(&b.history, time.Minute), func(v violation) string { return v.Kind }))
}

// In each anomaly, x writes the set "a" and y writes the set "b".
var anomalies = []struct {
	name, expectedKind string
	addCalls           func(b *historyBuilder, x, y *transaction)
}{
	{"lost write", "stale-read", func(b *historyBuilder, x, _ *transaction) {
		acknowledgement := b.addReply(x, resultCommitted)
		b.addRead(newSetRead("a")).Start = acknowledgement.End + 1
	}},
	{"fractured read", "cycle", func(b *historyBuilder, _, _ *transaction) {
		b.addRead(newSetRead("a", b.addWriter("a", "b")), newSetRead("b"))
	}},
	{"long fork", "cycle", func(b *historyBuilder, x, y *transaction) {
		b.addRead(newSetRead("a", x), newSetRead("b"))
		b.addRead(newSetRead("a"), newSetRead("b", y))
	}},
	{"token ignored by a commit", "cycle", func(b *historyBuilder, x, y *transaction) {
		y.Parents = []sequence{b.addReply(x, resultCommitted).Number}
		b.addRead(newSetRead("a"), newSetRead("b", y))
	}},
	{"session reads backward", "cycle", func(b *historyBuilder, x, _ *transaction) {
		first := b.addRead(newSetRead("a", x))
		b.addRead(newSetRead("a")).Parents = []sequence{first.Number}
	}},
	{"predecessor ignored", "cycle", func(b *historyBuilder, x, y *transaction) {
		y.Predecessor = x.Number
		b.addReply(x, resultCommitted)
		b.addRead(newSetRead("a"), newSetRead("b", y))
	}},
	{"later commit without a token", "real-time-order", func(b *historyBuilder, x, y *transaction) {
		b.addSequentialCommits(x, y)
		b.addRead(newSetRead("a"), newSetRead("b", y))
	}},
	{"chain from a later commit without a token", "real-time-order", func(b *historyBuilder, x, y *transaction) {
		conditional, closure := b.addWriter("c"), b.addWriter("d")
		b.addSequentialCommits(x, y)
		conditional.Predecessor, conditional.RequiresPredecessor = y.Number, true
		closure.Reads = b.addRead(newSetRead("c", conditional)).Sets
		b.addRead(newSetRead("a"), newSetRead("d", closure))
	}},
	{"write skew", "cycle", func(b *historyBuilder, x, y *transaction) {
		x.Reads, y.Reads = b.addRead(newSetRead("b")).Sets, b.addRead(newSetRead("a")).Sets
		b.addRead(newSetRead("a", x), newSetRead("b", y))
	}},
	{"lost update", "cycle", func(b *historyBuilder, x, _ *transaction) {
		other := b.addWriter("a")
		x.Reads = b.addRead(newSetRead("a")).Sets
		other.Reads = x.Reads
		b.addRead(newSetRead("a", x, other))
	}},
	{"lost update that nobody reads", "cycle", func(b *historyBuilder, x, _ *transaction) {
		other := b.addWriter("a")
		x.Reads = b.addRead(newSetRead("a")).Sets
		other.Reads = x.Reads
		b.addReply(x, resultCommitted)
		b.addReply(other, resultCommitted)
	}},
	{"condition misses a dependency that nobody reads", "cycle", func(b *historyBuilder, x, _ *transaction) {
		other := b.addWriter("a")
		x.Reads = b.addRead(newSetRead("a")).Sets
		x.Parents = []sequence{b.addReply(other, resultCommitted).Number}
		b.addReply(x, resultCommitted)
	}},
	{"predecessor aborted", "uncommitted-predecessor", func(b *historyBuilder, x, y *transaction) {
		y.Predecessor, y.RequiresPredecessor = x.Number, true
		b.addReply(y, resultCommitted)
	}},
	{"aborted read", "aborted-and-committed", func(b *historyBuilder, x, _ *transaction) {
		b.addReply(x, resultAborted)
		b.addRead(newSetRead("a", x))
	}},
	{"refusal with an effect", "refused-and-committed", func(b *historyBuilder, x, _ *transaction) {
		b.addReply(x, resultUnknown).IsRefused = true
		b.addRead(newSetRead("a", x))
	}},
	{"applied twice", "wrong-count", func(b *historyBuilder, x, _ *transaction) { b.addRead(newSetRead("a", x)).Sets[0].Count++ }},
	{"committed twice", "two-versions", func(b *historyBuilder, x, _ *transaction) {
		b.addReply(x, resultCommitted)
		b.addReply(x, resultCommitted).Version = "2"
	}},
	{"one ID commits two bodies", "two-bodies", func(b *historyBuilder, x, y *transaction) {
		y.ID = x.ID
		b.addReply(x, resultCommitted)
		b.addRead(newSetRead("b", y))
	}},
	{"reuse without a commit", "lost-commit", func(b *historyBuilder, x, y *transaction) {
		y.ID = x.ID
		b.addReply(x, resultReused)
	}},
	{"retry reported as reuse", "false-reuse", func(b *historyBuilder, x, _ *transaction) { b.addReply(x, resultReused) }},
	{"outcome forgotten", "undecided-again", func(b *historyBuilder, x, _ *transaction) {
		abort := b.addReply(x, resultAborted)
		b.addReply(x, resultUndecided).Start = abort.End + 1
	}},
	{"new ID expired before an accepted loss", "early-expiry", func(b *historyBuilder, x, _ *transaction) {
		b.addReply(x, resultExpired)
		b.addLossAcceptance(b.getNextSequence())
	}},
	{"new ID expired", "early-expiry", func(b *historyBuilder, x, _ *transaction) { b.addReply(x, resultExpired) }},
	{"write on another key", "unwritten-member", func(b *historyBuilder, x, _ *transaction) { b.addRead(newSetRead("b", x)) }},
	{"two branches", "forked-set", func(b *historyBuilder, x, _ *transaction) {
		b.addRead(newSetRead("a", x))
		b.addRead(newSetRead("a", b.addWriter("a")))
	}},
	{"version unchanged", "wrong-version", func(b *historyBuilder, x, _ *transaction) {
		b.addRead(newSetRead("a", x)).Sets[0].Version = b.addRead(newSetRead("a")).Sets[0].Version
	}},
	{"deleted key returns", "wrong-register", func(b *historyBuilder, x, _ *transaction) {
		b.addReply(x, resultCommitted).Version = "2"
		deletion := b.addWriter("a")
		deletion.DeletesRegister = true
		b.addRead(newSetRead("a", x, deletion)).Sets[0].Register = &registerRead{Writer: x.Number, Version: "2"}
	}},
	{"overdrawn pair", "write-skew", func(b *historyBuilder, _, _ *transaction) {
		b.addRead().Accounts = []account{{0, -2, 0, 0}, {1, 1, 0, 0}}
	}},
	{"quota above its bound", "exceeded-bound", func(b *historyBuilder, _, _ *transaction) { b.addRead().Accounts = []account{{Quota: maxQuota + 1}} }},
	{"money lost", "wrong-total", func(b *historyBuilder, _, _ *transaction) { b.addRead().Accounts = make([]account, accountCount) }},
	{"card with the old list", "contractor-leak", func(b *historyBuilder, _, _ *transaction) { b.addRead().Board = &boardRead{true, true, true} }},
	{"half a removal", "partial-removal", func(b *historyBuilder, _, _ *transaction) { b.addRead().Board = &boardRead{IsMember: true} }},
	{"value in an error", "disclosure", func(b *historyBuilder, _, _ *transaction) { b.addRead().Message = string(formatValue("m")) }},
	{"malformed item", "invalid-reply", func(b *historyBuilder, _, _ *transaction) { observeSets(b.addRead(), []item{{Key: "a", Exists: true}}) }},
}

func TestCheckerReportsAnomalies(t *testing.T) {
	for _, anomaly := range anomalies {
		t.Run(anomaly.name, func(t *testing.T) {
			b := &historyBuilder{}
			anomaly.addCalls(b, b.addWriter("a"), b.addWriter("b"))
			require.Equal(t, []string{anomaly.expectedKind}, b.getViolationKinds())
		})
	}
}

// A read may see either of two concurrent commits without the other.
func TestCheckerAcceptsUnorderedCommits(t *testing.T) {
	b := &historyBuilder{}
	x := b.addWriter("a")
	x.Reads = b.addRead(newSetRead("a")).Sets
	b.addReply(x, resultCommitted)
	y := b.addWriter("b")
	b.addReply(y, resultUnknown)
	b.addRead(newSetRead("a"), newSetRead("b", y))
	b.addRead(newSetRead("a", x), newSetRead("b", y)).Start = b.getNextSequence()
	require.Empty(t, b.getViolationKinds())
}

func TestConditionalWriteWithoutALaterReadIsNoViolation(t *testing.T) {
	b := &historyBuilder{}
	writer := b.addWriter("a")
	writer.Reads = b.addRead(newSetRead("a")).Sets
	b.addReply(writer, resultCommitted)
	require.Empty(t, b.getViolationKinds())
}

// In each case y has committed with the ID of x in afterTransactionIds, and the one call of x has timed out.
func TestRequiredPredecessorWithAnUnknownOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		expectedKinds []string
		addCalls      func(b *historyBuilder, x, y *transaction)
	}{
		"no later call":   {[]string{}, func(*historyBuilder, *transaction, *transaction) {}},
		"concurrent read": {[]string{}, func(b *historyBuilder, _, _ *transaction) { b.addRead(newSetRead("a")) }},
		"abort":           {[]string{"uncommitted-predecessor"}, func(b *historyBuilder, x, _ *transaction) { b.addReply(x, resultAborted) }},
		"refusal":         {[]string{"uncommitted-predecessor"}, func(b *historyBuilder, _, _ *transaction) { b.calls[0].IsRefused = true }},
		"later read":      {[]string{"stale-read"}, func(b *historyBuilder, _, _ *transaction) { b.addRead(newSetRead("a")).Start = b.getNextSequence() }},
		"read of only y":  {[]string{"cycle"}, func(b *historyBuilder, _, y *transaction) { b.addRead(newSetRead("a"), newSetRead("b", y)) }},
	} {
		t.Run(name, func(t *testing.T) {
			b := &historyBuilder{}
			x, y := b.addWriter("a"), b.addWriter("b")
			y.Predecessor, y.RequiresPredecessor = x.Number, true
			b.addReply(x, resultUnknown)
			b.addReply(y, resultCommitted)
			test.addCalls(b, x, y)
			require.Equal(t, []string{"uncommitted-predecessor"}, b.getViolationKinds(), "with final reads")
			b.lacksFinalReads = true
			require.Equal(t, test.expectedKinds, b.getViolationKinds())
		})
	}
}

// In each case x and y have one ID, and the one call of x has timed out.
func TestCommitOfAnIDWithTwoBodies(t *testing.T) {
	for name, test := range map[string]struct {
		expectedKinds []string
		addCalls      func(b *historyBuilder, x, y *transaction)
	}{
		"y reused": {[]string{}, func(b *historyBuilder, _, y *transaction) { b.addReply(y, resultReused) }},
		"ID settled": {[]string{}, func(b *historyBuilder, _, y *transaction) {
			b.addReply(y, resultUnknown)
			b.addCall(&call{Method: methodSettle, ID: y.ID, Result: resultCommitted})
		}},
		"both reused": {[]string{"lost-commit"}, func(b *historyBuilder, x, y *transaction) {
			b.addReply(x, resultReused)
			b.addReply(y, resultReused)
		}},
		"x aborted": {[]string{"lost-commit"}, func(b *historyBuilder, x, y *transaction) {
			b.addReply(x, resultAborted)
			b.addReply(y, resultReused)
		}},
		"later read misses x": {[]string{"stale-read"}, func(b *historyBuilder, _, y *transaction) {
			b.addReply(y, resultReused)
			b.addRead(newSetRead("a")).Start = b.getNextSequence()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			b := &historyBuilder{}
			x, y := b.addWriter("a"), b.addWriter("b")
			y.ID = x.ID
			b.addReply(x, resultUnknown)
			test.addCalls(b, x, y)
			require.Equal(t, []string{"lost-commit"}, b.getViolationKinds(), "with final reads")
			b.lacksFinalReads = true
			require.Equal(t, test.expectedKinds, b.getViolationKinds())
		})
	}
}
