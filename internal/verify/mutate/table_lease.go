package main

// newLeaseMutation returns a mutation of package lease, which the simulation does not run. detector is a test of that package.
func newLeaseMutation(name, detector, file, original, replacement string) mutation {
	m := newMutation("lease."+name, detector, "cluster/lease/"+file, original, replacement)
	m.testPackage = "./internal/cluster/lease"
	return m
}

func newEtcdMutation(name, detector, file, original, replacement string) mutation {
	return newMutation("etcd."+name, detector, "../kv/etcd/"+file, original, replacement).setTestPackage("./kv/etcd")
}

// leaseMutations break the takeovers, the limit on space and the detection of lost writes, which docs/own-store.md describes.
var leaseMutations = []mutation{
	newEtcdMutation("keepUsage", "TestFailedProbeKeepsTheUsageUntilAnotherMemberReportsALaterOne", "member.go",
		"previous.quotaBytes", "0"),
	newEtcdMutation("ignoreStaleUsage", "TestFailedProbeKeepsTheUsageUntilAnotherMemberReportsALaterOne", "space.go",
		"c.hasUsageAfter(state.usageAt)", "false"),
	newLeaseMutation("sendCount", "TestLossOfTheLastWriteOfAStoppedAgentIsDetected", "peercounts.go",
		"if g.peers != nil {", "if false {"),
	newLeaseMutation("awaitReply", "TestUnreachableCandidateDelaysOnlyOneBatch", "peercounts.go",
		"isSent && !receiver.isLate", "false"),
	newLeaseMutation("verifyAtAcquisition", "TestCountsThatArriveJustBeforeAnAcquisitionAreVerified", "candidate.go",
		"guard.verifyPeerCounts(ctx, c.config.Shard, peerCounts)", "error(nil)"),
	newLeaseMutation("verifyOverdue", "TestSuccessorThatMissedTheCountsDoesNotServeALoss", "candidate.go",
		"!wasOverdue && c.isRenewalOverdue()", "wasOverdue && false"),
	newLeaseMutation("verifyNewTerm", "TestCandidateThatReturnsAfterATakeoverReportsTheLoss", "candidate.go",
		"current.Term != c.record.Term || !wasOverdue", "!wasOverdue"),
	newLeaseMutation("relayThird", "TestSuccessorThatMissedTheCountsDoesNotServeALoss", "relay.go",
		".mergeCounts(p.guard.getPeerCounts(shard))", ""),
	newLeaseMutation("relayOwn", "TestWriterThatCannotReachTheStoreRelaysItsCounts", "relay.go",
		"p.guard.getOwnCounts(shard)", "countsByID{}"),
	newLeaseMutation("syncCount", "TestCountsOutliveCrashesOfTheirReceivers", "peercounts.go",
		"file.syncShard(int(message.Shard), sendReply)", "sendReply(nil)"),
	newLeaseMutation("verifySaved", "TestCountsOutliveCrashesOfTheirReceivers", "guard.go",
		"known = history.saved\n", "known = history.saved\nknown.PeerCounts = nil\n"),
	newLeaseMutation("acceptedLoss", "TestSavedCountsOfAnAcceptedLossRaiseNoAlarm", "guard.go",
		"known := savedShard{position: history.observed}", "known := savedShard{position: history.observed, PeerCounts: history.saved.PeerCounts}"),
	newLeaseMutation("reportHalt", "TestAgentThatStartsBesideHaltedOnesWithoutAStoreNeverServes", "peers.go",
		"report.Flags |= haltedFlag", "_ = report"),
	newLeaseMutation("ignoreHalt", "TestAgentThatStartsOnAnotherCopyNeverServes", "peers.go",
		"!sender.hasSharedHistory", "true"),
	newLeaseMutation("awaitFirstReport", "TestAgentThatStartsBesideHaltedOnesWithoutAStoreNeverServes", "candidate.go",
		"c.config.Peers.isFirstReportPending()", "false"),
	newLeaseMutation("verifyUnmarkedCopy", "TestMarkAcceptsNoLossInAnUnmarkedCopy", "guard.go",
		"historyID < h.saved.HistoryID &&", "false &&"),
	newLeaseMutation("awaitReportOnIdleLease", "TestAgentWithoutASavedMarkNeverServesAnUnmarkedCopyBesideHaltedOnes", "candidate.go",
		"|| isIdle)", "|| isIdle && false)"),
	newLeaseMutation("saveHalt", "TestRollingKillWithoutDelayAcceptsNoLoss", "statefile.go",
		"f.guard.mustSaveHalt()", "false"),
	newLeaseMutation("discardSavedHalt", "TestSavedHaltDoesNotStopAClusterThatHasResumed", "savedhalt.go",
		"c.hasObservedWrite ||", ""),
	newLeaseMutation("sendFinalReports", "TestRollingRestartWithoutDelayAcceptsNoLoss", "peers.go",
		"defer p.sendFinalReports()", "_ = p"),
	newLeaseMutation("skipCounts", "TestWritesOfAProcessWithoutAStateFileHideNoLoss", "counter.go",
		"gapSize: chooseGapSize()", "gapSize: 0"),
	newLeaseMutation("verifyGaps", "TestWritesOfAProcessWithoutAStateFileHideNoLoss", "counter.go",
		"gap.containsCount(counter.count)", "false"),
	newLeaseMutation("keepGenerations", "TestWritesOfAProcessWithoutAStateFileHideNoLoss", "peercounts.go",
		"id.addGeneration(count)", "id.addGeneration(0)"),
	newLeaseMutation("discardGenerations", "TestRestartsLeaveCountersAndPeerCountsBounded", "peercounts.go",
		"g.discardSupersededCounts(shard, counts)", "_ = counts"),
	newLeaseMutation("slowServer", "TestSlowRenewalDelaysOnlyTheTakeoversOnItsServer", "guard.go",
		"shard%len(g.slowRenewalTimes)", "0"),
	newLeaseMutation("stopSuperseded", "TestHolderWithoutAStoreStopsItsAgentWhenItHearsOfItsSuccessor", "candidate.go",
		"|| c.isSuperseded() ||", "||"),
	newLeaseMutation("cancelSuperseded", "TestHolderWithoutAStoreStopsItsAgentWhenItHearsOfItsSuccessor", "candidate.go",
		"cancelEarly(errSuperseded)", "_ = errSuperseded"),
}
