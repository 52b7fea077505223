// The links from one client to the two nodes of one zone, of six nodes, carry 2 MB/s each. Every 2 s the client commits 4 MiB to those nodes.
// It also reads 100 times per second from the other four nodes, with a timeout of 400 ms. The cluster has 48 other clients with 4 reads per second each.
// With --control, one other client sends those reads.
package main

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"time"

	"jubilee.example/jubilee"
)

const nodeCount, shardCount, proxyHost = 6, 60, "127.0.0.2"

// createRead returns a Call that reads keyCount consecutive elements of keys.
func createRead(keys []string, keyCount int) Call {
	return func(ctx context.Context, client *jubilee.Client) error {
		firstIndex := rand.IntN(len(keys) - keyCount)
		_, err := client.NewSession().Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(keys[firstIndex : firstIndex+keyCount]...)})
		return err
	}
}

func main() {
	flag.Parse()
	cluster := &Cluster{NodeCount: nodeCount, ShardCount: shardCount, NodeEnvironment: []string{"GOMEMLIMIT=1GiB"}}
	cluster.startNodes()
	// The preferred leader of a shard is node shard % 6 + 1.
	isSlow := func(shard int) bool { return shard%3 == 2 }
	slowKeys := createKeys("slow", 100, shardCount, slices.DeleteFunc(listShards(0, shardCount), func(shard int) bool { return !isSlow(shard) }))
	healthyKeys := createKeys("healthy", 1000, shardCount, slices.DeleteFunc(listShards(0, shardCount), isSlow))
	otherClientCount := 48
	if *isControl {
		otherClientCount = 1
	}
	others := &Load{Clients: openClients(otherClientCount), Call: createRead(createKeys("card", 600, shardCount, listShards(0, shardCount)), 6)}
	others.startOpenLoop(192)
	links, clients := startLinks(proxyHost, nodeCount), openClientsWithHost(proxyHost, 1)
	healthy := &Load{Name: "healthy", Clients: clients, Call: createRead(healthyKeys, 3), Timeout: 400 * time.Millisecond}
	slow := &Load{Name: "slow", Clients: clients, Call: createLargeCommit(slowKeys, 4, 1<<20)}
	healthy.startOpenLoop(100)
	go func() {
		for range time.Tick(2 * time.Second) {
			slow.recordCall(clients[0])
		}
	}()
	observePhase("before", 1, 5*time.Second, healthy, slow)
	for _, nodeID := range []int{3, 6} {
		links[nodeID].BytesPerSecond.Store(2_000_000)
	}
	during := observePhase("slow", 4, 4*time.Second, healthy, slow)[0]
	exitWithResult(during.RefusalCount > during.getCallCount()/100,
		"reads that avoid the slow nodes: expected no refusal, got %d of %d, and a p95 of %s", during.RefusalCount, during.getCallCount(), getPercentile(during.Latencies, 95))
}
