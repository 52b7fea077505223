package main

// placementMutations break the rules of docs/membership.md.
var placementMutations = []mutation{
	{name: "leaders.evacuation", detector: "TestAvoidedLeaderHandsOverWhileThePreferredNodeIsDown", testPackage: storagePackage},
	{name: "leaders.avoidedRequest", detector: "TestAvoidedNodeWithAnOldTableIsRefusedTheLeadership", testPackage: storagePackage},
	{name: "leaders.avoidedRecipient", detector: "TestHotNodeMovesNoLeaderToAnAvoidedNode", testPackage: storagePackage},
	{name: "leaders.avoidedSuccessor", detector: "TestSuccessorOfALeaderIsNotAnAvoidedNode", testPackage: storagePackage},
	{name: "leaders.campaignOrder", detector: "TestSuccessorOfALeaderIsNotAnAvoidedNode", testPackage: storagePackage},
	{name: "failover.immediateCampaign", detector: "TestLostLeaderIsReplacedWithoutATickOrASplitVote", testPackage: storagePackage},
	{name: "failover.longerLog", detector: "TestLostLeaderIsReplacedWithoutATickOrASplitVote", testPackage: storagePackage},
	{name: "failover.order", detector: "TestLostLeaderIsReplacedWithoutATickOrASplitVote", testPackage: storagePackage},
	{name: "blocking.rateLimit", detector: "TestSnapshotThatBlocksCommitsHasNoRateLimit", testPackage: storagePackage},
	{name: "blocking.onlyWithoutMajority", detector: "TestSnapshotThatBlocksCommitsHasNoRateLimit", testPackage: storagePackage},
	{name: "snapshot.repeatedChunk", detector: "TestEachRoundOfASlowTransferIsInstalled", testPackage: storagePackage},
	{name: "snapshot.earlierRound", detector: "TestEachRoundOfASlowTransferIsInstalled", testPackage: storagePackage},
	{name: "catchUp.tail", detector: "TestBacklogInMemoryIsLimitedToo", testPackage: storagePackage},
	{name: "blocking.priority", detector: "TestSnapshotThatBlocksCommitsWaitsForNoOther", testPackage: storagePackage},
	{name: "blocking.firstChunk", detector: "TestSnapshotThatBlocksCommitsWaitsForNoOther", testPackage: storagePackage},
	{name: "space.plannedMoves", detector: "TestNoMoveStartsWithoutDiskSpace", testPackage: "./internal/cluster/placement"},
}
