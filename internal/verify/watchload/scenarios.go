package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/base/wait"
)

const (
	watchesPerConnection = 5000
	listLength           = 1500
	listWriterCount      = 64
)

type watchStream = connect.ServerStreamForClient[jubileev1.WatchResponse]

// openWatches returns count watches, each after its first snapshot. They end with ctx.
func (e *environment) openWatches(ctx context.Context, count int, selectKeys func(index int) []*jubileev1.KeySelector) ([]*watchStream, error) {
	streams := make([]*watchStream, count)
	var group errgroup.Group
	group.SetLimit(32)
	for offset := 0; offset < count; offset += watchesPerConnection {
		client, err := e.connectCoordinator()
		if err != nil {
			return nil, err
		}
		for index := offset; index < min(offset+watchesPerConnection, count); index++ {
			group.Go(func() (err error) {
				if streams[index], err = client.Watch(ctx, connect.NewRequest(&jubileev1.ReadRequest{Keys: selectKeys(index)})); err != nil {
					return err
				}
				return receiveSnapshot(streams[index])
			})
		}
	}
	return streams, group.Wait()
}

func receiveSnapshot(stream *watchStream) error {
	if !stream.Receive() || stream.Msg().GetSnapshot() == nil {
		return cmp.Or(stream.Err(), fmt.Errorf("the response is no snapshot: %v", stream.Msg()))
	}
	return nil
}

func selectKey(key string, fields ...string) []*jubileev1.KeySelector {
	return []*jubileev1.KeySelector{{Key: key, Fields: fields}}
}

// printCoordinatorUse prints the use of CPU during run, and the memory at its end.
func (e *environment) printCoordinatorUse(label string, run func() error) error {
	process, err := procfs.NewProc(e.cluster.Coordinators[0].GetPID())
	if err != nil {
		return err
	}
	before, beforeErr := process.Stat()
	start, runErr := time.Now(), run()
	after, afterErr := process.Stat()
	status, statusErr := process.NewStatus()
	fmt.Printf("  %s: coordinator at %.1f%% of a core, %d MiB resident, peak %d MiB\n",
		label, 100*(after.CPUTime()-before.CPUTime())/time.Since(start).Seconds(), status.VmRSS>>20, status.VmHWM>>20)
	return errors.Join(beforeErr, runErr, afterErr, statusErr)
}

// measureIdleWatches also changes every watched board once, which shows that the watches work and what they retain.
func (e *environment) measureIdleWatches(ctx context.Context) error {
	streams, err := e.openWatches(ctx, e.IdleCount, func(index int) []*jubileev1.KeySelector {
		return append(selectKey(fmt.Sprint("acl/", index), "member"), selectKey(fmt.Sprint("cards/", index))...)
	})
	if err != nil {
		return err
	}
	sleep := func() error { return wait.ForDuration(ctx, e.Duration) }
	changeBoards := func() error {
		var group errgroup.Group
		group.SetLimit(64)
		for index, stream := range streams {
			group.Go(func() error {
				if err := e.commitWrites(ctx, jubilee.SetField(fmt.Sprint("cards/", index), "card", nil)); err != nil {
					return err
				}
				return receiveSnapshot(stream)
			})
		}
		return group.Wait()
	}
	restartNode := func() error { return errors.Join(e.cluster.StorageNodes[0].Restart(), sleep()) }
	return errors.Join(e.printCoordinatorUse("idle", sleep), e.printCoordinatorUse("one change each", changeBoards),
		e.printCoordinatorUse("a node restarts", restartNode))
}

