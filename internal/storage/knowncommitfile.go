package storage

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/smallfile"
)

const (
	// knownCommitsName is the file in stateName that keeps Config.KnownCommits across a restart of all nodes.
	knownCommitsName = "known-commits"
	// knownCommitsSaveTicks equals a round of the gossip.
	knownCommitsSaveTicks = 2 * electionTicks
)

// loadKnownCommits ignores a missing or damaged file, which loses only the detection.
func (inc *incarnation) loadKnownCommits() {
	directory := inc.node.directory
	encoded, _ := smallfile.ReadFile(directory.fs, directory.getPath(stateName, knownCommitsName))
	inc.config.KnownCommits.AddEncodedCommits(encoded)
}

// saveKnownCommitsPeriodically also saves them when the node is being closed. A failure keeps the previous file.
func (inc *incarnation) saveKnownCommitsPeriodically() error {
	directory := inc.node.directory
	for isRunning := inc.config.Network != nil; isRunning; {
		isRunning = inc.awaitDelay(knownCommitsSaveTicks * inc.config.TickInterval)
		if isRunning || errors.Is(context.Cause(inc.lifetime), context.Canceled) {
			_ = smallfile.ReplaceFile(directory.fs, directory.getPath(stateName, knownCommitsName), func(file vfs.File, _ string) error {
				_, err := file.Write(inc.config.KnownCommits.EncodeCommits())
				return err
			})
		}
	}
	return nil
}
