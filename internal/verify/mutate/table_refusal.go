package main

// refusalMutations break the checks of an outside store's durability, and of an import's source.
var refusalMutations = []mutation{
	{name: "etcd.sameConnection", detector: "TestVerificationLastsAsLongAsItsConnection", testPackage: etcdPackage},
	{name: "etcd.retryMetrics", detector: "TestTransientFailureOfMetricsIsRetried", testPackage: etcdPackage},
	{name: "export.listedIDs", detector: "TestExportOfBackupBoundsIDsAheadOfItsTime", testPackage: backupPackage},
	{name: "import.requireSource", detector: "TestImportWithoutIDHorizonRequiresSource", testPackage: backupPackage},
	{name: "import.waitForOldExport", detector: "TestRetryOfFutureIDAfterImportWithoutCountersDoesNotApplyAgain", testPackage: backupPackage},
	{name: "import.checkAtResume", detector: "TestResumedImportRequiresSourceOnlyIfItsReleaseExpiredNoID", testPackage: backupPackage},
	{name: "import.waitAtResume", detector: "TestResumedImportOfAnEarlierReleaseExpiresTheIDsOfItsFile", testPackage: backupPackage},
}
