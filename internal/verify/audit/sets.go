package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The set workload. A transaction adds its number, as a field, to up to three sets, and increments
// each set's counter. A read therefore lists every transaction that it sees, and the counter shows
// one that applied twice. The first set of a generation has a register: a second key that the same
// transactions replace or delete.
const (
	setsPerGeneration = 4
	// wideSetCount is the size of a generation of the wide family. A conditional transaction reads all of it,
	// which makes it wide in the sense of docs/internals/protocol.md.
	wideSetCount = 300
	counterName  = "count"
	// bulkFamily writes enough bytes that nodes flush table files, release their logs and send snapshots.
	bulkFamily     = "bulk"
	registerSuffix = "/register"
	// valuePrefix starts every stored value. Its size is a multiple of 3, so its base64 form is a prefix too.
	valuePrefix = "CONFIDENTIAL"
)

// setRead is the state of one set in a reply.
type setRead struct {
	Key     string
	Members []sequence
	Count   int64
	Version string
	// IsScan marks the union of pages from different snapshots.
	IsScan bool `json:",omitempty"`
	// IsUnversioned marks a state from an export.
	IsUnversioned bool          `json:",omitempty"`
	Register      *registerRead `json:",omitempty"`
}

type registerRead struct {
	// Writer is 0 for an absent key.
	Writer  sequence
	Version string
}

// setFamily moves to new keys after generationSize transactions, which bounds the size of a read.
type setFamily struct {
	name             string
	generationSize   int32
	isWide           bool
	transactionCount atomic.Int32
}

// newSetFamilies returns a hot family, one whose items are stored in chunks, one with large registers,
// a wide one, and many that are idle long enough for caches and tombstones to be collected.
func newSetFamilies() []*setFamily {
	families := []*setFamily{
		{name: "hot", generationSize: 48}, {name: "large", generationSize: 700}, {name: bulkFamily, generationSize: 48},
		{name: "wide", generationSize: 1000, isWide: true},
	}
	for index := range 200 {
		families = append(families, &setFamily{name: fmt.Sprint("idle-", index), generationSize: 48})
	}
	return families
}

func (f *setFamily) getGeneration() int32 { return f.transactionCount.Load() / f.generationSize }

func (f *setFamily) getKeys(generation int32) []string {
	keys := make([]string, setsPerGeneration)
	if f.isWide {
		keys = make([]string, wideSetCount)
	}
	for index := range keys {
		keys[index] = fmt.Sprintf("%s/%d/%d", f.name, generation, index)
	}
	return keys
}

func hasRegister(key string) bool { return strings.HasSuffix(key, "/0") }

func isRegister(key string) bool { return strings.HasSuffix(key, registerSuffix) }

func formatMember(number sequence) string { return fmt.Sprintf("m%010d", number) }

func formatValue(member string) []byte { return []byte(valuePrefix + strings.Repeat(member, 3)) }

func formatRegisterValue(key, member string) []byte {
	if strings.HasPrefix(key, bulkFamily) {
		return bytes.Repeat(formatValue(member), 16_000)
	}
	return formatValue(member)
}

func containsStoredValue(text string) bool {
	return strings.Contains(text, valuePrefix) || strings.Contains(text, base64.StdEncoding.EncodeToString([]byte(valuePrefix)))
}

func (c *client) runSetStep(ctx context.Context) {
	c.changeSession()
	family := c.setFamilies[0]
	switch draw := c.random.IntN(100); {
	case draw < c.bulkPercent:
		family = c.setFamilies[2]
	case draw < c.bulkPercent+14:
		family = c.setFamilies[1]
	case draw < c.bulkPercent+28:
		family = selectElement(c.random, c.setFamilies)
	case draw < c.bulkPercent+32:
		family = c.setFamilies[3]
	}
	generation := family.getGeneration()
	if c.drawPercent(3) {
		generation = c.random.Int32N(generation + 1)
	}
	keys := family.getKeys(generation)
	switch draw := c.random.IntN(100); {
	case draw < 35:
		c.readSets(ctx, c.selectEndpoint(), selectSets(c.selectKeys(keys, 4), nil))
	case draw < 40:
		c.readSets(ctx, c.newReadOnlyEndpoint(), selectSets(c.selectKeys(keys, 3), &fieldRange{Limit: int(family.generationSize) / 6}))
	case draw < 42:
		c.scanSet(ctx, selectElement(c.random, keys), int(family.generationSize)/10)
	case draw < 48:
		c.repeatOldCommit(ctx)
	default:
		family.transactionCount.Add(1)
		c.writeSets(ctx, keys)
	}
}

