package largecluster

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testbinary"
)

var benchFlags = flag.String("bench-flags", "", "further flags of jubilee bench, such as --duration=5m --seed=7")

func TestHistoryIsValidUnderAllFaults(t *testing.T) {
	logDirectory := filepath.Join(t.TempDir(), "logs")
	flags := []string{
		fmt.Sprint("--storage-nodes=", nodeCount), fmt.Sprint("--shards=", nodeCount), "--coordinators=1", "--storage-flag=" + smallCacheFlag, "--tuning", lowThresholds,
		"--duration=15s", "--faults=all", "--fault-interval=600ms", "--log-dir", logDirectory,
	}
	result := runBench(t, testbinary.GetPath(t), append(flags, strings.Fields(*benchFlags)...)...)
	assert.GreaterOrEqual(t, len(result.Faults), 2)

	paths, err := filepath.Glob(filepath.Join(logDirectory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.NotContains(t, string(content), "DATA RACE") // With GOFLAGS=-race.
	}
}
