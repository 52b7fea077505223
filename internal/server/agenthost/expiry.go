package agenthost

import (
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// A wait below 1/timeoutResolution of the timeout of a request is not worth a copy of its message.
const timeoutResolution = 16

// expiredRequestPath extends the path counts of the agent.
const expiredRequestPath = "progress: request dropped before its agent"

// takeRequest passes the request of posted to the agent, with the time that remains after the queues of this host.
// It refuses one that cannot be answered in that time. The refusal shows its sender that the node is alive, and how slow it is.
func (s *supervisor) takeRequest(posted *event) {
	request := posted.message
	timeout := request.GetTimeout()
	if timeout == 0 {
		s.receiveMessage(posted.from, request)
		return
	}
	wait := s.elapsed - posted.arrivedAt
	failure := s.checkRemainingTime(request, timeout-wait)
	switch {
	case failure != nil:
		s.inbox.expiredCount++
		s.SendReply(posted.from, newRefusal(request, failure))
	case wait > timeout/timeoutResolution:
		s.receiveMessage(posted.from, request.CopyWithTimeout(timeout-wait))
	default:
		s.receiveMessage(posted.from, request)
	}
}

// checkRemainingTime relies on the one store request that request needs at least. The queueing is only a part of its latency.
func (s *supervisor) checkRemainingTime(request *message.Message, remainingTime time.Duration) *message.Failure {
	if remainingTime <= 0 {
		return &message.Failure{Reason: message.Failure_BLOCKED, BlockingShard: request.Shard}
	}
	kind := writeKind
	if request.GetRead() != nil {
		kind = checkKind
	}
	if queueing := s.meter[kind].GetDelay(s.elapsed); remainingTime < queueing {
		detail := fmt.Sprintf("its queueing of %v exceeds the remaining time of %v", queueing.Round(time.Millisecond), remainingTime.Round(time.Millisecond))
		return &message.Failure{Reason: message.Failure_OVERLOADED, Detail: detail}
	}
	return nil
}
