package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

func hashText(text string) Hash { return HashValue([]byte(text)) }

func putValue(key, value string) Write { return Write{Kind: Put, Key: key, Value: hashText(value)} }

func setMember(name, role string) Write {
	return Write{Kind: SetField, Key: "acl", Name: name, Value: hashText(role)}
}

var carlRemoval = Write{Kind: DeleteField, Key: "acl", Name: "carl"}

// makeValueRead and makeCarlRead report no version, so that the checker has only the values to go by.
func makeValueRead(key, value string) Read {
	return Read{Key: key, Exists: value != "", Value: hashText(value)}
}

func makeCarlRead(role string) Read {
	entry := Entry{Name: "carl"}
	if role != "" {
		entry.Field = hashText(role)
	}
	return Read{Selection: SelectNames, Key: "acl", Exists: true, Entries: []Entry{entry}}
}

func makeCommit(session uint64, invoke, returned time.Duration, version uint64, writes ...Write) Event {
	return Event{Kind: KindCommit, Outcome: OutcomeOK, Session: session, Invoke: invoke, Return: returned,
		ID: makeID(int(version)), Version: version, Writes: writes}
}

func makeRead(session uint64, invoke, returned time.Duration, reads ...Read) Event {
	return Event{Kind: KindRead, Outcome: OutcomeOK, Session: session, Invoke: invoke, Return: returned, Reads: reads}
}

// makeSettle settles the ID of a makeCommit with version 10.
func makeSettle(invoke time.Duration, outcome Outcome, version uint64) Event {
	return Event{Kind: KindSettle, Outcome: outcome, Invoke: invoke, Return: invoke + 1, ID: makeID(10), Version: version}
}

func makeHandOff(from, to uint64, at time.Duration) Event {
	return Event{Kind: KindHandOff, Session: to, Invoke: at, Return: at, Source: Mark{Session: from, Time: at}}
}

func (e Event) withOutcome(outcome Outcome) Event {
	e.Outcome, e.Version = outcome, 0
	return e
}

func (e Event) withID(id int) Event {
	e.ID = makeID(id)
	return e
}

func (e Event) withReads(reads ...Read) Event {
	e.IsClosure, e.Reads = true, reads
	return e
}

func (e Event) withConditions(conditions ...Condition) Event {
	e.Conditions = conditions
	return e
}

func (e Event) withAfter(id int, isRequired bool) Event {
	e.After, e.IsAfterRequired = []uuid.UUID{makeID(id)}, isRequired
	return e
}

var (
	preload  = Event{Kind: KindPreload, Outcome: OutcomeOK, Version: 1, Writes: []Write{putValue("x", "x0"), putValue("y", "y0"), setMember("carl", "guest")}}
	isMember = Condition{Kind: FieldExists, Key: "acl", Name: "carl"}
	hasCard  = Condition{Kind: KeyExists, Key: "card"}
	addView  = Write{Kind: AddCounter, Key: "card", Name: "views", Delta: 1}
)

func makeViewsRead(count int64) Read {
	return Read{Selection: SelectNames, Key: "card", Exists: true, Entries: []Entry{{Name: "views", HasCounter: true, Counter: count}}}
}

