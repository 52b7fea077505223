// Package workload generates the benchmark traffic from a seed. It describes transactions as plain
// data and imports nothing else of Jubilee, so that one generator can drive any database.
//
// Every value that a run writes, to a key or to a field, starts with an identifier that is unique
// in that run. A checker can therefore attribute each value that was read to one write.
package workload

// Kind selects how a driver executes a Transaction.
type Kind uint8

const (
	// Read fetches Reads from one snapshot.
	Read Kind = iota + 1
	// Commit applies Writes atomically if all Conditions hold.
	Commit
	// Update fetches Reads and applies Writes in one serializable transaction, and retries on conflict.
	Update
)

// Transaction is one unit of traffic. The receiver owns it and all memory that it refers to.
type Transaction struct {
	Kind       Kind
	Reads      []Selector
	Conditions []Condition
	Writes     []Write
	// IsAbandoned asks the driver to stop this Commit at a random step, as a crash would.
	IsAbandoned bool
	// ShouldRepeat asks the driver to apply the Writes of this Commit again if it fails. They are
	// idempotent, and may be split over several commits.
	ShouldRepeat bool
	// IsContractorRead marks a Read whose result must pass CheckContractorRead.
	IsContractorRead bool
	// Next, if set, is executed once this transaction has committed: in the same session, but by
	// another client, which receives the session token.
	Next *Transaction
	// StartsNewSession marks a Next that receives no token, so that only real time orders it.
	StartsNewSession bool
	// EnclosingRead, if set, is a Read for a read-only closure. The closure fetches the last key after this
	// transaction and its successors have ended, and the others before they start.
	EnclosingRead *Transaction
}

// CountSteps returns the number of transactions in the chain that starts at t.
func (t *Transaction) CountSteps() int {
	stepCount := 0
	for step := t; step != nil; step = step.Next {
		stepCount++
	}
	return stepCount
}

// Selector names the part of an item to read: one field if Field is set, the first RangeLimit fields
// after RangeStartAfter if RangeLimit is positive, and otherwise the whole item.
type Selector struct {
	Key             string
	Field           string
	RangeStartAfter string
	RangeLimit      int
}

// Condition requires that Field of Key exists or, if Field is empty, that Key exists.
type Condition struct {
	Key   string
	Field string
}

// Operation selects what a Write does.
type Operation uint8

const (
	// Put replaces the item with Value and Fields.
	Put Operation = iota + 1
	// Delete makes the key absent.
	Delete
	// SetField sets Field to Value.
	SetField
	// DeleteField removes Field.
	DeleteField
)

// Write is one operation on one key.
type Write struct {
	Operation Operation
	Key       string
	Field     string
	Value     []byte
	Fields    map[string][]byte
}

// EstimateBytes returns the approximate size of the value and the fields of w.
func (w *Write) EstimateBytes() int { return len(w.Value) + 32*len(w.Fields) }

// Item is the result of one Selector.
type Item struct {
	Exists bool
	Value  []byte
	Fields map[string][]byte
}
