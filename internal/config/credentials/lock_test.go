package credentials

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLockExcludesASecondCallerUntilItIsClosed(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		first, err := LockDirectory(t.Context(), directory)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = LockDirectory(ctx, directory)
		require.ErrorContains(t, err, "another command is still changing "+directory)

		time.AfterFunc(time.Second, func() { first.Close() })
		second, err := LockDirectory(t.Context(), directory)
		require.NoError(t, err)
		require.NoError(t, second.Close())
	})
}

func TestCertificateIsIssuedAfterAnInterruptedOne(t *testing.T) {
	config := initializeTestCluster(t)
	addService := func(name string) error {
		lock, err := LockDirectory(t.Context(), config.CredentialsDirectory)
		require.NoError(t, err)
		defer lock.Close()
		writeFiles, err := IssueServiceCertificate(config, name, 1)
		require.NoError(t, err)
		_, err = writeFiles()
		return err
	}
	keyPath := filepath.Join(config.CredentialsDirectory, "service-first.key")
	require.NoError(t, os.Mkdir(keyPath, 0o700)) // The rename of this key fails.
	require.Error(t, addService("first"))
	require.NoError(t, os.Remove(keyPath))

	require.NoError(t, addService("second"))
	for _, name := range []string{"first", "second"} {
		loadIdentity(t, config, Identity{Role: RoleClient, ServiceName: name})
	}
}
