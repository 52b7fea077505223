package main

// offlineMutations break the rules of "Exporting abandoned data" in docs/recovery.md.
var offlineMutations = []mutation{
	{name: "offline.attempt", detector: "TestTentativeWriteFollowsItsStatusRecord", testPackage: offlinePackage},
	{name: "offline.duplicate", detector: "TestTentativeWriteFollowsItsStatusRecord", testPackage: offlinePackage},
	{name: "offline.unconfirmedStatus", detector: "TestTentativeWriteFollowsItsStatusRecord", testPackage: offlinePackage},
	{name: "offline.collected", detector: "TestTentativeWriteFollowsItsStatusRecord", testPackage: offlinePackage},
	{name: "offline.delayedCAS", detector: "TestVersionBelowResolvedTsAppliesOnlyIfItIsListed", testPackage: offlinePackage},
	{name: "offline.order", detector: "TestVersionsApplyInCommitOrder", testPackage: offlinePackage},
	{name: "offline.assumedOrder", detector: "TestAssumedAttemptIsOrderedByItsVersionOrReported", testPackage: offlinePackage},
	{name: "offline.idHorizon", detector: "TestIDHorizonRequiresAllShardsToBeComplete", testPackage: offlinePackage},
	{name: "offline.lostData", detector: "TestOfflineSelectionIsCompleteOnlyWithAnIntactVoterOfEveryQuorum", testPackage: storagePackage},
	{name: "offline.formerVoter", detector: "TestOfflineSelectionIsCompleteOnlyWithAnIntactVoterOfEveryQuorum", testPackage: storagePackage},
}
