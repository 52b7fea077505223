package main

import (
	"os"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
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
			require.NoError(t, stores[index].saveSession(session))
		}
	}
	require.NoError(t, stores[0].saveSession(sessions[0]))

	var store sessionStore
	session := client.NewSession()
	require.NoError(t, store.loadSession("cluster", session))
	require.Equal(t, sessions[2].GetToken(), session.GetToken())
	require.ElementsMatch(t, expectedIDs, session.GetUnknownCommits())
	require.NoError(t, store.saveSession(session))
	entries, err := os.ReadDir(store.directory)
	require.NoError(t, err)
	require.Len(t, entries, len(expectedIDs)+1)
}
