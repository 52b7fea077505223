package main

const watchPackage = "./internal/protocol/watch"

var watchMutations = []mutation{
	{name: "W1.lease", detector: "watches"},
	{name: "W1.versionGate", detector: "TestWatchRequiresAFinalizedCluster", testPackage: "."},
	{name: "W2.commit", detector: "watches"},
	{name: "W2.creation", detector: "watches"},
	{name: "W2.names", detector: "watches"},
	{name: "W2.reload", detector: "TestWatchSeesAWriteThatOnlyADeposedAgentResolved"},
	{name: "W2.unreachableStatus", detector: "TestWatchReadsWhileTheStatusShardOfACommitIsCutOff"},
	{name: "W2.wholeWrite", detector: "watches"},
	{name: "W3.acknowledgment", detector: "TestRenewalRecoversALostBatchBeforeTheNext", testPackage: watchPackage},
	{name: "W3.batchInReply", detector: "TestRenewalRecoversALostBatchBeforeTheNext", testPackage: watchPackage},
	{name: "W3.incarnation", detector: "TestSubscriptionIgnoresTheBatchesOfAnotherAgent", testPackage: watchPackage},
	{name: "W3.nextBatch", detector: "watches"},
	{name: "W3.oneBatch", detector: "TestRenewalRecoversALostBatchBeforeTheNext", testPackage: watchPackage},
	{name: "W3.rearm", detector: "watches"},
	{name: "W4.incarnation", detector: "TestDelayedFirstRequestDoesNotHideATakeover", testPackage: watchPackage},
	{name: "W4.owner", detector: "TestSubscriptionIgnoresTheBatchesOfAnotherAgent", testPackage: watchPackage},
	{name: "W4.ownershipCheck", detector: "TestWatchIsUnconfirmedWhileItsAgentCannotCheckOwnership"},
	{name: "W4.renewal", detector: "watches"},
	{name: "W4.reopen", detector: "watches"},
	{name: "W5.failedRead", detector: "TestWatchRepeatsARefusedRead", testPackage: "."},
	{name: "W5.parkedRead", detector: "TestCutOffShardDoesNotDelayTheWatchesOfOthers", testPackage: "."},
	{name: "W5.readAfterConfirmation", detector: "watches"},
	{name: "W6.delayReport", detector: "TestDelayedInvalidationIsReportedUntilItIsSent", testPackage: watchPackage},
	{name: "W6.overtakenReport", detector: "TestDelayedInvalidationIsReportedUntilItIsSent", testPackage: watchPackage},
	{name: "W6.queuePerName", detector: "TestBusySelectionsDoNotDelayAnotherName", testPackage: watchPackage},
	{name: "W6.timer", detector: "watches"},
	{name: "W7.lostConfirmation", detector: "TestWatchIsInterruptedWithinTenSecondsOfACut", testPackage: "."},
	{name: "W7.staleRead", detector: "TestWatchIsInterruptedWithinTenSecondsOfAnInvalidation", testPackage: "."},
}
