package largecluster

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/tools/localcluster"
)

const modulePath = "jubilee.example/jubilee"

// mechanism is a statement that runs only while the mechanism is in effect. file is relative to the directory internal.
type mechanism struct{ name, file, statement string }

var mechanisms = []mechanism{
	{"forwardedRequest", "network/relay/server.go", "executeRequest(connection, received.address, received, handler)"},
	{"relayedReplyInClient", "client/router/client.go", "c.receiver.ReceiveReplies(relayed)"},
	{"relayedReplyInAgent", "server/node/relay.go", "h.node.agents.Deliver(0, replies)"},
	{"cycleInterval", "base/eventloop/loop.go", "l.waitForEvent(remaining, false)"},
	{"detachedTask", "base/eventloop/loop.go", "l.runStages(stages[index+1:])"},
	{"announcedPeriod", "network/transport/period.go", "queuedBytes := len(*c.queue)"},
	{"sharedReadRound", "storage/pipeline.go", "l.readRounds[len(l.readRounds)-1].index ="},
	{"missedKey", "storage/engine/load.go", "defer l.files.releaseFiles()"},
	{"delayedRaftFrame", "storage/lazyfollower.go", "s.delayedSince = time.Now()"},
}

// isCovered reports whether a coverage profile has an executed block that contains the statement.
func (m mechanism) isCovered(t *testing.T, profile string) bool {
	source, err := os.ReadFile(filepath.Join("../..", m.file))
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.statement), "occurrences of the statement of %s in %s", m.name, m.file)
	precedingText, _, _ := strings.Cut(string(source), m.statement)
	line := strings.Count(precedingText, "\n") + 1
	for block := range strings.Lines(profile) {
		var firstLine, lastLine, ignored, count int
		_, err := fmt.Sscanf(block, modulePath+"/internal/"+m.file+":%d.%d,%d.%d %d %d", &firstLine, &ignored, &lastLine, &ignored, &ignored, &count)
		if err == nil && firstLine <= line && line <= lastLine {
			return count > 0
		}
	}
	return false
}

func runGo(t *testing.T, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// This run has no faults, and stops its nodes with SIGTERM, because a process that is killed writes no coverage counters.
func TestLowThresholdsStartEveryMechanism(t *testing.T) {
	directory, counterDirectory := t.TempDir(), t.TempDir()
	binaryPath, profilePath := filepath.Join(directory, "jubilee"), filepath.Join(directory, "profile")
	packages := []string{modulePath + "/cmd/jubilee"}
	for _, m := range mechanisms {
		packages = append(packages, path.Join(modulePath, "internal", path.Dir(m.file)))
	}
	runGo(t, "build", "-buildvcs=false", "-coverpkg", strings.Join(packages, ","), "-o", binaryPath, packages[0])
	t.Setenv("GOCOVERDIR", counterDirectory)
	values, err := topology.ParseTuning(lowThresholds)
	require.NoError(t, err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		BinaryPath: binaryPath, Directory: t.TempDir(), KillWithParent: true,
		StorageNodeCount: nodeCount, ShardCount: nodeCount, Tuning: values, StorageArguments: []string{smallCacheFlag},
	})
	require.NoError(t, err)
	func() {
		defer func() { assert.NoError(t, cluster.Close()) }()
		runBench(t, binaryPath, "--duration=5s", "--config", cluster.ConfigPath)
	}()

	runGo(t, "tool", "covdata", "textfmt", "-i", counterDirectory, "-o", profilePath)
	profile, err := os.ReadFile(profilePath)
	require.NoError(t, err)
	for _, m := range mechanisms {
		assert.True(t, m.isCovered(t, string(profile)), "no process has reached %s", m.name)
	}
}
