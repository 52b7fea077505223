package coordinator

import (
	"context"
	"net/http"
	"sync"
)

// admitWatch is admitRequest for Watch. After a restart all watches return at once, so those that are starting get at
// most a quarter of Options.MaxCalls, and of the queue of the cpuGate.
func (h *admissionHandler) admitWatch(next http.Handler, contentType string) http.Handler {
	if h.startingWatchCount.Add(1) > int64(max(min(h.options.MaxCalls, maxQueuedBatchCount*h.gate.batchCallCount)/4, 1)) {
		h.startingWatchCount.Add(-1)
		h.watchStartRefusal.counter.Inc()
		return h.watchStartRefusal.getReply(contentType)
	}
	call, cause := h.admitCall()
	if cause != nil {
		h.startingWatchCount.Add(-1)
		return cause.getReply(contentType)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		endStart := sync.OnceFunc(func() { h.startingWatchCount.Add(-1) })
		defer endStart()
		h.serveCall(next, call, writer, request.WithContext(context.WithValue(request.Context(), watchStartKey{}, endStart)))
	})
}

type watchStartKey struct{}

// endWatchStart ends the start of the watch with ctx before its handler returns, which over HTTP/1.1 is at its end.
func endWatchStart(ctx context.Context) { ctx.Value(watchStartKey{}).(func())() }
