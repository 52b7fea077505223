package main

import (
	"context"
	"fmt"
	"sync/atomic"

	"jubilee.example/jubilee"
)

const cardsPerList = 100

// newCardMoves moves the first card of one list to the end of another. A field name is a position.
func newCardMoves(keys []string) workload {
	var lastPosition atomic.Int64
	newPosition := func() string { return fmt.Sprintf("%012d", lastPosition.Add(1)) }
	traffic := workload{keys: keys, checkItems: checkCards}
	for card := range cardsPerList * len(keys) {
		traffic.initialWrites = append(traffic.initialWrites, jubilee.SetField(keys[card%len(keys)], newPosition(), fmt.Append(nil, card)))
	}
	traffic.runCall = func(ctx context.Context, c *caller) {
		source, target := drawKeyPair(keys, drawUniformIndex)
		c.runClosure(ctx, func(ctx context.Context, tx *jubilee.Transaction) error {
			pages, err := tx.GetItems(ctx, jubilee.KeyRead{Key: source, FieldRange: &jubilee.FieldRange{Limit: 1}})
			if err != nil {
				return err
			}
			for position, card := range pages[0].Fields {
				tx.AddWrites(jubilee.DeleteField(source, position), jubilee.SetField(target, newPosition(), card))
			}
			return nil
		})
	}
	return traffic
}

func checkCards(lists []jubilee.Item, _ countRange) error {
	copyCounts := map[string]int64{}
	for _, list := range lists {
		for _, card := range list.Fields {
			copyCounts[string(card)]++
		}
	}
	for card := range cardsPerList * len(lists) {
		if err := (countRange{1, 1}).checkValue(fmt.Sprint("the number of copies of card ", card), copyCounts[fmt.Sprint(card)]); err != nil {
			return err
		}
	}
	return nil
}
