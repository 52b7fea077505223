package writerhost

import (
	"context"

	"jubilee.example/jubilee/internal/client/router"
)

// MayRetainMessages reports whether a small message of a commit that receives ctx may be read after the commit has
// ended. A router.Client has encoded it when Send returns, but an Interceptor or an in-process agent keeps it.
func (h *Host) MayRetainMessages(ctx context.Context) bool {
	_, isClient := h.router.(*router.Client)
	return !isClient || ctx.Value(interceptorKey{}) != nil
}
