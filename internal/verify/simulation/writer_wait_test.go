package simulation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// This file checks that the locks of readers delay a write for a bounded time (Q4, R9).

const membersKey = "members"

// measureMemberWrites writes membersKey five times per second for duration, and returns the longest latency, also of unfinished commits.
func (l *dependentReadLoad) measureMemberWrites(duration time.Duration) (longestLatency time.Duration) {
	startTimes, host := map[int]time.Duration{}, l.writers[1]
	l.repeatStep(5, func(number int) {
		commit, err := writer.NewCommit(len(l.agents), &writer.Session{}, writer.CommitRequest{Writes: []writer.Write{setField(membersKey, "contractor")}})
		require.NoError(l.t, err)
		startTimes[number] = l.now
		host.scheduleStep(0, func() {
			host.writer.Start(commit, writer.Call{Deadline: writer.Never, Done: func() {
				require.NoError(l.t, commit.Err)
				longestLatency = max(longestLatency, l.now-startTimes[number])
				delete(startTimes, number)
			}})
		})
	})
	l.runUntil(l.now + duration)
	for _, startTime := range startTimes {
		longestLatency = max(longestLatency, l.now-startTime)
	}
	return longestLatency
}

// startBoardClosure starts a read-only closure that reads membersKey and boardKey, works for workTime, and reads a new card of that board.
func (l *dependentReadLoad) startBoardClosure(boardKey string, workTime time.Duration, onEnd func(error)) {
	transaction, err := writer.NewTransaction(len(l.agents), &writer.Session{}, writer.TransactionOptions{IsReadOnly: true})
	require.NoError(l.t, err)
	deadline := l.now + l.timeout
	var startRun func()
	startOperation := func(operation writer.Operation, onDone func()) {
		l.reader.scheduleStep(0, func() { l.reader.writer.Start(operation, writer.Call{Deadline: deadline, Done: onDone}) })
	}
	endRun := func() {
		if errors.Is(transaction.Err(), writer.ErrRestart) {
			transaction.Restart()
			startRun()
			return
		}
		onEnd(transaction.Err())
		if release := transaction.NewLockRelease(); release != nil {
			startOperation(release, func() {})
		}
	}
	readKeys := func(keys []*message.KeyRead, onDone func()) {
		read, err := transaction.NewRead(keys, true)
		require.NoError(l.t, err)
		startOperation(read, func() {
			if read.Err != nil {
				endRun()
			} else {
				onDone()
			}
		})
	}
	startRun = func() {
		readKeys(selectAll(membersKey, boardKey), func() {
			cardKey := fmt.Sprint("card/", l.random.Uint64())
			l.schedule(workTime/2, func() { l.startCommits(l.writers[2], &writer.Session{}, []writer.Write{putCounter(cardKey, 1)}) })
			l.schedule(workTime, func() { readKeys(selectAll(cardKey), endRun) })
		})
	}
	startRun()
}

func TestOverlappingLockedRunsDelayAWriteForOneRun(t *testing.T) {
	t.Parallel()
	const boardCount, workTime = 20, 2 * time.Second
	l := newDependentReadLoad(t, newLatencyModel(12, 3))
	drawBoardKey := func() string { return fmt.Sprint("board/", l.random.IntN(boardCount)) }
	l.repeatStep(200, func(int) {
		l.startCommits(l.writers[2], &writer.Session{}, []writer.Write{addCounter(drawBoardKey(), 1)})
	})
	successCount, timeoutCount := 0, 0
	countResult := func(err error) {
		if err == nil {
			successCount++
			return
		}
		require.ErrorIs(t, err, context.DeadlineExceeded)
		timeoutCount++
	}
	l.repeatStep(10, func(int) { l.startBoardClosure(drawBoardKey(), workTime, countResult) })
	longestLatency := l.measureMemberWrites(30 * time.Second)
	require.Less(t, longestLatency, workTime*3/2)
	require.Greater(t, int(l.reader.countLockedRuns()), 100)
	require.Greater(t, successCount, 20)
	knownbug.ExpectFailure(t, "overlapping-slow-closures-time-out", func(t require.TestingT) { require.Zero(t, timeoutCount) })
}

// startReservingReads reads membersKey every 2 s, with a reservation of 5 s for one ID.
func (l *dependentReadLoad) startReservingReads(id record.ID) {
	read, err := writer.NewRead(len(l.agents), &writer.Session{}, selectAll(membersKey), nil)
	require.NoError(l.t, err)
	require.NoError(l.t, read.ReserveKeys(id))
	read.ExtendReservation(5 * time.Second)
	l.reader.scheduleStep(0, func() { l.reader.writer.Start(read, writer.Call{Deadline: l.now + l.timeout, Done: func() {}}) })
	l.schedule(2*time.Second, func() { l.startReservingReads(id) })
}

func TestRepeatedReservingReadDelaysAWriteForOneLease(t *testing.T) {
	t.Parallel()
	l := newDependentReadLoad(t, newLatencyModel(12, 2))
	l.startReservingReads(l.reader.writer.NewID())
	longestLatency := l.measureMemberWrites(30 * time.Second)
	require.Greater(t, longestLatency, 4*time.Second)
	require.Less(t, longestLatency, 5500*time.Millisecond)
}

func TestReservationOfAnOldIDHasABoundedPriority(t *testing.T) {
	t.Parallel()
	l := newDependentReadLoad(t, newLatencyModel(12, 1))
	var startTimeUs uint64
	l.countRequest = func(_ *modelProcess, request *message.Message) {
		startTimeUs = max(startTimeUs, request.GetRead().GetReserver().GetStartTimeUs())
	}
	id := l.reader.writer.NewID()
	l.startReservingReads(id)
	l.runUntil(l.now + 21*time.Second)
	require.InDelta(t, 15e6, int64(startTimeUs)-1000*id.GetTimeMs(), 1e5)
}

func TestReferencedReadsUnderLossRarelyTakeLocks(t *testing.T) {
	t.Parallel()
	requireRareLocksUnderLoss(t, 12)
}

func TestReferencedReadsOfManyShardsUnderLossRarelyTakeLocks(t *testing.T) {
	t.Parallel()
	requireRareLocksUnderLoss(t, 128)
}

func requireRareLocksUnderLoss(t *testing.T, shardCount int) {
	l := newDependentReadLoad(t, newLatencyModel(shardCount, 3))
	l.sharePeers(3)
	l.dropProbability, l.storeRetryDelay, l.reader.extraLatency = 0.03, 10*time.Millisecond, 25*time.Millisecond
	l.startActivity(200)
	readCount := 0
	l.repeatStep(100, func(int) {
		read, err := writer.NewRead(len(l.agents), &writer.Session{}, []*message.KeyRead{{Key: activityKey, Selection: message.KeyRead_RANGE, Limit: 1, IsDescending: true}}, nil)
		require.NoError(t, err)
		require.NoError(t, read.FollowReferences(0, writer.Reference{Prefix: eventPrefix}))
		l.reader.scheduleStep(0, func() {
			l.reader.writer.Start(read, writer.Call{Deadline: l.now + l.timeout, Done: func() {
				require.NoError(t, read.Err)
				require.LessOrEqual(t, read.Result.RoundCount, maxReferenceRoundCount)
				readCount++
			}})
		})
	})
	l.runUntil(l.now + 10*time.Second)
	require.Less(t, int(l.reader.countLockedRuns()), readCount/20)
}
