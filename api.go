// Package jubilee is the client of a Jubilee cluster.
package jubilee

import (
	"context"
	"iter"
	"log/slog"
	"time"
)

// Options configures a Client. The zero value selects the defaults.
type Options struct {
	// DefaultTimeout bounds a call whose context has no deadline. The default is 10 s.
	DefaultTimeout time.Duration
	// MaxInFlight bounds the calls in progress; further ones fail with ErrOverloaded. The default is 16,384.
	MaxInFlight int
	// Logger receives connection events. The default discards them.
	Logger *slog.Logger
}

// Client is safe for concurrent use. A process needs only one.
type Client struct{}

// Open returns a client of the cluster that the cluster.yaml at configPath describes. It connects on demand.
func Open(configPath string, options Options) (*Client, error) { panic("being written") }

// Close ends the calls in progress and the connections.
func (c *Client) Close() error { panic("being written") }

// GetShardCount returns the number of shards of the cluster.
func (c *Client) GetShardCount() int { panic("being written") }

// NewSession returns a session with no history. It costs one allocation, and needs no closing.
func (c *Client) NewSession() *Session { panic("being written") }

// ResumeSession is NewSession followed by MergeToken.
func (c *Client) ResumeSession(token Token) (*Session, error) { panic("being written") }

// NewTransactionID returns an ID whose status key is on the shard of homeKey, or on a random shard if it is empty.
func (c *Client) NewTransactionID(ctx context.Context, homeKey string) (TransactionID, error) {
	panic("being written")
}

// Session orders its calls causally. It is safe for concurrent use.
type Session struct{}

// GetToken returns the session's history, which failed calls can extend too. It costs one HMAC.
func (s *Session) GetToken() Token { panic("being written") }

// MergeToken adds the history of token, which may be empty or comma-joined.
func (s *Session) MergeToken(token Token) error { panic("being written") }

// GetUnknownCommits returns the IDs that the next commit settles first.
func (s *Session) GetUnknownCommits() []TransactionID { panic("being written") }

// WaiveUnknownCommit lets later commits proceed without being ordered after id.
func (s *Session) WaiveUnknownCommit(id TransactionID) { panic("being written") }

// Read reads keys in one snapshot.
func (s *Session) Read(ctx context.Context, request ReadRequest) (ReadResult, error) {
	panic("being written")
}

// Commit returns nil only if the request is committed, by this call or an earlier one with its ID.
func (s *Session) Commit(ctx context.Context, request CommitRequest) (CommitResult, error) {
	panic("being written")
}

// Settle returns the outcome of id, first aborting it permanently if it is undecided.
func (s *Session) Settle(ctx context.Context, id TransactionID) (OutcomeResult, error) {
	panic("being written")
}

// GetOutcome is Settle without the abort.
func (s *Session) GetOutcome(ctx context.Context, id TransactionID) (OutcomeResult, error) {
	panic("being written")
}

// ScanEntries iterates over the entries of key in name order, one snapshot per page.
func (s *Session) ScanEntries(ctx context.Context, key string, pages FieldRange, conditions ...Condition) iter.Seq2[Entry, error] {
	panic("being written")
}

// ReadOnlyResult describes a finished RunReadOnly.
type ReadOnlyResult struct{ RoundCount int }

// RunReadOnly runs closure, possibly several times, with all its reads in one snapshot.
func (s *Session) RunReadOnly(ctx context.Context, closure func(context.Context, *Snapshot) error) (ReadOnlyResult, error) {
	panic("being written")
}

// TransactionOptions has the fields of the same names in CommitRequest.
type TransactionOptions struct {
	ID                  TransactionID
	AfterTransactionIDs []TransactionID
}

// RunTransaction runs closure, possibly several times, and commits its writes serializably.
func (s *Session) RunTransaction(ctx context.Context, options TransactionOptions, closure func(context.Context, *Transaction) error) (CommitResult, error) {
	panic("being written")
}

// Snapshot serves the reads of a closure. It is not safe for concurrent use.
type Snapshot struct{}

// GetItems reads several keys at once.
func (s *Snapshot) GetItems(ctx context.Context, reads ...KeyRead) ([]Item, error) {
	panic("being written")
}

// GetItem reads one whole item.
func (s *Snapshot) GetItem(ctx context.Context, key string) (Item, error) { panic("being written") }

// GetField reads one field, and conflicts only on it.
func (s *Snapshot) GetField(ctx context.Context, key, field string) (value []byte, exists bool, err error) {
	panic("being written")
}

// Transaction is a Snapshot that also buffers writes. Its reads see them.
type Transaction struct{ Snapshot }

// AddWrites buffers writes, for example tx.AddWrites(jubilee.PutValue(key, value)).
func (t *Transaction) AddWrites(writes ...Write) { panic("being written") }