func (c *client) selectKeys(keys []string, maxCount int) []string {
	indexes := c.random.Perm(len(keys))[:1+c.random.IntN(min(maxCount, len(keys)))]
	return convertSlice(indexes, func(index int) string { return keys[index] })
}

// selectSets reads each register directly after its set.
func selectSets(keys []string, pages *fieldRange) []keySelector {
	var selectors []keySelector
	for _, key := range keys {
		selectors = append(selectors, keySelector{Key: key, FieldRange: pages})
		if hasRegister(key) {
			selectors = append(selectors, keySelector{Key: key + registerSuffix})
		}
	}
	return selectors
}

func (c *client) readSets(ctx context.Context, target endpoint, selectors []keySelector) {
	recorded, output := c.sendInSession(ctx, target, methodRead, request{Keys: selectors})
	observeSets(recorded, output.Items)
}

// scanSet reads one set in pages, each from its own snapshot and endpoint.
func (c *client) scanSet(ctx context.Context, key string, limit int) {
	start := c.history.getNextSequence()
	union, pages := item{Key: key, Fields: map[string][]byte{}}, &fieldRange{StartAfter: counterName, Limit: limit}
	for {
		recorded, output := c.sendInSession(ctx, c.selectEndpoint(), methodRead, request{Keys: []keySelector{{Key: key, FieldRange: pages}}})
		if output.result != resultRead {
			return
		}
		page := output.Items[0]
		names := slices.Sorted(maps.Keys(page.Fields))
		if len(names) > limit || page.HasMore && len(names) < limit || len(names) > 0 && names[0] <= pages.StartAfter {
			recorded.Result, recorded.Message = resultInvalid, fmt.Sprintf("page %+v of %q has the names %v", *pages, key, names)
			return
		}
		maps.Copy(union.Fields, page.Fields)
		if !page.HasMore {
			break
		}
		pages = &fieldRange{StartAfter: names[len(names)-1], Limit: limit}
	}
	union.Exists = len(union.Fields) > 0
	recorded := c.history.addCall(&call{Start: start, Method: "Scan", Result: resultRead})
	observeSets(recorded, []item{union})
	recorded.Sets[0].IsScan = true
}

// observeSets records items in the call. An item that no sequence of writes produces makes it invalid.
func observeSets(recorded *call, items []item) {
	for _, read := range items {
		isValid := read.Exists == (len(read.Fields) > 0)
		members := make([]sequence, 0, len(read.Fields))
		for name, value := range read.Fields {
			members = append(members, sequence(parseInteger(strings.TrimPrefix(name, "m"))))
			isValid = isValid && bytes.Equal(value, formatValue(name))
		}
		slices.Sort(members)
		if !isRegister(read.Key) {
			recorded.Sets = append(recorded.Sets, setRead{Key: read.Key, Members: members, Count: parseInteger(read.Counters[counterName]), Version: read.Version})
		} else {
			register := &registerRead{Version: read.Version}
			if len(members) > 0 {
				register.Writer = members[0]
				isValid = isValid && len(members) == 1 && bytes.Equal(read.Value, formatRegisterValue(read.Key, formatMember(members[0])))
			}
			recorded.Sets[len(recorded.Sets)-1].Register = register
		}
		if !isValid {
			recorded.Result, recorded.Message = resultInvalid, fmt.Sprintf("the item of %q has content that was not written", read.Key)
		}
	}
}

// addSetWrites makes s write some of keys.
func (c *client) addSetWrites(s submission, keys []string) submission {
	t := s.transaction
	t.SetKeys, t.DeletesRegister = c.selectKeys(keys, 3), c.drawPercent(40)
	member := formatMember(t.Number)
	value := formatValue(member)
	for _, key := range t.SetKeys {
		s.body.Writes = append(s.body.Writes,
			write{Key: key, SetField: &field{Field: member, Value: value}}, write{Key: key, AddCounter: &counterDelta{Counter: counterName, Delta: 1}})
		if hasRegister(key) && t.DeletesRegister {
			s.body.Writes = append(s.body.Writes, write{Key: key + registerSuffix, Delete: &struct{}{}})
		} else if hasRegister(key) {
			s.body.Writes = append(s.body.Writes, write{Key: key + registerSuffix, Put: &put{formatRegisterValue(key, member), map[string][]byte{member: value}}})
		}
	}
	return s
}

