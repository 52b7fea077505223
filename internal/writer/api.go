// Package writer implements the writer's and reader's side of docs/protocol.md as a deterministic
// state machine. It has no goroutines, I/O, clock or random source: an Environment supplies them.
//
// The host builds an Operation with NewRead, NewCommit, NewOutcomeQuery or a Transaction's methods,
// passes it to Writer.Start, and reads its Result and Err after Call.Done. It passes every reply to
// Receive, and calls RunTimers no later than GetNextTimer, which any call may change. Calls of one
// Writer must be serialized. To crash a writer, discard it.
package writer

import (
	"time"

	"jubilee.example/jubilee/internal/message"
	"jubilee.example/jubilee/internal/record"
)

// Environment is everything outside a Writer. No method may block or call back into the Writer.
type Environment interface {
	// GetElapsed returns monotonic time since an arbitrary origin. It never decreases.
	GetElapsed() time.Duration
	// GetRandom returns 64 random bits.
	GetRandom() uint64
	// SendRequest sends request to the agent of request.Shard. isRetry reports that an earlier copy
	// timed out. The reply goes to Writer.Receive.
	SendRequest(request *message.Message, isRetry bool)
}

// Config holds the parameters of a Writer. Safety depends on none of the durations and limits.
type Config struct {
	ShardCount int
	// Request IDs are FirstRequestID, which is random, plus multiples of RequestIDStride.
	FirstRequestID, RequestIDStride uint64
	// IDClock supplies the time in new IDs. Writers with one origin of elapsed time may share it.
	IDClock *IDClock
	// MinTimeout and MaxTimeout bound the retransmission timeout, which follows the measured latency.
	MinTimeout, MaxTimeout time.Duration
	// DownTimeout is the least time that a probe stays unanswered before its shard counts as down.
	DownTimeout time.Duration
	// MaxParkedRequests bounds the requests that wait for down shards. Further operations fail at once.
	MaxParkedRequests int
}

// NewConfig returns the default configuration.
func NewConfig(shardCount int, firstRequestID uint64, idClock *IDClock) Config {
	panic("being written")
}

// IDClock estimates the cluster time. The agents' replies correct it.
type IDClock struct{}

// NewIDClock returns a clock that reads wallTimeMs, in Unix milliseconds, at the time elapsed.
func NewIDClock(wallTimeMs int64, elapsed time.Duration) *IDClock { panic("being written") }

// Writer runs any number of concurrent operations.
type Writer struct{}

// Never is the time of a timer or deadline that is not set.
const Never = time.Duration(1<<63 - 1)

// Call holds the parameters of one run of an Operation.
type Call struct {
	// Deadline is the elapsed time at which the operation fails with context.DeadlineExceeded, or Never.
	Deadline time.Duration
	// Done is called once, possibly from Start. It must not call back into the Writer.
	Done func()
}

// Operation is a *Read, *Commit or *OutcomeQuery. It is started at most once.
type Operation interface{}

// New returns an idle Writer.
func New(config Config, environment Environment) *Writer { panic("being written") }

// Start begins operation.
func (w *Writer) Start(operation Operation, call Call) { panic("being written") }

// Cancel ends operation as its deadline would, with cause in its error, unless it has ended.
func (w *Writer) Cancel(operation Operation, cause error) { panic("being written") }

// Receive handles a reply.
func (w *Writer) Receive(reply *message.Message) { panic("being written") }

// RunTimers runs the timers that are due.
func (w *Writer) RunTimers() { panic("being written") }

// GetNextTimer returns the elapsed time at which RunTimers must be called, or Never.
func (w *Writer) GetNextTimer() time.Duration { panic("being written") }

// NewID returns an ID whose status key is on the shard of homeKey, or on a random shard if it is empty (T3).
func (w *Writer) NewID(homeKey string) record.ID { panic("being written") }

// Session holds a token and the unknown commits (T2). The zero value has no history. Several
// Writers may use one Session concurrently.
type Session struct{}