// Each history follows preload, and has exactly one violation.
var violatingHistories = []struct {
	name      string
	guarantee Guarantee
	text      string
	events    []Event
}{
	{"lost write", Durability, "misses a write acknowledged before the call began", []Event{
		makeCommit(1, 10, 20, 10, putValue("x", "x1")), makeRead(0, 30, 40, makeValueRead("x", "x0"))}},
	{"lost write acknowledged by settlement", Durability, "misses a write acknowledged", []Event{
		makeCommit(1, 10, 20, 10, carlRemoval).withOutcome(OutcomeUnknown), makeSettle(25, OutcomeOK, 10),
		makeRead(0, 30, 40, makeCarlRead("guest"))}},
	{"versions agree with an overwritten later write", Durability, "ordered before a write of \"x\" that was acknowledged", []Event{
		makeCommit(1, 10, 20, 20, putValue("x", "x1")), makeCommit(2, 30, 40, 10, putValue("x", "x2")), makeRead(0, 50, 60, makeValueRead("x", "x1"))}},
	{"versions agree with a condition on a removed member", Durability, "ordered before a write of \"acl\"", []Event{
		makeCommit(1, 10, 20, 20, carlRemoval), makeCommit(2, 30, 40, 10, putValue("x", "x1")).withConditions(isMember)}},
	{"page omits a member", Durability, "page after \"\"", []Event{
		makeCommit(1, 10, 20, 10, setMember("ana", "admin")),
		makeRead(0, 30, 40, Read{Selection: SelectRange, Key: "acl", Exists: true, Entries: makeCarlRead("guest").Entries})}},

	{"fractured read", Atomicity, "part of one transaction", []Event{
		makeCommit(1, 10, 50, 10, putValue("x", "x1"), putValue("y", "y1")), makeRead(0, 20, 30, makeValueRead("x", "x1"), makeValueRead("y", "y0"))}},
	{"aborted read", Atomicity, "a transaction that did not commit", []Event{
		makeCommit(1, 10, 50, 10, putValue("x", "x1")).withOutcome(OutcomeAborted), makeRead(0, 20, 30, makeValueRead("x", "x1"))}},
	{"read of an orphan that is aborted later", Atomicity, "a transaction that did not commit", []Event{
		makeCommit(1, 10, 15, 10, setMember("carl", "admin")).withOutcome(OutcomeUnknown), makeRead(0, 20, 30, makeCarlRead("admin")),
		makeSettle(90, OutcomeAborted, 0)}},

	{"contractor case", Causality, "not one that its session had already seen or written", []Event{
		makeCommit(1, 10, 20, 10, carlRemoval), makeCommit(1, 30, 40, 20, putValue("card", "secret")),
		makeRead(2, 5, 50, makeCarlRead("guest"), makeValueRead("card", "secret"))}},
	{"versions agree with the contractor's leak", Causality, "ordered before something that its session had already", []Event{
		makeCommit(1, 10, 20, 20, carlRemoval), makeHandOff(1, 3, 25), makeCommit(3, 30, 40, 10, putValue("card", "secret"))}},
	{"reads go backward across two hand-offs", Causality, "older than what the session had already seen", []Event{
		makeCommit(1, 10, 90, 10, putValue("x", "x1")), makeRead(4, 20, 30, makeValueRead("x", "x1")),
		makeHandOff(4, 3, 35), makeHandOff(3, 2, 37), makeRead(2, 40, 50, makeValueRead("x", "x0"))}},
	{"commit precedes a required ID", Causality, "one that it had to follow", []Event{
		makeCommit(1, 10, 50, 20, carlRemoval), makeCommit(2, 30, 40, 10, putValue("card", "secret")).withAfter(20, false)}},
	{"commit although a required ID aborted", Causality, "one that it had to follow", []Event{
		makeCommit(1, 10, 20, 20, carlRemoval).withOutcome(OutcomeAborted), makeCommit(2, 30, 40, 30, putValue("x", "x1")).withAfter(20, true)}},

	{"two versions", AtMostOnce, "two versions", []Event{
		makeCommit(1, 10, 20, 10, addView), makeCommit(1, 30, 40, 20, addView).withID(10)}},
	{"two requests", AtMostOnce, "two different requests", []Event{
		makeCommit(1, 10, 20, 10, putValue("x", "x1")), makeCommit(1, 30, 40, 10, putValue("x", "x2"))}},
	{"one version but two applications", AtMostOnce, "counts a resubmitted transaction twice", []Event{
		makeCommit(1, 10, 20, 10, addView).withOutcome(OutcomeUnknown), makeCommit(1, 15, 40, 10, addView), makeRead(0, 50, 60, makeViewsRead(2))}},

	{"committed and aborted", NoWrongResult, "both committed and aborted", []Event{
		makeCommit(1, 10, 20, 10, putValue("x", "x1")), makeSettle(30, OutcomeAborted, 0)}},
	{"refused but committed", NoWrongResult, "each submission was refused", []Event{
		makeCommit(1, 10, 20, 10, putValue("x", "x1")).withOutcome(OutcomeRefused), makeSettle(30, OutcomeOK, 10)}},
	{"value that nobody wrote", NoWrongResult, "matches no committed state", []Event{makeRead(0, 10, 20, makeValueRead("x", "other"))}},
	{"field that an unknown transaction does not explain", NoWrongResult, "matches no committed state", []Event{
		makeCommit(1, 10, 20, 10, setMember("carl", "admin")).withOutcome(OutcomeUnknown), makeRead(0, 30, 40, makeCarlRead("other"))}},
	{"right value with a wrong version", NoWrongResult, "version 7", []Event{
		makeRead(0, 10, 20, Read{Key: "x", Exists: true, Value: hashText("x0"), Version: 7})}},
	{"read from the future", NoWrongResult, "submitted after the call returned", []Event{
		makeRead(0, 10, 20, makeValueRead("x", "x1")), makeCommit(1, 30, 40, 10, putValue("x", "x1"))}},

	{"lost update", Serializability, "which was false at its version", []Event{
		makeCommit(1, 10, 40, 10, putValue("x", "x1")).withReads(makeValueRead("x", "x0")),
		makeCommit(2, 10, 40, 20, putValue("x", "x2")).withReads(makeValueRead("x", "x0"))}},
	{"write skew", Serializability, "which was false at its version", []Event{
		makeCommit(1, 10, 40, 10, putValue("x", "x1")).withReads(makeValueRead("y", "y0")),
		makeCommit(2, 10, 40, 20, putValue("y", "y1")).withReads(makeValueRead("x", "x0"))}},
	{"write skew under one version", Serializability, "two transactions have one version", []Event{
		makeCommit(1, 10, 40, 10, putValue("x", "x1")).withReads(makeValueRead("y", "y0")),
		makeCommit(2, 10, 40, 10, putValue("y", "y1")).withReads(makeValueRead("x", "x0")).withID(11)}},
	{"long fork", Serializability, "not one that is ordered before it", []Event{
		makeCommit(1, 10, 90, 10, putValue("x", "x1")), makeCommit(2, 10, 90, 20, putValue("y", "y1")),
		makeRead(0, 20, 30, makeValueRead("x", "x1"), makeValueRead("y", "y0")), makeRead(0, 20, 30, makeValueRead("x", "x0"), makeValueRead("y", "y1"))}},
	{"failure of a condition that was never false", Serializability, `the condition that "z" is absent failed`, []Event{
		makeCommit(1, 10, 20, 10, putValue("x", "x1")).withConditions(Condition{Kind: KeyAbsent, Key: "z"}).withOutcome(OutcomeFailedCondition)}},

	{"contractor case without a token", RealTimeOrder, `before one that it saw was submitted: "card"`, listAfterInversion(
		makeRead(3, 5, 50, makeCarlRead("guest"), makeValueRead("card", "secret")))},
	{"later commit is a deletion", RealTimeOrder, "item absent", []Event{
		makeCommit(1, 10, 20, 90, carlRemoval), makeCommit(2, 30, 40, 10, Write{Kind: Delete, Key: "x"}),
		makeRead(3, 5, 50, makeCarlRead("guest"), makeValueRead("x", ""))}},
	{"later commit is overwritten by an older one", RealTimeOrder, "before one that it saw was submitted", listAfterInversion(
		makeCommit(3, 2, 45, 20, putValue("card", "other")), makeRead(4, 5, 50, makeCarlRead("guest"), makeValueRead("card", "other")))},
	{"both commits write one key", RealTimeOrder, "before one that it saw was submitted", []Event{
		makeCommit(1, 10, 20, 90, carlRemoval), makeCommit(2, 30, 40, 10, setMember("bo", "admin")),
		makeRead(3, 5, 50, makeCarlRead("guest")).withConditions(Condition{Kind: FieldExists, Key: "acl", Name: "bo"})}},
	{"conditions of a commit see only the later commit", RealTimeOrder, `the condition that "card" exists held`, listAfterInversion(
		makeCommit(3, 5, 50, 20, putValue("x", "x1")).withConditions(isMember, hasCard))},
	{"chain through a condition and a closure", RealTimeOrder, `a dependency of one that it saw was submitted: "y"`, listAfterInversion(
		makeCommit(3, 2, 45, 20, putValue("x", "x1")).withConditions(hasCard),
		makeCommit(4, 3, 47, 30, putValue("y", "y1")).withReads(makeValueRead("x", "x1")),
		makeRead(5, 5, 50, makeCarlRead("guest"), makeValueRead("y", "y1")))},
}

