package jubilee

import (
	"fmt"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/token"
)

// sessionCluster identifies the cluster to which the history of a Session belongs. A restored cluster may lack
// that history, so it must get neither the session's calls nor its timestamp.
type sessionCluster struct {
	mutex sync.Mutex
	// tokens is the codec of the cluster, or nil before the first call.
	tokens *token.Codec
	// callCount counts the calls in progress, which may still add to the history.
	callCount int
	// successor is nil, or makes the reads of the session since a watch has reported that another cluster refuses it.
	successor atomic.Pointer[Session]
}

// belongsToOtherCluster is false for a session without a history. The caller holds the mutex of s.cluster.
func (s *Session) belongsToOtherCluster(host *writerhost.Host) bool {
	bound := &s.cluster
	return bound.tokens != nil && bound.tokens.GetClusterID() != host.GetTokens().GetClusterID() &&
		(bound.callCount > 0 || s.state.GetToken() != 0 || len(s.state.GetUnknownIDs()) > 0)
}

// enterCluster precedes each use of the session's history with host. Unless it fails, leaveCluster must follow.
func (s *Session) enterCluster(host *writerhost.Host) error {
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	if s.belongsToOtherCluster(host) {
		return fmt.Errorf("%w: %w: the session's history is of cluster %s, and may be missing in the client's current cluster %s; start a new session",
			ErrInvalidArgument, ErrInvalidToken, s.cluster.tokens.GetClusterID(), host.GetTokens().GetClusterID())
	}
	if tokens := s.cluster.tokens; tokens != nil && tokens.GetClusterID() != host.GetTokens().GetClusterID() {
		s.state.Evidence.ClearLastPosition(s.state.Evidence.GetLastPosition())
	}
	s.cluster.tokens = host.GetTokens()
	s.cluster.callCount++
	return nil
}

func (s *Session) leaveCluster() {
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	s.cluster.callCount--
}

// formatToken signs the history for the cluster to which it belongs, so that any other refuses it.
func (s *Session) formatToken(host *writerhost.Host) string {
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	if s.belongsToOtherCluster(host) {
		timestamp, unknownIDs := s.state.ExportHistory()
		return s.cluster.tokens.AppendUnknownCommits(s.cluster.tokens.Format(timestamp), unknownIDs)
	}
	return host.FormatToken(&s.state)
}

// getReader returns the session that makes the reads of s. It has no part in its commits or its token.
func (s *Session) getReader() *Session {
	if successor := s.cluster.successor.Load(); successor != nil {
		return successor.getReader()
	}
	return s
}

// detachReads lets the reads of s continue without its history, and returns their session.
func (s *Session) detachReads() *Session {
	s.cluster.successor.CompareAndSwap(nil, s.client.NewSession())
	return s.getReader()
}
