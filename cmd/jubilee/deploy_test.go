package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testbinary"
)

// runInstalledTool returns the output of a program, and skips the test if it is not installed.
// With REQUIRE_DEPLOY_TOOLS, as in .ci/deploy, the test fails instead.
func runInstalledTool(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil && os.Getenv("REQUIRE_DEPLOY_TOOLS") == "" {
		t.Skip(err)
	}
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	runInstalledTool(t, "promtool", "check", "config", "../../deploy/prometheus/prometheus.yml")
	runInstalledTool(t, "promtool", "test", "rules", "../../deploy/prometheus/alerts_test.yml")
}

func TestSystemdUnits(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"storage", "agent", "coordinator"} {
		t.Run(kind, func(t *testing.T) {
			directory := t.TempDir()
			unit := strings.NewReplacer("/usr/local/bin/jubilee", testbinary.GetPath(t), "/etc/jubilee", directory).Replace(
				readTextFile(t, "../../deploy/systemd/jubilee-"+kind+"@.service"))
			command := strings.ReplaceAll(regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(unit)[1], "%i", "1")
			require.Contains(t, runBinary(t, exitUsage, "", strings.Fields(command)[1:]...).stderr, "cluster.yaml: no such file", "the flags are valid")

			require.NoError(t, os.WriteFile(filepath.Join(directory, "jubilee@.service"), []byte(unit), 0o600))
			require.NotContains(t, runInstalledTool(t, "systemd-analyze", "verify", filepath.Join(directory, "jubilee@1.service")), "Unknown")
		})
	}
}

func TestFinalErrorIsALogRecordInTheJSONFormat(t *testing.T) {
	record := decodeObject(t, runInProcess(t, exitUsage, "status", "--config", filepath.Join(t.TempDir(), "absent"), "--log-format=json").stderr)
	require.Equal(t, "ERROR", record["level"])
	require.Equal(t, "invalid_argument", record["code"])
}