func (c *client) writeSets(ctx context.Context, keys []string) {
	s := c.addSetWrites(c.newSubmission(ctx, selectElement(c.random, keys)), keys)
	switch draw := c.random.IntN(100); {
	case draw < 35:
		writes, readKeys := s.body.Writes, keys
		if len(keys) < wideSetCount {
			readKeys = c.selectKeys(keys, 2)
		}
		selectors := convertSlice(readKeys, func(key string) keySelector { return keySelector{Key: key} })
		c.runReadModifyWrite(ctx, s, selectors, func(recorded *call, items []item) []write {
			observeSets(recorded, items)
			s.transaction.Reads = recorded.Sets
			return writes
		})
		return
	case draw < 40:
		c.commitAfterUnknownOutcome(ctx, s, keys)
		return
	case draw < 50:
		c.submitConcurrently(ctx, s, s)
	case draw < 55:
		c.submitConcurrently(ctx, s, c.addSetWrites(c.newSubmissionWithID(s.transaction.ID), keys))
	case draw < 68:
		// The commit of another client, which is probably still in progress.
		if other := c.sharedCommit.Load(); other != nil {
			s = requirePredecessor(s, other.transaction, c.drawPercent(50))
		}
		c.submitCommit(ctx, s)
	case draw < 72:
		// The dependent commit succeeds only if its condition is evaluated after the other has written.
		c.submitConcurrently(ctx, requirePredecessor(c.addSetWrites(c.newSubmission(ctx, ""), keys), s.transaction, true), s)
	default:
		c.sharedCommit.Store(&s)
		c.submitCommit(ctx, s)
	}
	if len(c.oldCommits) < 100 {
		c.oldCommits = append(c.oldCommits, s)
	} else if c.drawPercent(30) {
		c.oldCommits[c.random.IntN(len(c.oldCommits))] = s
	}
}

// requirePredecessor makes s commit only after predecessor, with a condition on one of its writes or with afterTransactionIds.
func requirePredecessor(s submission, predecessor *transaction, usesCondition bool) submission {
	s.transaction.Predecessor, s.transaction.RequiresPredecessor = predecessor.Number, true
	if usesCondition {
		s.body.Conditions = []condition{requireField(predecessor.SetKeys[0], formatMember(predecessor.Number))}
	} else {
		s.body.AfterTransactionIDs = []string{predecessor.ID}
	}
	return s
}

func requireField(key, name string) condition {
	return condition{Key: key, FieldExists: &field{Field: name, Exists: true}}
}

func (c *client) submitConcurrently(ctx context.Context, submissions ...submission) {
	var calls sync.WaitGroup
	for _, s := range submissions {
		target, timeout := c.selectEndpoint(), c.selectTimeout()
		calls.Go(func() { c.recordCommit(ctx, target, timeout, s) })
	}
	calls.Wait()
}

// commitAfterUnknownOutcome abandons first, and commits again in the same library session, or with its
// token on any endpoint. Both must order the two.
func (c *client) commitAfterUnknownOutcome(ctx context.Context, first submission, keys []string) {
	library := selectElement(c.random, c.libraries)
	first.body.session = library.client.NewSession()
	c.recordCommit(ctx, library, time.Duration(c.random.Int64N(int64(maxAbandonTime))), first)
	second := c.addSetWrites(c.newSubmission(ctx, ""), keys)
	second.transaction.Predecessor = first.transaction.Number
	if c.drawPercent(50) {
		second.body.SessionToken = string(first.body.session.GetToken())
		c.adoptToken(c.recordCommit(ctx, c.selectEndpoint(), c.timeout, second))
		return
	}
	second.body.session = first.body.session
	c.adoptToken(c.recordCommit(ctx, library, c.timeout, second))
}

// repeatOldCommit repeats, settles or queries an old commit of this client or the newest of another.
func (c *client) repeatOldCommit(ctx context.Context) {
	if len(c.oldCommits) == 0 {
		return
	}
	s := selectElement(c.random, c.oldCommits)
	if other := c.sharedCommit.Load(); other != nil && c.drawPercent(40) {
		s = *other
	}
	if method := selectElement(c.random, []string{methodCommit, methodSettle, methodGetOutcome}); method != methodCommit {
		c.sendInSession(ctx, c.selectEndpoint(), method, request{TransactionID: s.transaction.ID})
		return
	}
	c.adoptToken(c.recordCommit(ctx, c.selectEndpoint(), c.timeout, s))
}
