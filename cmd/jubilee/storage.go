package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"jubilee.example/jubilee/internal/base/cores"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/node"
)

func init() { registerCommand[storageCommand]("storage", "Run one storage node.") }

const (
	maxCacheMiB            = 1 << 20
	maxRebuildMiBPerSecond = 1 << 20
	maxPurgeInterval       = 365 * 24 * time.Hour
)

type storageCommand struct {
	serverFlags
	NodeID              topology.NodeID   `name:"node-id" required:"" placeholder:"ID" help:"ID of this node, in storage_nodes or from 'node add'."`
	DataDirectory       string            `name:"data-dir" required:"" placeholder:"DIRECTORY" help:"Directory of this node's data. It is created if it does not exist."`
	RuntimeDirectory    string            `name:"runtime-dir" placeholder:"DIRECTORY" help:"Private directory on tmpfs or ramfs that outlasts the process. It reveals an old copy of the data directory, and lets two replicas restart while the third is down (default: /dev/shm/jubilee-UID)."`
	RecordDirectory     string            `name:"record-dir" placeholder:"DIRECTORY" help:"Existing directory on a disk, outside the data directory. It is written only with 'node configure --assume-no-disk-rollback', to prove after a reboot that the log is complete (default: that of --config)."`
	LostNodes           []topology.NodeID `hidden:""` // Removed. It is parsed so that the error can name its replacement.
	CacheMiB            int64             `name:"cache-mib" placeholder:"N" help:"Total size of the caches in MiB (default: a quarter to half of the memory budget, and at most 1536)."`
	RebuildMiBPerSecond int64             `name:"rebuild-mib-per-second" default:"128" help:"Limit on the replica data that the node sends, and on what it receives, to move or rebuild shards."`
	PurgeInterval       time.Duration     `default:"1h" help:"Time within which deleted and overwritten data leaves all files. A node may rewrite all its data once per interval."`
	ListenAddress       string            `placeholder:"HOST:PORT" help:"Address to bind instead of the one in cluster.yaml or in the placement table."`
	ExternalAgents      bool              `help:"Run no agents, and serve raw store operations to agent nodes. Set it on all nodes or none."`
}

func (c *storageCommand) Run(ctx context.Context, env *environment) error {
	if len(c.LostNodes) > 0 {
		return withExitCode(exitUsage, errors.New("--lost-nodes was removed: start the node without it, and run `jubilee node accept-loss ID`"))
	}
	if err := errors.Join(
		checkFlagRange("cache-mib", c.CacheMiB, 0, maxCacheMiB), checkFlagRange("rebuild-mib-per-second", c.RebuildMiBPerSecond, 1, maxRebuildMiBPerSecond),
		checkFlagRange("purge-interval", c.PurgeInterval, time.Minute, maxPurgeInterval),
	); err != nil {
		return withExitCode(exitUsage, err)
	}
	recordDirectory, err := c.resolveRecordDirectory()
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	cores.AddBlockedThreads()
	return c.runNode(ctx, env, "storage", c.NodeID, func(config *node.Config) (func(), error) {
		config.DataDirectory, config.RuntimeDirectory, config.ListenAddress = c.DataDirectory, c.RuntimeDirectory, c.ListenAddress
		config.CacheBytes, config.RebuildBytesPerSecond = c.CacheMiB<<20, c.RebuildMiBPerSecond<<20
		config.PurgeInterval, config.RecordDirectory = c.PurgeInterval, recordDirectory
		config.External.ServesRawStore = c.ExternalAgents
		return func() {}, nil
	})
}

// resolveRecordDirectory refuses a directory that an unmounted or restored data directory would replace too.
func (c *storageCommand) resolveRecordDirectory() (string, error) {
	path, pathErr := filepath.Abs(cmp.Or(c.RecordDirectory, filepath.Dir(c.Config)))
	dataPath, dataErr := filepath.Abs(c.DataDirectory)
	relativePath, err := filepath.Rel(dataPath, path)
	if err := errors.Join(pathErr, dataErr, err); err != nil {
		return "", err
	}
	switch isInside := filepath.IsLocal(relativePath); {
	case c.RecordDirectory == "" && isInside:
		return "", nil
	case isInside:
		return "", fmt.Errorf("--record-dir %s is inside --data-dir %s", c.RecordDirectory, c.DataDirectory)
	case c.RecordDirectory == "":
		return path, nil
	}
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return "", errors.Join(fmt.Errorf("--record-dir %s is not a directory", c.RecordDirectory), err)
	}
	return path, nil
}
