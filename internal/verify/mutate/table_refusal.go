package main

func newImportMutation(name, detector, file, original, replacement string) mutation {
	return newMutation("import."+name, detector, "tools/backup/"+file, original, replacement).setTestPackage("./internal/tools/backup")
}

// refusalMutations break the checks of an outside store's durability, and of an import's source.
var refusalMutations = []mutation{
	newEtcdMutation("retryMetrics", "TestTransientFailureOfMetricsIsRetried", "member.go",
		"attemptCount > 1 && time.Now().After(deadline)", "attemptCount > 0 || time.Now().After(deadline)"),
	newImportMutation("requireSource", "TestImportWithoutIDHorizonRequiresSource", "ids.go",
		"return errSourceRequired", "return nil"),
	newImportMutation("waitForOldExport", "TestRetryOfFutureIDAfterImportWithoutCountersDoesNotApplyAgain", "ids.go",
		"+unlistedIDLookahead.Milliseconds()", "+1"),
	newImportMutation("checkAtResume", "TestResumedImportRequiresSourceOnlyIfItsReleaseExpiredNoID", "import.go",
		"!hasExpired ||", "hasExpired &&"),
	newImportMutation("waitAtResume", "TestResumedImportOfAnEarlierReleaseExpiresTheIDsOfItsFile", "import.go",
		"!hasExpired || source", "!hasExpired || false && source"),
}
