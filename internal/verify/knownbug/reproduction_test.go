package knownbug

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/freeport"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

const (
	reproductionDirectory = "testdata/reproductions"
	scriptPortCount       = 100
	scriptTimeout         = 15 * time.Minute
	scriptCleanupTimeout  = 30 * time.Second
	faultExitCode         = 1
)

// runMode says when a script runs.
type runMode int

const (
	modeDefault   runMode = iota // In the integration tier: deterministic, short, and without root or other servers.
	modeOnRequest                // Only with RUN_REPRODUCTIONS=1.
	modeExclusive                // The same, and beside no other script, because its result depends on the available CPU time.
)

// reproduction is a script that shows a bug on real processes.
// It exits with 0 for correct behavior, 1 for the fault and 2 for a setup error. With --control it omits the trigger.
type reproduction struct {
	bugName string // The NAME of journal/bug-NAME.md, or empty once the bug is fixed: the script must then pass.
	script  string // The directory of its file "run", in reproductionDirectory.
	mode    runMode
	verdict string // A part of the line that reports the fault. An interpreter that crashes also exits with 1.
}

func TestMain(m *testing.M) { testbinary.RunTests(m) }

func TestReproduction(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for _, testCase := range reproductions {
		t.Run(testCase.script, func(t *testing.T) {
			if os.Getenv("RUN_REPRODUCTIONS") != "1" {
				if testCase.mode != modeDefault {
					t.Skip("run it with .ci/reproductions, or set RUN_REPRODUCTIONS=1")
				} else if _, err := exec.LookPath("python3"); err != nil {
					t.Skip("python3 is not in PATH")
				}
			}
			if testCase.mode != modeExclusive {
				t.Parallel()
			}
			exitCode, output := runScript(t, testCase.script)
			t.Log(output)
			require.Contains(t, []int{0, faultExitCode}, exitCode, "the script's setup failed")
			if exitCode == faultExitCode {
				require.Contains(t, output, testCase.verdict, "the script failed without its verdict")
			}
			if testCase.bugName == "" {
				require.Zero(t, exitCode, "the fixed bug has returned")
				return
			}
			ExpectFailure(t, testCase.bugName, func(t require.TestingT) { assert.Zero(t, exitCode) })
		})
	}
}

// runScript returns the script's exit code, which is -1 after a signal, and its stdout and stderr.
func runScript(t *testing.T, script string) (exitCode int, output string) {
	sourceDirectory, err := filepath.Abs("../../..")
	require.NoError(t, err)
	binaryPath := testbinary.GetPath(t)
	basePort, err := freeport.Reserve(t.Context(), scriptPortCount)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, filepath.Join(reproductionDirectory, script, "run"))
	command.Env = append(os.Environ(), "JUBILEE_BINARY="+binaryPath, "JUBILEE_SOURCE="+sourceDirectory,
		fmt.Sprint("BASE_PORT=", basePort), "PYTHONDONTWRITEBYTECODE=1", "AWS_EC2_METADATA_DISABLED=true")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.WaitDelay = scriptCleanupTimeout
	outputBytes, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "the script did not start: %v", err)
	require.NoError(t, ctx.Err(), "the script did not end within %s: %s", scriptTimeout, outputBytes)
	return command.ProcessState.ExitCode(), strings.TrimSpace(string(outputBytes))
}
