package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanListsKeysOneToALine(t *testing.T) {
	up, _ := startSearchService(t)
	up.runClient(t, exitSuccess, "", "put", "card/a\nacl/7", "")
	listed := up.runClient(t, exitSuccess, "", "scan", "--prefix=card/", "--credential=search").stdout
	require.Equal(t, []string{`"card/a\nacl/7"` + "\n", "card/index\n"}, slices.Sorted(strings.Lines(listed)))
	require.Contains(t, up.runClient(t, exitFailure, "", "scan", "--credential=search").stderr, "permission denied")

	var lastPage map[string]any
	for line := range strings.Lines(up.runClient(t, exitSuccess, "", "scan", "--json").stdout) {
		lastPage = decodeObject(t, line)
	}
	require.Equal(t, true, lastPage["is_last"])
	require.Empty(t, up.runClient(t, exitSuccess, "", "scan", "--cursor", lastPage["cursor"].(string)).stdout)
	for _, flag := range []string{"--cursor=", "--cursor=x", "--partition=1", "--partition=4/4", "--timeout=0s"} {
		up.runClient(t, exitUsage, "", "scan", flag)
	}
}
