package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee"
)

// This file checks, on a cluster without faults, that reads whose keys depend on a changing list end (R9).

const (
	progressListKey, progressEventPrefix    = "progress/list", "progress/event/"
	progressWriterCount, progressTrialCount = 8, 5
	// These are twice the bounds of R9, because a stall of the host can cancel a synchronized round or end a lease.
	maxProgressRoundCount, maxProgressRunCount = 100, 12
	progressWorkTime                           = 50 * time.Millisecond
)

// progressTrial is the end of one call. count is its number of rounds or runs.
type progressTrial struct {
	name            string
	count, maxCount int
	err             error
}

func (t progressTrial) isStarved() bool { return t.count > t.maxCount || t.err != nil }

// isRefused permits only the error of an overload, since every shard serves.
func (t progressTrial) isRefused() bool {
	return t.count <= t.maxCount && errors.Is(t.err, jubilee.ErrOverloaded) && !errors.Is(t.err, jubilee.ErrShardUnavailable)
}

// runUntilAdmitted repeats a refused trial for up to recoveryTimeout, and returns the last result.
func runUntilAdmitted(ctx context.Context, runTrial func(context.Context) progressTrial) (trial progressTrial) {
	_ = waitUntil(ctx, func(ctx context.Context) error { // trial.err has the last error.
		if trial = runTrial(ctx); trial.isRefused() {
			return trial.err
		}
		return nil
	})
	return trial
}

// runProgressTrials writes keys that the history lacks, so it must follow every snapshot and feed.
func (t *traffic) runProgressTrials(ctx context.Context) {
	client := t.libraries[0].client
	session := client.NewSession()
	writeContext, stopWriters := context.WithCancel(ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	var eventCount atomic.Int64
	for range progressWriterCount {
		writers.Go(func() { writeEvents(writeContext, client, session, &eventCount) })
	}
	for range progressTrialCount {
		for _, runTrial := range []func(context.Context, *jubilee.Session) progressTrial{runEventClosure, readReferencedEvents} {
			start := t.history.getNextSequence()
			trial := runUntilAdmitted(ctx, func(ctx context.Context) progressTrial { return runTrial(ctx, session) })
			recorded := &call{Start: start, Method: "Progress", Result: resultRead}
			if trial.isStarved() && ctx.Err() == nil {
				recorded.Result = resultStarved
				recorded.Message = fmt.Sprintf("%s: got %d and error %v, expected at most %d and no error", trial.name, trial.count, trial.err, trial.maxCount)
			}
			if t.history.addCall(recorded); recorded.Result == resultStarved {
				return
			}
		}
	}
}

// writeEvents adds events to the list and edits earlier ones, until ctx ends. readerSession commits a key that no trial reads.
// Failed commits only lower the load.
func writeEvents(ctx context.Context, client *jubilee.Client, readerSession *jubilee.Session, eventCount *atomic.Int64) {
	commitWrites := func(session *jubilee.Session, writes ...jubilee.Write) {
		_, _ = session.Commit(context.WithoutCancel(ctx), jubilee.CommitRequest{Writes: writes})
	}
	for ctx.Err() == nil {
		name := fmt.Sprintf("%09d", eventCount.Add(1))
		commitWrites(client.NewSession(), jubilee.PutValue(progressEventPrefix+name, nil), jubilee.SetField(progressListKey, name, nil))
		for range 3 {
			commitWrites(client.NewSession(), jubilee.AddCounter(progressEventPrefix+name, "edits", 1))
		}
		commitWrites(readerSession, jubilee.AddCounter("progress/unrelated", "count", 1))
	}
}

func selectLatestEvents() jubilee.KeyRead {
	return jubilee.KeyRead{Key: progressListKey, FieldRange: &jubilee.FieldRange{Limit: 50, IsDescending: true}}
}

func readReferencedEvents(ctx context.Context, session *jubilee.Session) progressTrial {
	list := selectLatestEvents()
	list.ReferencedKeyPrefix = progressEventPrefix
	result, err := session.Read(ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{list}})
	return progressTrial{"rounds of a read with references", result.RoundCount, maxProgressRoundCount, err}
}

func runEventClosure(ctx context.Context, session *jubilee.Session) progressTrial {
	runCount := 0
	_, err := session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		runCount++
		lists, err := snapshot.GetItems(ctx, selectLatestEvents())
		if err != nil || len(lists[0].Fields) == 0 {
			return err
		}
		time.Sleep(progressWorkTime)
		var events []jubilee.KeyRead
		for name := range lists[0].Fields {
			events = append(events, jubilee.KeyRead{Key: progressEventPrefix + name})
		}
		_, err = snapshot.GetItems(ctx, events...)
		return err
	})
	return progressTrial{"runs of a read-only closure", runCount, maxProgressRunCount, err}
}
