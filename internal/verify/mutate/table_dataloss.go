package main

// dataLossMutations break the rules of docs/recovery.md for --discard-writes, and for the origin of sync records.
var dataLossMutations = []mutation{
	newOriginMutation("inMemory", "TestRestoredSyncRecordDoesNotConfirmACopy", "!isInMemory(f.path)", "false"),
	newOriginMutation("identity", "TestRestoredSyncRecordDoesNotConfirmACopy", "content, f.readIdentity()", "content, nil"),
	newOriginMutation("changeTime", "TestRestoredSyncRecordDoesNotConfirmACopy", "fileStatus.Ctim != fileStatus.Mtim", "false"),
	newOriginMutation("fileSystem", "TestSyncRecordOnTheFileSystemOfACopiedDataDirectoryDoesNotVouch", "directory.isCopy()", "false"),
	newOriginMutation("copy", "TestRestoredSyncRecordDoesNotConfirmACopy", "= true, true", "= true, false"),
	newOriginMutation("image", "TestRestoredSyncRecordsDoNotProveTwoImagesCurrent", "= true, true", "= false, true"),
	newOriginMutation("detection", "TestSyncRecordOnADiskStillProvesAnImageOld",
		"records[shard] = record.revokeProof()", "records[shard] = syncRecord{term: record.term}.revokeProof()"),
	newStorageMutation("origin.original", "TestOriginalSyncRecordsInMemoryProveTwoDisksCurrent", "storage/syncrecord.go",
		"f.identity = f.readIdentity()", ""),
	newStorageMutation("origin.pause", "TestTwoVotersResumeAfterAPauseWithSyncRecordsOnADisk", "storage/longpause.go",
		"loaded == record.revokeProof()", "loaded == record"),

	newStorageMutation("evidence.syncRecords", "TestDataEvidenceOfAnEmptyDiskOutlastsARestartAndAReboot", "storage/dataevidence.go",
		"record.last != position{}", "false"),
	newStorageMutation("evidence.floor", "TestDataEvidenceOfAnEmptyDiskOutlastsARestartAndAReboot", "storage/dataevidence.go",
		"r.recovery.rollbackFloor != position{}", "false"),
	newStorageMutation("evidence.otherDirectory", "TestSyncRecordsOfAnotherDataDirectoryAreDataEvidence", "storage/dataevidence.go",
		"len(f.records) == 0", "false"),
	newStorageMutation("evidence.log", "TestLogsCommitsAndFormerStatesAreDataEvidence", "storage/dataevidence.go",
		"r.log.last.Index > 0", "false"),
	newStorageMutation("evidence.commit", "TestLogsCommitsAndFormerStatesAreDataEvidence", "storage/dataevidence.go",
		"n.config.KnownCommits.GetLatestCommit(shard).Index > 0", "false"),
	newStorageMutation("evidence.retained", "TestLogsCommitsAndFormerStatesAreDataEvidence", "storage/dataevidence.go",
		"strings.HasPrefix(name, retainedPrefix)", "false"),

	newPolicyMutation("traces", "TestBootstrapRefusalNamesTheEvidence", "losspolicy.go", "slices.Clone(evidence.GetTraces())", "[]string{}"),
	newPolicyMutation("deadNode", "TestBootstrapRefusalNamesTheEvidence", "losspolicy.go", "node.Status == nil", "false"),
	newPolicyMutation("earlierNode", "TestBootstrapRefusalNamesTheEvidence", "losspolicy.go", "evidence == nil && !isNewCluster", "false"),
	newPolicyMutation("diskError", "TestBootstrapWaitsForANodeWithADiskError", "losspolicy.go", "return diskErr", "return nil"),
	newPolicyMutation("knownCommit", "TestBootstrapRefusalNamesTheEvidence", "losspolicy.go", "slices.Contains(emptyShards, int(shard))", "false"),
	newPolicyMutation("otherShards", "TestBootstrapRefusalNamesTheEvidence", "losspolicy.go", "replica.LastIndex > 0", "false"),
	newPolicyMutation("interrupted", "TestInterruptedFirstBootstrapNeedsNoFlag", "losspolicy.go", "replica.Generation <=", "0 <="),
	newPolicyMutation("lostCount", "TestOnlyALossyResumptionIsRefused", "losspolicy.go", "len(o.listLostNodes()) <= 1", "true"),
	newPolicyMutation("reportedLoss", "TestOnlyALossyResumptionIsRefused", "losspolicy.go", "!o.isLossReported", "true"),
	newPolicyMutation("intactCount", "TestOnlyALossyResumptionIsRefused", "losspolicy.go", "o.intactCount >= 2", "true"),
	newPolicyMutation("copiedLearner", "TestOnlyALossyResumptionIsRefused", "outage.go", " || replica.IsUnconfirmedCopy", ""),

	newPackageMutation("discard.earlierBootstrap", "TestCommandsOfEarlierReleasesCannotDiscardWrites", "server/node").
		addEdit("server/node/bootstrap.go", "!request.GetIsNewCluster()", "false"),
	newPackageMutation("discard.earlierAcceptLoss", "TestCommandsOfEarlierReleasesCannotDiscardWrites", "server/node").
		addEdit("server/node/bootstrap.go", "if !request.GetIsLossChecked() {", "if false {"),
	newPackageMutation("discard.bootstrap", "TestOnlyTheFirstBootstrapWorksWithoutDiscardingWrites", "server/node").
		addEdit("cluster/admin/bootstrap.go", "policy == KeepWrites", "false"),
	newPackageMutation("discard.acceptLoss", "TestAcceptLossOfTwoErasedReplicasRequiresDiscardingWrites", "server/node").
		addEdit("cluster/admin/acceptloss.go", "policy == KeepWrites", "false"),
}

// newPackageMutation returns a mutation without edits, whose detector is in packagePath below internal.
func newPackageMutation(name, detector, packagePath string) mutation {
	return mutation{name: name, detector: detector, testPackage: "./internal/" + packagePath}
}

func newOriginMutation(clause, detector, original, replacement string) mutation {
	return newStorageMutation("origin."+clause, detector, "storage/syncrecordorigin.go", original, replacement)
}

func newPolicyMutation(clause, detector, file, original, replacement string) mutation {
	return newPackageMutation("discard."+clause, detector, "cluster/admin").addEdit("cluster/admin/"+file, original, replacement)
}
