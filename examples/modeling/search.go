package modeling

import (
	"context"
	"errors"

	"jubilee.example/jubilee"
)

// searchIndex stands for a search engine that stores its documents, its cursor and isReady atomically.
type searchIndex struct {
	documents map[string]string
	cursor    jubilee.Cursor
	// isReady is false within an atomic unit, such as the initial snapshot.
	isReady bool
}

func newSearchIndex() *searchIndex { return &searchIndex{documents: map[string]string{}} }

func updateIndex(ctx context.Context, client *jubilee.Client, index *searchIndex, follow bool) error {
	request := jubilee.ScanChangesRequest{Feed: "search", After: index.cursor, Start: jubilee.StartAtSnapshot, Follow: follow}
	for batch, err := range client.ScanChanges(ctx, request) {
		switch {
		case errors.Is(err, jubilee.ErrFeedDelayed):
			continue // A shard is unavailable. The scan resumes by itself.
		case errors.Is(err, jubilee.ErrCursorExpired):
			*index = *newSearchIndex()
			return updateIndex(ctx, client, index, follow)
		case err != nil:
			return err
		}
		index.applyBatch(batch)
	}
	return nil
}

func (index *searchIndex) applyBatch(batch jubilee.ChangeBatch) {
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
	index.cursor, index.isReady = batch.Cursor, !batch.IsPartial
}
