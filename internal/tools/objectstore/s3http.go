package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/smithy-go/middleware"
)

const (
	// minStallTimeout and maxStallTimeout bound the time without progress after which an attempt ends.
	minStallTimeout = 5 * time.Second
	maxStallTimeout = 2 * time.Minute
	// minDrainBytesPerSecond is the assumed rate at which the buffers of sockets and proxies deliver a request body.
	minDrainBytesPerSecond = 32 << 10
	// minReadTimeout is the least timeout for one read of a response body.
	minReadTimeout     = 30 * time.Second
	maxIdleConnections = 256
)

// slowOperations always get maxStallTimeout. A server may need long to join the parts of an object, and a deletion that
// overtakes its first attempt would let that one delete a later object.
var slowOperations = []string{"CompleteMultipartUpload", "DeleteObject"}

// errStalled has the method Timeout, by which the SDK's retryer recognizes it.
var errStalled error = stallError{}

type stallError struct{}

func (stallError) Error() string { return "the connection has made no progress" }
func (stallError) Timeout() bool { return true }

type stallCountKey struct{}

// withStallCount tells progressClient how many earlier attempts of a request have ended with errStalled.
func withStallCount(ctx context.Context, stallCount int) context.Context {
	return context.WithValue(ctx, stallCountKey{}, stallCount)
}

// getStallTimeout doubles the wait for the server with each stall, so that a slow server is eventually waited for.
func getStallTimeout(request *http.Request) time.Duration {
	if slices.Contains(slowOperations, middleware.GetOperationName(request.Context())) {
		return maxStallTimeout
	}
	stallCount, _ := request.Context().Value(stallCountKey{}).(int)
	drainDuration := time.Duration(max(request.ContentLength, 0)) * time.Second / minDrainBytesPerSecond
	return min(minStallTimeout<<min(stallCount, minAttemptCount)+drainDuration, maxStallTimeout)
}

// progressClient ends an attempt that makes no progress. The SDK's read timeout also ends one that is still being sent.
type progressClient struct {
	template *awshttp.BuildableClient
	client   atomic.Pointer[aws.HTTPClient]
}

func newProgressClient(template *awshttp.BuildableClient) *progressClient {
	c := &progressClient{template: template.WithReadTimeout(0).WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
		// With HTTP/2, a small request would wait behind the uploads, and a retry would use the stalled connection.
		transport.Protocols, transport.TLSClientConfig.NextProtos = &http.Protocols{}, nil
		transport.Protocols.SetHTTP1(true)
	}).WithDialerOptions(func(dialer *net.Dialer) { dialer.Control = limitUnsentBytes })}
	c.replaceConnectionPool()
	return c
}

// replaceConnectionPool leaves the previous connections to their idle timeout.
func (c *progressClient) replaceConnectionPool() { c.client.Store(new(c.template.Freeze())) }

func (c *progressClient) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timeout := getStallTimeout(request)
	// The dialer and the TLS handshake have their own timeouts.
	timer := time.AfterFunc(maxStallTimeout, func() { cancel(fmt.Errorf("%w for %s", errStalled, timeout)) })
	var hasReturned atomic.Bool // The transport may read the request body after that.
	renewTimeout := func() {
		if !hasReturned.Load() {
			timer.Reset(timeout)
		}
	}
	request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { renewTimeout() }}))
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = requestBody{request.Body, renewTimeout}
	}
	response, err := (*c.client.Load()).Do(request)
	hasReturned.Store(true)
	timer.Stop()
	if err == nil {
		response.Body = responseBody{response.Body, max(timeout, minReadTimeout), cancel}
		return response, nil
	}
	if cancel(err); errors.Is(context.Cause(ctx), errStalled) {
		c.replaceConnectionPool() // A firewall that has dropped this connection may have dropped the idle ones.
		err = context.Cause(ctx)
	}
	return nil, err
}

// requestBody reports a read as progress, because the transport has then sent the previous bytes.
type requestBody struct {
	io.ReadCloser
	onProgress func()
}

func (b requestBody) Read(buffer []byte) (int, error) {
	b.onProgress()
	return b.ReadCloser.Read(buffer)
}

// responseBody has a timeout only during a read, because its consumer may pause.
type responseBody struct {
	io.ReadCloser
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func (b responseBody) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(b.timeout, func() { b.cancel(errStalled) }).Stop()
	return b.ReadCloser.Read(buffer)
}

func (b responseBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
