package placementtest

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

func TestRunningClientRefusesOldCopiesOfAllDisks(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	copyDirectory := t.TempDir()
	restartAll := func(changeDisk func(dataDirectory, copyPath string)) {
		for _, node := range c.StorageNodes {
			require.NoError(t, node.Kill())
		}
		for _, node := range c.StorageNodes {
			// As in a reboot, the sync records are lost.
			if recordPath, err := os.ReadFile(filepath.Join(node.DataDirectory, "sync-record-path")); err == nil {
				require.NoError(t, os.RemoveAll(string(recordPath)))
			}
			changeDisk(node.DataDirectory, filepath.Join(copyDirectory, node.Name))
			require.NoError(t, node.Start())
		}
	}
	client := c.openClient(c.ConfigPath)
	c.checkMarkers(client)
	restartAll(func(dataDirectory, copyPath string) { require.NoError(t, os.CopyFS(copyPath, os.DirFS(dataDirectory))) })
	key, _ := getMarker(0)
	session := client.NewSession()
	_, err := session.Commit(c.ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.DeleteKey(key)}})
	require.NoError(t, err)
	restartAll(func(dataDirectory, copyPath string) {
		require.NoError(t, os.Rename(dataDirectory, dataDirectory+".current"))
		require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(copyPath)))
	})
	c.checkMarkers(c.openClient(c.ConfigPath)) // A new client cannot detect the copies.

	for err == nil || !strings.Contains(err.Error(), "restart this process") {
		require.NoError(t, c.ctx.Err())
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		_, err = client.NewSession().Read(ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: key}}})
		cancel()
		require.Error(t, err)
	}

	// A token exposes the copies to a new client, also once they have a higher term and log index.
	read := jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: key}}}
	for range 2 {
		newClient := c.openClient(c.ConfigPath)
		resumed, err := newClient.ResumeSession(session.GetToken())
		require.NoError(t, err)
		_, err = resumed.Read(c.ctx, read)
		require.ErrorIs(t, err, jubilee.ErrShardUnavailable)
		require.ErrorContains(t, err, "older than the session token")
		for range 30 {
			_, err = newClient.NewSession().Commit(c.ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(key, []byte("copy"))}})
			require.NoError(t, err)
		}
		restartAll(func(string, string) {})
	}

	restartAll(func(dataDirectory, _ string) {
		require.NoError(t, os.RemoveAll(dataDirectory))
		require.NoError(t, os.Rename(dataDirectory+".current", dataDirectory))
	})
	resumed, err := c.openClient(c.ConfigPath).ResumeSession(session.GetToken())
	require.NoError(t, err)
	for _, reader := range []*jubilee.Session{resumed, session} {
		result, err := reader.Read(c.ctx, read)
		require.NoError(t, err)
		require.False(t, result.Items[0].Exists)
	}
}
