// One client offers 600 calls/s, far below the capacity. A proxy raises its round trip to the nodes from 2 ms
// to 200 ms within 2 s, and keeps it there. The bandwidth has no limit. With --control, the round trip rises in one step.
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
	finalRoundTrip, stepCount := time.Duration(getSetting("ROUND_TRIP_MS", 200))*time.Millisecond, getSetting("RAMP_MS", 2000)/10
	if *isControl {
		stepCount = 1
	}
	for step := 1; step <= stepCount; step++ {
		setRoundTrip(2*time.Millisecond + (finalRoundTrip-2*time.Millisecond)*time.Duration(step)/time.Duration(stepCount))
		time.Sleep(10 * time.Millisecond)
	}
	counts := observePhase("slow", 2, 5*time.Second, load)[0]
	exitWithResult(1000*counts.getFailureCount() > counts.getCallCount(), "in the 10 s after the slowdown: expected at most 0.1%% of the calls to fail, got %d of %d",
		counts.getFailureCount(), counts.getCallCount())
}
