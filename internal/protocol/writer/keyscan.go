package writer

import "jubilee.example/jubilee/internal/protocol/message"

// KeyScan gets one page of the keys of Shard (S13), as background traffic.
type KeyScan struct {
	task
	Shard   int
	Request *message.KeyScanRequest
	// Exactly one of Reply and Err is set when the operation has finished.
	Reply             *message.KeyScanReply
	HasForegroundLoad bool
	Err               error
}

func (s *KeyScan) startOperation() {
	r := &request{}
	r.message.Body, r.message.TrafficClass = &message.Message_KeyScan{KeyScan: s.Request}, message.TrafficClass_BACKGROUND
	s.sendRequest(r, s.Shard)
}

func (s *KeyScan) handleReply(_ *request, reply *message.Message) {
	s.Reply, s.HasForegroundLoad = reply.GetKeyScanReply(), reply.HasForegroundLoad
	s.finishTask()
}

// handleFailure lets the request wait for an overloaded shard, by retransmissions with a backoff.
func (s *KeyScan) handleFailure(r *request, failure *message.Failure) {
	if refusal := r.convertRefusal(failure); refusal != nil && failure.Reason != message.Failure_OVERLOADED {
		s.cancelOperation(refusal)
	}
}

func (s *KeyScan) cancelOperation(cause error) {
	s.Err = cause
	s.finishTask()
}
