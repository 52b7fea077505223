// One client offers 600 calls/s, far below the capacity. A proxy raises its round trip to the nodes from 2 ms
// to 300 ms within 3 s, six times, since not every rise shows the fault. The bandwidth has no limit. With --control, the round trip rises in one step.
package main

import (
	"flag"
	"time"
)

const shardCount, proxyHost = 15, "127.0.0.2"

func main() {
	flag.Parse()
	cluster := &Cluster{NodeCount: 3, ShardCount: shardCount, NodeEnvironment: []string{"GOMEMLIMIT=1GiB"}}
	links := startLinks(proxyHost, cluster.NodeCount)
	cluster.startNodes()
	setRoundTrip := func(roundTrip time.Duration) {
		for _, link := range links {
			link.OneWayDelay.Store(int64(roundTrip / 2))
		}
	}
	setRoundTrip(2 * time.Millisecond)
	load := &Load{Name: "boards", Clients: openClientsWithHost(proxyHost, getSetting("CLIENT_COUNT", 1)), Call: Boards{KeyCount: 200_000}.runCall}
	load.startOpenLoop(float64(getSetting("RATE", 600)))
	if counts := observePhase("before", 1, 5*time.Second, load)[0]; counts.getFailureCount() > 0 {
		exitProgram(exitSetupError, "setup error: calls failed before the slowdown")
	}
	finalRoundTrip, stepCount := time.Duration(getSetting("ROUND_TRIP_MS", 300))*time.Millisecond, getSetting("RAMP_MS", 3000)/10
	if *isControl {
		stepCount = 1
	}
	var counts Counts
	for range 6 {
		for step := 1; step <= stepCount; step++ {
			setRoundTrip(2*time.Millisecond + (finalRoundTrip-2*time.Millisecond)*time.Duration(step)/time.Duration(stepCount))
			time.Sleep(10 * time.Millisecond)
		}
		counts.addCounts(observePhase("slow", 1, 4*time.Second, load)[0])
		setRoundTrip(2 * time.Millisecond)
		time.Sleep(2 * time.Second)
	}
	exitWithResult(1000*counts.getFailureCount() > counts.getCallCount(), "during the slowdowns: expected at most 0.1%% of the calls to fail, got %d of %d",
		counts.getFailureCount(), counts.getCallCount())
}
