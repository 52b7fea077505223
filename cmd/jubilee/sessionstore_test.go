package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/jubileetest"
)

// Command 0 is suspended while commands 1 and 2 run, and then saves its older token.
func TestOverlappingCommandsLoseNoSessionState(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	client := jubileetest.NewCluster(t, jubileetest.Options{}).Client
	var stores [3]sessionStore
	var sessions []*jubilee.Session
	var expectedIDs []jubilee.TransactionID
	for index := range stores {
		session, id := client.NewSession(), uuid.Must(uuid.NewV7())
		sessions, expectedIDs = append(sessions, session), append(expectedIDs, id)
		_, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("key", nil)}})
		require.NoError(t, err)
		require.NoError(t, stores[index].loadSession("cluster", session))
		require.NoError(t, session.AddUnknownCommit(id))
		if index > 0 {
			require.NoError(t, stores[index].saveSession(session, nil))
		}
	}
	require.NoError(t, stores[0].saveSession(sessions[0], nil))

	var store sessionStore
	session := client.NewSession()
	require.NoError(t, store.loadSession("cluster", session))
	require.Equal(t, sessions[2].GetToken()[:token.EvidenceTextBytes], session.GetToken()[:token.EvidenceTextBytes])
	require.ElementsMatch(t, expectedIDs, session.GetUnknownCommits())
	require.NoError(t, store.saveSession(session, nil))
	entries, err := os.ReadDir(store.directory)
	require.NoError(t, err)
	require.Len(t, entries, len(expectedIDs)+1)
}

func TestFilesWithoutANonceAreLoadedAndReplaced(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	client := jubileetest.NewCluster(t, jubileetest.Options{}).Client
	writer, session, id := client.NewSession(), client.NewSession(), uuid.Must(uuid.NewV7())
	_, err := writer.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("key", nil)}})
	require.NoError(t, err)
	var store sessionStore
	require.NoError(t, store.listFiles("cluster"))
	for _, name := range []string{"token." + string(writer.GetToken()), "unknown." + id.String()} {
		require.NoError(t, os.WriteFile(filepath.Join(store.directory, name), nil, 0o600))
	}
	require.NoError(t, store.loadSession("cluster", session))
	require.Equal(t, getTokenTimestamp(t, writer), getTokenTimestamp(t, session))
	require.Equal(t, []jubilee.TransactionID{id}, session.GetUnknownCommits())
	session.WaiveUnknownCommit(id)
	require.NoError(t, store.saveSession(session, nil))
	names, err := readDirectoryNames(store.directory)
	require.NoError(t, err)
	require.Len(t, names, 1)
	require.Contains(t, names[0], nonceSeparator+tokenFilePrefix)
}

func TestTokenOfTheMaximumSizeKeepsTheLoadedElements(t *testing.T) {
	var elements []string
	for index := range 2 * maxTokenFileCount {
		elements = append(elements, fmt.Sprint("element", index))
	}
	for _, test := range []struct{ loadedCount, exportedCount, expectedCount int }{{20, 7, 7}, {20, 8, 20}, {len(elements), 8, maxTokenFileCount}} {
		store := sessionStore{loadedElements: elements[:test.loadedCount]}
		exported := jubilee.Token(strings.Join(elements[:test.exportedCount], "."))
		require.Equal(t, elements[:test.expectedCount], store.selectTokenElements(exported))
	}
}

// A command with outdated credentials finds the tokens of the new key invalid.
func TestNewestInvalidTokenFilesAreKept(t *testing.T) {
	client := jubileetest.NewCluster(t, jubileetest.Options{}).Client
	for _, fileCount := range []int{1, maxTokenFileCount + 3} {
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		var store sessionStore
		require.NoError(t, store.listFiles("cluster"))
		var invalidNames []string
		for index := range fileCount {
			invalidNames = append(invalidNames, fmt.Sprint(tokenFilePrefix, "invalid", index))
			path := filepath.Join(store.directory, invalidNames[index])
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Duration(index)*time.Hour)))
		}
		session, expected := client.NewSession(), invalidNames[:min(fileCount, maxTokenFileCount)]
		require.NoError(t, store.loadSession("cluster", session))
		require.NoError(t, store.saveSession(session, nil))
		names, err := readDirectoryNames(store.directory)
		require.NoError(t, err)
		require.Subset(t, names, expected)
		require.Len(t, names, len(expected)+1)
	}
}

