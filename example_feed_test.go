package jubilee_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

// searchIndex stands for a search engine that stores its documents and its cursor atomically.
type searchIndex struct {
	documents map[string]string
	cursor    jubilee.Cursor
	isReady   bool
}

func updateIndex(ctx context.Context, client *jubilee.Client, index *searchIndex, follow bool) error {
	request := jubilee.ScanChangesRequest{Feed: "search", After: index.cursor, Start: jubilee.StartAtSnapshot, Follow: follow}
	for batch, err := range client.ScanChanges(ctx, request) {
		switch {
		case errors.Is(err, jubilee.ErrFeedDelayed):
			continue
		case errors.Is(err, jubilee.ErrCursorExpired):
			*index = searchIndex{documents: map[string]string{}}
			return updateIndex(ctx, client, index, follow)
		case err != nil:
			return err
		}
		for _, item := range batch.Items {
			index.documents[item.Key] = string(item.Value)
		}
		for _, transaction := range batch.Transactions {
			for _, change := range transaction.Changes {
				switch change.Kind {
				case jubilee.ChangePut:
					index.documents[change.Key] = string(change.Value)
				case jubilee.ChangeDelete:
					delete(index.documents, change.Key)
				default: // Fields and counters are not indexed.
				}
			}
		}
		index.cursor, index.isReady = batch.Cursor, index.isReady || batch.IsSnapshotComplete
	}
	return nil
}

func ExampleClient_ScanChanges() {
	cluster, err := jubileetest.StartCluster(jubileetest.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	ctx, index := context.Background(), &searchIndex{documents: map[string]string{}}
	if err := cluster.CreateFeed(ctx, "search", jubileetest.FeedOptions{KeyPrefix: "card/"}); err != nil {
		log.Panic(err)
	}
	for _, writes := range [][]jubilee.Write{
		{jubilee.PutValue("card/1", []byte("draft"))},
		{jubilee.DeleteKey("card/1"), jubilee.PutValue("card/2", []byte("final"))},
	} {
		_, err := cluster.Client.NewSession().Commit(ctx, jubilee.CommitRequest{Writes: writes})
		if err = errors.Join(err, updateIndex(ctx, cluster.Client, index, false)); err != nil {
			log.Panic(err)
		}
		fmt.Println(index.documents, index.isReady)
	}
	// Output:
	// map[card/1:draft] true
	// map[card/2:final] true
}
