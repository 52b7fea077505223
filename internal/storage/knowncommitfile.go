package storage

const (
	// knownCommitsName is the file in stateName that keeps Config.KnownCommits across a restart of all nodes.
	knownCommitsName      = "known-commits"
	knownCommitsSaveTicks = 10 * electionTicks
)

// loadKnownCommits ignores a missing or damaged file, which loses only the detection.
func (inc *incarnation) loadKnownCommits() {
	directory := inc.node.directory
	encoded, _ := readFile(directory.fs, directory.getPath(stateName, knownCommitsName))
	inc.config.KnownCommits.AddEncodedCommits(encoded)
}

func (inc *incarnation) saveKnownCommitsPeriodically() error {
	directory := inc.node.directory
	for inc.config.Network != nil && inc.awaitDelay(knownCommitsSaveTicks*inc.config.TickInterval) {
		_ = writeFile(directory.fs, directory.getPath(stateName, knownCommitsName), inc.config.KnownCommits.EncodeCommits())
	}
	return nil
}
