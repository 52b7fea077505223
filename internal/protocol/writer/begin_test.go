package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/message"
)

func newEmbeddingHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.writer.config.MaxEmbeddingBytes = 1 << 10
	return h
}

func TestPrepareOfStatusShardCarriesBegin(t *testing.T) {
	h := newEmbeddingHarness(t)
	h.startCommit(CommitRequest{Writes: newPuts(0, 1)})
	round := h.expectMessages("Prepare 0", "Prepare 1")
	require.Equal(t, []uint32{0, 1}, round[0].GetPrepare().Begin.WrittenShards)
	require.Nil(t, round[1].GetPrepare().Begin)
	h.replyPrepare(round[0], &message.PrepareReply{MinCommitTs: 10, IsBegun: true})
	h.replyPrepare(round[1], &message.PrepareReply{MinCommitTs: 10})
	h.expectMessages("Commit 0")
}

func TestIgnoredBeginIsSentByItself(t *testing.T) {
	h := newEmbeddingHarness(t)
	h.startCommit(CommitRequest{Writes: newPuts(0)})
	h.replyPrepare(h.expectMessages("Prepare 0")[0], &message.PrepareReply{MinCommitTs: 10})
	h.replyOutcome(h.expectMessages("Begin 0")[0], &message.Outcome{})
	h.expectMessages("Commit 0")
}

func TestBeginIsSeparateForCallerIDAndBeforeFinalization(t *testing.T) {
	h := newEmbeddingHarness(t)
	h.startCommit(CommitRequest{ID: newTestID(0), Writes: newPuts(0)})
	require.Nil(t, h.expectMessages("Begin 0", "Prepare 0")[1].GetPrepare().Begin)
	h.writer.config.VersionGate = &version.Gate{}
	h.startCommit(CommitRequest{Writes: newPuts(0)})
	require.Nil(t, h.expectMessages("Begin 0", "Prepare 0")[1].GetPrepare().Begin)
}
