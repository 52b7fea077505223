package main

// newLeaseMutation returns a mutation of package lease, which the simulation does not run. detector is a test of that package.
func newLeaseMutation(name, detector, file, original, replacement string) mutation {
	m := newMutation("lease."+name, detector, "cluster/lease/"+file, original, replacement)
	m.testPackage = "./internal/cluster/lease"
	return m
}

func newAgentNodeMutation(name, detector, file, original, replacement string) mutation {
	m := newMutation("lease."+name, detector, file, original, replacement)
	m.testPackage = "./internal/server/node"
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
	newLeaseMutation("reportHalt", "TestAgentWithoutASavedMarkNeverServesAnUnmarkedCopyBesideHaltedOnes", "peers.go",
		"report.Flags |= haltedFlag", "_ = report"),
	newLeaseMutation("ignoreHalt", "TestAgentThatStartsOnAnotherCopyNeverServes", "peers.go",
		"!sender.hasSharedHistory", "true"),
	newLeaseMutation("awaitReportOnIdleLease", "TestAgentWithoutASavedMarkNeverServesAnUnmarkedCopyBesideHaltedOnes", "candidate.go",
		"if isIdle &&", "if isIdle && false &&"),
	newLeaseMutation("saveHalt", "TestRestartOfAllAgentsAcceptsNoLoss", "statefile.go",
		"f.guard.IsHalted()", "false"),
	newLeaseMutation("saveHaltAtOnce", "TestHaltIsSavedAtOnce", "halt.go",
		"if g.stateFile != nil {", "if false {"),
	newLeaseMutation("haltOnMark", "TestRestartOfAllAgentsAcceptsNoLoss", "acceptance.go",
		"else if current.IsHalted {", "else if false {"),
	newLeaseMutation("keepEarlierMark", "TestHaltsInStateFilesOfTheEarlierReleaseAreKept", "acceptance.go",
		"saved.IsHalted || state.IsMarked", "saved.IsHalted || false"),
	newLeaseMutation("haltOnLowerNumber", "TestRollbackOfTheAcceptanceItselfIsNotServed", "acceptance.go",
		"number != expected {", "number > expected {"),
	newLeaseMutation("haltOnReportedNumber", "TestReportOfALaterAcceptanceStopsAnAgentOnAnOlderCopy", "peers.go",
		"sender.acceptanceNumber > ownNumber", "false"),
	newLeaseMutation("adoptOnlyHigherNumber", "TestAcceptanceCoversNoLaterLoss", "acceptance.go",
		"stored.minNumber > savedNumber", "stored.minNumber > 0"),
	newLeaseMutation("adoptOnlyCompleteAcceptance", "TestPartialAcceptanceEndsNoHalt", "acceptance.go",
		"min(stored.minNumber, number)", "max(stored.maxNumber, number)"),
	newLeaseMutation("keepPreparedHalt", "TestPreparedAcceptanceAppliesOnlyToItsCopy", "acceptance.go",
		"if stored.hasMark {", "if false {"),
	newLeaseMutation("refuseDelayedRequest", "TestDelayedRequestsAcceptNoLaterLoss", "acceptance.go",
		"case number != expectedNumber:", "case false:"),
	newLeaseMutation("refuseWithoutHalt", "TestDelayedRequestsAcceptNoLaterLoss", "acceptance.go",
		"case !needsAcceptance:", "case !needsAcceptance && false:"),
	newLeaseMutation("markNoLaterAcceptance", "TestDelayedMarkDoesNotHaltRestartedAgents", "halt.go",
		"getAcceptanceNumber(current.HistoryID) > number", "false"),
	newLeaseMutation("ignoreEarlierReports", "TestHaltedAgentThatMissesTheAcceptanceStopsNoOther", "peers.go",
		"sender.acceptanceNumber == ownNumber", "true"),
	newLeaseMutation("ignoreEarlierCounts", "TestHaltedAgentThatMissesTheAcceptanceStopsNoOther", "peercounts.go",
		"p.peers[from].acceptanceNumber >= p.guard.acceptanceNumber.Load()", "true"),
	newLeaseMutation("closeResetFile", "TestEndedNodeDoesNotOverwriteItsResetStateFile", "statefile.go",
		"if f.isClosed {", "if false {"),
	newLeaseMutation("refuseUnreadableFile", "TestOnlyAMissingFileOrATornLastLineIsTolerated", "statefile.go",
		"err != nil && !errors.Is(err, fs.ErrNotExist)", "errors.Is(err, fs.ErrInvalid)"),
	newLeaseMutation("refuseUnwritableFile", "TestAgentThatHasNeverWrittenItsStateFileServesNothing", "statefile.go",
		"failure = fmt.Errorf(\"%w: %w\", errStateFile, err)", "failure = nil"),
	newAgentNodeMutation("sendNoGossip", "TestHaltedAgentNodeSpreadsNoResolvedState", "server/node/storeloss.go",
		"!g.guard.IsHalted() && ", ""),
	newAgentNodeMutation("answerNoGossip", "TestHaltedAgentNodeSpreadsNoResolvedState", "server/node/gossip.go",
		" && !n.guardedStore.IsHalted()", ""),
	newAgentNodeMutation("awaitPreparation", "TestAcceptanceIsRefusedWhileAgentsUseDifferentCopies", "cluster/admin/storeloss.go",
		"err == nil && getAcc", "false && getAcc"),
	newAgentNodeMutation("refuseRunningAgent", "TestAcceptanceIsRefusedWhileAgentsUseDifferentCopies", "cluster/admin/storeloss.go",
		"report.Status == nil && slices", "slices"),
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
