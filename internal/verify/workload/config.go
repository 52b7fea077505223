package workload

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	// DefaultMemberCount is the size of the hot list.
	DefaultMemberCount = 1500
	// MinValueBytes is the size of the identifier at the start of every value.
	MinValueBytes = 8

	maxValueBytes         = 1 << 20
	maxKeysPerTransaction = 1000
	maxTransactionBytes   = 15 << 20 // Leaves room for keys in a request of 16 MiB.
	maxMemberCount        = 100_000
	maxProcessCount       = 1 << 12
	maxStream             = 1<<12 - 1
	minKeysPerProcess     = 100

	boardsContractorFraction = 0.01
	boardsKeyShare           = 1.0 / 60
	// With lowSkewKeyShare, the hot keys of 400 nodes are as busy as those of "boards" on 50, at equal rates per node.
	lowSkewKeyShare = boardsKeyShare / 8

	defaultAbandonedFraction = 1.0 / 1000
	peerKeyCount             = 500_000
	fixedValueBytes          = 256
)

// Config selects a workload and its size.
type Config struct {
	// Name is one of ListNames.
	Name string
	// Seed determines the data and the traffic.
	Seed uint64
	// KeyPrefix starts every key.
	KeyPrefix string
	// KeyCount is the number of cards. See GetDefaultKeyCount.
	KeyCount int
	// MemberCount is the size of the hot list. Zero selects DefaultMemberCount.
	MemberCount int
	// KeysPerTransaction, if positive, replaces the workload's distribution of transaction sizes.
	KeysPerTransaction int
	// ValueBytes, if positive, replaces the workload's distribution of value sizes.
	ValueBytes int
	// HotKeyFactor, if above 1, multiplies the share of the hot list and of the HotCardCount most popular
	// cards in the workloads that bound it. Those keys then have their rates of a load that many times as high.
	HotKeyFactor float64
	HotCardCount int
	// ProcessCount generators that differ only in ProcessIndex share one key space. They preload
	// disjoint parts of it, and never write equal values. A ProcessCount of zero means one.
	ProcessIndex, ProcessCount int
	// Stream distinguishes the generators that one process uses in turn. They never write equal values either.
	Stream int
}

// definition holds the parameters that distinguish the workloads.
type definition struct {
	readFraction float64
	zipfExponent float64 // Zero selects uniform keys.
	// maxKeyShare, if positive, is the largest fraction of transactions that one key is in, and that of the hot list.
	maxKeyShare float64
	// contractorFraction is the share of the contractor case among reads, among plain writes and among conditional commits.
	contractorFraction float64
	isPeer             bool // Values of fixedValueBytes, peerKeyCount keys, and no abandoned commits.
	newTraffic         func(*Generator) traffic
}

var definitions = map[string]definition{
	"boards":          {readFraction: 0.5, zipfExponent: 0.8, maxKeyShare: boardsKeyShare, contractorFraction: boardsContractorFraction, newTraffic: newBoardsTraffic},
	"boards-low-skew": {readFraction: 0.5, zipfExponent: 0.8, maxKeyShare: lowSkewKeyShare, contractorFraction: boardsContractorFraction, newTraffic: newBoardsTraffic},
	"commits":         {zipfExponent: 0.8, maxKeyShare: boardsKeyShare, contractorFraction: boardsContractorFraction, newTraffic: newBoardsTraffic},
	"contractor":      {readFraction: 0.5, contractorFraction: 0.9, newTraffic: newBoardsTraffic},
	"reads":           {readFraction: 0.95, zipfExponent: 0.99, newTraffic: newPlainTraffic},
	"hot-list":        {readFraction: 0.5, newTraffic: newHotListTraffic},
	"hot-put":         {newTraffic: newHotPutTraffic},
	"hot-update":      {newTraffic: newHotUpdateTraffic},
	"churn":           {readFraction: 0.25, newTraffic: newChurnTraffic},
	"peer-mix":        {readFraction: 0.7, zipfExponent: 0.99, isPeer: true, newTraffic: newPlainTraffic},
	"peer-write":      {zipfExponent: 0.99, isPeer: true, newTraffic: newPlainTraffic},
	"peer-uniform":    {readFraction: 0.7, isPeer: true, newTraffic: newPlainTraffic},
}

// ListNames returns the names of all workloads in ascending order.
func ListNames() []string {
	return slices.Sorted(maps.Keys(definitions))
}

// GetDefaultKeyCount returns the number of cards of the named workload on a cluster of the given size.
func GetDefaultKeyCount(name string, storageNodeCount int) int {
	switch {
	case definitions[name].isPeer:
		return peerKeyCount
	case storageNodeCount > 100:
		return 50_000 * storageNodeCount
	default:
		return 200_000 * storageNodeCount
	}
}

func (c *Config) applyDefaults() {
	if c.MemberCount == 0 {
		c.MemberCount = DefaultMemberCount
	}
	if c.ProcessCount == 0 {
		c.ProcessCount = 1
	}
	if c.HotKeyFactor == 0 {
		c.HotKeyFactor = 1
	}
	if c.ValueBytes == 0 && definitions[c.Name].isPeer {
		c.ValueBytes = fixedValueBytes
	}
}

func (c *Config) validate() error {
	if _, isKnown := definitions[c.Name]; !isKnown {
		return fmt.Errorf("workload %q is not one of %s", c.Name, strings.Join(ListNames(), ", "))
	}
	if c.ValueBytes != 0 && (c.ValueBytes < MinValueBytes || c.ValueBytes > maxValueBytes) {
		return fmt.Errorf("value size %d is outside %d to %d bytes", c.ValueBytes, MinValueBytes, maxValueBytes)
	}
	largestKeyCount := largestDrawnKeyCount
	if c.KeysPerTransaction != 0 {
		largestKeyCount = c.KeysPerTransaction
	}
	for _, parameter := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"process count", c.ProcessCount, 1, maxProcessCount},
		{"process index", c.ProcessIndex, 0, c.ProcessCount - 1},
		{"stream", c.Stream, 0, maxStream},
		{"keys per transaction", largestKeyCount, 1, maxKeysPerTransaction},
		{"member count", c.MemberCount, c.ProcessCount, maxMemberCount},
		// Drawing distinct keys by rejection needs many more keys than one transaction has.
		{"key count", c.KeyCount, max(minKeysPerProcess*c.ProcessCount, 4*largestKeyCount), 1 << 31},
		{"hot card count", c.HotCardCount, 0, minKeysPerProcess},
		{"value size times keys per transaction", c.ValueBytes * largestKeyCount, 0, maxTransactionBytes},
	} {
		if parameter.value < parameter.minimum || parameter.value > parameter.maximum {
			return fmt.Errorf("%s %d is outside %d to %d", parameter.name, parameter.value, parameter.minimum, parameter.maximum)
		}
	}
	if !(c.HotKeyFactor >= 1) || !c.getHotKeyProbabilities(definitions[c.Name]).areValid() {
		return fmt.Errorf("hot key factor %g is below 1, or too high for one hot key per commit with %d hot cards", c.HotKeyFactor, c.HotCardCount)
	}
	return nil
}
