package workload

const (
	coldKeyCount          = 2
	wholeListReadFraction = 0.01
)

// hotList is one list of constant size, in which every change really adds or removes a member. The
// members are a window that slides over a ring of twice as many names. Each process slides over its
// own residue class of the ring.
type hotList struct {
	generator   *Generator
	key         string
	changeCount int
}

func newHotList(g *Generator) *hotList {
	return &hotList{generator: g, key: g.formatKey(hotListNamespace, 0)}
}

func (l *hotList) preload(yield func(Write) bool) bool {
	g := l.generator
	return yieldShare(g, 1, func(int) Write { return g.generateListWrite(l.key, g.config.MemberCount) }, yield)
}

// generateChange alternates between removing the oldest member and adding a new one.
func (l *hotList) generateChange() Write {
	g := l.generator
	processIndex, processCount := g.config.ProcessIndex, g.config.ProcessCount
	windowLength := (g.config.MemberCount - processIndex + processCount - 1) / processCount
	position, isAddition := l.changeCount/2, l.changeCount%2 == 1
	l.changeCount++
	write := Write{Operation: DeleteField, Key: l.key}
	if isAddition {
		position += windowLength
		write.Operation, write.Value = SetField, g.generateFieldValue()
	}
	write.Field = g.formatMember(position%(2*windowLength)*processCount + processIndex)
	return write
}

func (g *Generator) drawColdCards() []int {
	if g.config.KeysPerTransaction > 0 {
		return g.drawCards(g.config.KeysPerTransaction-1, nil)
	}
	return g.drawCards(coldKeyCount, nil)
}

// hotListTraffic changes the hot list in every commit and reads it in every read.
type hotListTraffic struct {
	*Generator
	list *hotList
}

func newHotListTraffic(g *Generator) traffic { return hotListTraffic{g, newHotList(g)} }

func (h hotListTraffic) generatePreload(yield func(Write) bool) {
	_ = h.list.preload(yield) && h.preloadCards(yield)
}

func (h hotListTraffic) listKeys(yield func(string) bool) {
	_ = h.listNamespace(hotListNamespace, 1, yield) && h.listCards(yield)
}

func (h hotListTraffic) generateRead() *Transaction {
	selector := Selector{Key: h.list.key}
	if !h.drawBoolean(wholeListReadFraction) {
		selector.Field = h.formatMember(h.random.IntN(2 * h.config.MemberCount))
	}
	return h.buildRead(h.drawCards(1, nil), selector)
}

func (h hotListTraffic) generateCommit() *Transaction {
	return h.buildCommit(h.drawColdCards(), h.list.generateChange())
}

func (h hotListTraffic) generateOrphan() *Transaction { return h.generateCommit() }

// hotValueTraffic overwrites one value in every commit, after reading it if isUpdate is set.
type hotValueTraffic struct {
	plainTraffic
	key      string
	isUpdate bool
}

func newHotPutTraffic(g *Generator) traffic {
	return hotValueTraffic{plainTraffic: plainTraffic{g}, key: g.formatKey(hotValueNamespace, 0)}
}

func newHotUpdateTraffic(g *Generator) traffic {
	return hotValueTraffic{plainTraffic: plainTraffic{g}, key: g.formatKey(hotValueNamespace, 0), isUpdate: true}
}

func (h hotValueTraffic) generateHotWrite(int) Write {
	byteCount := h.config.ValueBytes
	if byteCount == 0 {
		byteCount = fixedValueBytes
	}
	return Write{Operation: Put, Key: h.key, Value: h.generateValue(byteCount)}
}

func (h hotValueTraffic) generatePreload(yield func(Write) bool) {
	_ = yieldShare(h.Generator, 1, h.generateHotWrite, yield) && h.preloadCards(yield)
}

func (h hotValueTraffic) listKeys(yield func(string) bool) {
	_ = h.listNamespace(hotValueNamespace, 1, yield) && h.listCards(yield)
}

func (h hotValueTraffic) generateCommit() *Transaction {
	commit := h.generateOrphan()
	if h.isUpdate {
		commit.Kind, commit.Reads = Update, []Selector{{Key: h.key}}
	}
	return commit
}

func (h hotValueTraffic) generateOrphan() *Transaction {
	return h.buildCommit(h.drawColdCards(), h.generateHotWrite(0))
}
