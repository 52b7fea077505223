// Node 3 pauses for 2 s. When it resumes, node 1 is cut off from the other nodes, but not from the clients. With --control, node 3 does not pause.
package main

import (
	"flag"
	"fmt"
	"syscall"
	"time"

	"jubilee.example/jubilee"
)

const shardCount = 9

func main() {
	flag.Parse()
	c := &Cluster{NodeCount: 3, ShardCount: shardCount}
	c.startNodes()
	client := openClients(1)[0]
	commitToAllShards := func() {
		runConcurrently(shardCount, shardCount, func(shard int) {
			requireSuccess("commit", commitWrites(client, 20*time.Second, jubilee.PutValue(findKeyOnShard("k/", shard, shardCount), nil)))
		})
	}
	runLoad := func(duration time.Duration) {
		for start := time.Now(); time.Since(start) < duration; time.Sleep(20 * time.Millisecond) {
			commitToAllShards()
		}
	}
	runLoad(6 * time.Second)
	if !*isControl {
		c.Nodes[3].Process.Signal(syscall.SIGSTOP)
		runLoad(2 * time.Second)
	}
	output, err := c.runCommand("set-faults", "--node-ids", "1", `{"blocked_sources":[2,3],"blocked_destinations":[2,3]}`)
	requireSuccess(output, err)
	c.Nodes[3].Process.Signal(syscall.SIGCONT)
	start := time.Now()
	go func() {
		for range time.Tick(500 * time.Millisecond) {
			fmt.Println(time.Since(start).Round(100*time.Millisecond), "serving shards by node:", c.listMetric("jubilee_node_serving_shards"))
		}
	}()
	commitToAllShards()
	exitWithResult(time.Since(start) > 3*time.Second, "expected commits on all shards within 3 s, got %s", time.Since(start).Round(10*time.Millisecond))
}
