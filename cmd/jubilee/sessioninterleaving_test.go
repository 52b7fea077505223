package main

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func getTokenTimestamp(t *testing.T, session *jubilee.Session) uint64 {
	header, err := base64.RawURLEncoding.DecodeString(string(session.GetToken())[:12])
	require.NoError(t, err)
	return binary.BigEndian.Uint64(header[1:])
}

// interleavingModel has what the session directory must contain after each step of a command.
type interleavingModel struct {
	t           *testing.T
	client      *jubilee.Client
	clusterID   string
	random      *rand.Rand
	id          jubilee.TransactionID
	concurrency int
	// readTokens select the last shard of a read. They need not raise its timestamp, so its token can equal a loaded one.
	readTokens []jubilee.Token

	minTimestamp uint64
	// attemptCount counts the commits of id that have begun to save, and savedAttempt is the latest that has finished.
	attemptCount, savedAttempt, savingCount int
	// waivedAttempt is attemptCount at the start of the latest waiver.
	waivedAttempt int
	// clearedAttempt is attemptCount at the start of a finished waiver that overlapped no attempt.
	clearedAttempt int
}

// runCommand runs a random command, and calls pause between its file operations.
func (m *interleavingModel) runCommand(pause func()) {
	const put, unknownCommit, waiver, kindCount = 0, 1, 2, 16 // The other kinds are reads.
	var store sessionStore
	var operationErr error
	kind, session, attempt, isQuiescent := m.random.IntN(kindCount), m.client.NewSession(), m.attemptCount, m.savingCount == 0
	require.NoError(m.t, store.listFiles(m.clusterID))
	pause()
	if kind == waiver {
		m.waivedAttempt = m.attemptCount
	}
	require.NoError(m.t, store.loadSession(m.clusterID, session))
	pause()
	switch kind {
	case put:
		m.commitValue(session)
	case unknownCommit:
		require.NoError(m.t, session.AddUnknownCommit(m.id))
		m.attemptCount, m.savingCount = m.attemptCount+1, m.savingCount+1
		attempt, operationErr = m.attemptCount, fmt.Errorf("commit: %w", &jubilee.OutcomeUnknownError{ID: m.id})
	case waiver:
		session.WaiveUnknownCommit(m.id)
	default:
		require.NoError(m.t, session.MergeToken(m.readTokens[m.random.IntN(len(m.readTokens))]))
	}
	for _, runStep := range store.planSave(session, operationErr) {
		require.NoError(m.t, runStep())
		pause()
	}
	m.minTimestamp = max(m.minTimestamp, getTokenTimestamp(m.t, session))
	if kind == unknownCommit {
		m.savedAttempt, m.savingCount = max(m.savedAttempt, attempt), m.savingCount-1
	} else if kind == waiver && isQuiescent {
		m.clearedAttempt = max(m.clearedAttempt, attempt)
	}
}

// commitValue uses another session, so that it does not settle id.
func (m *interleavingModel) commitValue(session *jubilee.Session) {
	writer := m.client.NewSession()
	_, err := writer.Commit(m.t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(fmt.Sprint("key", m.random.IntN(8)), nil)}})
	require.NoError(m.t, err)
	require.NoError(m.t, session.MergeToken(writer.GetToken()))
	m.readTokens = append(m.readTokens[max(len(m.readTokens)-1, 0):], writer.GetToken())
}

func (m *interleavingModel) checkDirectory() {
	var store sessionStore
	session := m.client.NewSession()
	require.NoError(m.t, store.loadSession(m.clusterID, session))
	require.GreaterOrEqual(m.t, getTokenTimestamp(m.t, session), m.minTimestamp, "a token is lost")
	isUnknown := slices.Contains(session.GetUnknownCommits(), m.id)
	require.False(m.t, !isUnknown && m.savedAttempt > m.waivedAttempt, "an unknown commit is lost")
	require.False(m.t, isUnknown && m.clearedAttempt == m.attemptCount, "a waiver is undone")
	entries, err := os.ReadDir(store.directory)
	require.NoError(m.t, err)
	require.LessOrEqual(m.t, len(entries), 4*m.concurrency)
}

// runRound starts concurrency scripts of one or two commands, and resumes a random one until all have ended.
func (m *interleavingModel) runRound() {
	var resumeFunctions []func() (struct{}, bool)
	for range m.concurrency {
		resume, stop := iter.Pull(func(yield func(struct{}) bool) {
			for range 1 + m.random.IntN(4)/3 {
				m.runCommand(func() { yield(struct{}{}) })
			}
		})
		defer stop()
		resumeFunctions = append(resumeFunctions, resume)
	}
	for len(resumeFunctions) > 0 {
		index := m.random.IntN(len(resumeFunctions))
		if _, isRunning := resumeFunctions[index](); !isRunning {
			resumeFunctions = slices.Delete(resumeFunctions, index, index+1)
		}
		m.checkDirectory()
	}
}

func TestNoInterleavingOfCommandsLosesSessionState(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	up := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0") // The tokens of jubileetest have no positions.
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	client, err := jubilee.Open(up.Config, jubilee.Options{})
	require.NoError(t, err)
	defer client.Close()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			model := &interleavingModel{t: t, client: client, clusterID: fmt.Sprint(seed), concurrency: 2 + int(seed%4/3)*2, random: rand.New(rand.NewPCG(seed, 0)), id: uuid.Must(uuid.NewV7())}
			model.commitValue(client.NewSession())
			for range 30 {
				model.runRound()
			}
		})
	}
}
