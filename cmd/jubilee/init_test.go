package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

func TestRecreatedCredentialsIncludeTheBootstrapRecord(t *testing.T) {
	directory := t.TempDir()
	output := runInProcess(t, exitSuccess, "init", "--output-dir", directory, "--storage-hosts", "a,b,c", "--cluster-id", uuid.NewString())
	require.Equal(t, 3, strings.Count(output.stdout, ".key bootstrapped\n"), output.stdout)
	require.FileExists(t, filepath.Join(directory, "credentials", "bootstrapped"))
}
