package backup

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/tools/objectstore"
)

func TestExportThatEndsBetweenTwoLinesIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, checkTruncatedExports)
}

func checkTruncatedExports(t *testing.T) {
	for _, lineCount := range []int{1, 2, 5} {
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

func TestResumedExportTagsItsLastLineUnlessItsFirstIsUntagged(t *testing.T) {
	for name, isOldRelease := range map[string]bool{"this release": false, "0.5.0": true} {
		t.Run(name, func(t *testing.T) {
			runWithItems(t, func(t *testing.T, c *testCluster, path string) {
				ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
				defer cancel()
				_, err := c.ExportToFile(ctx, path, newSlowOptions())
				require.ErrorIs(t, err, ErrInterrupted)
				if isOldRelease {
					var position checkpoint
					require.NoError(t, readJSONFile(path+checkpointSuffix, &position))
					require.Positive(t, position.Offset)
					position.LineEnd = ""
					partial, err := os.ReadFile(path + objectstore.PartialSuffix)
					require.NoError(t, errors.Join(err, writeJSONFile(path+checkpointSuffix, position)))
					require.NoError(t, os.WriteFile(path+objectstore.PartialSuffix, bytes.Replace(partial, []byte("000001Z"), []byte("000000Z"), 1), 0o600))
				}
				_, err = c.ExportToFile(t.Context(), path, newResumeOptions())
				require.NoError(t, err)
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.Equal(t, !isOldRelease, bytes.HasSuffix(content, []byte(`000002Z"}`+"\n")))
				target := startCluster(t, 1)
				require.NoError(t, target.importFromSource(string(content), SourceUnspecified, newOptions()))
				require.Equal(t, generateLines(300), target.exportLines())
			})
		})
	}
}
