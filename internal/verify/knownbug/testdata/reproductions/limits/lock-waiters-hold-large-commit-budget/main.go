// One client runs a closure that reads a key, works for $WORK_MS (2,000) and writes 100 KB to it. The same client puts 1 MB in that key
// $WRITE_RATE (20) times per second, and 100 KB in other keys. With --control, another client sends the puts of 1 MB.
package main

import (
	"context"
	"flag"
	"time"

	"jubilee.example/jubilee"
)

const shardCount, lockedKey = 30, "document"

func rewriteDocument(ctx context.Context, client *jubilee.Client) error {
	_, err := client.NewSession().RunTransaction(ctx, jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		if _, err := tx.GetItem(ctx, lockedKey); err != nil {
			return err
		}
		time.Sleep(time.Duration(getSetting("WORK_MS", 2000)) * time.Millisecond)
		tx.AddWrites(jubilee.PutValue(lockedKey, make([]byte, 100_000)))
		return nil
	})
	return err
}

func main() {
	flag.Parse()
	cluster := &Cluster{NodeCount: 3, ShardCount: shardCount, NodeEnvironment: []string{"GOMEMLIMIT=2GiB"}}
	cluster.startNodes()
	clients := openClients(2)
	others := &Load{Name: "others", Clients: clients[:1], Call: createLargeCommit(createKeys("image", 100, shardCount, listShards(0, shardCount)), 1, 100_000)}
	puts := &Load{Name: "puts", Clients: clients[:1], Call: createLargeCommit([]string{lockedKey}, 1, getSetting("VALUE_BYTES", 1_000_000))}
	closures := &Load{Name: "closures", Clients: clients[:1], Call: rewriteDocument}
	if *isControl {
		puts.Clients = clients[1:]
	}
	others.startOpenLoop(20)
	puts.startOpenLoop(float64(getSetting("WRITE_RATE", 20)))
	if before := observePhase("before", 1, 4*time.Second, others, puts)[1]; getPercentile(before.Latencies, 50) > 300*time.Millisecond {
		exitProgram(exitSetupError, "setup error: the disk is too slow for the puts: %s", before)
	}
	closures.startClosedLoop(1)
	counts := observePhase("closure", 3, 11*time.Second, others, puts, closures)
	latency := getPercentile(counts[0].Latencies, 95)
	exitWithResult(counts[2].getFailureCount() > 0 || latency > 2*time.Second,
		"expected every closure to commit and a p95 of other keys under 2s, got %d failures of %d closures, and a p95 of %s with %d failures",
		counts[2].getFailureCount(), counts[2].getCallCount(), latency, counts[0].getFailureCount())
}
