package workload

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
)

const (
	meanDrawnKeyCount    = 0.6*3 + 0.3*7.5 + 0.1*15.5
	largestDrawnKeyCount = 20
	// zipfHeadLength ranks have exact probabilities. Beyond it, the integral of x^-exponent over
	// [rank-0.5, rank+0.5] differs from rank^-exponent by less than one part in 10^8.
	zipfHeadLength = 4096
)

// drawKeyCount returns 2-4 (60%), 5-10 (30%) or 11-20 (10%).
func drawKeyCount(random *rand.Rand) int {
	switch decile := random.IntN(10); {
	case decile < 6:
		return 2 + random.IntN(3)
	case decile < 9:
		return 5 + random.IntN(6)
	default:
		return 11 + random.IntN(10)
	}
}

// drawValueBytes returns 100-500 (70%) or 500-2,000 (30%).
func drawValueBytes(random *rand.Rand) int {
	if random.IntN(10) < 7 {
		return 100 + random.IntN(401)
	}
	return 500 + random.IntN(1501)
}

// zipf draws indexes in [0, count) from a scrambled Zipf distribution, in constant memory.
// rand.Zipf does not support exponents below 1.
type zipf struct {
	count       int
	exponent    float64
	cumulative  []float64 // Cumulative weights of the first ranks.
	totalWeight float64
	tailStart   float64 // integrateWeights(len(cumulative) + 0.5).
	// Rank r maps to index (r*multiplier + offset) mod count, which is a permutation.
	multiplier, offset uint64
}

// newZipf returns a distribution with 0 < exponent < 1 in which no index is more probable than
// maxProbability. If count is too small for that bound, the distribution is uniform.
func newZipf(count int, exponent, maxProbability float64, seed uint64) *zipf {
	z := &zipf{count: count, exponent: exponent}
	weights := make([]float64, min(count, zipfHeadLength))
	z.tailStart = z.integrateWeights(float64(len(weights)) + 0.5)
	tailWeight := z.integrateWeights(float64(count)+0.5) - z.tailStart
	unclippedWeight := tailWeight
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -exponent)
		unclippedWeight += weights[index]
	}
	// With n ranks clipped, the limit satisfies limit = maxProbability * (n*limit + unclippedWeight).
	limit := weights[len(weights)-1]
	for clippedCount, weight := range weights {
		candidate := maxProbability * unclippedWeight / (1 - maxProbability*float64(clippedCount))
		if weight <= candidate {
			limit = candidate
			break
		}
		unclippedWeight -= weight
	}
	for _, weight := range weights {
		z.totalWeight += min(weight, limit)
		z.cumulative = append(z.cumulative, z.totalWeight)
	}
	z.totalWeight += tailWeight

	random := rand.New(rand.NewPCG(seed, 0))
	z.offset = random.Uint64N(uint64(count))
	for !areCoprime(z.multiplier, uint64(count)) {
		z.multiplier = random.Uint64N(uint64(count))
	}
	return z
}

func areCoprime(a, b uint64) bool {
	return new(big.Int).GCD(nil, nil, big.NewInt(int64(a)), big.NewInt(int64(b))).Int64() == 1
}

// integrateWeights returns the antiderivative of x^-exponent.
func (z *zipf) integrateWeights(x float64) float64 {
	return math.Pow(x, 1-z.exponent) / (1 - z.exponent)
}

func (z *zipf) drawRank(random *rand.Rand) int {
	weight := random.Float64() * z.totalWeight
	headWeight := z.cumulative[len(z.cumulative)-1]
	if weight <= headWeight {
		rank, _ := slices.BinarySearch(z.cumulative, weight)
		return rank
	}
	x := math.Exp(math.Log((z.tailStart+weight-headWeight)*(1-z.exponent)) / (1 - z.exponent))
	return min(int(x-0.5), z.count-1)
}

func (z *zipf) drawIndex(random *rand.Rand) int {
	return z.getIndex(z.drawRank(random))
}

func (z *zipf) getIndex(rank int) int {
	return int((uint64(rank)*z.multiplier + z.offset) % uint64(z.count))
}
