package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

const copiedRequestID = 1 << 40

// sendVia delivers m from the address of path, with one ID for all messages.
func sendVia(path transaction, m *message.Message) step {
	return step{run: func(h *harness) {
		m.RequestId = copiedRequestID
		h.agent.Receive(Address(path), m)
		h.runUntilIdle()
	}}
}

func TestCopyOnAnotherPathDoesNotExecute(t *testing.T) {
	holder := t1.sendRead(message.KeyRead_EXCLUSIVE).expect("T1 granted")
	runScripts(t, []scriptCase{
		{name: "Read", steps: []step{
			holder,
			sendVia(t2, t2.newRead(message.KeyRead_EXCLUSIVE)).expect("T2 waits for older"),
			sendVia(t5, t2.newRead(message.KeyRead_EXCLUSIVE)).expect("T5 waits for older"),
			{run: func(h *harness) { require.Equal(t, 1, h.agent.requests.length) }},
			t1.sendRetraction().expect("T2 granted", "T5 granted"),
		}},
		{name: "Prepare", steps: []step{
			holder,
			sendVia(t2, t2.newPrepare(setField("a"))).expect("T2 waits for older"),
			sendVia(t5, t2.newPrepare(setField("a"))).expect("T5 waits for older"),
			t1.sendRetraction().expect("T2 prepared", "T5 prepared"),
			{run: func(h *harness) { require.Zero(t, h.agent.pathCounts[pathPrepareRepeated]) }},
		}},
	})
}

func TestOtherRequestWithTheSameIDGetsItsOwnReply(t *testing.T) {
	for name, change := range map[string]func(*message.Message){
		"credential": func(m *message.Message) { m.CredentialId = 7 },
		"clock":      func(m *message.Message) { m.Clock = 7 },
		"body":       func(m *message.Message) { m.GetRead().Keys[0].Selection = message.KeyRead_METADATA },
		"kind":       func(m *message.Message) { m.Body = t2.newPrepare(setField("a")).Body },
	} {
		h, other := newHarness(nil), t2.newRead(message.KeyRead_EXCLUSIVE)
		t1.sendRead(message.KeyRead_EXCLUSIVE).run(h)
		sendVia(t2, t2.newRead(message.KeyRead_EXCLUSIVE)).run(h)
		change(other)
		sendVia(t5, other).run(h)
		require.Equal(t, 2, h.agent.requests.length, name)
		h.requireCleanup(t)
	}
}

func TestOtherPrepareWithTheSameIDGetsItsOwnReply(t *testing.T) {
	h := newHarness(nil)
	t1.sendRead(message.KeyRead_EXCLUSIVE).run(h)
	sendVia(t2, t2.newPrepare(setField("a"))).run(h)
	sendVia(t5, t5.newPrepare(setField("b"))).run(h)
	require.Equal(t, 2, h.agent.requests.length)
	h.requireCleanup(t)
}
