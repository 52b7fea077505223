package main

// diskMutations break the store's rules for slow, wrong and damaged disks.
var diskMutations = []mutation{
	{name: "election.ownVote", detector: "TestOneElectionEndsAlthoughVotesSyncSlowly", testPackage: storagePackage},
	{name: "election.otherVotes", detector: "TestOneElectionEndsAlthoughVotesSyncSlowly", testPackage: storagePackage},
	{name: "election.preVote", detector: "TestOneElectionEndsAlthoughVotesSyncSlowly", testPackage: storagePackage},
	{name: "election.probe", detector: "TestCandidateRepeatsAnElectionWhoseVoteWasLost", testPackage: storagePackage},
	{name: "election.slowSuccessor", detector: "TestLeaderWithASlowDiskHandsOverOnlyToAFasterOne", testPackage: storagePackage},
	{name: "record.failure", detector: "TestNodeSendsNoCommitAfterItsSyncRecordHasFailed", testPackage: storagePackage},
	{name: "record.otherPath", detector: "TestTwoWrongDataDirectoriesDoNotHideALostWrite", testPackage: storagePackage},
	{name: "record.installation", detector: "TestSyncRecordsOfAnotherDataDirectoryAreDataEvidence", testPackage: storagePackage},
	{name: "record.otherPathProof", detector: "TestSyncRecordOfAnotherPathDoesNotProveADiskCurrent", testPackage: storagePackage},
}