// listAfterInversion prepends a removal, and a card with a lower version that was submitted after its acknowledgement.
func listAfterInversion(events ...Event) []Event {
	return append([]Event{makeCommit(1, 10, 20, 90, carlRemoval), makeCommit(2, 30, 40, 10, putValue("card", "secret"))}, events...)
}

func TestViolationNamesGuaranteeAndCause(t *testing.T) {
	for _, test := range violatingHistories {
		t.Run(test.name, func(t *testing.T) {
			report := checkEvents(t, append(slices.Clone(test.events), preload)...)
			require.Equal(t, 1, report.ViolationCount, report)
			require.Equal(t, test.guarantee, report.Violations[0].Guarantee, report)
			require.Contains(t, report.Violations[0].Summary, test.text)
			t.Log(report.Violations[0])
		})
	}
}

func TestCounterexampleText(t *testing.T) {
	report := checkEvents(t, preload,
		makeCommit(1, 10, 20, 10, carlRemoval, putValue("unrelated", "")), makeCommit(1, 30, 40, 20, putValue("card", "secret")),
		makeRead(2, 5, 50, makeCarlRead("guest"), makeValueRead("card", "secret")))
	expected := fmt.Sprintf(`P3 causality: a read saw a transaction, but not one that its session had already seen or written: "card" was read as (value %[1]v), but "acl" was read as ("carl" = %[2]v)
  [10ns, 20ns] process 0 session 1: commit 00000000-0000-0000-0000-00000000000a {delete "acl"["carl"]} -> ok, version 10
  [30ns, 40ns] process 0 session 1: commit 00000000-0000-0000-0000-000000000014 {put "card" = %[1]v} -> ok, version 20
  [5ns, 50ns] process 0 session 2: read {"acl" was read as ("carl" = %[2]v); "card" was read as (value %[1]v)} -> ok`,
		hashText("secret"), hashText("guest"))
	require.Equal(t, expected, report.Violations[0].String())
}

