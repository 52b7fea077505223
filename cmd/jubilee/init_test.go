package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/bootstrap"
)

func TestOnlyANewClusterHasABootstrapPermit(t *testing.T) {
	for clusterID, expected := range map[string]bool{"": true, uuid.NewString(): false} {
		directory := t.TempDir()
		output := runInProcess(t, exitSuccess, "init", "--output-dir", directory, "--storage-hosts", "a,b,c", "--cluster-id="+clusterID)
		require.Equal(t, expected, strings.Contains(output.stdout, "jubilee node bootstrap"), output.stdout)
		require.Equal(t, expected, bootstrap.HasRecentPermit(filepath.Join(directory, "credentials")))
	}
}
