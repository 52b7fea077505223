package bench

import (
	"iter"
	"math/rand/v2"
)

// sampleSequence yields each element of sequence with probability fraction.
func sampleSequence[T any](sequence iter.Seq[T], fraction float64, seed uint64) iter.Seq[T] {
	return func(yield func(T) bool) {
		random := rand.New(rand.NewPCG(seed, 0))
		for element := range sequence {
			if random.Float64() < fraction && !yield(element) {
				return
			}
		}
	}
}
