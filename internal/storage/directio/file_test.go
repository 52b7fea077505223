package directio

import (
	"bytes"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWrappedFileAppendsAndReadsAnyLength(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, sizeBytes := range []int{1, alignmentBytes, transferBytes, 2*transferBytes + alignmentBytes + 1} {
		content, path := make([]byte, sizeBytes), filepath.Join(t.TempDir(), "file")
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		file = WrapFile(file)
		for rest := content; len(rest) > 0; {
			count, err := file.Write(rest[:1+random.IntN(len(rest))])
			require.NoError(t, err)
			rest = rest[count:]
		}
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())

		file, err = vfs.Default.Open(path)
		require.NoError(t, err)
		file = WrapFile(file)
		for range 50 {
			offset, actual := random.IntN(sizeBytes), make([]byte, 1+random.IntN(sizeBytes+1))
			count, err := file.ReadAt(actual, int64(offset))
			require.True(t, bytes.Equal(content[offset:min(offset+len(actual), sizeBytes)], actual[:count]), "offset %d, length %d", offset, len(actual))
			if count < len(actual) {
				require.ErrorIs(t, err, io.EOF)
			} else {
				require.NoError(t, err)
			}
		}
		require.NoError(t, file.Close())
	}
}
