package node

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/cluster/clustertime"
)

// prepareRuntimeDirectory returns the path of the store's runtime directory, or an empty one if that is not usable.
func prepareRuntimeDirectory(config Config) string {
	path := cmp.Or(config.RuntimeDirectory, fmt.Sprintf("/dev/shm/jubilee-%d", os.Getuid()))
	if err := createPrivateDirectory(path); err != nil {
		config.Logger.Warn("the runtime directory is not usable; an old copy of the disk will not be detected, and a restart of two replicas will wait for the third", "path", path, "error", err)
		return ""
	}
	return path
}

// keepClusterTime passes the extrapolated cluster time between the processes of a node, by a file in directory (S14).
func (n *Node) keepClusterTime(directory string) {
	if directory == "" {
		return
	}
	name := fmt.Sprintf("cluster-time-%016x-%d", xxhash.Sum64String(n.config.Cluster.ClusterID), n.config.NodeID)
	file := clustertime.NewStateFile(n.clusterTime, filepath.Join(directory, name))
	file.Load()
	n.workers.Go(func() { file.SaveChanges(n.workerContext, n.config.Logger) })
}

// getInstallationID separates a copy of a cluster's whole directory, which has its own credentials directory, from the original.
func getInstallationID(config Config) string {
	path, _ := filepath.Abs(config.Cluster.CredentialsDirectory) // It fails only without a working directory.
	return path
}

// createPrivateDirectory refuses an existing path to which another user can write, since anyone can create one in /dev/shm.
func createPrivateDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); !info.IsDir() || owner != os.Getuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("path has mode %v and owner %d, expected a directory that only user %d can write", info.Mode(), owner, os.Getuid())
	}
	return nil
}
