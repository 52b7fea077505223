package largecluster

import "jubilee.example/jubilee/internal/verify/sourceedit"

// thresholdEdits start every mechanism in a cluster of six nodes under a light load.
var thresholdEdits = []sourceedit.Edit{
	{File: "network/relay/sender.go", Original: "minNodeCount = 64", Replacement: "minNodeCount = 1"},
	{File: "network/relay/sender.go", Original: "isActive := frameRate >=", Replacement: "isActive := true || frameRate >="},
	{File: "network/relay/cell.go", Original: "int(2*math.Sqrt(", Replacement: "int(math.Sqrt("},
	// Clients and nodes with an even ID have many connections. The others read theirs in the agents' rounds.
	{File: "network/transport/transport.go", Original: "return t.connectionCount.Load() >=", Replacement: "return t.config.Credentials.Identity.NodeID%2 == 0 || 0 >="},
	{File: "server/node/node.go", Original: "minPacedRate = 30_000", Replacement: "minPacedRate = 100"},
	{File: "storage/lazyfollower.go", Original: "!inc.pacer.isLongPause()", Replacement: "false"},
	{File: "storage/config.go", Original: "c.deferredApplyRate, 32_000", Replacement: "c.deferredApplyRate, 100"},
	{File: "storage/catchup.go", Original: "minLimitedOperationRate = 2000", Replacement: "minLimitedOperationRate = 0"},
}

// mechanism is a statement that runs only while the mechanism is in effect.
type mechanism struct{ name, file, statement string }

var mechanisms = []mechanism{
	{"forwardedRequest", "network/relay/server.go", "executeRequest(connection, received.address, received, handler)"},
	{"relayedReplyInClient", "client/router/client.go", "c.receiver.ReceiveReplies(relayed)"},
	{"relayedReplyInAgent", "server/node/relay.go", "h.node.agents.Deliver(0, replies)"},
	{"agentRound", "server/agenthost/pacer.go", "p.runningLoops.Store("},
	{"suspendedReading", "network/transport/suspension_linux.go", "s.suspension.Lock()"},
	{"missedKey", "storage/engine/load.go", "record, err := s.readRecord(lookup.Key)"},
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
