package largecluster

import "jubilee.example/jubilee/internal/verify/sourceedit"

// lowThresholds start every mechanism in a cluster of six nodes under a light load.
const lowThresholds = "relay_min_nodes: 1, relay_start_rate: 1, relay_cell_size: 3, slack_percent: 1, max_cycle_interval: 20ms, " +
	"max_task_duration: 60us, max_sync_duration: 50ms, deferred_apply_rate: 100, catch_up_limit_rate: 1"

// mechanism is a statement that runs only while the mechanism is in effect.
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

func (m mechanism) getReport() string { return "mechanism reached: " + m.name }

// listEdits makes each process print the report when it first reaches the statement.
func (m mechanism) listEdits() []sourceedit.Edit {
	printOnce := "select { case " + m.name + " <- true: println(`" + m.getReport() + "`); default: }\n"
	return []sourceedit.Edit{
		{File: m.file, Original: m.statement, Replacement: printOnce + m.statement},
		{File: m.file, Replacement: "var " + m.name + " = make(chan bool, 1)\n"},
	}
}
