package backup

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

func TestImportFromStreamValidatesFirstAndResumes(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	c, lines := startCluster(t, 2), generateLines(50)
	importStream := func(ctx context.Context, stream io.Reader, options SnapshotOptions) error {
		_, err := c.ImportFromStream(ctx, c.client, stream, SourceOther, ConflictFail, options.Options)
		return err
	}
	require.ErrorContains(t, importStream(t.Context(), strings.NewReader(lines+"{"), newOptions()), "line 51")
	failingStream := io.MultiReader(strings.NewReader(lines), iotest.ErrReader(io.ErrClosedPipe))
	require.ErrorIs(t, importStream(t.Context(), failingStream, newOptions()), io.ErrClosedPipe)
	blockedStream, _ := io.Pipe()
	defer blockedStream.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, importStream(ctx, blockedStream, newOptions()), context.Canceled)
	require.Empty(t, c.exportLines())

	c.commitWrites(jubilee.PutValue("key0049", nil))
	require.ErrorIs(t, importStream(t.Context(), strings.NewReader(lines), newOptions()), ErrConflict)
	c.commitWrites(jubilee.DeleteKey("key0049"))
	require.NoError(t, importStream(t.Context(), strings.NewReader(compressText(t, lines)), newResumeOptions()))
	require.Equal(t, lines, c.exportLines())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
