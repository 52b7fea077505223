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
)

const modulePath = "jubilee.example/jubilee"

// lowThresholds start every mechanism in a cluster of six nodes under a light load.
const lowThresholds = "relay_min_nodes: 1, relay_start_rate: 1, relay_cell_size: 3, slack_percent: 1, max_cycle_interval: 20ms, " +
	"max_task_duration: 60us, max_sync_duration: 50ms, catch_up_limit_rate: 1, admission_start_rate: 100"

// mechanism is a statement that runs only while the mechanism is in effect. file is relative to the directory internal.
type mechanism struct{ name, file, statement string }

var mechanisms = []mechanism{
	{"forwardedRequest", "network/relay/server.go", "executeRequest(connection, received.address, received, handler)"},
	{"relayedReplyInClient", "client/router/client.go", "c.deliverReplies(relayed)"},
	{"relayedReplyInAgent", "server/node/relay.go", "h.node.agents.Deliver(0, replies)"},
	{"cycleInterval", "base/eventloop/loop.go", "l.waitForEvent(remaining, false)"},
	{"detachedTask", "base/eventloop/loop.go", "l.runStages(remainingStages, 0)"},
	{"announcedPeriod", "network/transport/period.go", "queuedBytes := len(*c.queue)"},
	{"sharedReadRound", "storage/pipeline.go", "r.startReadRound(l.proposals[proposalCount].index)"},
	{"knownTicket", "protocol/agent/readtickets.go", "r.agent.countPath(pathKnownTicketReported)"},
	{"missedKey", "storage/engine/load.go", "defer l.files.releaseFiles()"},
	{"delayedAppend", "storage/lazyfollower.go", "r.partition.lazyLeaders.addLeader(r)"},
	{"admissionInterval", "base/eventloop/overlap.go", "return followUpStages"},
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

// buildExecutable returns the path of a jubilee that periodically writes the coverage counters of mechanisms to GOCOVERDIR.
func buildExecutable(t *testing.T) string {
	directory := t.TempDir()
	binaryPath, overlayPath := filepath.Join(directory, "jubilee"), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, []byte(`{"Replace": {"../../base/wait/writecounters.go": "testdata/writecounters.go"}}`), 0o600))
	packages := []string{modulePath + "/cmd/jubilee"}
	for _, m := range mechanisms {
		packages = append(packages, path.Join(modulePath, "internal", path.Dir(m.file)))
	}
	runGo(t, "build", "-buildvcs=false", "-overlay", overlayPath, "-covermode=atomic", "-coverpkg", strings.Join(packages, ","), "-o", binaryPath, packages[0])
	return binaryPath
}

func assertMechanismsAreCovered(t *testing.T, counterDirectory string) {
	profilePath := filepath.Join(t.TempDir(), "profile")
	runGo(t, "tool", "covdata", "textfmt", "-i", counterDirectory, "-o", profilePath)
	profile, err := os.ReadFile(profilePath)
	require.NoError(t, err)
	for _, m := range mechanisms {
		assert.True(t, m.isCovered(t, string(profile)), "no process has reached %s", m.name)
	}
}
