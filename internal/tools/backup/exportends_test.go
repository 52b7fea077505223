package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportThatEndsBetweenTwoLinesIsRefused(t *testing.T) {
	t.Parallel()
	for _, lineCount := range []int{1, 2, 12} {
		source, lines, path := startCluster(t, 3), generateLines(lineCount), filepath.Join(t.TempDir(), "export")
		source.importLines(lines)
		_, err := source.ExportToFile(t.Context(), path, newOptions())
		require.NoError(t, err)
		file, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, content := range []string{source.exportContent(), string(file), exportBackupContent(t, source.writeBackup())} {
			target, exported := startCluster(t, 1), slices.Collect(strings.Lines(content))
			for count := 1; count < lineCount; count++ {
				for _, input := range []string{strings.Join(exported[:count], ""), strings.Join(exported[:count], "") + content} {
					for _, origin := range []Source{SourceUnspecified, SourceOther} {
						_, err := target.ImportFromStream(t.Context(), target.client, strings.NewReader(input), origin, ConflictSkip, newOptions().Options)
						require.ErrorIs(t, err, errExportTruncated)
					}
				}
			}
			require.Empty(t, target.exportLines())
			require.NoError(t, target.importFromSource(content, SourceUnspecified, newOptions()))
			require.Equal(t, lines, target.exportLines())
		}
	}
}

// Its complete lines then lack the last one, and an earlier release refuses the rest as invalid JSON.
func TestFailedStreamEndsWithinALine(t *testing.T) {
	runWithItems(t, func(t *testing.T, c *testCluster, _ string) {
		var output bytes.Buffer
		result := startSlowRun(func(options SnapshotOptions) error {
			_, err := c.ExportToStream(t.Context(), &output, options)
			return err
		})
		pins, err := c.probeShards(t.Context(), testTimeout)
		require.NoError(t, err)
		_, err = c.ReleaseSnapshot(t.Context(), pins.Pins[0].SnapshotTs, testTimeout)
		require.NoError(t, err)
		require.ErrorIs(t, <-result, ErrSnapshotLost)
		require.Regexp(t, `"value\d+"$`, output.String())
	})
}
