// One client offers 600 calls/s, far below the capacity. A proxy raises the round trip between the nodes from 2 ms
// to 150 ms within 2 s, and keeps it there. The bandwidth has no limit. With --control, the round trip rises in one step.
// The program counts the refusals from second 30 to 60.
package main

import (
	"flag"
	"fmt"
	"time"
)

const shardCount, proxyHost = 15, "127.0.0.2"

func main() {
	flag.Parse()
	cluster := &Cluster{NodeCount: 3, ShardCount: shardCount, Host: proxyHost, NodeEnvironment: []string{"GOMEMLIMIT=1GiB"}}
	links := startLinks(proxyHost, cluster.NodeCount)
	cluster.startNodes()
	setRoundTrip := func(roundTrip time.Duration) {
		for _, link := range links {
			link.OneWayDelay.Store(int64(roundTrip / 2))
		}
	}
	setRoundTrip(2 * time.Millisecond)
	load := &Load{Name: "boards", Clients: openClientsWithHost("127.0.0.1", getSetting("CLIENT_COUNT", 1)), Call: Boards{KeyCount: 200_000}.runCall}
	load.startOpenLoop(float64(getSetting("RATE", 600)))
	if counts := observePhase("before", 1, 5*time.Second, load)[0]; counts.getFailureCount() > 0 {
		exitProgram(exitSetupError, "setup error: calls failed before the slowdown")
	}
	finalRoundTrip, stepCount := time.Duration(getSetting("ROUND_TRIP_MS", 150))*time.Millisecond, getSetting("RAMP_MS", 2000)/10
	if *isControl {
		stepCount = 1
	}
	for step := 1; step <= stepCount; step++ {
		setRoundTrip(2*time.Millisecond + (finalRoundTrip-2*time.Millisecond)*time.Duration(step)/time.Duration(stepCount))
		time.Sleep(10 * time.Millisecond)
	}
	observePhase("early", 3, 10*time.Second, load)
	counts := observePhase("late", getSetting("LATE_STEP_COUNT", 3), 10*time.Second, load)[0]
	fmt.Println("queueing of the nodes in seconds:", cluster.listMetric("jubilee_node_queueing_seconds"))
	exitWithResult(20*counts.getFailureCount() > counts.getCallCount(), "from 30 s after the slowdown: expected under 5%% of the calls to fail, got %d of %d",
		counts.getFailureCount(), counts.getCallCount())
}
