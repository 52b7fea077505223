package workload

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testPrefix = "run/"

func newTestGenerator(t testing.TB, config Config) *Generator {
	t.Helper()
	config.KeyPrefix = testPrefix
	generator, err := NewGenerator(config)
	require.NoError(t, err)
	return generator
}

// visitTransactions calls visit for at least count transactions, including every step of a chain.
func visitTransactions(generator *Generator, count int, visit func(*Transaction)) int {
	visitedCount := 0
	for visitedCount < count {
		for step := generator.GenerateTransaction(); step != nil; step = step.Next {
			visit(step)
			visitedCount++
		}
	}
	return visitedCount
}

func listKeys(transaction *Transaction) []string {
	var keys []string
	for _, read := range transaction.Reads {
		keys = append(keys, read.Key)
	}
	for _, condition := range transaction.Conditions {
		keys = append(keys, condition.Key)
	}
	for _, write := range transaction.Writes {
		keys = append(keys, write.Key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// assertFraction allows five standard deviations of the binomial distribution.
func assertFraction(t *testing.T, expected float64, count, total int, name string) {
	t.Helper()
	assert.InDelta(t, expected, float64(count)/float64(total), 5*math.Sqrt(expected*(1-expected)/float64(total)), name)
}

type modelStore map[string]*Item

func (s modelStore) applyTransaction(transaction *Transaction) {
	for _, write := range transaction.Writes {
		switch write.Operation {
		case Put:
			s[write.Key] = &Item{Exists: true, Value: write.Value, Fields: maps.Collect(maps.All(write.Fields))}
		case Delete:
			delete(s, write.Key)
		case SetField:
			if s[write.Key] == nil {
				s[write.Key] = &Item{Exists: true, Fields: map[string][]byte{}}
			}
			s[write.Key].Fields[write.Field] = write.Value
		case DeleteField:
			if item := s[write.Key]; item != nil {
				delete(item.Fields, write.Field)
			}
		}
	}
}

func preloadModel(generators ...*Generator) modelStore {
	store := modelStore{}
	for _, generator := range generators {
		for commit := range generator.GeneratePreload() {
			store.applyTransaction(commit)
		}
	}
	return store
}

func TestReadAndAbandonedFractions(t *testing.T) {
	expectedReadFractions := map[string]float64{
		"boards": 0.5, "commits": 0, "reads": 0.95, "hot-list": 0.5, "hot-put": 0, "hot-update": 0,
		"contractor": 0.5, "boards-low-skew": 0.5, "churn": 0.25, "peer-mix": 0.7, "peer-write": 0, "peer-uniform": 0.7,
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(expectedReadFractions)), ListNames())
	for name, expectedReadFraction := range expectedReadFractions {
		readCount, abandonedCount := 0, 0
		generator := newTestGenerator(t, Config{Name: name, KeyCount: 10_000, ValueBytes: 8})
		total := visitTransactions(generator, 60_000, func(transaction *Transaction) {
			if transaction.Kind == Read {
				readCount++
			}
			if transaction.IsAbandoned {
				abandonedCount++
				require.Equal(t, Commit, transaction.Kind)
				require.Nil(t, transaction.Next)
			}
		})
		expectedAbandonedFraction := 0.001
		if strings.HasPrefix(name, "peer-") {
			expectedAbandonedFraction = 0
		}
		assertFraction(t, expectedReadFraction, readCount, total, name+" reads")
		assertFraction(t, expectedAbandonedFraction, abandonedCount, total, name+" abandoned")
	}
}

func TestBoardsRatios(t *testing.T) {
	for _, name := range []string{"boards", "commits"} {
		var commitCount, conditionalCount, updateCount, caseCount int
		var sizeCounts [largestDrawnKeyCount + 1]int
		keyCounts := map[string]int{}
		generator := newTestGenerator(t, Config{Name: name, KeyCount: 1_200_000, ValueBytes: 8})
		total := visitTransactions(generator, 200_000, func(transaction *Transaction) {
			keys := listKeys(transaction)
			sizeCounts[len(keys)]++
			for _, key := range keys {
				keyCounts[key]++
			}
			if transaction.Kind != Read {
				commitCount++
			}
			switch {
			case transaction.Kind == Update:
				updateCount++
			case len(transaction.Conditions) > 0:
				conditionalCount++
			case transaction.CountSteps() == contractorStepCount:
				caseCount++
			}
		})
		assertFraction(t, 0.2, conditionalCount, commitCount, "conditional commits")
		assertFraction(t, 0.1, updateCount, commitCount, "read-modify-write commits")
		assertFraction(t, 0.007/3, caseCount, commitCount, "contractor cases")
		assertFraction(t, 1.0/60, keyCounts[testPrefix+"members/0"], total, "changes of the hot list")
		delete(keyCounts, testPrefix+"members/0")
		assertFraction(t, 1.0/60, slices.Max(slices.Collect(maps.Values(keyCounts))), total, "most popular card")

		sumSizes := func(first, last int) (sum int) {
			for _, count := range sizeCounts[first : last+1] {
				sum += count
			}
			return sum
		}
		assert.Zero(t, sumSizes(0, 1))
		assertFraction(t, 0.6, sumSizes(2, 4), total, "2-4 keys")
		assertFraction(t, 0.3, sumSizes(5, 10), total, "5-10 keys")
		assertFraction(t, 0.1, sumSizes(11, 20), total, "11-20 keys")
	}
}

func TestLowSkewBoundsTheShareOfEveryKey(t *testing.T) {
	keyCounts := map[string]int{}
	generator := newTestGenerator(t, Config{Name: "boards-low-skew", KeyCount: 100_000, ValueBytes: 8})
	total := visitTransactions(generator, 400_000, func(transaction *Transaction) {
		for _, key := range listKeys(transaction) {
			keyCounts[key]++
		}
	})
	assertFraction(t, 1.0/480, keyCounts[testPrefix+"members/0"], total, "changes of the hot list")
	for _, key := range slices.Collect(maps.Keys(keyCounts)) {
		if !strings.HasPrefix(key, testPrefix+cardNamespace) {
			delete(keyCounts, key)
		}
	}
	assert.InEpsilon(t, float64(total)/480, slices.Max(slices.Collect(maps.Values(keyCounts))), 0.2, "most popular card")
}

func TestZipfFollowsThePowerLaw(t *testing.T) {
	const count, drawCount = 100_000, 500_000
	for _, exponent := range []float64{0.8, 0.99} {
		distribution := newZipf(count, exponent, 1, 1)
		random := rand.New(rand.NewPCG(1, 2))
		rankCounts := make([]int, count)
		for range drawCount {
			rankCounts[distribution.drawRank(random)]++
		}
		sumRanks := func(first, end int) (weight float64, drawnCount int) {
			for rank := first; rank < end; rank++ {
				weight += math.Pow(float64(rank+1), -exponent)
				drawnCount += rankCounts[rank]
			}
			return weight, drawnCount
		}
		totalWeight, _ := sumRanks(0, count)
		for _, ranks := range [][2]int{{0, 1}, {1, 2}, {10, 100}, {4000, 4200}, {10_000, 20_000}, {90_000, count}} {
			weight, drawnCount := sumRanks(ranks[0], ranks[1])
			assertFraction(t, weight/totalWeight, drawnCount, drawCount, "rank interval")
		}
	}
}

func TestClippedZipfOnFewKeysIsUniform(t *testing.T) {
	distribution := newZipf(100, 0.8, 1.0/336, 7)
	random := rand.New(rand.NewPCG(1, 2))
	counts := make([]int, 100)
	for range 100_000 {
		counts[distribution.drawIndex(random)]++
	}
	for _, count := range counts {
		assertFraction(t, 0.01, count, 100_000, "index")
	}
}

func TestValueSizesAndCompressibility(t *testing.T) {
	var plain, compressed bytes.Buffer
	smallCount := 0
	store := preloadModel(newTestGenerator(t, Config{Name: "reads", KeyCount: 10_000}))
	for _, item := range store {
		require.True(t, len(item.Value) >= 100 && len(item.Value) <= 2000, "value size %d", len(item.Value))
		if len(item.Value) <= 500 {
			smallCount++
		}
		plain.Write(item.Value)
	}
	require.Len(t, store, 10_000)
	assertFraction(t, 0.7, smallCount, len(store), "values of 100-500 bytes")
	compressor, err := flate.NewWriter(&compressed, flate.DefaultCompression)
	require.NoError(t, err)
	_, err = compressor.Write(plain.Bytes()[:1<<20])
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	assert.Greater(t, float64(compressed.Len())/(1<<20), 0.98)

	for _, item := range preloadModel(newTestGenerator(t, Config{Name: "peer-mix", KeyCount: 100})) {
		require.Len(t, item.Value, 256)
	}
}

func TestValuesAreUniqueAcrossProcessesAndKeysHaveThePrefix(t *testing.T) {
	for _, name := range ListNames() {
		valueIDs := map[uint64]bool{}
		visit := func(transaction *Transaction) {
			for _, key := range listKeys(transaction) {
				require.True(t, strings.HasPrefix(key, testPrefix), key)
			}
			for _, write := range transaction.Writes {
				for _, value := range append(slices.Collect(maps.Values(write.Fields)), write.Value) {
					if value != nil {
						require.False(t, valueIDs[binary.BigEndian.Uint64(value)], "%s repeats a value", name)
						valueIDs[binary.BigEndian.Uint64(value)] = true
					}
				}
			}
		}
		for processIndex := range 2 {
			generator := newTestGenerator(t, Config{Name: name, KeyCount: 500, ProcessIndex: processIndex, ProcessCount: 2})
			for commit := range generator.GeneratePreload() {
				visit(commit)
			}
			visitTransactions(generator, 1000, visit)
		}
	}
}

func TestReadBackCoversEveryWrittenKey(t *testing.T) {
	for _, name := range ListNames() {
		unreadKeys, generators := map[string]bool{}, []*Generator{}
		for processIndex := range 2 {
			generator := newTestGenerator(t, Config{Name: name, KeyCount: 555, ValueBytes: 8, ProcessIndex: processIndex, ProcessCount: 2})
			generators = append(generators, generator)
			visitTransactions(generator, 5000, func(transaction *Transaction) {
				for _, write := range transaction.Writes {
					unreadKeys[write.Key] = true
				}
			})
		}
		for key := range preloadModel(generators...) {
			unreadKeys[key] = true
		}
		for _, generator := range generators {
			for read := range generator.GenerateReadBack() {
				for _, selector := range read.Reads {
					delete(unreadKeys, selector.Key)
				}
			}
		}
		assert.Empty(t, unreadKeys, name)
	}
}

func TestSeedDeterminesTraffic(t *testing.T) {
	generate := func(name string, seed uint64) (transactions []*Transaction) {
		visitTransactions(newTestGenerator(t, Config{Name: name, KeyCount: 1000, Seed: seed}), 100, func(transaction *Transaction) {
			transactions = append(transactions, transaction)
		})
		return transactions
	}
	for _, name := range ListNames() {
		expected := generate(name, 1)
		assert.Equal(t, expected, generate(name, 1), name)
		assert.NotEqual(t, expected, generate(name, 2), name)
	}
}

func TestHotListChangesAMemberInEveryCommit(t *testing.T) {
	const memberCount, processCount = 101, 3
	var generators []*Generator
	for processIndex := range processCount {
		generators = append(generators, newTestGenerator(t, Config{
			Name: "hot-list", KeyCount: 1000, ValueBytes: 8, MemberCount: memberCount, ProcessIndex: processIndex, ProcessCount: processCount,
		}))
	}
	store := preloadModel(generators...)
	require.Len(t, store, 1001)
	members := store[testPrefix+"members/0"].Fields
	readCount, wholeListCount := 0, 0
	for _, generator := range generators {
		visitTransactions(generator, 20_000, func(transaction *Transaction) {
			if transaction.Kind == Read {
				require.Len(t, transaction.Reads, 2)
				readCount++
				if transaction.Reads[0].Field == "" {
					wholeListCount++
				}
				return
			}
			previousCount := len(members)
			store.applyTransaction(transaction)
			require.Len(t, listKeys(transaction), 3)
			require.NotEqual(t, previousCount, len(members))
			require.InDelta(t, memberCount, len(members), processCount)
		})
	}
	assertFraction(t, 0.01, wholeListCount, readCount, "reads of the whole list")
}

func TestHotValueWorkloads(t *testing.T) {
	for name, expectedKind := range map[string]Kind{"hot-put": Commit, "hot-update": Update} {
		generator := newTestGenerator(t, Config{Name: name, KeyCount: 1000})
		generator.SetAbandonedFraction(0)
		visitTransactions(generator, 1000, func(transaction *Transaction) {
			require.Equal(t, expectedKind, transaction.Kind)
			require.Len(t, listKeys(transaction), 3)
			require.Equal(t, testPrefix+"hot/0", transaction.Writes[0].Key)
			require.Len(t, transaction.Writes[0].Value, 256)
		})
	}
}

func TestChurnKeepsLiveDataConstant(t *testing.T) {
	const keyCount = 1000
	generator := newTestGenerator(t, Config{Name: "churn", KeyCount: keyCount, ValueBytes: 8})
	store := preloadModel(generator)
	visitTransactions(generator, 30_000, func(transaction *Transaction) {
		if !transaction.IsAbandoned {
			store.applyTransaction(transaction)
		}
	})
	cardCount, entryCount := 0, 0
	for key, item := range store {
		if strings.HasPrefix(key, testPrefix+"card/") {
			cardCount++
		}
		entryCount += len(item.Fields)
	}
	assert.NotContains(t, store, testPrefix+"card/0")
	assert.InDelta(t, keyCount, cardCount, largestDrawnKeyCount)
	assert.Equal(t, cardCount, entryCount)
	assert.LessOrEqual(t, len(store)-cardCount, 2*(keyCount/cardsPerList+1))
}

func TestContractorAssertion(t *testing.T) {
	boards := newTestGenerator(t, Config{Name: "boards", KeyCount: 1000}).traffic.(boardsTraffic)
	read, grant, otherGrant := boards.generateContractorRead(), boards.generateContractorCase(), boards.generateContractorCase()
	getMembership := func(grant *Transaction, index int) Item {
		return Item{Exists: true, Fields: map[string][]byte{grant.Writes[index].Field: grant.Writes[index].Value}}
	}
	card := Item{Exists: true, Value: grant.Next.Next.Writes[0].Value}

	assert.NoError(t, CheckContractorRead(read, []Item{getMembership(grant, 0), getMembership(grant, 1), {}}))
	assert.NoError(t, CheckContractorRead(read, []Item{{}, {}, card}))
	assert.NoError(t, CheckContractorRead(read, []Item{getMembership(otherGrant, 0), getMembership(otherGrant, 1), card}))
	assert.ErrorContains(t, CheckContractorRead(read, []Item{getMembership(grant, 0), getMembership(grant, 1), card}), "P3")
	assert.ErrorContains(t, CheckContractorRead(read, []Item{{}, getMembership(grant, 1), {}}), "P2")
}

func TestOverridesFixKeyCountAndValueSize(t *testing.T) {
	generator := newTestGenerator(t, Config{Name: "peer-write", KeyCount: 4000, KeysPerTransaction: 1000, ValueBytes: 10})
	commit := generator.GenerateTransaction()
	assert.Len(t, listKeys(commit), 1000)
	assert.Len(t, commit.Writes[0].Value, 10)
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, config := range map[string]Config{
		`workload "board" is not one of boards`: {Name: "board", KeyCount: 1000},
		"key count 5 is outside":                {Name: "boards", KeyCount: 5},
		"value size 7 is outside":               {Name: "boards", KeyCount: 1000, ValueBytes: 7},
		"member count -1 is outside":            {Name: "boards", KeyCount: 1000, MemberCount: -1},
		"keys per transaction 1001 is outside":  {Name: "boards", KeyCount: 10_000, KeysPerTransaction: 1001},
		"process index 1 is outside":            {Name: "boards", KeyCount: 1000, ProcessIndex: 1},
		"value size times keys per transaction": {Name: "boards", KeyCount: 1000, ValueBytes: 1 << 20},
	} {
		_, err := NewGenerator(config)
		assert.ErrorContains(t, err, expected)
	}
}

func BenchmarkGenerateBoards(b *testing.B) {
	generator := newTestGenerator(b, Config{Name: "boards", KeyCount: 1_200_000})
	b.ReportAllocs()
	for b.Loop() {
		generator.GenerateTransaction()
	}
}
