package jubilee_test

import (
	"context"
	"fmt"
	"log"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

// examples/modeling/search.go has a consumer that starts from a snapshot and resumes from its cursor.
func ExampleClient_ScanChanges() {
	cluster, err := jubileetest.StartCluster(jubileetest.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	ctx, session := context.Background(), cluster.Client.NewSession()
	if err := cluster.CreateFeed(ctx, "cards", jubileetest.FeedOptions{KeyPrefix: "card/"}); err != nil {
		log.Panic(err)
	}
	for _, writes := range [][]jubilee.Write{
		{jubilee.PutValue("card/1", []byte("draft"))},
		{jubilee.DeleteKey("card/1"), jubilee.PutValue("card/2", []byte("final"))},
	} {
		if _, err := session.Commit(ctx, jubilee.CommitRequest{Writes: writes}); err != nil {
			log.Panic(err)
		}
	}
	for batch, err := range cluster.Client.ScanChanges(ctx, jubilee.ScanChangesRequest{Feed: "cards"}) {
		if err != nil {
			log.Panic(err)
		}
		for _, transaction := range batch.Transactions {
			for _, change := range transaction.Changes {
				fmt.Printf("%s %s %q\n", change.Kind, change.Key, change.Value)
			}
		}
	}
	// Output:
	// put card/1 "draft"
	// delete card/1 ""
	// put card/2 "final"
}
