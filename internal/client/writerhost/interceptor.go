package writerhost

import (
	"context"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// Interceptor returns the function that receives the outgoing messages of one commit.
type Interceptor func(InterceptedCommit) func(request *message.Message, isRetry bool)

type interceptorKey struct{}

// AttachInterceptor returns a context that applies interceptor to each commit that receives it.
func AttachInterceptor(ctx context.Context, interceptor Interceptor) context.Context {
	return context.WithValue(ctx, interceptorKey{}, interceptor)
}

// InterceptedCommit is a running commit. Except for SendLate, its methods may be called only while a message is intercepted.
type InterceptedCommit struct {
	stripe    *stripe
	operation writer.Operation
}

// SendRequest sends request as if there were no Interceptor.
func (c InterceptedCommit) SendRequest(request *message.Message, isRetry bool) {
	c.stripe.SendRequest(request, isRetry)
}

// SendLate sends request from any goroutine.
func (c InterceptedCommit) SendLate(request *message.Message) {
	c.stripe.host.router.Send(request, false)
}

// Cancel ends the commit with cause in its error.
func (c InterceptedCommit) Cancel(cause error) {
	c.stripe.deferredCalls = append(c.stripe.deferredCalls, func() { c.stripe.writer.Cancel(c.operation, cause) })
}
