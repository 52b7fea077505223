//go:build documentation

// These tests run the shell examples of the docs. They need bash, curl, jq, git and the Go module proxy.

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

// readShellBlocks returns the blocks of a page under docs that are marked as sh.
func readShellBlocks(t *testing.T, pageName string) (blocks []string) {
	t.Helper()
	page, err := os.ReadFile(filepath.Join("../../docs", pageName))
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		blocks = append(blocks, string(match[1]))
	}
	return blocks
}

// runScript returns the standard output of script.
func runScript(t *testing.T, directory, script string, environment ...string) string {
	t.Helper()
	process := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
	process.Dir, process.Env, process.Stderr = directory, append(os.Environ(), environment...), t.Output()
	output, err := process.Output()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestDocumentedCurlExamples(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	up := startUp(t, filepath.Join(directory, "data"), "--shards=4")
	script := strings.ReplaceAll(strings.Join(readShellBlocks(t, "api.md"), "\n"), "http://127.0.0.1:7400", up.Coordinators[0].URL)
	summarize := `jq -r '.code // .outcome // .items[0].value // (.version | strings | "committed")'`
	actual := strings.Fields(runScript(t, directory, "{\n"+script+"} | "+summarize))
	require.Equal(t, []string{"committed", "aGk=", "committed", "failed_precondition", "committed", "OUTCOME_COMMITTED"}, actual)
}

func TestDocumentedInstallation(t *testing.T) {
	t.Parallel()
	directory, repository := t.TempDir(), t.TempDir()
	environment := []string{"repository=file://" + repository, "GIT_CONFIG_GLOBAL=" + filepath.Join(directory, "gitconfig")}
	runScript(t, "../..", `git ls-files -z --cached --others --exclude-standard | tar -c --null --ignore-failed-read -T - | tar -x -C "$target"`, "target="+repository)
	runScript(t, repository, `git init -q -b main && git add . && git -c user.name=test -c user.email=test@jubilee.example commit -q -m test`, environment...)

	blocks := readShellBlocks(t, "install.md")
	require.Len(t, blocks, 2)
	require.Contains(t, runScript(t, directory, blocks[0], environment...), "wire format")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "jubilee-source")))
	output := runScript(t, directory, `export PATH="$PWD/bin:$PATH"
coproc cluster { exec jubilee up --json --data-dir data --base-port=0; }
trap 'kill $cluster_PID; wait' EXIT
read -r -u "${cluster[0]}"
`+blocks[1], environment...)
	require.Contains(t, output, "carl has access: true\ncarl has access: false\ncarl has access: false\n")
	require.Contains(t, output, "confidential")
	require.Regexp(t, `jubilee\.git v0\.0\.0-\d{14}-`, runScript(t, directory, "cat app/go.mod"))
}

func TestDocumentedQuickStart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startUp(t, filepath.Join(directory, "data"), "--shards=4")
	script := `jubilee() { "$binary" "$@"; }` + "\n" + strings.Join(readShellBlocks(t, "quick-start.md"), "\n")
	output := runScript(t, directory, script, "binary="+testbinary.GetPath(t), "XDG_CACHE_HOME="+directory)
	require.Contains(t, output, "Plan the launch")
	require.Regexp(t, `"removals": ?"1"`, output)
}

func TestDocumentedRecipes(t *testing.T) {
	t.Parallel()
	up := startUp(t, filepath.Join(t.TempDir(), "data"), "--shards=4")
	script := `jubilee() { "$binary" "$@"; }` + "\n" + strings.Join(readShellBlocks(t, "recipes.md"), "\n") +
		`go test -v -count=1 ./examples/modeling -run '^TestRecipe' -config "$JUBILEE_CONFIG"`
	output := runScript(t, "../..", script, "binary="+testbinary.GetPath(t), "JUBILEE_CONFIG="+up.Config)
	require.Equal(t, 5, strings.Count(output, "--- PASS: TestRecipe"), output)
}
