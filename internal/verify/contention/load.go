package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"jubilee.example/jubilee"
)

// load is an open loop if rate is set, and otherwise a closed loop.
type load struct{ rate, workerCount int }

func (l load) String() string {
	if l.rate > 0 {
		return fmt.Sprintf("%d/s offered", l.rate)
	}
	return fmt.Sprintf("%d workers", l.workerCount)
}

// runCalls starts calls for duration, and waits until they have returned.
func (l load) runCalls(ctx context.Context, duration time.Duration, call func()) {
	var group sync.WaitGroup
	end := time.Now().Add(duration)
	for range l.workerCount {
		group.Go(func() {
			for call(); time.Now().Before(end) && ctx.Err() == nil; {
				call()
			}
		})
	}
	for next := time.Now(); l.rate > 0 && next.Before(end) && ctx.Err() == nil; {
		time.Sleep(time.Until(next))
		group.Go(call)
		next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(l.rate)))
	}
	group.Wait()
}

// runWorkload returns an error if the data is wrong afterwards. The errors of calls are part of the result.
func runWorkload(ctx context.Context, clients []*jubilee.Client, traffic workload, offered load, duration time.Duration) (*result, error) {
	session := clients[0].NewSession()
	if len(traffic.initialWrites) > 0 {
		if _, err := session.Commit(ctx, jubilee.CommitRequest{Writes: traffic.initialWrites}); err != nil {
			return nil, fmt.Errorf("write the initial data: %w", err)
		}
	}
	measured, background := &caller{clients: clients}, &caller{clients: clients}
	var group sync.WaitGroup
	group.Go(func() {
		traffic.backgroundLoad.runCalls(ctx, duration, func() { traffic.runBackgroundCall(ctx, background) })
	})
	start := time.Now()
	offered.runCalls(ctx, duration, func() { traffic.runCall(ctx, measured) })
	measured.duration, measured.drainTime = duration, max(time.Since(start)-duration, 0)
	group.Wait()
	final, err := session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(traffic.keys...)})
	if err != nil {
		return nil, fmt.Errorf("read the final data: %w", err)
	}
	commits := countRange{lowest: int64(len(measured.commitLatencies) + len(background.commitLatencies))}
	commits.highest = commits.lowest + measured.unknownCount + background.unknownCount
	return &measured.result, traffic.checkItems(final.Items, commits)
}

// caller records the results of its calls. It is safe for concurrent use.
type caller struct {
	clients []*jubilee.Client
	result
}

func (c *caller) chooseClient() *jubilee.Client { return c.clients[rand.IntN(len(c.clients))] }

func (c *caller) runClosure(ctx context.Context, closure func(context.Context, *jubilee.Transaction) error) {
	start, runCount := time.Now(), 0
	_, err := c.chooseClient().NewSession().RunTransaction(ctx, jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		runCount++
		return closure(ctx, tx)
	})
	c.recordCall(time.Since(start), runCount, err)
}

func (c *caller) commitRequest(ctx context.Context, request jubilee.CommitRequest) (isCommitted bool) {
	start := time.Now()
	_, err := c.chooseClient().NewSession().Commit(ctx, request)
	c.recordCall(time.Since(start), 1, err)
	return err == nil
}
