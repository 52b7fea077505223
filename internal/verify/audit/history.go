package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// sequence is a value of the history's one counter. It identifies calls and transactions, and it
// orders the starts and ends of calls in real time.
type sequence = int32

// transaction is one body of conditions and writes. It can be submitted many times, and two bodies
// can share an ID.
type transaction struct {
	Number sequence
	ID     string
	// SetKeys are the sets to which the transaction adds its number.
	SetKeys []string `json:",omitempty"`
	// DeletesRegister selects a delete instead of a put for the register of a written set.
	DeletesRegister bool `json:",omitempty"`
	// Reads are the states on which the commit is conditional.
	Reads []setRead `json:",omitempty"`
	// Parents are the calls whose session tokens the transaction carries.
	Parents []sequence `json:",omitempty"`
	// Predecessor, if it commits, is ordered before this transaction.
	Predecessor sequence `json:",omitempty"`
	// RequiresPredecessor is set if the predecessor is in afterTransactionIds, or if a condition requires its write.
	RequiresPredecessor bool `json:",omitempty"`
}

// call is one request and its reply.
type call struct {
	Number, Start, End sequence
	EndTime            time.Time
	Method             string
	Endpoint           string
	Parents            []sequence `json:",omitempty"`
	ID                 string     `json:",omitempty"`
	Transaction        sequence   `json:",omitempty"`
	Result             result
	IsRefused          bool       `json:",omitempty"`
	Message            string     `json:",omitempty"`
	Version            string     `json:",omitempty"`
	Sets               []setRead  `json:",omitempty"`
	Accounts           []account  `json:",omitempty"`
	Board              *boardRead `json:",omitempty"`
	// IsSessionRefused means that the cluster claims to have lost a part of the session's history. Result is then resultUnknown.
	IsSessionRefused bool `json:",omitempty"`
	// firstResult is Result at the end of the call, and never changes.
	firstResult result
}

type history struct {
	counter      atomic.Int32
	mutex        sync.Mutex
	calls        []*call
	transactions []*transaction
	// lossAcceptances has one element per accept-loss command.
	lossAcceptances []lossAcceptance
	// lacksFinalReads is set until every set has been read after the traffic. Without those reads, a
	// transaction can have committed although no call shows it.
	lacksFinalReads bool
}

func (h *history) getNextSequence() sequence { return h.counter.Add(1) }

// addCall ends the call. The caller may fill in its observations until the clients have stopped.
func (h *history) addCall(c *call) *call {
	c.End, c.EndTime = h.getNextSequence(), time.Now()
	c.Number, c.firstResult = c.End, c.Result
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.calls = append(h.calls, c)
	return c
}

func (h *history) addTransaction(id string, parents []sequence) *transaction {
	t := &transaction{Number: h.getNextSequence(), ID: id, Parents: parents}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.transactions = append(h.transactions, t)
	return t
}

// countRecentResults counts the calls that have ended within period. It may run while clients do.
func (h *history) countRecentResults(period time.Duration) map[result]int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	counts := map[result]int{}
	for _, c := range slices.Backward(h.calls) {
		if time.Since(c.EndTime) > period {
			break
		}
		counts[c.firstResult]++
	}
	return counts
}

func (h *history) printSummary(output io.Writer) {
	counts := map[string]int{}
	for _, c := range h.calls {
		counts[fmt.Sprintf("%-10s %-16s", c.Method, c.Result)]++
		if c.IsRefused && c.Result == resultUnknown {
			counts[fmt.Sprintf("%-10s %-16s", c.Method, "unknown, refused")]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%s %8d\n", name, counts[name])
	}
	fmt.Fprintf(output, "checked %d calls and %d transactions; %d wide ones were acknowledged\n", len(h.calls), len(h.transactions), h.countWideCommits())
}

func (h *history) countWideCommits() (commitCount int) {
	isAcknowledged := map[sequence]bool{}
	for _, c := range h.calls {
		isAcknowledged[c.Transaction] = isAcknowledged[c.Transaction] || c.Result == resultCommitted
	}
	for _, t := range h.transactions {
		if isAcknowledged[t.Number] && len(t.Reads) == wideSetCount {
			commitCount++
		}
	}
	return commitCount
}

// writeFile writes one JSON object per line: the transactions, then the calls.
func (h *history) writeFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	for _, t := range h.transactions {
		fmt.Fprintln(writer, formatJSON(t))
	}
	for _, c := range h.calls {
		fmt.Fprintln(writer, formatJSON(c))
	}
	return errors.Join(writer.Flush(), file.Close())
}

func formatJSON(value any) string {
	text, _ := json.Marshal(value) // The history has nothing that can fail to encode.
	return string(text)
}
