package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/dirsync"
	"jubilee.example/jubilee/internal/storage/smallfile"
)

// A replica of an abandoned history may hold the only copy of acknowledged writes, and the operator may have given them up by
// mistake. So before a later history changes such a replica, the node closes its disk, and copies the data directory.

// partialCopyName holds that copy until it is durable.
const partialCopyName = "retaining"

// historyIDsName is the file of a damaged state that maps each shard to its hostedShard.damagedHistoryID.
const historyIDsName = "history-ids.json"

// errRetentionRequired ends an incarnation whose disk has not failed.
var errRetentionRequired = errors.New("a later history replaces data of this directory")

// retainDirectory runs while the disk is closed. After an error, the next incarnation requires the copy again.
func (n *Node) retainDirectory() error {
	d := n.directory
	target := &dataDirectory{fs: d.fs, path: d.getPath(partialCopyName)}
	err := runTasks([]func() error{
		func() error { return d.fs.RemoveAll(target.path) },
		func() error { return d.fs.MkdirAll(target.getPath(stateName), 0o700) },
		func() error { return d.cloneStateDirectory(target, "engine", vfs.CloneTryLink) }, // The engine modifies no file.
		func() error { return d.cloneStateDirectory(target, "log") },
		func() error { return dirsync.SyncDirectory(d.fs, target.getPath(stateName)) },
		func() error { return target.createEmptyFile(formatIdentity(FormatVersion, &n.config)) },
		func() error { return target.synchronizeVersionState(n.config.VersionGate) },
		func() error { return n.config.CompleteRetainedCopy(target.path) },
		func() error { return d.renameWithNumber(partialCopyName, retainedPrefix) },
	})
	if err != nil {
		return errors.Join(fmt.Errorf("copy the data of an abandoned history: %w", err), d.fs.RemoveAll(target.path))
	}
	d.hasCurrentCopy = true
	n.config.Logger.Warn("`jubilee node bootstrap` or `accept-loss` has given up data of this node; a copy of the data directory is retained until you delete it",
		"directory", d.getPath(retainedPrefix+"*"))
	return nil
}

func (d *dataDirectory) cloneStateDirectory(target *dataDirectory, name string, options ...vfs.CloneOption) error {
	_, err := vfs.Clone(d.fs, d.fs, d.getPath(stateName, name), target.getPath(stateName, name), append(options, vfs.CloneSync)...)
	return err
}

// markRetainedReplicas runs before the Raft loop, which makes the copy outdated.
func (inc *incarnation) markRetainedReplicas() {
	if d := inc.node.directory; d.hasCurrentCopy {
		for _, r := range inc.replicas {
			r.retainedLast = r.log.last
		}
		d.hasCurrentCopy = false
	}
}

// recordDamagedHistories precedes a quarantine, whose state is retained if a later history replaces it.
func (n *Node) recordDamagedHistories() {
	historyIDs := map[int]uint64{}
	for shard, hosted := range n.shards {
		hosted.damagedHistoryID = max(hosted.damagedHistoryID, hosted.getStatus().Configuration.HistoryID)
		historyIDs[shard] = hosted.damagedHistoryID
	}
	data, _ := json.Marshal(historyIDs)
	_ = smallfile.WriteFile(n.directory.fs, n.directory.getPath(stateName, historyIDsName), data) // A missing file can only retain more.
}

// readDamagedHistories returns, for each shard, a lower bound of its history ID in all the named states. It is 0 if a file is unreadable.
func (n *Node) readDamagedHistories(damagedNames []string) []uint64 {
	minIDs := slices.Repeat([]uint64{math.MaxUint64}, len(n.shards))
	for _, name := range damagedNames {
		var historyIDs map[int]uint64
		if data, err := smallfile.ReadFile(n.directory.fs, n.directory.getPath(name, historyIDsName)); err != nil || json.Unmarshal(data, &historyIDs) != nil {
			historyIDs = nil
		}
		for shard := range minIDs {
			minIDs[shard] = min(minIDs[shard], historyIDs[shard])
		}
	}
	return minIDs
}