func TestPermittedHistoriesPass(t *testing.T) {
	trailing := makeCarlRead("guest")
	trailing.Version = 1
	for name, events := range map[string][]Event{
		"disjoint writes of two sessions against real time": {
			makeCommit(1, 10, 20, 20, setMember("ana", "admin")), makeCommit(2, 30, 40, 10, setMember("bo", "admin"))},
		"read sees a commit between two inverted ones, but neither of them": listAfterInversion(
			makeCommit(3, 2, 45, 20, putValue("x", "x1")), makeRead(4, 5, 50, makeCarlRead("guest"), makeValueRead("x", "x1"))),
		"read sees one of two concurrent commits": {
			makeCommit(1, 10, 30, 90, carlRemoval), makeCommit(2, 30, 40, 10, putValue("card", "secret")),
			makeRead(3, 5, 50, makeCarlRead("guest"), makeValueRead("card", "secret"))},
		"version of a named read trails another name": {
			makeCommit(1, 10, 20, 10, setMember("ana", "admin")), makeRead(1, 30, 40, trailing)},
		"unknown transaction is seen": {
			makeCommit(1, 10, 20, 10, putValue("x", "x1"), addView).withOutcome(OutcomeUnknown), makeRead(0, 30, 40, makeValueRead("x", "x1"), makeViewsRead(1))},
		"unknown transaction is not seen": {
			makeCommit(1, 10, 20, 10, putValue("x", "x1")).withOutcome(OutcomeUnknown), makeRead(1, 30, 40, makeValueRead("x", "x0"))},
		"resubmission follows a read of its own commit": {
			makeCommit(1, 10, 20, 10, addView).withOutcome(OutcomeUnknown), makeRead(1, 25, 26, makeViewsRead(1)), makeCommit(1, 30, 40, 10, addView)},
		"reused ID is refused": {
			makeCommit(1, 10, 20, 10, putValue("x", "x1")), makeCommit(1, 30, 40, 10, putValue("x", "x2")).withOutcome(OutcomeRefused)},
		"commit follows its required ID": {
			makeCommit(1, 10, 50, 10, carlRemoval), makeCommit(2, 30, 40, 20, putValue("x", "x1")).withAfter(10, true)},
	} {
		require.Empty(t, checkEvents(t, append(events, preload)...).Violations, name)
	}
}

func TestReportCounts(t *testing.T) {
	report := checkEvents(t, preload,
		makeCommit(1, 10, 20, 10, putValue("x", "x1")), makeCommit(1, 21, 22, 10, putValue("x", "x1")),
		makeCommit(1, 10, 20, 20, putValue("y", "y1")).withOutcome(OutcomeUnknown),
		makeCommit(1, 10, 20, 30, putValue("z", "z1")).withOutcome(OutcomeAborted),
		makeRead(0, 30, 40).withConditions(Condition{Kind: KeyExists, Key: "z"}).withOutcome(OutcomeFailedCondition),
		makeRead(0, 30, 40, makeValueRead("x", "x1"), makeValueRead("y", "y1")))
	expected := &Report{TransactionCount: 3, ReadCount: 1, CommitCount: 1, FailedConditionCount: 1,
		UnknownCount: 1, SkippedCount: 1, WrittenKeyCount: 3, ReadBackKeyCount: 1, Violations: []Violation{}}
	require.Equal(t, expected, report)
}

