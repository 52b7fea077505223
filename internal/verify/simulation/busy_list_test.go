package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const listMemberCount = 600

func getMemberName(index int) string { return fmt.Sprintf("member%04d", index) }

// startBusyList creates the members of key with even indexes, and then adds and removes the others at rate for duration.
func (l *closureLoad) startBusyList(key string, rate int, duration time.Duration) {
	var members []writer.Write
	for index := range listMemberCount {
		members = append(members, setField(key, getMemberName(2*index)))
	}
	l.startCommit(writer.CommitRequest{Writes: members})
	for delay := time.Duration(0); delay < duration; delay += time.Second / time.Duration(rate) {
		write := choose(l.scheduler, setField, deleteField)(key, getMemberName(2*l.random.IntN(listMemberCount)+1))
		l.schedule(delay, func() { l.startCommit(writer.CommitRequest{Writes: []writer.Write{write}}) })
	}
	l.runUntil(l.now + 100*time.Millisecond)
}

// takeDistantWriter returns a writer that startCommit and startClosure do not use, and whose round trips take extraLatency longer.
func (l *closureLoad) takeDistantWriter(extraLatency time.Duration) *modelProcess {
	l.idleWriterCount, l.writers[0].extraLatency = 1, extraLatency
	return l.writers[0]
}

func (p *modelProcess) waitForOperation(operation writer.Operation, deadline time.Duration) {
	isDone := false
	p.scheduleStep(0, func() { p.writer.Start(operation, writer.Call{Deadline: deadline, Done: func() { isDone = true }}) })
	for !isDone {
		p.runNextEvent()
	}
}

// listNamesByPage is one run of a closure that reads all pages of the key "list".
func (p *modelProcess) listNamesByPage(transaction *writer.Transaction, deadline time.Duration) (names []string, err error) {
	for startAfter := ""; ; startAfter = names[len(names)-1] {
		read, err := transaction.NewRead([]*message.KeyRead{{Key: "list", Selection: message.KeyRead_RANGE, StartAfter: startAfter, Limit: 10}}, true)
		if err != nil {
			return nil, err
		}
		if p.waitForOperation(read, deadline); read.Err != nil {
			return nil, read.Err
		}
		for _, entry := range read.Result.States[0].Entries {
			names = append(names, entry.Name)
		}
		if !read.Result.States[0].HasMore {
			return names, nil
		}
	}
}

func TestClosureOverPagesOfBusyListEndsInItsSecondRun(t *testing.T) {
	t.Parallel()
	for _, isReadOnly := range []bool{true, false} {
		l := newClosureLoad(t)
		host := l.takeDistantWriter(5 * time.Millisecond)
		l.startBusyList("list", 2000, time.Second)
		transaction, err := writer.NewTransaction(len(l.agents), &writer.Session{}, writer.TransactionOptions{IsReadOnly: isReadOnly})
		require.NoError(t, err)
		_, err = host.listNamesByPage(transaction, l.now+l.timeout)
		require.ErrorIs(t, err, writer.ErrRestart)

		transaction.Restart()
		names, err := host.listNamesByPage(transaction, l.now+l.timeout)
		if !isReadOnly {
			transaction.AddWrite(putCounter("member-count", int64(len(names))))
			commit := transaction.NewCommit()
			host.waitForOperation(commit, l.now+l.timeout)
			err = errors.Join(err, commit.Err)
		}
		require.NoError(t, err, "IsReadOnly %t", isReadOnly)
		require.IsIncreasing(t, names)
		for index := range listMemberCount {
			require.Contains(t, names, getMemberName(2*index))
		}
		l.runUntil(l.now + 100*time.Millisecond)
		require.Less(t, getPercentile(l.commitLatencies, 100), 100*time.Millisecond)
	}
}

func TestConditionsOnUnwrittenNamesOfBusyListsCommit(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	host, request := l.takeDistantWriter(100*time.Millisecond), writer.CommitRequest{Writes: []writer.Write{putCounter("card", 1)}}
	for _, key := range []string{"list1", "list2"} {
		l.startBusyList(key, 500, 2*time.Second)
		for index := range 100 {
			request.Conditions = append(request.Conditions, writer.Condition{Key: key, Kind: record.Condition_FIELD_EXISTS, Name: getMemberName(2 * index)})
		}
	}
	commit, err := writer.NewCommit(len(l.agents), &writer.Session{}, request)
	require.NoError(t, err)
	host.waitForOperation(commit, l.now+time.Second)
	require.NoError(t, commit.Err)
}

