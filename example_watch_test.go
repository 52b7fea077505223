package jubilee_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

func followBoard(ctx context.Context, session *jubilee.Session, request jubilee.ReadRequest, showItems func([]jubilee.Item)) error {
	for result, err := range session.WatchItems(ctx, request) {
		switch {
		case errors.Is(err, jubilee.ErrWatchInterrupted):
			fmt.Println("the board may be stale") // The watch continues.
		case err != nil:
			return err // For example, ErrConditionFailed.
		default:
			showItems(result.Items)
		}
	}
	return nil
}

func ExampleSession_WatchItems() {
	cluster, err := jubileetest.StartCluster(jubileetest.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	ctx, manager := context.Background(), cluster.Client.NewSession()
	transactions := [][]jubilee.Write{
		{jubilee.SetField("acl/7", "carl", nil), jubilee.PutValue("card/1", []byte("draft"))},
		{jubilee.PutValue("card/1", []byte("final"))},
		{jubilee.DeleteField("acl/7", "carl"), jubilee.PutValue("card/1", []byte("confidential"))},
	}
	commitNext := func() {
		if _, err := manager.Commit(ctx, jubilee.CommitRequest{Writes: transactions[0]}); err != nil {
			log.Fatal(err)
		}
		transactions = transactions[1:]
	}
	commitNext()
	request := jubilee.ReadRequest{
		Conditions: []jubilee.Condition{jubilee.RequireFieldExists("acl/7", "carl")},
		Keys:       jubilee.SelectKeys("card/1"),
	}
	err = followBoard(ctx, cluster.Client.NewSession(), request, func(items []jubilee.Item) {
		fmt.Println(string(items[0].Value))
		commitNext()
	})
	fmt.Println("removed:", errors.Is(err, jubilee.ErrConditionFailed))
	// Output:
	// draft
	// final
	// removed: true
}
