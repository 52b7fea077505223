package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"reflect"
	"slices"
	"strings"

	"jubilee.example/jubilee"
)

// replayedItem is an item with checksums in place of its values.
type replayedItem struct {
	Version  jubilee.Version
	Value    uint32
	Fields   map[string]uint32
	Counters map[string]int64
}

func newReplayedItem(item jubilee.Item) *replayedItem {
	replayed := &replayedItem{item.Version, crc32.ChecksumIEEE(item.Value), map[string]uint32{}, map[string]int64{}}
	for name, value := range item.Fields {
		replayed.Fields[name] = crc32.ChecksumIEEE(value)
	}
	maps.Copy(replayed.Counters, item.Counters)
	return replayed
}

type deliveredTransaction struct {
	id, version string
	keys        []string
}

func (c *feedConsumer) addViolation(kind, format string, arguments ...any) {
	if len(c.violations) < maxPrintedViolations {
		c.violations = append(c.violations, violation{kind, fmt.Sprintf(format, arguments...)})
	}
}

func (c *feedConsumer) applyTransaction(transaction jubilee.CommittedTransaction) {
	delivered := deliveredTransaction{id: transaction.ID.String(), version: transaction.Version.String()}
	for _, change := range transaction.Changes {
		delivered.keys = append(delivered.keys, change.Key)
		item := c.items[change.Key]
		switch {
		case change.Kind == jubilee.ChangeDelete, change.Kind == jubilee.ChangeDeleteField && item == nil:
			delete(c.items, change.Key)
			continue
		case change.Kind == jubilee.ChangePut:
			item = newReplayedItem(jubilee.Item{Value: change.Value})
		case item == nil:
			item = newReplayedItem(jubilee.Item{})
		}
		switch change.Kind {
		case jubilee.ChangeSetField:
			item.Fields[change.Name] = crc32.ChecksumIEEE(change.Value)
		case jubilee.ChangeDeleteField:
			delete(item.Fields, change.Name)
		case jubilee.ChangeAddCounter:
			item.Counters[change.Name] += change.Delta
		case jubilee.ChangePut, jubilee.ChangeDelete:
		}
		c.items[change.Key], item.Version = item, transaction.Version
	}
	c.delivered = append(c.delivered, delivered)
}

// compareCopies requires the union of the partitions' copies to equal the data. So must the first consumer's copy, in the
// keys that did not exist before the feed.
func (a *feedAudit) compareCopies(ctx context.Context) error {
	whole, union := a.consumers[0], map[string]*replayedItem{}
	keys := map[string]bool{}
	for _, c := range a.consumers[1:] {
		for key, item := range c.items {
			if union[key] != nil {
				c.addViolation("feed-repetition", "two partitions have key %s", key)
			}
			union[key], keys[key] = item, true
		}
	}
	for _, delivered := range whole.delivered {
		for _, key := range delivered.keys {
			keys[key] = true
		}
	}
	for key := range keys {
		var actual *replayedItem
		if err := waitUntil(ctx, func(ctx context.Context) error {
			read, err := a.client.NewSession().Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
			if err == nil && read.Items[0].Exists {
				actual = newReplayedItem(read.Items[0])
			}
			return err
		}); err != nil {
			return err
		}
		if !reflect.DeepEqual(union[key], actual) {
			whole.addViolation("feed-state", "snapshot and feed give key %s as %.300s, but it is %.300s", key, formatJSON(union[key]), formatJSON(actual))
		}
		if !strings.HasPrefix(key, accountPrefix) && !reflect.DeepEqual(whole.items[key], actual) {
			whole.addViolation("feed-state", "the feed gives key %s as %.300s, but it is %.300s", key, formatJSON(whole.items[key]), formatJSON(actual))
		}
	}
	return nil
}

// checkFeed compares the transactions of the first consumer with the history.
func (a *feedAudit) checkFeed(h *history) (violations []violation) {
	a.stop()
	c := feedChecker{feedConsumer: a.consumers[0], indexes: map[string]int{}, transactions: map[sequence]*transaction{}, calls: map[sequence]*call{}}
	for index, delivered := range c.delivered {
		if _, isRepeated := c.indexes[delivered.id]; isRepeated {
			c.addViolation("feed-repetition", "the feed has ID %s twice", delivered.id)
		}
		c.indexes[delivered.id] = index
	}
	for _, t := range h.transactions {
		c.transactions[t.Number] = t
	}
	for _, recorded := range h.calls {
		c.calls[recorded.Number] = recorded
	}
	for _, recorded := range h.calls {
		c.checkCall(recorded)
	}
	a.checkAtomicUnits(h)
	a.checkPresentScans(h)
	for _, consumer := range a.consumers {
		violations = append(violations, consumer.violations...)
	}
	return violations
}

type feedChecker struct {
	*feedConsumer
	// indexes holds the position of each ID in delivered.
	indexes      map[string]int
	transactions map[sequence]*transaction
	calls        map[sequence]*call
}

func (c *feedChecker) checkCall(recorded *call) {
	index, isDelivered := c.indexes[recorded.ID]
	t := c.transactions[recorded.Transaction]
	switch {
	case recorded.Result == resultAborted && isDelivered:
		c.addViolation("feed-aborted", "the feed has ID %s, which call %d reports as aborted", recorded.ID, recorded.Number)
	case recorded.Result != resultCommitted || t == nil || t.Number < c.createdAt:
	case isDelivered:
		c.checkTransaction(t, recorded, index)
	case c.isComplete && len(t.SetKeys) > 0: // Other transactions may have no writes.
		c.addViolation("feed-omission", "the feed lacks transaction %d with ID %s, which call %d has committed", t.Number, t.ID, recorded.Number)
	}
}

// checkTransaction requires t, which recorded has committed, to be whole and to follow what it had seen.
func (c *feedChecker) checkTransaction(t *transaction, recorded *call, index int) {
	delivered := c.delivered[index]
	if delivered.version != recorded.Version || slices.ContainsFunc(t.SetKeys, func(key string) bool { return !slices.Contains(delivered.keys, key) }) {
		c.addViolation("feed-content", "the feed has transaction %d at %s with keys %v, but it wrote %v at %s",
			t.Number, delivered.version, delivered.keys, t.SetKeys, recorded.Version)
	}
	reads := slices.Clone(t.Reads)
	var causes []sequence
	if t.RequiresPredecessor {
		causes = append(causes, t.Predecessor)
	}
	for _, number := range t.Parents {
		parent := c.calls[number]
		if reads = append(reads, parent.Sets...); parent.Result == resultCommitted {
			causes = append(causes, parent.Transaction)
		}
	}
	for _, read := range reads {
		causes = append(causes, read.Members...)
	}
	for _, number := range causes {
		if cause := c.transactions[number]; cause != nil && c.indexes[cause.ID] > index {
			c.addViolation("feed-order", "the feed has transaction %d before transaction %d, which it had seen", t.Number, number)
		}
	}
}
