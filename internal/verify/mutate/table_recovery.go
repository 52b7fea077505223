package main

const recoveryPackage = storagePackage + "/recovery"

// recoveryMutations break the rules of "Old disks", "A node that stays down" and "Commits that other nodes know" in docs/recovery.md.
var recoveryMutations = []mutation{
	{name: "bootstrap.lateReplica", detector: "TestLateReplicaOfABootstrapVotesWhenTheLeaderFails", testPackage: storagePackage},
	{name: "bootstrap.lateIncarnation", detector: "TestReplicaThatIsErasedAfterABootstrapDoesNotJoinAsALateOne", testPackage: storagePackage},
	{name: "decision.reports", detector: "TestEveryDecisionKeepsTheCommittedEntries", testPackage: recoveryPackage},
	{name: "decision.term", detector: "TestEveryDecisionKeepsTheCommittedEntries", testPackage: recoveryPackage},
	{name: "decision.floor", detector: "TestEveryDecisionKeepsTheCommittedEntries", testPackage: recoveryPackage},
	{name: "decision.incomplete", detector: "TestEveryDecisionKeepsTheCommittedEntries", testPackage: recoveryPackage},
	{name: "decision.rollbackFloor", detector: "TestEveryDecisionKeepsTheCommittedEntries", testPackage: recoveryPackage},
	{name: "decision.copies", detector: "TestEveryDecisionKeepsTheCommittedEntries", testPackage: recoveryPackage},
	{name: "decision.lostCommit", detector: "TestAnnouncedCommitHaltsOnlyIfItNeededTheReporterOrTheReplica", testPackage: recoveryPackage},
	{name: "decision.recordedCommit", detector: "TestRecordedCommitBeyondAllLogsHalts", testPackage: recoveryPackage},
	{name: "learner.uncommittedEntries", detector: "TestSimulationOfOneLostDiskBesideALearner", testPackage: storagePackage},
	{name: "learner.jointDemotion", detector: "TestReturnDuringJointDemotionDoesNotMarkARebootedVoterAsLost", testPackage: storagePackage},
	{name: "copy.hardLink", detector: "TestHardLinkBackupIsACopyOnceTheOriginalHasRun", testPackage: storagePackage},
	{name: "frameGap.previous", detector: "TestOvertakenFrameKeepsItsAppendsOnlyIfItFitsItsGap", testPackage: storagePackage + "/rollback"},
	{name: "frameGap.next", detector: "TestOvertakenFrameKeepsItsAppendsOnlyIfItFitsItsGap", testPackage: storagePackage + "/rollback"},
	{name: "frameGap.expiry", detector: "TestOvertakenFrameKeepsItsAppendsOnlyIfItFitsItsGap", testPackage: storagePackage + "/rollback"},
	{name: "frameGap.once", detector: "TestOvertakenFrameKeepsItsAppendsOnlyIfItFitsItsGap", testPackage: storagePackage + "/rollback"},
	{name: "frameGap.accept", detector: "TestReorderedFramesCauseNoRejection", testPackage: storagePackage},
	{name: "replication.reorder", detector: "TestReorderedFramesCauseNoRejection", testPackage: storagePackage},
	{name: "replication.overlap", detector: "TestReceiverDeliversEachEntryOnceAndInOrder", testPackage: storagePackage + "/replication"},
	{name: "replication.repairGap", detector: "TestLostAppendDoesNotSuspendLaterOnes", testPackage: storagePackage},
	{name: "learner.committedPrefix", detector: "TestLearnerReceivesAllCommittedEntriesWhileAVoterIsDown", testPackage: storagePackage},
	{name: "copy.incompleteRecord", detector: "TestSyncRecordFromBeforeACatchUpDoesNotConfirmACopy", testPackage: storagePackage},
	{name: "knownCommit.publish", detector: "TestSimulationOfRollbacksWithKnownCommits", testPackage: storagePackage},
	{name: "knownCommit.stepDown", detector: "TestLateKnownCommitStopsTwoOldVoters", testPackage: storagePackage},
	{name: "knownCommit.history", detector: "TestSimulationOfRollbacksWithKnownCommits", testPackage: storagePackage},
	{name: "knownCommit.generations", detector: "TestLateKnownCommitStopsTwoOldVoters", testPackage: storagePackage},
	{name: "knownCommit.formerVoters", detector: "TestCommitOfFormerReplicasDoesNotStopTheCurrentOnes", testPackage: storagePackage},
	{name: "knownCommit.log", detector: "TestLogIsComparedWithACommitOfAnEarlierConfiguration", testPackage: storagePackage},
	{name: "knownCommit.laterIndex", detector: "TestLaterCommitOfAnEarlierConfigurationIsNoFork", testPackage: storagePackage},
	{name: "knownCommit.file", detector: "TestKnownCommitOutlastsARestartOfAllNodes", testPackage: storagePackage},
	{name: "knownCommit.storedLeaders", detector: "TestStoredLeadersExposeALostCommitOfAnEarlierTerm", testPackage: nodePackage},
}
