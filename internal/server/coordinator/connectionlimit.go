package coordinator

import (
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"jubilee.example/jubilee/internal/base/filelimit"
)

// newConnectionLimiter returns an http.Server.ConnState that keeps file descriptors free for the connections to the storage nodes.
func newConnectionLimiter(logger *slog.Logger) func(net.Conn, http.ConnState) {
	var connectionCount atomic.Int64
	logLimiter := rate.Sometimes{Interval: time.Second}
	return func(connection net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			if maxCount := filelimit.GetMaxConnections(); connectionCount.Add(1) > int64(maxCount) {
				_ = connection.Close() // StateClosed follows in any case.
				logLimiter.Do(func() { logger.Warn("connection refused; raise the limit on open files", "max_connections", maxCount) })
			}
		case http.StateClosed, http.StateHijacked:
			connectionCount.Add(-1)
		}
	}
}
