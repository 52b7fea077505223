package agent

// path identifies a branch of the protocol, so that tests and operators can see how often it runs.
type path int

const (
	pathTakeover path = iota
	pathTakeoverHold
	pathTakeoverJump
	pathCeilingWait
	pathAbortedReportedAsExpired
	pathStoreRetry
	pathKeyReloaded
	pathStatusReloaded
	pathWriteCombined
	pathDeposed
	pathBeginFoundCommitted
	pathBeginExpired
	pathFutureIDRefused
	pathPrepareRefresh
	pathUnreachableJump
	pathConditionWaitedForVersion
	pathGuardBlockedWrite
	pathGuardOfExpiredAttempt
	pathConditionFailed
	pathPrepareRepeated
	pathPrepareOfDecidedAttempt
	pathLimitRefused
	pathRecordFull
	pathCommit
	pathCommitDelegated
	pathCommitAboveMax
	pathCommitRewrotePending
	pathCommitExpired
	pathVersionAborted
	pathQuerySent
	pathQueryQueued
	pathQueryRetransmitted
	pathLocalStatus
	pathStatusUnreachable
	pathStatusUndecided
	pathStatusWait
	pathStatusRewrotePending
	pathWriteWaitedForValidity
	pathReadTimestampRaised
	pathReadAt
	pathReadAtRefreshed
	pathCheckAdopted
	pathSnapshotTooOld
	pathWritePaused
	pathSyncCanceled
	pathBarrierWait
	pathBarrierTimeout
	pathAbort
	pathOrphanAborted
	pathBlockerAborted
	pathLateDuplicateDropped
	pathExpiredVersionRemoved
	pathFoldBlocked
	pathVersionOverwritten
	pathUnresolvedVersionsListed
	pathUnresolvedVersionsFull
	pathVersionMarked
	pathDelayedVersionDropped
	pathTombstoneDeleted
	pathStatusKept
	pathStatusDeleted
	pathScanCompleted
	pathScanFoundDelayedCAS
	pathIntentStored
	pathIntentDeleted
	pathChunksCompacted
	pathEntriesOmitted
	pathEntriesRestored
	pathRecordReread
	pathDifferenceUnknown
	pathItemSpilled
	pathOverlaySpilled
	pathSpillAbandoned
	pathChunkMissing
	pathChunkOwnerFenced
	pathChunkDeleted
	pathPinRefused
	pathPreImageStored
	pathPreImageWait
	pathPreImageRead
	pathPinYielded
	pathPinExpired
	pathPreImageDeleted
	pathLockQueued
	pathWaiterOvertaken
	pathHolderWounded
	pathPriorityInherited
	pathEarlyConflict
	pathReservationWait
	pathLeaseExpired
	pathContendedKeyLocked
	pathLockQueueFull
	pathRequestTimeout
	pathOverloaded
	pathKeyEvicted
	// Statistics omits the remaining paths until they have run, since they need the cluster version 5.
	pathCommitOrdered
	pathOrderRequired
	pathOrderedByTicket
	pathRequiredOrderMissed
	pathBeginEmbedded
	pathTicketReceived
	pathKnownTicketReported
	pathCount
)

