package workload

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	// Bounds of one preload commit and of one read-back.
	batchKeyCount = 100
	batchBytes    = 1 << 20
)

// A key is the run's prefix, a namespace and an index.
const (
	cardNamespace         = "card/"
	accessListNamespace   = "acl/"
	hotListNamespace      = "members/"
	hotValueNamespace     = "hot/"
	boardListNamespace    = "contractor/"
	confidentialNamespace = "confidential/"
	cardListNamespace     = "list/"
)

// traffic is the part of a Generator that is particular to a workload.
type traffic interface {
	// generatePreload yields this process's part of the initial data.
	generatePreload(yield func(Write) bool)
	// listKeys yields this process's part of all keys that were or may have been written so far.
	listKeys(yield func(string) bool)
	generateRead() *Transaction
	generateCommit() *Transaction
	// generateOrphan returns a transaction of kind Commit with no Next, whose loss is harmless to
	// later traffic.
	generateOrphan() *Transaction
}

// Generator produces one process's part of a workload. It is not safe for concurrent use.
type Generator struct {
	config            Config
	definition        definition
	traffic           traffic
	source            *rand.PCG
	random            *rand.Rand
	popularity        *zipf // Nil for uniform keys.
	abandonedFraction float64
	lastValueID       uint64
	// owedReadCount keeps the read fraction exact when one draw yields a chain of commits.
	owedReadCount float64
	indexBuffer   []int
	nameBuffer    []byte
}

// NewGenerator validates config and returns its generator.
func NewGenerator(config Config) (*Generator, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	g := &Generator{
		config:      config,
		definition:  definitions[config.Name],
		source:      rand.NewPCG(config.Seed, uint64(config.Stream)<<32+uint64(config.ProcessIndex)+1),
		lastValueID: uint64(config.ProcessIndex)<<52 | uint64(config.Stream)<<40,
	}
	g.random = rand.New(g.source)
	if !g.definition.isPeer {
		g.abandonedFraction = defaultAbandonedFraction
	}
	if g.definition.zipfExponent > 0 {
		maxProbability := 1.0
		if g.definition.maxKeyShare > 0 {
			maxProbability = min(1, g.definition.maxKeyShare/g.getMeanPopularCardCount())
		}
		g.popularity = newZipf(config.KeyCount, g.definition.zipfExponent, maxProbability, config.Seed)
	}
	g.traffic = g.definition.newTraffic(g)
	return g, nil
}

// SetAbandonedFraction sets the fraction of all transactions that are abandoned commits. It cannot
// exceed the workload's fraction of commits.
func (g *Generator) SetAbandonedFraction(fraction float64) {
	g.abandonedFraction = fraction
}

// GeneratePreload yields the commits that create this process's part of the initial data. They may
// run concurrently, and must all commit before any transaction from GenerateTransaction starts.
func (g *Generator) GeneratePreload() iter.Seq[*Transaction] {
	return func(yield func(*Transaction) bool) {
		var writes []Write
		byteCount := 0
		for write := range g.traffic.generatePreload {
			writes = append(writes, write)
			byteCount += write.EstimateBytes()
			if len(writes) < batchKeyCount && byteCount < batchBytes {
				continue
			}
			if !yield(&Transaction{Kind: Commit, Writes: writes}) {
				return
			}
			writes, byteCount = nil, 0
		}
		if len(writes) > 0 {
			yield(&Transaction{Kind: Commit, Writes: writes})
		}
	}
}

// GenerateReadBack yields whole-item reads of this process's part of all keys written so far.
func (g *Generator) GenerateReadBack() iter.Seq[*Transaction] {
	keyLimit := min(batchKeyCount, batchBytes/max(1, g.config.ValueBytes))
	return func(yield func(*Transaction) bool) {
		var reads []Selector
		for key := range g.traffic.listKeys {
			if len(reads) == keyLimit {
				if !yield(&Transaction{Kind: Read, Reads: reads}) {
					return
				}
				reads = nil
			}
			reads = append(reads, Selector{Key: key})
		}
		yield(&Transaction{Kind: Read, Reads: reads})
	}
}

// GenerateTransaction returns the next transaction, or the first of a chain of them.
func (g *Generator) GenerateTransaction() *Transaction {
	if g.owedReadCount >= 1 {
		g.owedReadCount--
		return g.traffic.generateRead()
	}
	readFraction := g.definition.readFraction
	switch draw := g.random.Float64(); {
	case draw < readFraction:
		return g.traffic.generateRead()
	case draw < readFraction+g.abandonedFraction:
		return g.GenerateOrphan()
	default:
		commit := g.traffic.generateCommit()
		g.owedReadCount += float64(commit.CountSteps()-1) * readFraction / (1 - readFraction)
		return commit
	}
}

// GenerateOrphan returns a commit with IsAbandoned.
func (g *Generator) GenerateOrphan() *Transaction {
	orphan := g.traffic.generateOrphan()
	orphan.IsAbandoned = true
	return orphan
}