// measureDelivery compares the time from a commit's acknowledgment to its snapshot with that of a read, both over gRPC.
func (e *environment) measureDelivery(ctx context.Context) error {
	client, err := e.connectCoordinator()
	if err != nil {
		return err
	}
	streams, err := e.openWatches(ctx, 1, func(int) []*jubileev1.KeySelector { return selectKey("card") })
	var deliveries, reads []time.Duration
	for start := time.Now(); err == nil && time.Since(start) < e.Duration; time.Sleep(2 * time.Millisecond) {
		// With a second key, the outcome often has to travel from another shard.
		if err := e.commitWrites(ctx, jubilee.PutValue(fmt.Sprint("list/", len(reads)), nil), jubilee.PutValue("card", nil)); err != nil {
			return err
		}
		acknowledgedAt, receiveErr := time.Now(), receiveSnapshot(streams[0])
		deliveredAt := time.Now()
		_, err = client.Read(ctx, connect.NewRequest(&jubileev1.ReadRequest{Keys: selectKey("card")}))
		deliveries, reads = append(deliveries, deliveredAt.Sub(acknowledgedAt)), append(reads, time.Since(deliveredAt))
		err = errors.Join(receiveErr, err)
	}
	if err == nil {
		fmt.Printf("  %d commits: delivery %s; read %s\n", len(reads), formatPercentiles(deliveries), formatPercentiles(reads))
	}
	return err
}

func formatPercentiles(samples []time.Duration) string {
	slices.Sort(samples)
	return fmt.Sprintf("p50 %s, p99 %s",
		samples[len(samples)/2].Round(time.Microsecond), samples[len(samples)*99/100].Round(time.Microsecond))
}

// measureSlowWatchers changes 256 KiB values whose watchers receive nothing after their first snapshot.
func (e *environment) measureSlowWatchers(ctx context.Context) error {
	const watchCount = 32
	value := make([]byte, 256<<10)
	streams, err := e.openWatches(ctx, watchCount, func(index int) []*jubileev1.KeySelector { return selectKey(fmt.Sprint(index)) })
	for sample := 1; sample <= 4 && err == nil; sample++ {
		err = e.printCoordinatorUse(fmt.Sprintf("%d MiB of changes", sample*256), func() (err error) {
			for count := 0; count < 1024 && err == nil; count++ {
				err = e.commitWrites(ctx, jubilee.PutValue(fmt.Sprint(count%len(streams)), value))
			}
			return err
		})
	}
	return err
}

// measureHotList alternates between samples without watchers, and with one per field of the list.
func (e *environment) measureHotList(ctx context.Context, selectsField bool) error {
	formatName := func(index int) string { return fmt.Sprintf("card%04d", index) }
	for index := range listLength {
		if err := e.commitWrites(ctx, jubilee.SetField("list", formatName(index), []byte("0"))); err != nil {
			return err
		}
	}
	for _, watchCount := range slices.Repeat([]int{0, listLength}, 3) {
		watchContext, stopWatches := context.WithCancel(ctx)
		defer stopWatches()
		streams, err := e.openWatches(watchContext, watchCount, func(index int) []*jubileev1.KeySelector {
			if selectsField {
				return selectKey("list", formatName(index))
			}
			return selectKey("list")
		})
		if err != nil {
			return err
		}
		var commitCount, snapshotCount atomic.Int64
		var isStopped atomic.Bool
		var writers, watchers errgroup.Group
		for _, stream := range streams {
			watchers.Go(func() (err error) {
				for ; err == nil; snapshotCount.Add(1) {
					err = receiveSnapshot(stream)
				}
				if isStopped.Load() {
					return nil
				}
				return err
			})
		}
		for range listWriterCount {
			writers.Go(func() (err error) {
				for ; err == nil && !isStopped.Load(); commitCount.Add(1) {
					err = e.commitWrites(ctx, jubilee.SetField("list", formatName(rand.N(listLength)), fmt.Append(nil, rand.N(1000))))
				}
				return err
			})
		}
		time.Sleep(2 * time.Second) // The burst of W6 ends.
		commitCount.Store(0)
		snapshotCount.Store(0)
		time.Sleep(e.Duration)
		fmt.Printf("  %4d watchers: %.0f commits/s, %.0f snapshots/s\n",
			watchCount, float64(commitCount.Load())/e.Duration.Seconds(), float64(snapshotCount.Load())/e.Duration.Seconds())
		isStopped.Store(true)
		stopWatches()
		if err := errors.Join(writers.Wait(), watchers.Wait()); err != nil {
			return err
		}
	}
	return nil
}
