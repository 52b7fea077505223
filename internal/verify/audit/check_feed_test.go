package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFeedCheckDetectsEachDeviation(t *testing.T) {
	recorded := &history{
		transactions: []*transaction{
			{Number: 1, ID: "removal", SetKeys: []string{"a", "b"}}, {Number: 3, ID: "card", SetKeys: []string{"c"}, Parents: []sequence{2}},
		},
		calls: []*call{
			{Number: 2, ID: "removal", Transaction: 1, Result: resultCommitted, Version: "1"},
			{Number: 4, ID: "card", Transaction: 3, Result: resultCommitted, Version: "2"},
			{Number: 5, ID: "refused", Result: resultAborted},
		},
	}
	removal, card := deliveredTransaction{"removal", "1", []string{"a", "b"}}, deliveredTransaction{"card", "2", []string{"c"}}
	for expected, delivered := range map[string][]deliveredTransaction{
		"":                {removal, card},
		"feed-order":      {card, removal},
		"feed-omission":   {card},
		"feed-repetition": {removal, card, card},
		"feed-content":    {{"removal", "1", []string{"a"}}, card},
		"feed-aborted":    {removal, card, {id: "refused"}},
	} {
		a := &feedAudit{stop: func() {}, isComplete: true}
		a.consumers = []*feedConsumer{{feedAudit: a, delivered: delivered}}
		var actual string
		for _, found := range a.checkFeed(recorded) {
			actual += found.Kind
		}
		require.Equal(t, expected, actual)
	}
}