func TestRoleCheckDoesNotSerializeClosures(t *testing.T) {
	t.Parallel()
	selectNames := func(names ...string) []*message.KeyRead {
		return []*message.KeyRead{{Key: "list", Selection: message.KeyRead_NAMES, Names: names}}
	}
	for _, isOneRead := range []bool{false, true} {
		l := newClosureLoad(t)
		l.startBusyList("list", 1, 0)
		for range 3 {
			l.startCommit(writer.CommitRequest{Writes: []writer.Write{setField("list", "manager")}})
			l.offerClosures(1500, 500*time.Millisecond, func() modelClosure {
				member := getMemberName(2 * l.random.IntN(listMemberCount))
				reads := [][]*message.KeyRead{selectNames("manager"), selectNames(member)}
				if isOneRead {
					reads = [][]*message.KeyRead{selectNames("manager", member)}
				}
				value := fmt.Append(nil, l.now)
				return modelClosure{reads: reads, getWrites: func([]*message.KeyState) []writer.Write {
					return []writer.Write{{Key: "list", Kind: record.Operation_SET_FIELD, Name: member, Value: value}}
				}}
			})
		}
		l.waitForClosures()
		require.Empty(t, l.otherErrors)
		require.Zero(t, len(l.refusalLatencies), "refusals, with isOneRead %t", isOneRead) //nolint:testifylint // Empty would print each.
		require.Less(t, getPercentile(l.commitLatencies, 90), 30*time.Millisecond, "isOneRead %t", isOneRead)
	}
}

// requireOneTransfer reads two busy lists with the selections of selectList, over a link that needs 0.5 s for each.
func requireOneTransfer(t *testing.T, selectList func(key string) *message.KeyRead) {
	l := newClosureLoad(t)
	host := l.takeDistantWriter(0)
	host.timePerEntry, host.isAnswered = 500*time.Millisecond/listMemberCount, map[uint64]bool{}
	for _, key := range []string{"list1", "list2"} {
		l.startBusyList(key, 20, l.timeout)
	}
	for range 5 {
		read, err := writer.NewRead(len(l.agents), &writer.Session{}, []*message.KeyRead{selectList("list1"), selectList("list2")}, nil)
		require.NoError(t, err)
		host.waitForOperation(read, l.now+time.Second)
		require.NoError(t, read.Err)
		require.GreaterOrEqual(t, len(read.Result.States[0].Entries), listMemberCount)
	}
}

func TestReadOfLargeBusyListsTransfersThemOnce(t *testing.T) {
	t.Parallel()
	requireOneTransfer(t, func(key string) *message.KeyRead { return &message.KeyRead{Key: key} })
}

func TestReadOfLargeBusyPagesTransfersThemOnce(t *testing.T) {
	t.Parallel()
	requireOneTransfer(t, func(key string) *message.KeyRead {
		return &message.KeyRead{Key: key, Selection: message.KeyRead_RANGE, Limit: listMemberCount}
	})
}

func TestReadOfManyBusyNamesTransfersThemOnce(t *testing.T) {
	t.Parallel()
	requireOneTransfer(t, func(key string) *message.KeyRead {
		selection := &message.KeyRead{Key: key, Selection: message.KeyRead_NAMES}
		for index := range 2 * listMemberCount {
			selection.Names = append(selection.Names, getMemberName(index))
		}
		return selection
	})
}

func TestClosureOverUnwrittenPagesOfBusyListsCommits(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	host, deadline := l.takeDistantWriter(100*time.Millisecond), l.now+4*time.Second
	var pages []*message.KeyRead
	for _, key := range []string{"list1", "list2"} {
		l.startCommit(writer.CommitRequest{Writes: []writer.Write{setField(key, "admin1"), setField(key, "admin2")}})
		l.startBusyList(key, 500, deadline-l.now)
		pages = append(pages, &message.KeyRead{Key: key, Selection: message.KeyRead_RANGE, Limit: 1})
	}
	transaction, err := writer.NewTransaction(len(l.agents), &writer.Session{}, writer.TransactionOptions{})
	require.NoError(t, err)
	read, err := transaction.NewRead(pages, true)
	require.NoError(t, err)
	host.waitForOperation(read, deadline)
	transaction.AddWrite(putCounter("card", 1))
	commit := transaction.NewCommit()
	host.waitForOperation(commit, deadline)
	require.NoError(t, commit.Err)
}
