package coordinator

import (
	"net/http"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

// heartbeatInterval leaves a caller 5 s of tolerance if it must notice a silent coordinator within 9 s.
const heartbeatInterval = 4 * time.Second

// heartbeatSender serializes the responses of one stream, and fills their gaps with empty ones if the caller has asked for that.
// Unlike a PING, those pass an HTTP/2 proxy. The zero value sends none.
type heartbeatSender struct {
	mutex sync.Mutex
	// timer is nil unless heartbeats are being sent.
	timer *time.Timer
}

// startHeartbeats must precede the first response. stopHeartbeats must precede the end of the stream.
func (h *heartbeatSender) startHeartbeats(requestHeader, responseHeader http.Header, writeEmptyResponse func() error) {
	if requestHeader.Get(apiwire.HeartbeatsHeader) == "" {
		return
	}
	responseHeader.Set(apiwire.HeartbeatsHeader, "1")
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.timer = time.AfterFunc(heartbeatInterval, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.timer != nil && writeEmptyResponse() == nil { // A failed write ends the call through its context.
			h.timer.Reset(heartbeatInterval)
		}
	})
}

// sendResponse returns the result of write.
func (h *heartbeatSender) sendResponse(write func() error) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.timer != nil {
		h.timer.Stop()
		defer h.timer.Reset(heartbeatInterval)
	}
	return write()
}

// stopHeartbeats waits for one that is being written.
func (h *heartbeatSender) stopHeartbeats() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.timer != nil {
		h.timer.Stop()
		h.timer = nil
	}
}
