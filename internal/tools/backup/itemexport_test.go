package backup

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

func newBackupExport(t *testing.T, path string, prefixes ...string) ItemExport {
	source, err := OpenDirectory(t.Context(), path, nil)
	require.NoError(t, err)
	return source.NewExport(t.Context(), prefixes, 4, newOptions().Logger)
}

func exportBackupContent(t *testing.T, path string, prefixes ...string) string {
	var output bytes.Buffer
	result, err := newBackupExport(t, path, prefixes...).WriteStream(&output)
	require.NoError(t, err)
	require.EqualValues(t, strings.Count(output.String(), "\n"), result.ItemCount)
	return output.String()
}

func TestExportOfBackupImportsAsItsSource(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 3), startCluster(t, 2)
	source.importLines(sampleLines + generateLines(100))
	target.importLines(exportBackupContent(t, source.writeBackup()))
	require.Equal(t, source.exportLines(), target.exportLines())
}

func TestExportOfBackupSelectsPrefixes(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 3), startCluster(t, 2)
	for _, key := range []string{"acl/7", "acl/8", "card/7", "card/7/", "card/7/1", "card/70/1", "x/card/7/1"} {
		source.commitWrites(jubilee.PutValue(key, []byte("value")))
	}
	path := source.writeBackup()
	require.Empty(t, exportBackupContent(t, path, "absent"))
	target.importLines(exportBackupContent(t, path, "card/7/", "card/7/1", "acl/7"))
	require.Equal(t, sortLines(`{"key":"acl/7","value":"value"}
{"key":"card/7/","value":"value"}
{"key":"card/7/1","value":"value"}
`), target.exportLines())
}

func TestExportOfBackupBoundsIDsAheadOfItsTime(t *testing.T) {
	t.Parallel()
	source, idTime := startCluster(t, 2), time.Now().Add(time.Minute)
	require.NoError(t, source.commitRequest(newTransfer(idTime, 0)))
	lines := slices.Collect(strings.Lines(exportBackupContent(t, source.writeBackup())))
	var lastLine struct {
		IDHorizon time.Time `json:"id_horizon"`
	}
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &lastLine))
	require.Equal(t, idTime.UnixMilli()+1, lastLine.IDHorizon.UnixMilli())
}

func TestExportOfDamagedBackupLeavesNoFile(t *testing.T) {
	t.Parallel()
	path, outputDirectory := writeBackupOfLines(t, generateLines(100)), t.TempDir()
	info, err := os.Stat(getShardPath(path, 1))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(getShardPath(path, 1), info.Size()-1))
	_, err = newBackupExport(t, path).WriteFile(t.Context(), filepath.Join(outputDirectory, "items.jsonl"))
	require.ErrorContains(t, err, "truncated")
	entries, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
