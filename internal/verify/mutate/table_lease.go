package main

// newLeaseMutation returns a mutation of package lease, which the simulation does not run. detector is a test of that package.
func newLeaseMutation(name, detector, file, original, replacement string) mutation {
	m := newMutation("lease."+name, detector, "cluster/lease/"+file, original, replacement)
	m.testPackage = "./internal/cluster/lease"
	return m
}

// leaseMutations break the detection of a store that has lost writes, which docs/own-store.md describes.
var leaseMutations = []mutation{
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
}
