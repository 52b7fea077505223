package eventloop

// Stage is a position in the cycle. A task that is scheduled for a later stage runs in the current cycle.
type Stage uint8

// The stages, in the order in which a request passes them. A client uses only Receive and Send.
const (
	// Receive reads, decrypts and decodes.
	Receive Stage = iota
	// Apply steps Raft with the received messages and the synced writes, and completes store requests.
	Apply
	// Execute runs the agents.
	Execute
	// Propose turns store requests into Raft entries and read rounds.
	Propose
	// Sync writes the Raft log.
	Sync
	// Acknowledge builds one Raft frame for each peer.
	Acknowledge
	// Send encrypts and writes.
	Send
	// StageCount is the number of stages.
	StageCount
)

func (s Stage) String() string {
	return [StageCount]string{"receive", "apply", "execute", "propose", "sync", "acknowledge", "send"}[s]
}

// cycleStages sends before it syncs, so that replies do not wait for the disk, and leader and followers sync concurrently.
// Sync occurs twice, so that a write that cannot be asynchronous starts in the same cycle.
var cycleStages = []Stage{Receive, Apply, Execute, Propose, Acknowledge, Send, Sync, Sync, Apply, Acknowledge, Send}