// GetToken returns the session token.
func (s *Session) GetToken() uint64 { panic("being written") }

// RaiseToken merges another token.
func (s *Session) RaiseToken(timestamp uint64) { panic("being written") }

// GetUnknownIDs returns the IDs that the next commit settles first. A commit adds its ID when it
// reports ErrOutcomeUnknown.
func (s *Session) GetUnknownIDs() []record.ID { panic("being written") }

// AddUnknownID and RemoveUnknownID change that list.
func (s *Session) AddUnknownID(id record.ID) { panic("being written") }

// RemoveUnknownID waives the order after id.
func (s *Session) RemoveUnknownID(id record.ID) { panic("being written") }

// Read is a snapshot read (R4, R5).
type Read struct {
	Result ReadResult
	Err    error
}

// ReadResult has one state per key, in request order.
type ReadResult struct {
	States     []*message.KeyState
	SnapshotTs uint64
	RoundCount int
}

// NewRead validates a one-shot read. It retains keys and conditions.
func NewRead(shardCount int, session *Session, keys []*message.KeyRead, conditions []Condition) (*Read, error) {
	panic("being written")
}

// CommitRequest is a one-shot transaction. With a zero ID, the Writer generates one.
type CommitRequest struct {
	ID         record.ID
	AfterIDs   []record.ID
	Conditions []Condition
	Writes     []Write
}

// Commit is a commit (C1 to C9). Err matches ErrNotCommitted or ErrOutcomeUnknown, or neither if a
// call with a caller-supplied ID was refused. Result.ID is set on failure too, if there is an ID.
type Commit struct {
	Result CommitResult
	Err    error
}

// CommitResult identifies a transaction and its commit timestamp.
type CommitResult struct {
	ID       record.ID
	CommitTs uint64
}

// NewCommit validates and copies request.
func NewCommit(shardCount int, session *Session, request CommitRequest) (*Commit, error) {
	panic("being written")
}

// OutcomeQuery is Settle or GetOutcome.
type OutcomeQuery struct {
	Result OutcomeResult
	Err    error
}

// OutcomeResult is the outcome of a whole ID: ABORTED means that no attempt ever commits.
type OutcomeResult struct {
	State    message.Outcome_State
	CommitTs uint64
}

// NewOutcomeQuery returns Settle of id if shouldAbort is set, and otherwise GetOutcome.
func NewOutcomeQuery(session *Session, id record.ID, shouldAbort bool) (*OutcomeQuery, error) {
	panic("being written")
}

// Transaction is the state of a closure across its runs. Its operations run one at a time, on one
// Writer. When one ends with ErrRestart, the host calls Restart and runs the closure again. A
// read-write Transaction always ends with the operation of NewCommit or NewRollback.
type Transaction struct{}

// TransactionOptions configures a Transaction. With a zero ID, the Writer generates one.
type TransactionOptions struct {
	IsReadOnly bool
	ID         record.ID
	AfterIDs   []record.ID
}

// NewTransaction validates options.
func NewTransaction(shardCount int, session *Session, options TransactionOptions) (*Transaction, error) {
	panic("being written")
}

// NewRead returns a read that extends the snapshot (R5) and sees the buffered writes. Unless
// needsExistence is set, the caller must ignore Exists in the states of NAMES selections.
func (t *Transaction) NewRead(keys []*message.KeyRead, needsExistence bool) (*Read, error) {
	panic("being written")
}

// AddWrite buffers a copy of write. An invalid write fails the commit.
func (t *Transaction) AddWrite(write Write) { panic("being written") }

// NewCommit returns the commit of the buffered writes, with the reads as conditions (R6).
func (t *Transaction) NewCommit() *Commit { panic("being written") }

// NewRollback ends a transaction whose closure failed with cause. It succeeds if a caller-supplied
// ID turns out to be committed.
func (t *Transaction) NewRollback(cause error) *Commit { panic("being written") }

// Restart discards the snapshot and the buffered writes.
func (t *Transaction) Restart() { panic("being written") }
