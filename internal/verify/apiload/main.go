// Command apiload measures the library or a coordinator under overload and beside heavy callers. Its clients never
// back off.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/workerpool"
)

var (
	configPath     = flag.String("config", "", "cluster.yaml of a scratch cluster, whose first coordinator receives the calls")
	via            = flag.String("via", "json", "library, json, json-http2, grpc (Execute) or grpc-unary; or the last two from cheaper clients: grpc-batches, grpc-frames")
	clientCount    = flag.Int("clients", 1, "clients that share the small calls, each with its own connections")
	rates          = flag.String("rates", "0", "small calls per second of each phase. 0 is a closed loop, and 2x is twice the goodput of the latest one")
	callerCount    = flag.Int("callers", 512, "callers of a closed loop")
	phaseDuration  = flag.Duration("duration", 3*time.Second, "length of a phase")
	heavyCounts    = flag.String("heavy-callers", "0", "callers that repeat a large call in each phase; the last number applies to the remaining phases")
	heavyMebibytes = flag.Int("heavy-mib", 15, "size of a large call")
	isHeavyRead    = flag.Bool("heavy-reads", false, "make the large calls reads instead of commits")
	isHeavyOnly    = flag.Bool("heavy-only", false, "make only the large calls; apiload starts itself with this flag")
)

// ballastBytes makes garbage collections as rare as in an application with some data.
const ballastBytes = 256 << 20

// maxOpenLoopCallCount keeps this process from collapsing under its own backlog. The report counts the calls that it skips.
const maxOpenLoopCallCount = 60_000

var openLoopCallCount atomic.Int64

func main() {
	flag.Parse()
	if err := runPhases(); err != nil {
		log.Fatal(err)
	}
}

func runPhases() (err error) {
	defer memlimit.AllocateBallast(ballastBytes)()
	rateTexts := strings.Split(*rates, ",")
	if *isHeavyOnly {
		return runHeavyPhases(len(rateTexts))
	}
	clients := make([]client, *clientCount)
	for index := range clients {
		if clients[index], err = newClient(); err != nil {
			return err
		}
	}
	waitForHeavyReport := func() ([]string, error) { return make([]string, len(rateTexts)), nil }
	if *heavyCounts != "0" {
		if waitForHeavyReport, err = startHeavyProcess(); err != nil {
			return err
		}
	}
	small := newResults(len(rateTexts))
	var calls sync.WaitGroup
	var peakRate float64
	for index, text := range rateTexts {
		startTime := small.getStartTime(index)
		endTime := startTime.Add(*phaseDuration)
		number, isFactor := strings.CutSuffix(text, "x")
		rate, err := strconv.ParseFloat(number, 64)
		if err != nil {
			return fmt.Errorf("-rates: %w", err)
		}
		if isFactor {
			rate *= peakRate
		}
		if rate == 0 {
			startClosedLoop(&calls, *callerCount, endTime, small, func() error { return clients[rand.IntN(len(clients))].executeCall(newSmallCall()) })
		} else {
			startOpenLoop(&calls, rate, startTime, small, clients)
		}
		if time.Sleep(time.Until(endTime)); rate == 0 {
			peakRate = small.getGoodput(index)
		}
	}
	calls.Wait()
	heavyLines, err := waitForHeavyReport()
	if err != nil {
		return err
	}
	for index, text := range rateTexts {
		fmt.Printf("%5s: %s\n", text, small.formatPhase(index))
		if heavyLines[index] != "" {
			fmt.Printf("heavy: %s\n", heavyLines[index])
		}
	}
	return nil
}

func startClosedLoop(calls *sync.WaitGroup, callerCount int, endTime time.Time, output *results, call func() error) {
	for range callerCount {
		calls.Go(func() {
			for now := time.Now(); now.Before(endTime); now = time.Now() {
				output.recordCall(now, 0, call())
			}
		})
	}
}

// startOpenLoop starts rate calls per second for one phase. Several goroutines share them, so that none falls behind.
func startOpenLoop(calls *sync.WaitGroup, rate float64, startTime time.Time, output *results, clients []client) {
	const starterCount = 8
	for firstIndex := range starterCount {
		workers := workerpool.New(nil)
		calls.Go(func() {
			for index := firstIndex; index < int(rate*phaseDuration.Seconds()); index += starterCount {
				dueTime := startTime.Add(time.Duration(float64(index) / rate * float64(time.Second)))
				time.Sleep(time.Until(dueTime))
				if openLoopCallCount.Load() >= maxOpenLoopCallCount {
					output.findPhase(dueTime).skippedCount.Add(1)
					continue
				}
				openLoopCallCount.Add(1)
				calls.Add(1)
				lag, selected := time.Since(dueTime), clients[rand.IntN(len(clients))]
				finish := func(err error) {
					output.recordCall(dueTime, lag, err)
					openLoopCallCount.Add(-1)
					calls.Done()
				}
				if queue, isQueue := selected.(callQueue); isQueue {
					queue <- &queuedCall{call: newSmallCall(), finish: finish}
					continue
				}
				workers.StartTask(func() {
					lag = time.Since(dueTime)
					finish(selected.executeCall(newSmallCall()))
				})
			}
		})
	}
}