func TestAllViolationsAreCountedAndTheEarliestExplained(t *testing.T) {
	var events []Event
	for invoke := time.Duration(1000); invoke > 0; invoke-- {
		events = append(events, makeRead(0, invoke, invoke, makeValueRead("x", "x1")))
	}
	report := checkEvents(t, events...)
	require.Equal(t, 1000, report.ViolationCount)
	require.Len(t, report.Violations, MaxExplainedViolations)
	require.Contains(t, report.Violations[0].Evidence[0], "[1ns, 1ns]")
}

func TestKeysWithOneHashAreSeparate(t *testing.T) {
	keysByHash := map[uint32]string{}
	var first, second string
	for number := 0; first == ""; number++ {
		second = fmt.Sprint("key", number)
		hash := uint32(xxhash.Sum64String(second))
		first, keysByHash[hash] = keysByHash[hash], second
	}
	report := checkEvents(t, makeCommit(1, 10, 20, 10, putValue(first, "1")), makeCommit(1, 30, 40, 20, putValue(second, "2")),
		makeRead(0, 50, 60, makeValueRead(first, "1")), makeRead(0, 70, 80, makeValueRead(first, "2")))
	require.Equal(t, 1, report.ViolationCount)
	require.Contains(t, report.Violations[0].Evidence[1], "[70ns, 80ns]")
}

func checkProcesses(t *testing.T, clockError time.Duration, first, second []Event) (*Report, error) {
	start := time.Unix(1_800_000_000, 0)
	return Check(t.Context(),
		EncodeEvents(RecorderOptions{Process: 0, ClockError: clockError, StartTime: start}, first),
		EncodeEvents(RecorderOptions{Process: 1, ClockError: clockError, StartTime: start.Add(100)}, second))
}

func TestRealTimeAcrossProcessesAllowsForClockError(t *testing.T) {
	// The stale read begins 90 ns after the acknowledgement, by the two clocks.
	writer, reader := []Event{makeCommit(1, 10, 20, 10, putValue("x", "x1"))}, []Event{makeRead(1, 10, 20, makeValueRead("x", ""))}
	for clockError, expected := range map[time.Duration]int{44: 1, 45: 0} {
		report, err := checkProcesses(t, clockError, writer, reader)
		require.NoError(t, err)
		require.Equal(t, expected, report.ViolationCount)
	}
	_, err := checkProcesses(t, 0, writer, reader)
	require.ErrorContains(t, err, "ClockError is 0")

	handOff := Event{Kind: KindHandOff, Session: 1, Invoke: 5, Return: 5, Source: Mark{Process: 0, Session: 1, Time: 21}}
	report, err := checkProcesses(t, time.Hour, writer, append(reader, handOff))
	require.NoError(t, err)
	require.Equal(t, Causality, report.Violations[0].Guarantee, "a hand-off needs no clock")
}

func TestRealTimeOrderAcrossProcessesAllowsForClockError(t *testing.T) {
	// The card is submitted 90 ns after the acknowledgement of the removal, by the two clocks.
	first := []Event{preload, makeCommit(1, 10, 20, 90, carlRemoval), makeRead(2, 5, 500, makeCarlRead("guest"), makeValueRead("card", "secret"))}
	second := []Event{makeCommit(1, 10, 20, 10, putValue("card", "secret"))}
	for clockError, expected := range map[time.Duration][]Guarantee{44: {RealTimeOrder}, 45: nil} {
		report, err := checkProcesses(t, clockError, first, second)
		require.NoError(t, err)
		require.Equal(t, expected, listGuarantees(report))
	}
}

func TestCyclicHandOffsAreAnError(t *testing.T) {
	first, second := makeHandOff(1, 2, 10), makeHandOff(2, 1, 10)
	first.Source.Time, second.Source.Time = 20, 20
	_, err := Check(t.Context(), EncodeEvents(RecorderOptions{}, []Event{first, second}))
	require.ErrorContains(t, err, "hand-offs form a cycle")
}
