package main

const transportPackage = "./internal/network/transport"

// upgradeMutations break the rules of docs/internals/versions.md.
var upgradeMutations = []mutation{
	{name: "upgrade.fenceFirst", detector: "TestNoNodeIsFinalizedUntilAllAreFenced", testPackage: adminPackage},
	{name: "upgrade.oldNode", detector: "TestFencedNodeRefusesOldNodesButNotOldClients", testPackage: transportPackage},
	{name: "upgrade.stateFromStore", detector: "TestStateFromTheStoreDisconnectsOldNodes", testPackage: transportPackage},
	{name: "upgrade.restoredNode", detector: "TestClientRefusesANodeThatWasRestoredToBeforeTheFinalization", testPackage: transportPackage},
	{name: "upgrade.saveBeforeFrames", detector: "TestNodeWithEmptyDiskSavesTheStateBeforeItsFirstFrame", testPackage: transportPackage},
	{name: "upgrade.revertible", detector: "TestDirectoryExcludesThePreviousReleaseOnlyFromTheFinalization", testPackage: storagePackage},
	{name: "upgrade.emptiedDirectory", detector: "TestEmptiedDirectoryExcludesThePreviousReleaseAgain", testPackage: storagePackage},
	{name: "upgrade.readLease", detector: "TestHolderOfANewStoreIsFinalized", testPackage: leasePackage},
	{name: "upgrade.writeLease", detector: "TestLeaseKeepsThePreviousFormatUntilTheFinalization", testPackage: leasePackage},
}