var pathNames = [pathCount]string{
	pathCommitOrdered:             "N6 commit ordered",
	pathOrderRequired:             "N7 order required",
	pathOrderedByTicket:           "N8 Prepare waited for a ticket",
	pathRequiredOrderMissed:       "N7 unordered attempt aborted",
	pathBeginEmbedded:             "C12 Begin inside a Prepare",
	pathTicketReceived:            "N1 ticket received",
	pathKnownTicketReported:       "N5 known ticket reported",
	pathTakeover:                  "O1 takeover",
	pathTakeoverHold:              "O9 request waited for the clock",
	pathTakeoverJump:              "O9 takeover moved the clock",
	pathCeilingWait:               "O2 reply waited for the ceiling",
	pathAbortedReportedAsExpired:  "O3 aborted reported as expired",
	pathStoreRetry:                "O4 store request repeated",
	pathKeyReloaded:               "O4 data record reloaded",
	pathStatusReloaded:            "O4 status record reloaded",
	pathWriteCombined:             "O4 updates waited for the CAS in flight",
	pathDeposed:                   "O5 higher epoch seen",
	pathBeginFoundCommitted:       "C1 retry found COMMITTED",
	pathBeginExpired:              "C1 refused below idHorizon",
	pathFutureIDRefused:           "C1 future ID refused",
	pathUnreachableJump:           "C2 unreachable version moved the clock",
	pathPrepareRefresh:            "C2 Prepare refreshed a version",
	pathConditionWaitedForVersion: "C3 condition waited for a version",
	pathGuardBlockedWrite:         "C3 guard blocked a write",
	pathGuardOfExpiredAttempt:     "C3 guard of an expired attempt",
	pathConditionFailed:           "C3 condition failed",
	pathPrepareRepeated:           "C4 repeated Prepare",
	pathPrepareOfDecidedAttempt:   "C4 attempt decided during Prepare",
	pathLimitRefused:              "C4 write refused by a limit",
	pathRecordFull:                "C4 Prepare waited for version capacity",
	pathCommit:                    "C5 commit CAS",
	pathCommitDelegated:           "C11 all shards voted",
	pathCommitAboveMax:            "C5 commitTs above max",
	pathCommitRewrotePending:      "C6 PENDING rewritten before commit",
	pathCommitExpired:             "C6 refused below idHorizon",
	pathVersionAborted:            "C7 aborted version removed",
	pathQuerySent:                 "R1 status query sent",
	pathQueryQueued:               "R1 status query waited for one in flight",
	pathQueryRetransmitted:        "R1 status query retransmitted",
	pathLocalStatus:               "R1 status answered from memory",
	pathStatusUnreachable:         "R1 status shard unreachable",
	pathStatusUndecided:           "R2 undecided",
	pathStatusWait:                "R2 waited for a Get or CAS",
	pathStatusRewrotePending:      "R2 PENDING of an older epoch rewritten",
	pathWriteWaitedForValidity:    "R3 write waited for the validUntilTs of a read",
	pathReadTimestampRaised:       "R3 read timestamp raised",
	pathReadAt:                    "R4 ReadAt",
	pathCheckAdopted:              "O7 ReadAt used an earlier check",
	pathReadAtRefreshed:           "R4 ReadAt covered by an earlier refresh",
	pathSnapshotTooOld:            "R4 state no longer available",
	pathWritePaused:               "V5 write paused for a read",
	pathSyncCanceled:              "V5 synchronized round canceled",
	pathBarrierWait:               "V6 commit waited for a barrier",
	pathBarrierTimeout:            "V6 barrier timed out",
	pathAbort:                     "G1 abort CAS",
	pathOrphanAborted:             "G1 orphan timed out",
	pathBlockerAborted:            "G1 blocker timed out",
	pathLateDuplicateDropped:      "G2 late duplicate dropped",
	pathExpiredVersionRemoved:     "G3 expired version removed",
	pathFoldBlocked:               "G4 fold blocked",
	pathVersionOverwritten:        "G9 overwritten version dropped",
	pathUnresolvedVersionsListed:  "G5 unresolved versions listed",
	pathUnresolvedVersionsFull:    "G5 resolvedTs held back",
	pathVersionMarked:             "G11 version marked",
	pathDelayedVersionDropped:     "G6 unlisted version dropped",
	pathTombstoneDeleted:          "G6 tombstone deleted",
	pathStatusKept:                "G7 status record kept",
	pathStatusDeleted:             "G7 status record deleted",
	pathScanCompleted:             "G8 scan completed",
	pathScanFoundDelayedCAS:       "G8 scan found a changed record",
	pathIntentStored:              "G10 intent record stored",
	pathIntentDeleted:             "G10 intent record deleted",
	pathChunksCompacted:           "L1 log rewritten by a scan",
	pathEntriesOmitted:            "L4 entries omitted",
	pathEntriesRestored:           "L4 entries restored",
	pathRecordReread:              "L4 record read again",
	pathDifferenceUnknown:         "L4 difference unknown",
	pathItemSpilled:               "L1 item spilled",
	pathOverlaySpilled:            "L1 overlay spilled",
	pathSpillAbandoned:            "L1 spill abandoned",
	pathChunkMissing:              "L2 chunk missing at load",
	pathChunkOwnerFenced:          "L3 data record rewritten before chunk deletion",
	pathChunkDeleted:              "L3 chunk deleted",
	pathPinRefused:                "S1 pin refused",
	pathPreImageStored:            "S3 pre-image stored",
	pathPreImageWait:              "S3 pre-image waited for an outcome",
	pathPreImageRead:              "S5 pre-image read",
	pathPinYielded:                "S6 pin released for a blocked key",
	pathPinExpired:                "S6 pin expired",
	pathPreImageDeleted:           "S6 pre-image deleted",
	pathLockQueued:                "Q1 lock waited for an older one",
	pathWaiterOvertaken:           "Q1 waiter overtaken",
	pathHolderWounded:             "Q2 younger holder wounded",
	pathPriorityInherited:         "Q8 priority inherited",
	pathEarlyConflict:             "Q3 closure refused without waiting",
	pathReservationWait:           "Q4 read waited for its locks",
	pathLeaseExpired:              "Q4 lease expired",
	pathContendedKeyLocked:        "Q5 contended key locked",
	pathLockQueueFull:             "Q6 lock queue full",
	pathRequestTimeout:            "progress: request timed out",
	pathOverloaded:                "progress: request refused as overloaded",
	pathKeyEvicted:                "progress: key evicted",
}

func (c *executionContext) countPath(p path) { c.pathCounts[p]++ }
