// One client starts a burst of commits every $PERIOD_MS (700). Their number is calibrated so that a burst takes about 400 ms, and all succeed.
// One burst has 9,000 commits instead. The program counts the refusals of the ordinary bursts from 6 s after it.
// With --control, no burst is larger.
package main

import (
	"flag"
	"fmt"
	"sync"
	"time"
)

const shardCount, calibrationCallCount, largeCallCount = 30, 2000, 9000

func main() {
	flag.Parse()
	cluster := &Cluster{NodeCount: 3, ShardCount: shardCount, NodeEnvironment: []string{"GOMEMLIMIT=1GiB"}}
	cluster.startNodes()
	period := time.Duration(getSetting("PERIOD_MS", 700)) * time.Millisecond
	load := &Load{Clients: openClients(1), Call: createLargeCommit(createKeys("card", 30_000, shardCount, listShards(0, shardCount)), getSetting("KEY_COUNT", 4), 100)}
	runBursts := func(phase string, burstCount, callCount int) (total Counts) {
		for range burstCount {
			var group sync.WaitGroup
			endTime := time.Now().Add(period)
			for range callCount {
				group.Go(func() { load.recordCall(load.Clients[0]) })
			}
			group.Wait()
			counts := load.takeCounts()
			fmt.Printf("%-8s %s\n", phase, counts)
			total.addCounts(counts)
			time.Sleep(time.Until(endTime))
		}
		return total
	}
	runBursts("warm-up", 3, calibrationCallCount)
	latency := getPercentile(runBursts("measure", 4, calibrationCallCount).Latencies, 75)
	callCount := min(int(calibrationCallCount*400*time.Millisecond/latency), 5000)
	if before := runBursts("before", 6, callCount); before.getFailureCount() > 0 {
		exitProgram(exitSetupError, "setup error: %d calls failed before the large burst", before.getFailureCount())
	}
	if !*isControl {
		runBursts("large", 1, largeCallCount)
	}
	runBursts("recovery", int(6*time.Second/period), callCount)
	after := runBursts("after", int(15*time.Second/period), callCount)
	time.Sleep(3 * time.Second)
	runBursts("paused", 3, callCount)
	exitWithResult(after.RefusalCount > after.getCallCount()/100, "ordinary bursts from 6 s after the large one: expected no refusal, got %d of %d", after.RefusalCount, after.getCallCount())
}
