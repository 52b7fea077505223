package main

const (
	accessPackage     = "./internal/cluster/access"
	authorizerPackage = "./internal/server/authorizer"
)

var accessMutations = []mutation{
	{name: "A1.versionGate", detector: "TestCredentialNeedsAFinalizedUpgrade", testPackage: "./internal/cluster/placement"},
	{name: "A2.zeroID", detector: "TestServiceCertificateNeedsACredentialID", testPackage: "./internal/config/credentials"},
	{name: "A2.direct", detector: "TestCertificateDecidesTheRightsOnEveryPath", testPackage: nodePackage},
	{name: "A2.relayOrigin", detector: "TestCertificateDecidesTheRightsOnEveryPath", testPackage: nodePackage},
	{name: "A2.copy", detector: "TestOtherRequestWithTheSameIDGetsItsOwnReply", testPackage: agentPackage},
	{name: "A2.forward", detector: "TestCertificateDecidesTheRightsOnEveryPath", testPackage: nodePackage},
	{name: "A2.relayed", detector: "TestCertificateDecidesTheRightsOnEveryPath", testPackage: nodePackage},
	{name: "A2.apiToken", detector: "TestCoordinatorActsWithTheRightsOfItsCaller", testPackage: nodePackage},
	{name: "A2.coordinator", detector: "TestCoordinatorActsWithTheRightsOfItsCaller", testPackage: nodePackage},
	{name: "A2.coordinatorFeed", detector: "TestCoordinatorActsWithTheRightsOfItsCaller", testPackage: nodePackage},
	{name: "A3.direct", detector: "TestCertificateDecidesTheRightsOnEveryPath", testPackage: nodePackage},
	{name: "A3.relayed", detector: "TestCertificateDecidesTheRightsOnEveryPath", testPackage: nodePackage},
	{name: "A3.read", detector: "TestRequestsAreCheckedKeyByKey", testPackage: accessPackage},
	{name: "A3.write", detector: "TestRequestsAreCheckedKeyByKey", testPackage: accessPackage},
	{name: "A3.importProgress", detector: "TestCredentialWritesOnlyTheProgressOfItsOwnImports", testPackage: accessPackage},
	{name: "A3.condition", detector: "TestRequestsAreCheckedKeyByKey", testPackage: accessPackage},
	{name: "A3.feed", detector: "TestRequestsAreCheckedKeyByKey", testPackage: accessPackage},
	{name: "A3.feedSnapshot", detector: "TestRequestsAreCheckedKeyByKey", testPackage: accessPackage},
	{name: "A3.expireIDs", detector: "TestRequestsAreCheckedKeyByKey", testPackage: accessPackage},
	{name: "A3.keyScan", detector: "TestRequestsAreCheckedKeyByKey", testPackage: accessPackage},
	{name: "A3.restore", detector: "TestRequestsAreCheckedKeyByKey", testPackage: accessPackage},
	{name: "A3.otherBodies", detector: "TestRequestsAreCheckedKeyByKey", testPackage: accessPackage},
	{name: "A3.watch", detector: "TestOnlyDeniedRegistrationsAreRemoved", testPackage: accessPackage},
	{name: "A3.pagePrefix", detector: "TestFeedIsReadableOnlyUnderItsOwnPrefix", testPackage: nodePackage},
	{name: "A3.snapshotPrefix", detector: "TestFeedIsReadableOnlyUnderItsOwnPrefix", testPackage: nodePackage},
	{name: "A4.revoked", detector: "TestOutdatedTableDecidesNoRequestOfAService", testPackage: authorizerPackage},
	{name: "A4.restart", detector: "TestOutdatedTableDecidesNoRequestOfAService", testPackage: authorizerPackage},
	{name: "A4.newCredential", detector: "TestOutdatedTableDecidesNoRequestOfAService", testPackage: authorizerPackage},
	{name: "A4.leader", detector: "TestRestartedNodeServesServicesOnlyOnTheShardsThatItLeads", testPackage: nodePackage},
	{name: "A4.announcedTable", detector: "TestRestartedNodeServesServicesOnlyOnTheShardsThatItLeads", testPackage: nodePackage},
	{name: "A4.newTable", detector: "TestCertificateDecidesTheRightsOnEveryPath", testPackage: nodePackage},
	{name: "A4.idleWatch", detector: "TestCoordinatorActsWithTheRightsOfItsCaller", testPackage: nodePackage},
	{name: "A4.knownRevocation", detector: "TestNodeThatLacksAKnownRevocationServesNoService", testPackage: nodePackage},
	{name: "A6.saved", detector: "TestRevocationIsConfirmedOnlyIfNoShardCanServeWithoutIt", testPackage: adminPackage},
	{name: "A6.leader", detector: "TestRevocationIsConfirmedOnlyIfNoShardCanServeWithoutIt", testPackage: adminPackage},
	{name: "A6.quorum", detector: "TestRevocationIsConfirmedOnlyIfNoShardCanServeWithoutIt", testPackage: adminPackage},
	{name: "A5.nonce", detector: "TestFeedIsReadableOnlyUnderItsOwnPrefix", testPackage: nodePackage},
}
