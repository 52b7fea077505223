package main

const linkQualityPackage = storagePackage + "/linkquality"

// linkMutations break the rules by which a node avoids a lossy or slow link.
var linkMutations = []mutation{
	{name: "linkQuality.ownPause", detector: "TestPausesDegradeNoNode", testPackage: linkQualityPackage},
	{name: "linkQuality.ownStalls", detector: "TestPausesDegradeNoNode", testPackage: linkQualityPackage},
	{name: "linkQuality.peerReport", detector: "TestUniformLossRarelyDegradesANode", testPackage: linkQualityPackage},
	{name: "linkQuality.majority", detector: "TestOneLossyLinkIsUnstableButDegradesNoNode", testPackage: linkQualityPackage},
	{name: "linkQuality.loss", detector: "TestSegmentLossFromOnePercentMakesALinkUnstable", testPackage: linkQualityPackage},
	{name: "sendWindow.limit", detector: "TestQueuedEntriesOfSeveralShardsCauseNoElection", testPackage: storagePackage},
	{name: "sendWindow.peerRestart", detector: "TestWaitingAppendsDoNotReachARestartedPeer", testPackage: storagePackage},
	{name: "sendWindow.earlyAcknowledgment", detector: "TestHalfAWindowIsAcknowledgedBeforeItsSync", testPackage: storagePackage},
	{name: "leaders.unstableLeader", detector: "TestFollowerAbandonsALeaderOnlyIfItsOwnLinkIsUnstableToo", testPackage: storagePackage},
	{name: "electionGrace.follower", detector: "TestSilenceOfASaturatedLeaderCausesAnElectionOnlyLater", testPackage: storagePackage},
	{name: "electionGrace.lastQuorum", detector: "TestLeaderOutlastsASilenceOfItsLastFollower", testPackage: storagePackage},
	{name: "electionGrace.lastQuorumBound", detector: "TestLeaderOutlastsASilenceOfItsLastFollower", testPackage: storagePackage},
	{name: "electionGrace.silentQuorum", detector: "TestLeaderReportsTheSilenceOfItsLastFollower", testPackage: storagePackage},
	{name: "electionGrace.otherQuorum", detector: "TestLeaderThatLosesBothFollowersAtOnceStepsDownWithoutDelay", testPackage: storagePackage},
	{name: "election.lateGrant", detector: "TestTwoNodesElectAndKeepALeaderOverASlowLink", testPackage: storagePackage},
	{name: "leaders.singleLink", detector: "TestSuddenDelayBetweenTheLastTwoNodesMovesNoLeader", testPackage: storagePackage},
	{name: "election.yield", detector: "TestTwoNodesElectAndKeepALeaderOverASlowLink", testPackage: storagePackage},
	{name: "failover.campaigningLeader", detector: "TestFollowerWithinItsGraceElectsALeaderThatHasSteppedDown", testPackage: storagePackage},
	{name: "electionGrace.leader", detector: "TestSilenceOfASaturatedLeaderCausesAnElectionOnlyLater", testPackage: storagePackage},
	{name: "slowReads.saturation", detector: "TestSaturatedHealthyDiskHasNoReadBacklog", testPackage: storagePackage},
	{name: "slowReads.newProbe", detector: "TestLeaderStaysIfAllDisksHaveSlowReads", testPackage: storagePackage},
	{name: "slowReads.stalledSuccessor", detector: "TestLeadersDoNotAlternateWhileReadsStallOnAllDisks", testPackage: storagePackage},
	{name: "slowReads.stallReport", detector: "TestLeadersDoNotAlternateWhileReadsStallOnAllDisks", testPackage: storagePackage},
	{name: "slowReads.fastPeer", detector: "TestLeaderStaysIfAllDisksHaveSlowReads", testPackage: storagePackage},
	{name: "slowReads.peerProbes", detector: "TestLeaderStaysIfAllDisksHaveSlowReads", testPackage: storagePackage},
	{name: "slowReads.continuedProbes", detector: "TestLeaderWithSlowReadsHandsOverUntilTheyAreFast", testPackage: storagePackage},
	{name: "leaders.degradedNode", detector: "TestLeadersLeaveANodeWithLossyLinksOnlyIfOthersAreBetter", testPackage: storagePackage},
}
