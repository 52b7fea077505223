package main

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

func TestRetriedCommandNamesAPredecessorThatAnotherCommandHasReported(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	cluster := jubileetest.NewCluster(t, jubileetest.Options{})
	removalID, postID := uuid.Must(uuid.NewV7()), uuid.Must(uuid.NewV7())
	var flags sessionFlags
	session := cluster.Client.NewSession()
	require.NoError(t, flags.store.loadSession("cluster", session))
	require.NoError(t, session.AddUnknownCommit(removalID))
	require.NoError(t, session.AddUnknownCommit(postID))
	runCommit := func(id jubilee.TransactionID, writes ...jubilee.Write) error {
		return flags.commitAndPrint(t.Context(), &environment{}, session, jubilee.CommitRequest{ID: id, Writes: writes})
	}
	require.ErrorIs(t, runCommit(postID), jubilee.ErrOutcomeUnknown, "a refused call leaves postID unknown")
	require.ErrorIs(t, runCommit(uuid.Nil, jubilee.PutValue("other", nil)), jubilee.ErrPredecessorAborted)

	session = cluster.Client.NewSession()
	var failure *exitError
	require.ErrorAs(t, classifyLibraryError(runCommit(postID, jubilee.PutValue("card", nil))), &failure)
	require.Equal(t, "aborted", failure.errorCode)
	require.ErrorContains(t, failure, "is aborted: "+removalID.String())
}

func TestPredecessorFilesOfTheOldestIDsAreRemoved(t *testing.T) {
	store, ids := predecessorStore{directory: t.TempDir()}, make([]jubilee.TransactionID, maxPredecessorFileCount+1)
	for index := range ids {
		ids[index] = uuid.Must(uuid.NewV7())
	}
	require.NoError(t, store.savePredecessors(ids[1], ids[:2]))
	require.NoError(t, store.savePredecessors(ids[maxPredecessorFileCount], ids))
	names, err := readDirectoryNames(store.directory)
	require.NoError(t, err)
	require.Len(t, names, maxPredecessorFileCount)
	require.NotContains(t, names, ids[1].String()+"."+ids[0].String())
}
