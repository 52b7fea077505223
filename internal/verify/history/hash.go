package history

import "github.com/cespare/xxhash/v2"

// Hash stands for a value or a field. 0 stands for an absent one.
type Hash uint64

// HashValue returns the Hash of value, which is never 0.
func HashValue(value []byte) Hash { return Hash(max(xxhash.Sum64(value), 1)) }

// Digest is the sum of one term per field and counter of an item. It does not depend on their
// order, and the checker updates it in constant time per write. An item with none has Digest 0.
type Digest uint64

// AddField includes one field in d.
func (d *Digest) AddField(name string, value Hash) {
	*d += Digest(mixBits(xxhash.Sum64String(name) + mixBits(uint64(value))))
}

// AddCounter includes one counter in d.
func (d *Digest) AddCounter(name string, value int64) {
	*d += Digest(mixBits(^xxhash.Sum64String(name) + mixBits(uint64(value))))
}

func (e *Entry) computeDigest() (digest Digest) {
	if e.Field != 0 {
		digest.AddField(e.Name, e.Field)
	}
	if e.HasCounter {
		digest.AddCounter(e.Name, e.Counter)
	}
	return digest
}

// mixBits is a bijection in which every output bit depends on every input bit (SplitMix64).
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
