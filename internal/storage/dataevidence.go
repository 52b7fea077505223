package storage

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/storage/recovery"
)

// DataEvidence is what a node knows of earlier writes, apart from the logs of its replicas.
// journal/bug-bootstrap-discards-saved-data.md has the argument.
type DataEvidence struct {
	// Traces describes what the node found when it last opened its disk. A node of a new cluster finds nothing.
	Traces []string
	// CommittedShards lists the shards of which the node knows a commit.
	CommittedShards []uint32
}

// GetDataEvidence returns nil while the disk is not open.
func (n *Node) GetDataEvidence() *DataEvidence {
	inc := n.current.Load()
	if inc == nil {
		return nil
	}
	evidence := &DataEvidence{Traces: inc.dataTraces}
	for shard := range n.shards {
		//mutation:evidence.commit false
		if n.config.KnownCommits.GetLatestCommit(shard).CommitIndex > 0 {
			evidence.CommittedShards = append(evidence.CommittedShards, uint32(shard))
		}
	}
	return evidence
}

// findDataTraces sets dataTraces. It follows loadSyncRecords, and runs before the Raft loop.
func (inc *incarnation) findDataTraces() error {
	f, directory := inc.syncRecords, inc.node.directory
	addTrace := func(format string, arguments ...any) {
		inc.dataTraces = append(inc.dataTraces, fmt.Sprintf(format, arguments...))
	}
	//mutation:evidence.syncRecords false predicate
	if slices.ContainsFunc(slices.Collect(maps.Values(f.records)), func(record recovery.SyncRecord) bool { return record.Last != position{} }) {
		addTrace("sync records")
	}
	//mutation:evidence.otherDirectory false
	if _, err := inc.config.RuntimeFS.Stat(f.path); f.path != "" && err == nil && len(f.records) == 0 {
		addTrace("sync records of another data directory")
	}
	replicas := slices.Collect(maps.Values(inc.replicas))
	//mutation:evidence.log false predicate
	if slices.ContainsFunc(replicas, func(r *replica) bool { return r.log.last.Index > 0 }) {
		addTrace("data from before their start")
	}
	if slices.ContainsFunc(replicas, func(r *replica) bool {
		//mutation:evidence.floor false 1 of 2
		return r.recovery.RollbackFloor != position{} || r.recovery.RebuildFloor != position{}
	}) {
		addTrace("a stored position of lost entries")
	}
	names, err := directory.fs.List(directory.path)
	for _, name := range slices.Sorted(slices.Values(names)) {
		//mutation:evidence.retained false 2 of 2
		if strings.HasPrefix(name, damagedPrefix) || strings.HasPrefix(name, retainedPrefix) {
			addTrace("the directory %s", name)
		}
	}
	return err
}
