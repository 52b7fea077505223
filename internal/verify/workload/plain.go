package workload

// plainTraffic reads and overwrites whole cards.
type plainTraffic struct{ *Generator }

func newPlainTraffic(g *Generator) traffic { return plainTraffic{g} }

func (p plainTraffic) generatePreload(yield func(Write) bool) { p.preloadCards(yield) }

func (p plainTraffic) listKeys(yield func(string) bool) { p.listCards(yield) }

func (p plainTraffic) generateRead() *Transaction { return p.buildRead(p.drawPopularCards(0)) }

func (p plainTraffic) generateCommit() *Transaction { return p.buildCommit(p.drawPopularCards(0)) }

func (p plainTraffic) generateOrphan() *Transaction { return p.generateCommit() }
