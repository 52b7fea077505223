package directio

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestQueueReadsAnyRangeWithinTheFile(t *testing.T) {
	queue := NewQueue()
	if queue == nil {
		testtier.SkipUnsupported(t, "the kernel refuses asynchronous I/O")
	}
	content, path := make([]byte, 100_001), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	SetEnabled(file.Fd(), true)
	random, reads := rand.New(rand.NewPCG(1, 2)), make([]Read, MaxReadCount)
	for range 5 {
		for index := range reads {
			reads[index] = Read{Descriptor: file.Fd(), Offset: random.Int64N(int64(len(content))), Length: 1 + random.Int64N(MaxReadBytes)}
		}
		queue.ReadAll(reads)
		for _, read := range reads {
			var expected []byte
			if read.Offset+read.Length <= int64(len(content)) {
				expected = content[read.Offset:][:read.Length]
			}
			require.Equal(t, expected, read.Data)
		}
	}
	queue.Close()
	queue.ReadAll(reads)
	require.Nil(t, reads[0].Data)
}