func TestUnknownCommitKeepsAPredecessorThatAnotherCommandHasReported(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	client := jubileetest.NewCluster(t, jubileetest.Options{}).Client
	startCommand := func() (*sessionStore, *jubilee.Session) {
		store, session := &sessionStore{}, client.NewSession()
		require.NoError(t, store.loadSession("cluster", session))
		return store, session
	}
	removalID, postID := uuid.Must(uuid.NewV7()), uuid.Must(uuid.NewV7())
	store, session := startCommand()
	require.NoError(t, session.AddUnknownCommit(removalID))
	require.NoError(t, store.saveSession(session, nil))

	postStore, postSession := startCommand()
	store, session = startCommand()
	_, err := session.Settle(t.Context(), removalID)
	require.NoError(t, err)
	require.NoError(t, store.saveSession(session, nil))
	require.NoError(t, postSession.AddUnknownCommit(postID))
	require.NoError(t, postStore.saveSession(postSession, &jubilee.OutcomeUnknownError{ID: postID, Cause: jubilee.ErrShardUnavailable}))

	_, session = startCommand()
	require.ElementsMatch(t, []jubilee.TransactionID{removalID, postID}, session.GetUnknownCommits())
}

// Credentials from before `rotate session-token-key switch` would replace the token by one of the old key.
func TestTokenOfTheNextKeyIsKeptUntilTheSwitch(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	flags := sessionFlags{Timeout: processTimeout}
	flags.Config = startUp(t, t.TempDir()).Config
	config, err := flags.loadConfig()
	require.NoError(t, err)
	_, err = credentials.RotateSessionTokenKey(config, credentials.StepBegin)
	require.NoError(t, err)
	source, err := credentials.LoadSessionTokenKeys(config)
	require.NoError(t, err)
	secrets := *source.GetCurrent()
	name := tokenFilePrefix + token.NewCodec(secrets[len(secrets)-1], config.ClusterID).Format(1)
	var store sessionStore
	require.NoError(t, store.listFiles(config.ClusterID))
	require.NoError(t, os.WriteFile(filepath.Join(store.directory, name), nil, 0o600))
	runTwoCommands := func() (fileNames []string) {
		for _, command := range []sessionFlags{flags, flags} {
			require.NoError(t, command.runInSession(t.Context(), &environment{}, func(context.Context, *jubilee.Session) error { return nil }))
		}
		fileNames, err := readDirectoryNames(store.directory)
		require.NoError(t, err)
		return fileNames
	}
	names := runTwoCommands()
	require.Contains(t, names, name)
	require.Len(t, names, 2)

	_, err = credentials.RotateSessionTokenKey(config, credentials.StepSwitch)
	require.NoError(t, err)
	require.Len(t, runTwoCommands(), 1)
}

func TestExpiredIDOfAMergedTokenFailsOneCommand(t *testing.T) {
	client := jubileetest.NewCluster(t, jubileetest.Options{}).Client
	other := client.NewSession()
	expiredID := record.NewID(time.Now().Add(-time.Hour).UnixMilli(), 1, 1).UUID()
	require.NoError(t, other.AddUnknownCommit(expiredID))
	runCommand := func(sessionToken jubilee.Token, operation func(*jubilee.Session) error) error {
		var store sessionStore
		session, err := client.ResumeSession(sessionToken)
		require.NoError(t, err)
		require.NoError(t, store.loadSession("cluster", session))
		err = operation(session)
		require.NoError(t, store.saveSession(session, err))
		return err
	}
	putValue := func(session *jubilee.Session) error {
		_, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("key", nil)}})
		return err
	}
	for _, isOwn := range []bool{false, true} {
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		if isOwn {
			require.NoError(t, runCommand("", func(session *jubilee.Session) error { return session.AddUnknownCommit(expiredID) }))
		}
		require.NoError(t, runCommand(other.GetToken(), func(*jubilee.Session) error { return nil }))
		require.ErrorIs(t, runCommand("", putValue), jubilee.ErrUnsettledCommit)
		require.Equal(t, isOwn, runCommand("", putValue) != nil, "only the user's own ID needs a waiver")
	}
}
