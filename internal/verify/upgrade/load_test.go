package upgrade

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// loadResult is the output of `jubilee bench --json` and of testdata/load.mjs. Both fail after a wrong answer.
type loadResult struct {
	Succeeded, Failed, Violations int
	Failures                      map[string]int
}

// load runs the clients of both releases.
type load struct {
	*cluster
	allowsFailedCalls bool
	isStopping        atomic.Bool
	starting, running sync.WaitGroup
}

// startLoad returns once every Go client has completed transactions. stopLoad waits for the final checks.
func (c *cluster) startLoad(allowsFailedCalls bool) (stopLoad func()) {
	l := &load{cluster: c, allowsFailedCalls: allowsFailedCalls}
	c.t.Cleanup(l.running.Wait)
	clientPath := filepath.Join(c.releaseDirectory, "clients/typescript/dist/src/index.js")
	arguments := []string{"testdata/load.mjs", clientPath, filepath.Join(c.config.CredentialsDirectory, "api-token")}
	for _, coordinator := range c.config.Coordinators {
		arguments = append(arguments, "http://"+coordinator.Address)
	}
	typeScript := exec.CommandContext(c.t.Context(), "node", arguments...)
	input, err := typeScript.StdinPipe()
	require.NoError(c.t, err)
	l.running.Go(func() { l.runClient("old TypeScript client", typeScript, func() {}) })
	l.startGoClient("old Go client", c.oldExecutable)
	l.startGoClient("new Go client", c.newExecutable)
	l.starting.Wait()
	return func() {
		l.isStopping.Store(true)
		input.Close()
		l.running.Wait()
	}
}

// startGoClient repeats the benchmark until stopLoad. Each run checks its history, and reads back all its keys.
func (l *load) startGoClient(name, executable string) {
	l.starting.Add(1)
	reportProgress := sync.OnceFunc(l.starting.Done)
	l.running.Go(func() {
		defer reportProgress()
		for !l.isStopping.Load() && !l.t.Failed() {
			l.runClient(name, exec.CommandContext(l.t.Context(), executable, "bench", "--json", "--progress",
				"--config", l.configPath, "--data-dir", l.directory, "--workload", "boards", "--keys", "2000", "--members", "50",
				"--rate", "100", "--warmup", "0s", "--duration", "45s", "--timeout", "30s"), reportProgress)
		}
	})
}

func (l *load) runClient(name string, command *exec.Cmd, reportProgress func()) {
	var output, log bytes.Buffer
	command.Stdout = &output
	progress, err := command.StderrPipe()
	if !assert.NoError(l.t, errors.Join(err, command.Start())) {
		return
	}
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		log.WriteString(lines.Text() + "\n")
		if strings.Contains(lines.Text(), "txn/s") {
			reportProgress()
		}
	}
	var result loadResult
	if !assert.NoError(l.t, errors.Join(command.Wait(), json.Unmarshal(output.Bytes(), &result)), "%s:\n%s%s", name, &log, &output) {
		return
	}
	l.t.Logf("%s: %+v", name, result)
	assert.Positive(l.t, result.Succeeded, name)
	assert.Zero(l.t, result.Violations, name)
	if !l.allowsFailedCalls {
		assert.Zero(l.t, result.Failed, "%s:\n%s", name, &log)
	}
}
