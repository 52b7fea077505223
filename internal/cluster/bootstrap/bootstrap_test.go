package bootstrap

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPermitIsValidOnceAndInNoCopy(t *testing.T) {
	directory, copyDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, CreatePermit(directory))
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	require.False(t, HasRecentPermit(copyDirectory) || ConsumePermit(copyDirectory))
	require.True(t, HasRecentPermit(directory) && ConsumePermit(directory))
	require.False(t, HasRecentPermit(directory) || ConsumePermit(directory))

	time.Sleep(20 * time.Millisecond) // The file system may reuse the inode, and its clock is coarse.
	require.NoError(t, os.CopyFS(directory, os.DirFS(copyDirectory)))
	require.False(t, HasRecentPermit(directory) || ConsumePermit(directory), "a deployment tool has restored the files")
}

func TestExpiredPermitNeedsAnAdministrator(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, CreatePermit(directory))
	expiryTime := time.Now().Add(PermitLifetime)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(expiryTime) - PermitLifetime/2)
		require.True(t, HasRecentPermit(directory))
		time.Sleep(time.Until(expiryTime))
		require.False(t, HasRecentPermit(directory))
		require.True(t, ConsumePermit(directory))
	})
}
