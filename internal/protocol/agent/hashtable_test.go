package agent

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashTableMatchesMap(t *testing.T) {
	const keyCount = 600
	hashFunctions := map[string]func(int) uint64{
		"uniform":                    func(key int) uint64 { return hashPair(uint64(key), 0) },
		"colliding at the last slot": func(key int) uint64 { return -uint64(key % 5) },
	}
	for name, getHash := range hashFunctions {
		t.Run(name, func(t *testing.T) {
			var table hashTable[int]
			expected, random := map[int]*int{}, rand.New(rand.NewPCG(1, 1))
			for _, addPercent := range []int{90, 50, 0} {
				for range 20 * keyCount {
					key := random.IntN(keyCount)
					found := table.findValue(getHash(key), func(value *int) bool { return *value == key })
					require.True(t, found == expected[key], "key %d", key)
					if random.IntN(100) >= addPercent {
						table.removeValue(getHash(key), &key) // The table does not have this value.
						if found != nil {
							table.removeValue(getHash(key), found)
						}
						delete(expected, key)
					} else if found == nil {
						expected[key] = &key
						table.addValue(getHash(key), &key)
					}
					require.Len(t, expected, table.length)
				}
				require.Len(t, slices.Collect(table.iterateValues()), len(expected))
			}
			require.Len(t, table.slots, minShrunkHashSlots)
		})
	}
}
