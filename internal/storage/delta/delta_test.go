package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newRandomBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func encodeAndVerify(t *testing.T, encoder *Encoder, base, target []byte, minOffset int) []byte {
	encoded := encoder.AppendDelta(nil, base, target, minOffset)
	require.True(t, bytes.HasSuffix(target, FindSuffix(encoded)))
	actual, err := AppendTarget([]byte("prefix"), base[minOffset:], minOffset, encoded, len(target))
	require.NoError(t, err)
	require.True(t, bytes.Equal(slices.Concat([]byte("prefix"), target), actual))
	return encoded
}

func TestDeltaOmitsMovedRangesAtAnyAlignment(t *testing.T) {
	var encoder Encoder
	for _, length := range []int{64, 600, 1 << 20} {
		for shift := range 24 {
			first, second, added := newRandomBytes(1, length+shift), newRandomBytes(2, length), newRandomBytes(3, shift/2)
			encoded := encodeAndVerify(t, &encoder, slices.Concat(first, second), slices.Concat(added, second, added, first), 0)
			require.LessOrEqual(t, len(encoded), 2*len(added)+16, "length %d, shift %d", length, shift)
		}
	}
}

func FuzzDelta(f *testing.F) {
	f.Add([]byte{}, []byte{}, 0)
	f.Add([]byte("0123456789abcdef0123456789"), []byte("xx89abcdef0123456789yy"), 22)
	f.Add([]byte("base"), []byte{0, 4, 1}, 4)
	f.Add([]byte("base"), []byte{1, 'x', 4, 0}, 5)
	f.Add([]byte("base"), []byte{9, 'x'}, 9)
	f.Fuzz(func(t *testing.T, base, other []byte, targetBytes int) {
		minOffset := int(uint(targetBytes) % uint(len(base)+1))
		encodeAndVerify(t, &Encoder{}, base, other, 0)
		encodeAndVerify(t, &Encoder{}, base, other, minOffset)
		FindSuffix(other)
		if target, err := AppendTarget(nil, base, minOffset, other, targetBytes%(1<<20)); err == nil {
			require.Len(t, target, targetBytes%(1<<20))
		}
	})
}

func BenchmarkAppendDelta(b *testing.B) {
	var encoder Encoder
	var buffer []byte
	base := newRandomBytes(1, 600)
	target := slices.Concat(base, newRandomBytes(2, 600))
	for b.Loop() {
		buffer = encoder.AppendDelta(buffer[:0], base, target, 0)
		buffer = encoder.AppendDelta(buffer[:0], target, target[600:], 600)
	}
}
