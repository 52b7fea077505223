package simulation

import (
	"cmp"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// writerHost is the process of one writer.Writer, and its writer.Environment.
type writerHost struct {
	*process
	writer *writer.Writer
	// submissions holds the running commits that have a caller-supplied ID.
	submissions map[record.ID]*submission
	// generatedIDSubmission is the running commit whose ID the writer generates. There is at most
	// one, so that the oracle can attribute every attempt to its request.
	generatedIDSubmission *submission
	isGeneratingID        bool
}

func (s *simulation) startWriter() *writerHost {
	name, zone := fmt.Sprintf("writer%d", len(s.writers)), s.shardCount+s.random.IntN(writerZoneCount)
	host := &writerHost{process: s.newProcess(name, zone), submissions: map[record.ID]*submission{}}
	wallTimeMs := s.getWallTimeMs()
	if s.drawFault(0.3) {
		wallTimeMs += s.drawDuration(-s.maxClusterTimeError, s.maxClusterTimeError).Milliseconds()
	}
	config := writer.NewConfig(s.shardCount, s.random.Uint64(), writer.NewIDClock(wallTimeMs, host.GetElapsed()))
	config.MinTimeout, config.MaxTimeout, config.DownTimeout = s.minWriterTimeout, 4*s.minWriterTimeout, s.downTimeout
	if s.maxOrdinaryRounds != 0 {
		config.MaxOrdinaryRounds = s.maxOrdinaryRounds
	}
	config.MaxNarrowKeys = cmp.Or(s.maxNarrowKeys, config.MaxNarrowKeys)
	if s.drawChance(s.oldWriterRate) {
		config.VersionGate = &version.Gate{}
	}
	if s.watchCount > 0 {
		config.Watches = s.subscriptionConfig
	}
	if !s.embedsBegin {
		config.MaxEmbeddingBytes = 0
	}
	if !s.hedgesRequests {
		config.MaxHedgeCount = 0
	}
	if s.agentConfig.OutcomeRetention == 0 { // G12 is off.
		config.ResolveLog = nil
	}
	host.writer, host.machine = writer.New(config, host), host
	s.writers = append(s.writers, host)
	return host
}

// Receive implements stateMachine.
func (h *writerHost) Receive(_ agent.Address, m *message.Message) { h.writer.Receive(m) }

// Flush implements stateMachine.
func (h *writerHost) Flush() time.Duration {
	if h.writer.GetNextTimer() <= h.GetElapsed() {
		h.writer.RunTimers()
	}
	return h.writer.GetNextTimer()
}

// GetRandom implements writer.Environment.
func (h *writerHost) GetRandom() uint64 { return h.random.Uint64() }

// SendRequest implements writer.Environment.
func (h *writerHost) SendRequest(request *message.Message, _ bool) {
	if request.GetBegin() != nil || request.GetPrepare().GetBegin() != nil {
		attempt := cmp.Or(request.GetBegin().GetAttempt(), request.GetPrepare().GetAttempt()).Decode()
		if h.oracle.attempts[attempt] == nil {
			h.oracle.attempts[attempt] = cmp.Or(h.submissions[attempt.ID], h.generatedIDSubmission)
		}
	}
	if resolve := request.GetResolve(); resolve != nil {
		h.oracle.checkResolve(resolve)
	}
	h.sendMessage(envelope{sender: h.process, message: request})
}

// runOperation starts operation, and calls done in a later step of the process.
func (h *writerHost) runOperation(operation writer.Operation, timeout time.Duration, done func()) {
	h.writer.Start(operation, writer.Call{
		Deadline: h.GetElapsed() + timeout,
		Done:     func() { h.schedule(0, func() { h.runStep(done) }) },
	})
}
