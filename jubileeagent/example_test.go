package jubileeagent_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileeagent"
	"jubilee.example/jubilee/kv/adapter"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Three agent nodes run in front of mapStore (see store_test.go). In production each is a process of its own.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	const shardCount = 4
	store := adapter.NewSingleKey(newMapStore(), shardCount)
	defer store.Close()

	directory, err := os.MkdirTemp("", "jubilee-example-")
	exitOnError(err)
	defer os.RemoveAll(directory)
	listeners, addresses := make([]net.Listener, 3), make([]string, 3)
	for index := range listeners {
		listeners[index], err = net.Listen("tcp", "127.0.0.1:0")
		exitOnError(err)
		addresses[index] = listeners[index].Addr().String()
	}
	configPath, err := jubileeagent.CreateCluster(ctx, store, jubileeagent.ClusterOptions{Directory: directory, ShardCount: shardCount, AgentAddresses: addresses})
	exitOnError(err)
	for index, listener := range listeners {
		node, err := jubileeagent.Start(store, jubileeagent.Options{ConfigPath: configPath, NodeID: uint32(index + 1), Listener: listener})
		exitOnError(err)
		defer node.Close()
	}

	client, err := jubilee.Open(configPath, jubilee.Options{})
	exitOnError(err)
	defer client.Close()
	manager := client.NewSession()
	for _, write := range []jubilee.Write{
		jubilee.SetField("acl/7", "carl", []byte("contractor")),
		jubilee.DeleteField("acl/7", "carl"),
		jubilee.PutValue("card/1", []byte("confidential")),
	} {
		_, err := manager.Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{write}})
		exitOnError(err)
	}
	_, err = client.NewSession().Read(ctx, jubilee.ReadRequest{
		Conditions: []jubilee.Condition{jubilee.RequireFieldExists("acl/7", "carl")},
		Keys:       jubilee.SelectKeys("card/1"),
	})
	fmt.Println("carl is denied:", errors.Is(err, jubilee.ErrConditionFailed))
	// Output: carl is denied: true
}
