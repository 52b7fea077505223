package writerhost

import (
	"context"

	"jubilee.example/jubilee/internal/protocol/writer"
)

type traceKey struct{}

// AttachTrace returns a context whose operations record to trace. They must run one at a time, on one Host.
func AttachTrace(ctx context.Context, trace *writer.Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}
