// A list gets 200 posts per second, each with a new card that is edited 50 ms later. Two clients read the list and its latest card 300 times per second,
// over links of 25 ms each way. The cluster has 128 shards, and its nodes drop 3% of their messages.
// With --control, the reads do not follow the reference.
package main

import (
	"context"
	"flag"
	"fmt"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee"
)

const nodeCount, shardCount, proxyHost = 3, 128, "127.0.0.2"

func main() {
	flag.Parse()
	cluster := &Cluster{NodeCount: nodeCount, ShardCount: shardCount}
	cluster.startNodes()
	var postCount atomic.Int64
	post := &Load{Name: "post", Clients: openClients(1), Call: func(_ context.Context, client *jubilee.Client) error {
		name := fmt.Sprint(postCount.Add(1))
		time.AfterFunc(50*time.Millisecond, func() { commitWrites(client, 10*time.Second, jubilee.AddCounter("card/"+name, "votes", 1)) })
		return commitWrites(client, 10*time.Second, jubilee.SetField("list", "latest", []byte(name)), jubilee.PutValue("card/"+name, nil))
	}}
	for _, link := range startLinks(proxyHost, nodeCount) {
		link.OneWayDelay.Store(int64(time.Duration(getSetting("DELAY_MS", 25)) * time.Millisecond))
	}
	list := jubilee.KeyRead{Key: "list", ReferencedKeyPrefix: "card/", ReferencesByValue: true}
	if *isControl {
		list = jubilee.KeyRead{Key: "list"}
	}
	view := &Load{Name: "view", Clients: openClientsWithHost(proxyHost, 2), Call: func(ctx context.Context, client *jubilee.Client) error {
		_, err := client.NewSession().Read(ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{list}})
		return err
	}}
	cluster.setFaults(fmt.Sprintf(`{"drop_probability": %g}`, float64(getSetting("LOSS_PERCENT", 3))/100))
	post.startOpenLoop(200)
	view.startOpenLoop(float64(getSetting("VIEWS", 300)))
	observePhase("start", 1, 4*time.Second, post, view)
	before := cluster.sumMetrics()
	posts := observePhase("lossy", 4, 5*time.Second, post, view)[0]
	printEventRates(before, cluster.sumMetrics(), 20*time.Second, "Q", "G1", "V5")
	latency := getPercentile(posts.Latencies, 90)
	exitWithResult(latency > 500*time.Millisecond || posts.getFailureCount() > 0, "posts: a median of %s, a p90 of %s, at most %s, and %d failures",
		getPercentile(posts.Latencies, 50), latency, getPercentile(posts.Latencies, 100), posts.getFailureCount())
}
