package storage

import (
	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/rollback"
)

// birthTimeName is the file of the data directory that holds its own birth time.
const birthTimeName = "birth-time"

func (d *dataDirectory) getBirthTimeFile() rollback.BirthTimeFile {
	return rollback.BirthTimeFile{FS: d.fs, Path: d.getPath(birthTimeName)}
}

// hasTimesOfCopy must precede the opening of the log.
func (d *dataDirectory) hasTimesOfCopy(config *Config) bool {
	return d.getBirthTimeFile().HasTimesOfCopy(
		d.getPath(stateName, "log"), d.getPath(formatIdentity(FormatVersion, config)), d.getPath(stateName, reserveName))
}

// advanceBirthTime invalidates the copies of a running node. A failure loses only their detection.
func (n *Node) advanceBirthTime() {
	// A copy that has replaced the files since the start must be marked by the next incarnation.
	if d := n.directory; d.getBirthTimeFile().ReadBirthTime() != "" && !d.getBirthTimeFile().IsCopy() && n.CheckDirectory() == nil {
		_ = d.getBirthTimeFile().RenewBirthTime()
	}
}

// markCopiedReplicas follows loadSyncRecords. A sync record is better evidence than a birth time, unless it is incomplete.
// The marks are stored before any other log write, which would create a sync record of the copy.
func (inc *incarnation) markCopiedReplicas() error {
	isCopy := inc.node.directory.getBirthTimeFile().IsCopy()
	var updates []raftlog.Update
	for shard, r := range inc.replicas {
		//mutation:copy.incompleteRecord false 3 of 4
		if record, hasRecord := inc.syncRecords.records[shard]; isCopy && (!hasRecord || record.IsIncomplete) && r.log.last.Index > 0 {
			r.recovery.CopiedHistoryID = new(r.configuration.HistoryId)
			updates = append(updates, raftlog.Update{Group: uint64(shard), Metadata: r.encodeMetadata()})
		}
	}
	if len(updates) > 0 {
		if err := inc.log.Write(updates, true); err != nil {
			return err
		}
	}
	if d := inc.node.directory; d.getBirthTimeFile().RenewBirthTime() != nil && isCopy {
		_ = d.fs.Remove(d.getPath(birthTimeName)) // A failure, as on a full disk, loses only the detection.
	}
	return nil
}
