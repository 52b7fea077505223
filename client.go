package jubilee

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"go.opentelemetry.io/otel/trace"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// Options configures a Client. The zero value selects the defaults.
type Options struct {
	// DefaultTimeout bounds a call whose context has no deadline, retries included. The default is 10 s.
	DefaultTimeout time.Duration
	// MaxInFlight bounds the calls in progress; further ones fail at once with ErrOverloaded. At
	// most half of them wait for unreachable shards. The default is 65,536.
	MaxInFlight int
	// CredentialName selects a credential of `jubilee credential add`, whose certificate and key replace client.crt and
	// client.key. Calls that it does not permit fail with ErrPermissionDenied.
	CredentialName string
	// Logger receives connection events. The default discards them.
	Logger *slog.Logger
	// TracerProvider receives one OpenTelemetry span per call. Spans contain no keys or values. The
	// default records none; pass otel.GetTracerProvider() for the global provider.
	TracerProvider trace.TracerProvider
}

// Client holds the connections to one cluster. It is safe for concurrent use.
type Client writerhost.Handle

// Open returns a client of the cluster that the cluster.yaml at configPath describes. It reads the
// client credentials that the file refers to, and follows the changes of all these files. It waits for a
// connection, for at most 3 s, only if the file lists seeds and no storage nodes.
func Open(configPath string, options Options) (*Client, error) {
	handle, err := writerhost.OpenHandle(configPath, writerhost.Options(options), &router.Factory{ServiceName: options.CredentialName})
	return (*Client)(handle), err
}

func (c *Client) getHost() *writerhost.Host { return (*writerhost.Handle)(c).GetHost() }

// Close closes the connections. Calls in progress end as if they were canceled, with ErrClosed.
func (c *Client) Close() error { return (*writerhost.Handle)(c).Close() }

// GetShardCount returns the number of shards of the cluster.
func (c *Client) GetShardCount() int { return c.getHost().GetShardCount() }

// NewSession returns a session with no history. It costs one allocation, and needs no closing.
func (c *Client) NewSession() *Session { return &Session{client: c} }

// ResumeSession is NewSession followed by [Session.MergeToken].
func (c *Client) ResumeSession(token Token) (*Session, error) {
	session := c.NewSession()
	if err := session.MergeToken(token); err != nil {
		return nil, err
	}
	return session, nil
}

// NewTransactionID returns an ID to store before the commit that uses it. Pass the keys that the
// transaction writes: the ID's status key is then on the shard of the most contended one, or of the
// first, which makes the commit cheaper. In a large cluster, a list that would overload its node is
// passed over. Without a non-empty key the shard is random.
//
// The ID carries the cluster's time, even if the local clock is wrong. Until that time is known, a
// call waits for it for up to 1 s.
func (c *Client) NewTransactionID(ctx context.Context, homeKeys ...string) (TransactionID, error) {
	for _, key := range homeKeys {
		if key == "" {
			continue
		}
		if err := writer.ValidateKey(key); err != nil {
			return TransactionID{}, fmt.Errorf("generate transaction ID: %w", err)
		}
	}
	id, err := c.getHost().NewID(ctx, homeKeys)
	if err != nil {
		return TransactionID{}, fmt.Errorf("generate transaction ID: %w", err)
	}
	return id.UUID(), nil
}
