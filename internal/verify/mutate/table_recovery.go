package main

// recoveryMutations break the rules of "Old disks", "A node that stays down" and "Commits that other nodes know" in docs/recovery.md.
var recoveryMutations = []mutation{
	newStorageMutation("bootstrap.lateReplica", "TestLateReplicaOfABootstrapVotesWhenTheLeaderFails", "storage/recovery.go",
		"if r.isLateForBootstrap() {", "if false {"),
	newStorageMutation("bootstrap.lateIncarnation", "TestReplicaThatIsErasedAfterABootstrapDoesNotJoinAsALateOne", "storage/recovery.go",
		"slices.Contains(c.BootstrapIncarnations, r.incarnation.id)", "true"),
	newStorageMutation("learner.uncommittedEntries", "TestSimulationOfOneLostDiskBesideALearner", "storage/demotion.go",
		"message.GetIndex()+uint64(len(message.Entries)) <= r.commitIndex", "message.GetIndex()+uint64(len(message.Entries)) <= r.synced.Index"),
	newStorageMutation("learner.jointDemotion", "TestReturnDuringJointDemotionDoesNotMarkARebootedVoterAsLost", "storage/demotion.go",
		"len(voters) != 2", "!hasTwoVoters(r.configuration)"),
	newStorageMutation("copy.hardLink", "TestHardLinkBackupIsACopyOnceTheOriginalHasRun", "storage/copiedfiles.go", "status.Nlink > 0", "status.Nlink > 1"),
	newStorageMutation("learner.committedPrefix", "TestLearnerReceivesAllCommittedEntriesWhileAVoterIsDown", "storage/demotion.go",
		"message.GetIndex() < r.commitIndex", "false"),
	newStorageMutation("copy.incompleteRecord", "TestSyncRecordFromBeforeACatchUpDoesNotConfirmACopy", "storage/copiedfiles.go",
		"record.isIncomplete", "record.isIncomplete && false"),
	newStorageMutation("knownCommit.publish", "TestSimulationOfRollbacksWithKnownCommits", "storage/knowncommit.go",
		"r.publishCommit()", ""),
	newStorageMutation("knownCommit.stepDown", "TestLateKnownCommitStopsTwoOldVoters", "storage/knowncommit.go",
		"r.stepDown()", ""),
	newStorageMutation("knownCommit.history", "TestSimulationOfRollbacksWithKnownCommits", "storage/witness/witness.go",
		"earlier.HistoryID != c.HistoryID || c.Generation-earlier.Generation > maxGenerationDistance", "false"),
	newStorageMutation("knownCommit.generations", "TestLateKnownCommitStopsTwoOldVoters", "storage/knowncommit.go",
		"copy(commit.Voters[:], r.configuration.Voters)", ""),
	newStorageMutation("knownCommit.formerVoters", "TestCommitOfFormerReplicasDoesNotStopTheCurrentOnes", "storage/witness/witness.go",
		"formerCount <= voterCount/2", "formerCount <= voterCount"),
	newStorageMutation("knownCommit.log", "TestLogIsComparedWithACommitOfAnEarlierConfiguration", "storage/knowncommit.go",
		"latest.IsForked = true", ""),
	newStorageMutation("knownCommit.laterIndex", "TestLaterCommitOfAnEarlierConfigurationIsNoFork", "storage/knowncommit.go",
		"commit.Index <= r.getCommitIndex() && isMissing(commit)", "isMissing(commit)"),
	newStorageMutation("knownCommit.file", "TestKnownCommitOutlastsARestartOfAllNodes", "storage/incarnation.go",
		"inc.loadKnownCommits()", ""),
	mutation{name: "knownCommit.storedLeaders", detector: "TestStoredLeadersExposeALostCommitOfAnEarlierTerm", testPackage: "./internal/server/node"}.
		addEdit("server/node/lostcommits.go", "latest.IsForked = true", ""),
}

// newStorageMutation is newMutation for a detector among the tests of internal/storage.
func newStorageMutation(name, detector, file, original, replacement string) mutation {
	return mutation{name: name, detector: detector, testPackage: "./internal/storage"}.addEdit(file, original, replacement)
}
