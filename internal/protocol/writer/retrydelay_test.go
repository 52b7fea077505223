package writer

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

func TestRetriesWaitForAThrottledNode(t *testing.T) {
	const retryDelay = 400 * time.Millisecond
	for name, failOperation := range map[string]func(h *harness) (retry []string){
		"aborted attempt": func(h *harness) []string {
			h.startCommit(CommitRequest{Writes: newPuts(0)})
			h.acceptFirstRound(h.expectMessages("Begin 0", "Prepare 0"))
			h.replyOutcome(h.expectMessages("Commit 0")[0], newAbortedOutcome(1))
			h.expectMessages("Retract 0")
			return []string{"Begin 0", "Prepare 0"}
		},
		"blocked attempt": func(h *harness) []string {
			h.startCommit(CommitRequest{Writes: newPuts(0)})
			h.replyFailure(h.expectMessages("Begin 0", "Prepare 0")[1], &message.Failure{Reason: message.Failure_BLOCKED})
			h.expectMessages("Retract 0")
			return []string{"Begin 0", "Prepare 0"}
		},
		"snapshot too old": func(h *harness) []string {
			h.startRead(0, 1)
			round := h.expectMessages("Read 0", "Read 1")
			h.replyRead(round[0], 5, 10)
			h.replyRead(round[1], 30, 40)
			h.replyFailure(h.expectMessages("ReadAt 0")[0], &message.Failure{Reason: message.Failure_SNAPSHOT_TOO_OLD})
			return []string{"Read 0", "Read 1"}
		},
		"blocked read": func(h *harness) []string {
			h.startRead(0)
			h.replyFailure(h.expectMessages("Read 0")[0], &message.Failure{Reason: message.Failure_BLOCKED})
			return []string{"Read 0", "Probe 0"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.observeShard(0).retryDelay = retryDelay
			retry := failOperation(h)
			h.advanceTime(retryDelay - time.Millisecond)
			h.expectMessages()
			h.waitForMessages(retry...)
		})
	}
}
