package workload

const (
	cardsPerBoard   = 100
	membersPerBoard = 8

	conditionalFraction = 0.2 // Of commits.
	updateFraction      = 0.1 // Of commits.
	plainFraction       = 1 - conditionalFraction - updateFraction
)

// boardsTraffic is the traffic of a shared workspace. Card c belongs to board c / cardsPerBoard, and
// each board has an access list.
type boardsTraffic struct {
	*Generator
	list    *hotList
	hotKeys hotKeyProbabilities
}

func newBoardsTraffic(g *Generator) traffic {
	return boardsTraffic{g, newHotList(g), g.config.getHotKeyProbabilities(g.definition)}
}

// getMeanPopularCardCount returns the mean number of Zipf draws in a transaction of boardsTraffic.
// An update draws uniform cards, and one key of a conditional commit is an access list.
func (g *Generator) getMeanPopularCardCount() float64 {
	keyCount := meanDrawnKeyCount
	if g.config.KeysPerTransaction > 0 {
		keyCount = float64(g.config.KeysPerTransaction)
	}
	commitFraction := 1 - g.definition.readFraction
	return keyCount*(1-commitFraction*updateFraction) - commitFraction*conditionalFraction*min(1, keyCount-1)
}

func (b boardsTraffic) formatAccessListKey(board int) string {
	return b.formatKey(accessListNamespace, board)
}

func (b boardsTraffic) countBoards() int {
	return max(contractorBoardCount, (b.config.KeyCount+cardsPerBoard-1)/cardsPerBoard)
}

func (b boardsTraffic) listKeys(yield func(string) bool) {
	_ = b.listNamespace(hotListNamespace, 1, yield) &&
		b.listNamespace(accessListNamespace, b.countBoards(), yield) &&
		b.listNamespace(boardListNamespace, contractorBoardCount, yield) &&
		b.listNamespace(confidentialNamespace, contractorBoardCount, yield) &&
		b.listCards(yield)
}

func (b boardsTraffic) generatePreload(yield func(Write) bool) {
	generateAccessList := func(board int) Write {
		return b.generateListWrite(b.formatAccessListKey(board), membersPerBoard)
	}
	_ = b.list.preload(yield) && yieldShare(b.Generator, b.countBoards(), generateAccessList, yield) && b.preloadCards(yield)
}

func (b boardsTraffic) generateRead() *Transaction {
	if b.drawBoolean(b.definition.contractorFraction) {
		return b.generateContractorRead()
	}
	return b.buildRead(b.addHotCard(b.drawPopularCards(0), b.hotKeys.cardInRead))
}

func (b boardsTraffic) generateCommit() *Transaction {
	// A contractor case is several plain writes from one draw. The other kinds of commit are drawn
	// more often, so that their fractions hold for transactions and not for draws.
	caseWeight := plainFraction * b.definition.contractorFraction / contractorStepCount
	totalWeight := 1 - plainFraction*b.definition.contractorFraction + caseWeight
	switch draw := b.random.Float64() * totalWeight; {
	case draw < caseWeight:
		return b.generateContractorCase()
	case draw < caseWeight+conditionalFraction:
		return b.generateConditionalCommit()
	case draw < caseWeight+conditionalFraction+updateFraction:
		return b.generateUpdate()
	default:
		return b.generatePlainCommit()
	}
}

func (b boardsTraffic) generateOrphan() *Transaction {
	if b.drawBoolean(conditionalFraction) {
		return b.generateConditionalCommit()
	}
	return b.generatePlainCommit()
}

func (b boardsTraffic) generatePlainCommit() *Transaction {
	if b.drawBoolean(b.hotKeys.listInPlainCommit) {
		return b.buildCommit(b.drawPopularCards(1), b.list.generateChange())
	}
	return b.buildCommit(b.addHotCard(b.drawPopularCards(0), b.hotKeys.cardInCommit))
}

// generateConditionalCommit writes cards if the author is on the access list of the first card's
// board. A contractor's condition races with the contractor case, and is usually false.
func (b boardsTraffic) generateConditionalCommit() *Transaction {
	cards := b.addHotCard(b.drawCards(max(1, b.drawKeyCount()-1), b.popularity), b.hotKeys.cardInCommit)
	commit := b.buildCommit(cards)
	board, member := cards[0]/cardsPerBoard, b.formatMember(b.random.IntN(membersPerBoard))
	if b.drawBoolean(b.definition.contractorFraction) {
		board, member = b.random.IntN(contractorBoardCount), contractorName
	}
	commit.Conditions = []Condition{{Key: b.formatAccessListKey(board), Field: member}}
	return commit
}

func (b boardsTraffic) generateUpdate() *Transaction {
	update := b.buildCommit(b.drawCards(b.drawKeyCount(), nil))
	update.Kind = Update
	update.Reads = make([]Selector, len(update.Writes))
	for index, write := range update.Writes {
		update.Reads[index].Key = write.Key
	}
	return update
}
