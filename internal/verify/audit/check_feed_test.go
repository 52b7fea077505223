package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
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

func TestFeedCheckRequiresRealTimeOrderOfUnits(t *testing.T) {
	for name, testCase := range map[string]struct {
		removal, card delivery
		removalResult result
		present       presentScan
		expected      string
	}{
		"one unit":                  {removal: delivery{1, 9}, card: delivery{1, 8}, removalResult: resultCommitted},
		"card in an earlier unit":   {removal: delivery{1, 9}, card: delivery{0, 8}, removalResult: resultCommitted, expected: "feed-real-time-order"},
		"concurrent removal":        {removal: delivery{1, 9}, card: delivery{0, 8}, removalResult: resultUnknown},
		"removal that was received": {removal: delivery{1, 3}, card: delivery{0, 8}, removalResult: resultUnknown, expected: "feed-real-time-order"},
		"present has the card":      {present: presentScan{3, 6, 2, map[string]bool{jubilee.Version(1).String(): true}}},
		"present skips the card":    {present: presentScan{3, 6, 2, nil}, expected: "feed-omission"},
	} {
		removalVersion, cardVersion := jubilee.Version(2).String(), jubilee.Version(1).String()
		recorded := &history{
			transactions: []*transaction{{Number: 1}, {Number: 4, SetKeys: []string{"card"}}},
			calls: []*call{
				{End: 2, Transaction: 1, Result: resultCommitted, firstResult: testCase.removalResult, Version: removalVersion},
				{End: 5, Transaction: 4, Result: resultCommitted, firstResult: resultCommitted, Version: cardVersion},
			},
		}
		c := &feedConsumer{deliveries: map[string]delivery{removalVersion: testCase.removal, cardVersion: testCase.card}}
		a := &feedAudit{consumers: []*feedConsumer{c}, presentScans: []presentScan{testCase.present}}
		a.checkAtomicUnits(recorded)
		a.checkPresentScans(recorded)
		var actual string
		for _, found := range c.violations {
			actual += found.Kind
		}
		require.Equal(t, testCase.expected, actual, name)
	}
}
