package workload

const (
	cardsPerList  = 50
	listPageLimit = 20
)

// churnTraffic creates, moves and deletes cards. The live cards of a process are the sequence numbers
// [oldest, next), which are never reused. Consecutive cards share a board, and each board has two
// lists of cards. A card starts on list 0 and moves between the two.
//
// Sequence number s of process p is card s*ProcessCount + p, and boards are numbered alike.
type churnTraffic struct {
	*Generator
	liveCount    int
	boardCount   int
	oldest, next int
	// listOfCard holds the list of sequence number s at index s % len(listOfCard).
	listOfCard []uint8
}

func newChurnTraffic(g *Generator) traffic {
	liveCount := g.config.KeyCount / g.config.ProcessCount
	return &churnTraffic{
		Generator:  g,
		liveCount:  liveCount,
		boardCount: liveCount/cardsPerList + 1,
		next:       liveCount,
		listOfCard: make([]uint8, liveCount+maxKeysPerTransaction),
	}
}

func (c *churnTraffic) getCard(sequence int) int {
	return sequence*c.config.ProcessCount + c.config.ProcessIndex
}

func (c *churnTraffic) formatListKey(sequence int, list uint8) string {
	return c.formatKey(cardListNamespace, 2*c.getCard(sequence/cardsPerList%c.boardCount)+int(list))
}

func (c *churnTraffic) formatEntry(sequence int) string {
	return c.formatName("", "card", c.getCard(sequence))
}

func (c *churnTraffic) generateEntryWrite(operation Operation, sequence int, list uint8) Write {
	write := Write{Operation: operation, Key: c.formatListKey(sequence, list), Field: c.formatEntry(sequence)}
	if operation == SetField {
		write.Value = c.generateFieldValue()
	}
	return write
}

func (c *churnTraffic) generatePreload(yield func(Write) bool) {
	for first := 0; first < c.liveCount; first += cardsPerList {
		list := Write{Operation: Put, Key: c.formatListKey(first, 0), Fields: map[string][]byte{}}
		for sequence := first; sequence < min(first+cardsPerList, c.liveCount); sequence++ {
			list.Fields[c.formatEntry(sequence)] = c.generateFieldValue()
			if !yield(c.generateCardWrite(c.getCard(sequence))) {
				return
			}
		}
		if !yield(list) {
			return
		}
	}
}

func (c *churnTraffic) listKeys(yield func(string) bool) {
	for board := range c.boardCount {
		if !yield(c.formatListKey(board*cardsPerList, 0)) || !yield(c.formatListKey(board*cardsPerList, 1)) {
			return
		}
	}
	c.listNamespace(cardNamespace, c.getCard(c.next), yield)
}

// drawCardCount returns the number of cards in a transaction that also has listCount lists. A card
// takes up to three writes, and a request has at most maxKeysPerTransaction of them.
func (c *churnTraffic) drawCardCount(listCount int) int {
	return min(max(1, c.drawKeyCount()-listCount), maxKeysPerTransaction/3, c.liveCount/4)
}

// drawLiveRange returns the first of count consecutive live cards. It avoids both ends of the window,
// where creations and deletions are in flight.
func (c *churnTraffic) drawLiveRange(count int) int {
	margin := c.liveCount / 8
	return c.oldest + margin + c.random.IntN(c.next-c.oldest-2*margin-count)
}

// generateRead reads one page of a list and cards of the same board.
func (c *churnTraffic) generateRead() *Transaction {
	cards := make([]int, c.drawCardCount(1))
	first := c.drawLiveRange(len(cards))
	for index := range cards {
		cards[index] = c.getCard(first + index)
	}
	page := Selector{
		Key:             c.formatListKey(first, c.listOfCard[first%len(c.listOfCard)]),
		RangeStartAfter: c.formatEntry(first - 1),
		RangeLimit:      listPageLimit,
	}
	return c.buildRead(cards, page)
}

func (c *churnTraffic) generateCommit() *Transaction {
	switch {
	case c.random.IntN(3) == 0:
		return c.generateMove()
	case c.next-c.oldest <= c.liveCount:
		return c.generateCreation()
	default:
		return c.generateDeletion()
	}
}

// generateOrphan returns a move, because a lost deletion would leave its cards behind for good.
func (c *churnTraffic) generateOrphan() *Transaction { return c.generateMove() }

func (c *churnTraffic) generateCreation() *Transaction {
	creation := &Transaction{Kind: Commit}
	for range c.drawCardCount(1) {
		c.listOfCard[c.next%len(c.listOfCard)] = 0
		creation.Writes = append(creation.Writes, c.generateCardWrite(c.getCard(c.next)), c.generateEntryWrite(SetField, c.next, 0))
		c.next++
	}
	return creation
}

// generateDeletion removes each card from both lists, because the outcome of its last move is not known here.
func (c *churnTraffic) generateDeletion() *Transaction {
	deletion := &Transaction{Kind: Commit, ShouldRepeat: true}
	for range c.drawCardCount(2) {
		deletion.Writes = append(deletion.Writes, Write{Operation: Delete, Key: c.formatCardKey(c.getCard(c.oldest))},
			c.generateEntryWrite(DeleteField, c.oldest, 0), c.generateEntryWrite(DeleteField, c.oldest, 1))
		c.oldest++
	}
	return deletion
}

// generateMove is conditional on the first card, so that a delayed move cannot recreate deleted cards.
func (c *churnTraffic) generateMove() *Transaction {
	cardCount := c.drawCardCount(2)
	first := c.drawLiveRange(cardCount)
	move := &Transaction{Kind: Commit, Conditions: []Condition{{Key: c.formatCardKey(c.getCard(first))}}}
	for sequence := first; sequence < first+cardCount; sequence++ {
		list := &c.listOfCard[sequence%len(c.listOfCard)]
		move.Writes = append(move.Writes, c.generateCardWrite(c.getCard(sequence)),
			c.generateEntryWrite(DeleteField, sequence, *list), c.generateEntryWrite(SetField, sequence, 1-*list))
		*list = 1 - *list
	}
	return move
}
