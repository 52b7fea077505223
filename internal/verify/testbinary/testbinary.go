// Package testbinary builds the jubilee executable for tests that start it as a process.
package testbinary

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var binaryPath string

// RunTests runs the tests of a package, and then deletes the executable. Call it from TestMain.
func RunTests(m *testing.M) {
	directory, err := os.MkdirTemp("", "jubilee-binary-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "jubilee")
	m.Run()
}

var buildBinary = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-buildvcs=false", "-o", binaryPath, "jubilee.example/jubilee/cmd/jubilee").CombinedOutput()
})

// GetPath returns the path of the executable, which it builds on the first call unless TEST_JUBILEE_BINARY names one.
func GetPath(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, binaryPath, "TestMain does not call RunTests")
	if prebuiltPath := os.Getenv("TEST_JUBILEE_BINARY"); prebuiltPath != "" {
		return prebuiltPath
	}
	output, err := buildBinary()
	require.NoError(t, err, "%s", output)
	return binaryPath
}
