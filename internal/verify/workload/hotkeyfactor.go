package workload

import "slices"

// hotKeyProbabilities says how often boardsTraffic adds a hot key to a transaction. It adds at most one,
// so that few transactions have two, as in the larger load that Config.HotKeyFactor imitates.
type hotKeyProbabilities struct {
	listInPlainCommit float64
	cardInRead        float64
	// cardInCommit applies to conditional commits, and to plain ones without the list.
	cardInCommit float64
}

func (c *Config) getHotKeyProbabilities(definition definition) hotKeyProbabilities {
	plainShareOfCommits := plainFraction * (1 - definition.contractorFraction)
	listShareOfCommits := c.HotKeyFactor * definition.maxKeyShare / (1 - definition.readFraction)
	addedCardShare := float64(c.HotCardCount) * (c.HotKeyFactor - 1) * definition.maxKeyShare
	return hotKeyProbabilities{
		listInPlainCommit: listShareOfCommits / plainShareOfCommits,
		cardInRead:        addedCardShare,
		cardInCommit:      addedCardShare / (plainShareOfCommits + conditionalFraction - listShareOfCommits),
	}
}

func (p hotKeyProbabilities) areValid() bool {
	return max(p.listInPlainCommit, p.cardInRead, p.cardInCommit) <= 1
}

// addHotCard replaces, with the given probability, one of cards by one of the most popular cards.
func (b boardsTraffic) addHotCard(cards []int, probability float64) []int {
	if probability > 0 && b.drawBoolean(probability) {
		if card := b.popularity.getIndex(b.random.IntN(b.config.HotCardCount)); !slices.Contains(cards, card) {
			cards[b.random.IntN(len(cards))] = card
		}
	}
	return cards
}
