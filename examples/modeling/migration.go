package modeling

import (
	"context"
	"fmt"
	"slices"

	"jubilee.example/jubilee"
)

// convertFunc returns value in the new format, and false if it already has that format.
type convertFunc func(value []byte) (newValue []byte, isChanged bool)

func migrateCards(ctx context.Context, client *jubilee.Client, progressKey string, convert convertFunc) error {
	session := client.NewSession()
	progress, err := session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(progressKey)})
	if err != nil {
		return err
	}
	for page, err := range client.ScanKeys(ctx, jubilee.ScanKeysRequest{Prefix: "card/", After: jubilee.Cursor(progress.Items[0].Value)}) {
		if err != nil {
			return err
		}
		for keys := range slices.Chunk(page.Keys, 100) {
			if err := convertCards(ctx, session, keys, convert); err != nil {
				return err
			}
		}
		saveCursor := jubilee.PutValue(progressKey, []byte(page.Cursor))
		if _, err := session.Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{saveCursor}}); err != nil {
			return err
		}
	}
	return nil
}

// convertCards halves keys after an error, because large cards can exceed the size limits or the timeout of one transaction.
func convertCards(ctx context.Context, session *jubilee.Session, keys []string, convert convertFunc) error {
	err := convertInTransaction(ctx, session, keys, convert)
	if err == nil || ctx.Err() != nil {
		return err
	}
	if len(keys) == 1 {
		return fmt.Errorf("convert %s: %w", keys[0], err)
	}
	if err := convertCards(ctx, session, keys[:len(keys)/2], convert); err != nil {
		return err
	}
	return convertCards(ctx, session, keys[len(keys)/2:], convert)
}

func convertInTransaction(ctx context.Context, session *jubilee.Session, keys []string, convert convertFunc) error {
	_, err := session.RunTransaction(ctx, jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		cards, err := tx.GetItems(ctx, jubilee.SelectKeys(keys...)...)
		for _, card := range cards {
			if !card.Exists { // It was deleted after the scan.
				continue
			}
			if value, isChanged := convert(card.Value); isChanged {
				_ = tx.AddWrites(jubilee.PutItem(card.Key, value, card.Fields, card.Counters)) // It cannot fail inside the closure.
			}
		}
		return err
	})
	return err
}
