// Package classic implements the established design for transactions over a CAS store, as a
// comparison for Jubilee: clients swap the records themselves, a key has at most one tentative
// version, a status record is the commit point, reads are validated by reading again, conflicts are
// retried with backoff, and whoever meets an expired tentative version recovers it.
// docs/comparisons.md lists the differences from Percolator and ScalarDB.
package classic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/benchmarks/classic/classicpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/workload"
)

// connectionCount is the number of connections per node. It equals the default client count of bench.
const connectionCount = 2

// Options tunes a Client. A zero field selects its default; journal/classic-design.md has the measurements.
type Options struct {
	// Expiry is the age at which an undecided tentative version may be aborted. Default: 25 ms.
	Expiry time.Duration
	// MaxBackoff bounds the random delay after a conflict, which doubles from minBackoff. Default: 8 ms.
	MaxBackoff time.Duration
	// DisableQueues makes every commit retry by itself, as it would on many application servers. It
	// only lowers the throughput, so it is off; turn it on to see what the single load process favors.
	DisableQueues bool
}

// Client implements bench.System.
type Client struct {
	options Options
	stores  []*storeClient
	witness witness
	retries retryQueues
}

// operationStore is the part of storeClient that the protocol uses.
type operationStore interface {
	executeOperations(ctx context.Context, operations ...*classicpb.Operation) ([]*classicpb.Result, error)
	sendOperations(operations ...*classicpb.Operation)
}

// caller executes one call of a Client.
type caller struct {
	*Client
	store operationStore
	// roundCount is the number of store rounds that the call has waited for.
	roundCount int
}

// NewClient returns a client of a cluster whose nodes run RunNode.
func NewClient(cluster *topology.Config, options Options) (*Client, error) {
	options.Expiry = cmp.Or(options.Expiry, 25*time.Millisecond)
	options.MaxBackoff = cmp.Or(options.MaxBackoff, 8*time.Millisecond)
	if options.Expiry < 0 || options.MaxBackoff < 0 {
		return nil, fmt.Errorf("expiry %s or maximum backoff %s is negative", options.Expiry, options.MaxBackoff)
	}
	c := &Client{options: options, retries: retryQueues{queues: map[string]*retryQueue{}}}
	for range connectionCount {
		store, err := newStoreClient(cluster)
		if err != nil {
			c.Close()
			return nil, err
		}
		c.stores = append(c.stores, store)
	}
	return c, nil
}

// Close closes the connections.
func (c *Client) Close() {
	for _, store := range c.stores {
		store.transport.Close()
	}
}

func (c *Client) newCaller() *caller {
	return &caller{Client: c, store: c.stores[rand.N(len(c.stores))]}
}

// HasVersions implements bench.System.
func (c *Client) HasVersions() bool { return true }

// Execute implements bench.System.
func (c *Client) Execute(ctx context.Context, transaction *workload.Transaction) (bench.SystemResult, error) {
	if slices.ContainsFunc(transaction.Reads, func(selector workload.Selector) bool { return selector.RangeLimit > 0 }) {
		return bench.SystemResult{}, fmt.Errorf("%w: read a range of fields: %w", jubilee.ErrNotCommitted, errors.ErrUnsupported)
	}
	if transaction.Kind == workload.Read {
		return c.newCaller().readSnapshot(ctx, transaction.Reads)
	}
	return c.newCaller().commitTransaction(ctx, transaction)
}

// Settle implements bench.System. It leaves the tentative versions to lazy recovery.
func (c *Client) Settle(ctx context.Context, id uuid.UUID) (jubilee.OutcomeResult, error) {
	switch decided, err := c.newCaller().decideStatus(ctx, id, statusAborted); {
	case err != nil:
		return jubilee.OutcomeResult{}, err
	case decided == statusCommitted:
		return jubilee.OutcomeResult{Outcome: jubilee.OutcomeCommitted, Version: c.witness.observeCommit(id)}, nil
	default:
		return jubilee.OutcomeResult{Outcome: jubilee.OutcomeAborted}, nil
	}
}