func (g *Generator) drawBoolean(probability float64) bool {
	return g.random.Float64() < probability
}

func (g *Generator) drawKeyCount() int {
	if g.config.KeysPerTransaction > 0 {
		return g.config.KeysPerTransaction
	}
	return drawKeyCount(g.random)
}

// drawCards returns count distinct card indexes, uniform if popularity is nil. The result is valid
// until the next call.
func (g *Generator) drawCards(count int, popularity *zipf) []int {
	g.indexBuffer = g.indexBuffer[:0]
	for len(g.indexBuffer) < count {
		var card int
		if popularity == nil {
			card = g.random.IntN(g.config.KeyCount)
		} else {
			card = popularity.drawIndex(g.random)
		}
		if !slices.Contains(g.indexBuffer, card) {
			g.indexBuffer = append(g.indexBuffer, card)
		}
	}
	return g.indexBuffer
}

func (g *Generator) formatName(prefix, namespace string, index int) string {
	g.nameBuffer = append(append(g.nameBuffer[:0], prefix...), namespace...)
	g.nameBuffer = strconv.AppendInt(g.nameBuffer, int64(index), 10)
	return string(g.nameBuffer)
}

func (g *Generator) formatKey(namespace string, index int) string {
	return g.formatName(g.config.KeyPrefix, namespace, index)
}

func (g *Generator) formatCardKey(card int) string {
	return g.formatKey(cardNamespace, card)
}

func (g *Generator) formatMember(member int) string {
	return g.formatName("", "user", member)
}

// generateValue returns a unique identifier followed by random bytes.
func (g *Generator) generateValue(byteCount int) []byte {
	value := make([]byte, (byteCount+7)&^7)
	g.lastValueID++
	binary.BigEndian.PutUint64(value, g.lastValueID)
	for offset := MinValueBytes; offset < len(value); offset += 8 {
		binary.LittleEndian.PutUint64(value[offset:], g.source.Uint64())
	}
	return value[:byteCount]
}

func (g *Generator) generateCardValue() []byte {
	if g.config.ValueBytes > 0 {
		return g.generateValue(g.config.ValueBytes)
	}
	return g.generateValue(drawValueBytes(g.random))
}

func (g *Generator) generateFieldValue() []byte {
	return g.generateValue(MinValueBytes)
}

func (g *Generator) generateCardWrite(card int) Write {
	return Write{Operation: Put, Key: g.formatCardKey(card), Value: g.generateCardValue()}
}

// buildCommit returns a commit of writes followed by a Put of each card.
func (g *Generator) buildCommit(cards []int, writes ...Write) *Transaction {
	allWrites := append(make([]Write, 0, len(writes)+len(cards)), writes...)
	for _, card := range cards {
		allWrites = append(allWrites, g.generateCardWrite(card))
	}
	return &Transaction{Kind: Commit, Writes: allWrites}
}

// buildRead returns a read of selectors followed by each card.
func (g *Generator) buildRead(cards []int, selectors ...Selector) *Transaction {
	allSelectors := append(make([]Selector, 0, len(selectors)+len(cards)), selectors...)
	for _, card := range cards {
		allSelectors = append(allSelectors, Selector{Key: g.formatCardKey(card)})
	}
	return &Transaction{Kind: Read, Reads: allSelectors}
}

// drawPopularCards returns the cards that complete a transaction which already has usedKeyCount keys.
func (g *Generator) drawPopularCards(usedKeyCount int) []int {
	return g.drawCards(g.drawKeyCount()-usedKeyCount, g.popularity)
}

// yieldShare yields build(index) for this process's share of [0, count), and reports whether the
// consumer accepts more.
func yieldShare[T any](g *Generator, count int, build func(index int) T, yield func(T) bool) bool {
	for index := g.config.ProcessIndex; index < count; index += g.config.ProcessCount {
		if !yield(build(index)) {
			return false
		}
	}
	return true
}

func (g *Generator) preloadCards(yield func(Write) bool) bool {
	return yieldShare(g, g.config.KeyCount, g.generateCardWrite, yield)
}

// listNamespace yields this process's share of the first count keys of namespace.
func (g *Generator) listNamespace(namespace string, count int, yield func(string) bool) bool {
	return yieldShare(g, count, func(index int) string { return g.formatKey(namespace, index) }, yield)
}

func (g *Generator) listCards(yield func(string) bool) bool {
	return g.listNamespace(cardNamespace, g.config.KeyCount, yield)
}

// generateListWrite returns a Put of a list with the members [0, memberCount).
func (g *Generator) generateListWrite(key string, memberCount int) Write {
	fields := make(map[string][]byte, memberCount)
	for member := range memberCount {
		fields[g.formatMember(member)] = g.generateFieldValue()
	}
	return Write{Operation: Put, Key: key, Fields: fields}
}
