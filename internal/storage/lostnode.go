package storage

import (
	"errors"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/storage/dirsync"
)

// Earlier releases had a setting that let a replica join Raft without the report of a lost node, and recorded
// that in an empty file. Such a replica may have reused terms and log indexes of which that node holds other
// entries. So it still ignores the node until that reports an empty log. No such file is created any more.

func formatLostMarker(peer NodeID) string { return fmt.Sprintf("lost-node-%d", peer) }

// loadLostMarkers runs before the Raft loop.
func (inc *incarnation) loadLostMarkers() error {
	names, err := inc.config.FS.List(inc.config.DataDirectory)
	for _, r := range inc.replicas {
		for _, peer := range r.peers {
			peer.isLost = slices.Contains(names, formatLostMarker(peer.session.peer))
		}
	}
	return err
}

func (inc *incarnation) hasLostReplica(id NodeID) bool {
	for _, r := range inc.replicas {
		if peer := r.findPeer(id); peer != nil && peer.isLost {
			return true
		}
	}
	return false
}

// readmitLostPeer handles the end of the log that a lost peer reports.
func (d *recoveryDriver) readmitLostPeer(peer *replicaPeer, lastIndex uint64) {
	r := d.replica
	inc, id := r.incarnation, peer.session.peer
	if lastIndex != 0 {
		if peer.session.refusedIncarnation != peer.session.peerIncarnation {
			peer.session.refusedIncarnation = peer.session.peerIncarnation
			inc.config.Logger.Error("a node that was declared lost has returned with data; restart it with an empty directory", "lost_node", id, "shard_id", r.shard)
		}
		return
	}
	peer.isLost = false
	if err := inc.removeUnusedLostMarker(id); err != nil {
		peer.isLost = true
		inc.stop(err)
	}
}

// releaseLostMarkers runs after some of peers may have left a shard. If such a node joins again, it
// deletes its old replica first.
func (inc *incarnation) releaseLostMarkers(peers []*replicaPeer) {
	for _, peer := range peers {
		if !peer.isLost {
			continue
		}
		if err := inc.removeUnusedLostMarker(peer.session.peer); err != nil {
			inc.stop(err)
		}
	}
}

func (inc *incarnation) removeUnusedLostMarker(id NodeID) error {
	if inc.hasLostReplica(id) {
		return nil
	}
	d := inc.node.directory
	return errors.Join(d.fs.RemoveAll(d.getPath(formatLostMarker(id))), dirsync.SyncDirectory(d.fs, d.path))
}
