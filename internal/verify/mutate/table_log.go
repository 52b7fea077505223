package main

const (
	directIOPackage = storagePackage + "/directio"
	raftLogPackage  = storagePackage + "/raftlog"
)

// logMutations break the conditions of journal/asynchronous-log-writes.md.
var logMutations = []mutation{
	{name: "appender.sync", detector: "TestAppendsAreSynchronized", testPackage: directIOPackage},
	{name: "appender.partialPage", detector: "TestAppendsKeepEarlierBytesAndFileSize", testPackage: directIOPackage},
	{name: "appender.lock", detector: "TestDirectoryStaysLockedUntilTheRingIsDestroyed", testPackage: directIOPackage},
	{name: "ring.lock", detector: "TestDirectoryStaysLockedUntilTheRingIsDestroyed", testPackage: directIOPackage},
	{name: "appender.length", detector: "TestShortAppendIsNotDurable", testPackage: directIOPackage},
	{name: "engine.trimNewerRuns", detector: "TestLargerOverwritesDoNotFillTheDiskWhileAMergeIsPostponed", testPackage: enginePackage},
	{name: "asyncWrite.order", detector: "TestStartedWritesMixWithAllOtherOperations", testPackage: raftLogPackage},
	{name: "asyncWrite.position", detector: "TestWriteDoesNotStartAfterUnsyncedWrite", testPackage: raftLogPackage},
}
