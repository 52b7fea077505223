package agent

import (
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// requestKey identifies a request and its retransmissions.
type requestKey struct {
	from Address
	id   uint64
	// isDelegated marks a Commit that the agent has made from votes (C11). It gets no reply.
	isDelegated bool
}

// getHash omits from, which may differ between the copies of a request.
func (k requestKey) getHash() uint64 { return hashPair(0, k.id) }

// requestHandler is the part of a request that depends on its type.
type requestHandler interface {
	runner
	// releaseResources frees what the request holds. It runs once, however the request ends.
	releaseResources()
}

// request is the state common to all requests in progress.
type request struct {
	task
	requestKey
	agent     *Agent
	handler   requestHandler
	message   *message.Message
	arrivedAt time.Duration
	sizeBytes int
	position  listPosition
	// blockingKey and blockingShard say what the request last waited for.
	blockingKey   string
	blockingShard int
	// isLockWait, waitsForOlder and blocksOlder are those of message.Failure.
	isLockWait, waitsForOlder, blocksOlder bool
	// lockDeadline is the deadline of a reserver's call. Until then a lock wait does not time out.
	lockDeadline time.Duration
	// rewriteDeadline, unless it is 0, extends the timeout of a Prepare that rewrites large records.
	rewriteDeadline time.Duration
	// callDeadline follows from the request's TimeoutMs. It is 0 without one.
	callDeadline time.Duration
	// hasWaited reports that the request waited for a conflicting transaction, or for another shard.
	hasWaited    bool
	isBackground bool
	// previousFrom is the address of an earlier copy, if hasPreviousFrom is set.
	hasPreviousFrom bool
	previousFrom    Address
}

// foregroundWindow is how long after a foreground request the replies to background requests report it.
const foregroundWindow = time.Second

type requestTable struct {
	requests      hashTable[request]
	requestsByAge ringList[request]
	pendingBytes  Backlog
	// foregroundEndsAt is foregroundWindow after the last foreground Read or Prepare.
	foregroundEndsAt time.Duration
}

// isClosed reports whether a restore is in progress, or the shard awaits its first one (S8).
func (a *Agent) isClosed(shard *record.Shard) bool {
	return shard.GetIsRestoring() || shard.GetRestoreTimeMs() == 0 && a.config.AwaitsRestore()
}

// acceptRequest validates m and makes it runnable, or refuses it.
func (a *Agent) acceptRequest(key requestKey, m *message.Message) {
	if !a.IsReady() {
		a.sendFailure(key, &message.Failure{Reason: message.Failure_NOT_OWNER})
		return
	}
	if pending := a.findOriginal(key, m); pending != nil {
		pending.addAddress(key.from)
		a.sendFailure(key, pending.describeWait(message.Failure_IN_PROGRESS))
		return
	}
	if err := a.validator.validateRequest(m); err != nil {
		a.sendFailure(key, &message.Failure{Reason: message.Failure_INVALID, Detail: err.Error()})
		return
	}
	isDataAccess := m.GetRead() != nil || m.GetPrepare() != nil
	//mutation:S8.closed false
	if a.isClosed(a.proposedShard) && m.TrafficClass != message.TrafficClass_RESTORE && (isDataAccess || m.GetSnapshot() != nil || m.GetFeed() != nil || m.GetKeyScan() != nil || isSettleRequest(m)) { // S8
		a.sendFailure(key, &message.Failure{Reason: message.Failure_RESTORING})
		return
	}
	//mutation:S14.closed false
	if a.awaitsIDExpiry() && isRefusedAfterLoss(m) {
		a.sendFailure(key, &message.Failure{Reason: message.Failure_NOT_OWNER}) // To a client, the outage of the shard continues.
		return
	}
	sizeBytes := GetDecodedBytes(m, m.SizeVT())
	if failure := a.checkCapacity(m); failure != nil {
		a.countPath(pathOverloaded)
		a.sendFailure(key, failure)
		return
	}
	a.recordWriteAfterLoss(m)
	r := a.createRequest(m)
	r.requestKey, r.agent, r.runner, r.message = key, a, r.handler, m
	r.arrivedAt, r.sizeBytes, r.blockingShard = a.now, sizeBytes, a.config.Shard
	if timeout := m.GetTimeout(); timeout != 0 {
		r.callDeadline = a.now + timeout
	}
	if r.isBackground = m.TrafficClass != message.TrafficClass_FOREGROUND; isDataAccess && !r.isBackground {
		a.foregroundEndsAt = a.now + foregroundWindow
	}
	a.requestsByAge.pushBack(&r.position, r)
	a.requests.addValue(key.getHash(), r)
	a.pendingBytes.AddItem(sizeBytes)
	// Renewals, polls and probes must not keep an idle shard writing its ceiling.
	if isProbe := m.GetStatus() != nil && m.GetStatus().ReadTs == 0; m.GetWatch() == nil && m.GetFeed() == nil && !isProbe {
		a.lastRequestAt = a.now
	}
	switch {
	case a.holdRequest(r):
	case isFirstRound(m):
		a.startNewWork(&r.task)
	default:
		a.wakeTask(&r.task)
	}
}

// isFirstRound reports whether m starts a call, which has done no work yet and for which no other call waits.
func isFirstRound(m *message.Message) bool {
	if read := m.GetRead(); read != nil {
		return read.SnapshotTs == 0 && read.SyncMember == nil
	}
	prepare := m.GetPrepare()
	return prepare != nil && !prepare.IsValidation && !prepare.IsClosure
}

// finishIfExpired ends r like RequestTimeout, if its caller has stopped waiting. It must precede each step of r.
func (r *request) finishIfExpired() (isExpired bool) {
	if isExpired = r.callDeadline != 0 && r.agent.now > r.callDeadline; isExpired {
		r.agent.countPath(pathRequestTimeout)
		r.finishWithFailure(r.describeWait(message.Failure_BLOCKED))
	}
	return isExpired
}

// checkCapacity refuses new work at MaxPendingRequests. Commit and Status requests complete
// work that was admitted, so they have twice the capacity.
func (a *Agent) checkCapacity(m *message.Message) *message.Failure {
	maxRequests := a.config.MaxPendingRequests
	if m.GetCommit() != nil || m.GetStatus() != nil {
		maxRequests *= 2
	}
	if a.requests.length < maxRequests {
		return nil
	}
	return &message.Failure{Reason: message.Failure_OVERLOADED, Detail: fmt.Sprintf("%d requests are in progress", a.requests.length)}
}

func (a *Agent) createRequest(m *message.Message) *request {
	switch body := m.Body.(type) {
	case *message.Message_Read:
		return a.newReadRequest(body.Read)
	case *message.Message_Prepare:
		return a.newPrepareRequest(body.Prepare)
	case *message.Message_Begin:
		return newBeginRequest(body.Begin)
	case *message.Message_Commit:
		return newCommitRequest(body.Commit, m.TrafficClass)
	case *message.Message_Snapshot:
		//mutation:O9.feedSnapshot false
		if a.isWaitingForClock && body.Snapshot.GetFeedId() != 0 { // The feeds are not started. A retransmission follows the wait.
			return newCheckedRefusal(&message.Failure{Reason: message.Failure_BLOCKED, BlockingShard: uint32(a.config.Shard)})
		}
		if failure := checkFeedSnapshot(body.Snapshot, a.proposedShard, a.feeds); failure != nil {
			return newCheckedRefusal(failure)
		}
		return newSnapshotRequest(body.Snapshot)
	case *message.Message_Watch:
		return newWatchRequest(body.Watch)
	case *message.Message_Feed:
		switch {
		case body.Feed.GetBarrier() != nil:
			return newFeedBarrierRequest(body.Feed)
		case body.Feed.GetFeedId() == 0:
			return newFeedProbe()
		}
		return newFeedRead(body.Feed)
	case *message.Message_KeyScan:
		return newKeyScan(body.KeyScan)
	default:
		return newStatusRequest(m.GetStatus())
	}
}

// getRequestTimeout allows for a slow store, or for two slow status queries. A request that times out repeats its work.
func (a *Agent) getRequestTimeout() time.Duration {
	//mutation:R1.slowRequest drop 2 of 2
	return max(a.config.RequestTimeout+a.getTimeoutExtension(), 2*min(a.getSlowRoundTrip(), a.config.RequestTimeout))
}

// expireRequests fails the requests that are older than getRequestTimeout, and returns the time at
// which the next one is.
func (a *Agent) expireRequests() time.Duration {
	for a.requestsByAge.length > 0 {
		oldest := a.requestsByAge.getFirst()
		if dueAt := oldest.arrivedAt + a.getRequestTimeout(); dueAt > a.now {
			return dueAt
		}
		if oldest.isLockWait && a.now < oldest.lockDeadline || a.now < oldest.rewriteDeadline {
			oldest.arrivedAt = a.now
			a.requestsByAge.removeValue(oldest.position)
			a.requestsByAge.pushBack(&oldest.position, oldest)
			continue
		}
		a.countPath(pathRequestTimeout)
		oldest.finishWithFailure(oldest.describeWait(message.Failure_BLOCKED))
	}
	return never
}

func (r *request) describeWait(reason message.Failure_Reason) *message.Failure {
	return &message.Failure{
		Reason: reason, Key: r.blockingKey, BlockingShard: uint32(r.blockingShard),
		IsLockWait: r.isLockWait, WaitsForOlder: r.waitsForOlder, BlocksOlder: r.blocksOlder,
	}
}

// finishWithReply sends reply, which has only its body set, and ends the request.
func (r *request) finishWithReply(reply *message.Message) {
	a := r.agent
	a.requests.prefetchSlot(r.getHash())
	reply.HasWaited, reply.HasForegroundLoad = r.hasWaited, r.isBackground && a.now < a.foregroundEndsAt
	reply.ServiceTimeMs = uint32((a.now - r.arrivedAt).Milliseconds())
	if r.callDeadline != 0 && reply.GetReadReply() != nil {
		reply.TimeoutMs = uint32(max((r.callDeadline - a.now).Milliseconds(), 1))
	}
	if r.hasPreviousFrom {
		a.sendReply(requestKey{from: r.previousFrom, id: r.id}, reply.CopyHeader())
	}
	a.sendReply(r.requestKey, reply)
	r.isEnded = true
	a.requests.removeValue(r.getHash(), r)
	a.requestsByAge.removeValue(r.position)
	a.pendingBytes.RemoveItem(r.sizeBytes)
	r.handler.releaseResources()
}

func (r *request) finishWithFailure(failure *message.Failure) {
	r.finishWithReply(wrapFailure(failure))
}

func wrapFailure(failure *message.Failure) *message.Message {
	return &message.Message{Body: &message.Message_Failure{Failure: failure}}
}

func (a *Agent) sendFailure(key requestKey, failure *message.Failure) {
	a.sendReply(key, wrapFailure(failure))
}

func (a *Agent) sendReply(key requestKey, reply *message.Message) {
	if key.isDelegated {
		return
	}
	reply.Shard, reply.RequestId, reply.Clock = uint32(a.config.Shard), key.id, a.clock.Read()
	reply.Owner, reply.WatermarkTs = a.config.Owner, a.getWatermark()
	a.environment.SendReply(key.from, reply)
}
