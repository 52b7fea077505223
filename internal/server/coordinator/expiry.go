package coordinator

import (
	"strings"
	"time"

	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/server/coordinator/httpserver"
)

// watchRefusalPeriod is the time after a refusal at Options.MaxWatches in which calls of Watch expire their connections.
const watchRefusalPeriod = 10 * time.Second

// getExpiryPolicy implements httpserver.Server.GetExpiryPolicy. Moving a watch costs a read, and callers move all of a
// connection. So watches make them move only if another coordinator would serve them better.
func (s *Server) getExpiryPolicy(path, userAgent string) httpserver.ExpiryPolicy {
	isWatch := path == jubileev1connect.TransactionServiceWatchProcedure
	isStream := isWatch || path == jubileev1connect.TransactionServiceExecuteProcedure || path == jubileev1connect.TransactionServiceScanChangesProcedure
	switch {
	case !isStream, isWatch && s.service.hasRefusedWatchRecently():
		return httpserver.ExpiryAnnounce
	// Node.js sends no PING after GOAWAY, and the keepalive of grpc-js then ends all calls of the connection.
	case strings.Contains(userAgent, "grpc-node-js/"):
		return httpserver.ExpiryDefer
	case isWatch:
		return httpserver.ExpiryIgnore
	}
	return httpserver.ExpiryAnnounce
}

func (s *service) hasRefusedWatchRecently() bool {
	refusalTime := s.watchRefusalTime.Load()
	return refusalTime != nil && time.Since(*refusalTime) < watchRefusalPeriod
}
