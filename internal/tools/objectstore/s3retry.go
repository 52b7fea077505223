package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// minAttemptCount is the number of attempts that a request gets even if RetryPolicy.Timeout has elapsed.
	minAttemptCount     = 10
	maxRetryDelay       = 2 * time.Second
	defaultRetryTimeout = 2 * time.Minute
	// retryWarningDelay is the time from the first failure of a request to its warning.
	retryWarningDelay = 10 * time.Second
)

var (
	// credentialCodes state that the server does not accept the key or token, which a rotation can change.
	credentialCodes = []string{"ExpiredToken", "InvalidToken", "TokenRefreshRequired", "InvalidAccessKeyId", "SignatureDoesNotMatch"}
	// ambiguousCodes may have that cause or a permanent one. The SDK derives the last two from a status without a body.
	ambiguousCodes = []string{"AccessDenied", "Forbidden", "BadRequest"}
)

// RetryPolicy configures the retries of the requests to a bucket. Its zero value has the defaults.
type RetryPolicy struct {
	// Timeout is how long after its first failure a request is repeated.
	Timeout time.Duration
	// Logger receives a warning about each request that keeps failing.
	Logger *slog.Logger
}

type retryPolicyKey struct{}

// WithRetryPolicy applies policy to each Store that is opened with the result.
func WithRetryPolicy(ctx context.Context, policy RetryPolicy) context.Context {
	return context.WithValue(ctx, retryPolicyKey{}, policy)
}

func getRetryPolicy(ctx context.Context) RetryPolicy {
	policy, _ := ctx.Value(retryPolicyKey{}).(RetryPolicy)
	return RetryPolicy{cmp.Or(policy.Timeout, defaultRetryTimeout), cmp.Or(policy.Logger, slog.New(slog.DiscardHandler))}
}

// newRetryer has no quota of retries, which the concurrent requests of a throttled run would exhaust.
func newRetryer() aws.Retryer {
	return retry.AddWithErrorCodes(retry.NewStandard(func(options *retry.StandardOptions) {
		options.MaxAttempts, options.MaxBackoff, options.RateLimiter = minAttemptCount, maxRetryDelay, ratelimit.None
	}), "ConditionalRequestConflict")
}

// retryController decides which attempts the SDK's retry loop repeats, since that loop can only count them.
type retryController struct {
	policy RetryPolicy
	// retryer has no limit of attempts.
	retryer     aws.Retryer
	credentials *reloadingCredentials
	// isConfigurationValid is set by the first response that is no refusal. Until then, a wrong endpoint or key fails early.
	isConfigurationValid atomic.Bool
}

// addMiddleware is called once for each request.
func (c *retryController) addMiddleware(stack *middleware.Stack) error {
	return stack.Finalize.Insert(&requestRetries{retryController: c}, "Retry", middleware.After)
}

// requestRetries is the middleware around each attempt of one request.
type requestRetries struct {
	*retryController
	failureCount, stallCount int
	firstFailureTime         time.Time
	hasReloaded, hasWarned   bool
}

func (*requestRetries) ID() string { return "RequestRetries" }

func (r *requestRetries) HandleFinalize(
	ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler,
) (middleware.FinalizeOutput, middleware.Metadata, error) {
	output, metadata, err := next.HandleFinalize(withStallCount(ctx, r.stallCount), input)
	if response, _ := awsmiddleware.GetRawResponse(metadata).(*smithyhttp.Response); response != nil &&
		!slices.Contains([]int{0, http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden}, response.StatusCode) {
		r.isConfigurationValid.Store(true)
	}
	if err != nil {
		err = attemptError{err, ctx.Err() == nil && r.prepareRetry(ctx, err)}
	}
	return output, metadata, err
}

// prepareRetry reports whether the request is repeated after err.
func (r *requestRetries) prepareRetry(ctx context.Context, err error) bool {
	if r.failureCount++; r.failureCount == 1 {
		r.firstFailureTime = time.Now()
	}
	if errors.Is(err, errStalled) {
		r.stallCount++
	}
	elapsed, isValid, code := time.Since(r.firstFailureTime), r.isConfigurationValid.Load(), getErrorCode(err)
	switch {
	case r.failureCount >= minAttemptCount && (!isValid || elapsed >= r.policy.Timeout):
		return false
	case isValid && (slices.Contains(credentialCodes, code) || errors.Is(err, errNoCredentials)),
		!r.hasReloaded && (slices.Contains(credentialCodes, code) || slices.Contains(ambiguousCodes, code)):
		r.hasReloaded = true
		r.credentials.reloadProvider(ctx)
	case errors.Is(err, io.ErrUnexpectedEOF): // The SDK does not repeat a request whose connection closes within the response body.
	case !r.retryer.IsErrorRetryable(err):
		return false
	}
	if elapsed >= retryWarningDelay && !r.hasWarned {
		r.hasWarned = true
		r.policy.Logger.Warn("a request to S3 keeps failing, and will be repeated", "operation", middleware.GetOperationName(ctx), "error", err)
	}
	return true
}

// attemptError overrides the SDK's classification of an error.
type attemptError struct {
	error
	isRetryable bool
}

func (e attemptError) Unwrap() error        { return e.error }
func (e attemptError) RetryableError() bool { return e.isRetryable }
