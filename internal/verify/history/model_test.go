package history

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/uuid"
)

// modelItem and modelStore are a plain implementation of the data model. Items are immutable.
type modelItem struct {
	version uint64
	value   Hash
	entries map[string]Entry
}

type modelStore map[string]*modelItem

func (s modelStore) applyWrites(version uint64, writes []Write) modelStore {
	next := modelStore{}
	maps.Copy(next, s)
	for _, write := range writes {
		item := &modelItem{version: version, value: HashValue(nil), entries: map[string]Entry{}}
		if previous := next[write.Key]; previous != nil && write.Kind != Put {
			item.value, item.entries = previous.value, maps.Clone(previous.entries)
		}
		entry := item.entries[write.Name]
		entry.Name = write.Name
		switch write.Kind {
		case Put:
			item.value = write.Value
		case SetField:
			entry.Field = write.Value
		case DeleteField:
			entry.Field = 0
		case AddCounter:
			entry.HasCounter, entry.Counter = true, entry.Counter+write.Delta
		}
		if item.entries[write.Name] = entry; entry == (Entry{Name: write.Name}) {
			delete(item.entries, write.Name)
		}
		if write.Kind == Delete || write.Kind == DeleteField && next[write.Key] == nil {
			delete(next, write.Key)
		} else {
			next[write.Key] = item
		}
	}
	return next
}

func (s modelStore) getItem(key string) modelItem {
	if item := s[key]; item != nil {
		return *item
	}
	return modelItem{}
}

// answerRead fills in the result of request. A page holds as many entries as request.Entries.
func (s modelStore) answerRead(request Read) Read {
	item := s.getItem(request.Key)
	result := Read{Selection: request.Selection, Key: request.Key, Exists: item.version != 0, Version: item.version, StartAfter: request.StartAfter}
	for _, name := range slices.Sorted(maps.Keys(item.entries)) {
		switch entry := item.entries[name]; {
		case request.Selection == SelectAll:
			result.Digest += entry.computeDigest()
		case request.Selection == SelectRange && name > request.StartAfter && len(result.Entries) == len(request.Entries):
			result.HasMore = true
		case request.Selection == SelectRange && name > request.StartAfter:
			result.Entries = append(result.Entries, entry)
		}
	}
	switch request.Selection {
	case SelectAll:
		result.Value = item.value
	case SelectNames:
		for _, requested := range request.Entries {
			entry := item.entries[requested.Name]
			entry.Name = requested.Name
			result.Entries = append(result.Entries, entry)
		}
	}
	return result
}

func (s modelStore) isSatisfied(c Condition) bool {
	item := s.getItem(c.Key)
	field := item.entries[c.Name].Field
	return map[ConditionKind]bool{
		VersionEquals: item.version == c.Version, KeyExists: item.version != 0, KeyAbsent: item.version == 0,
		FieldEquals: field == c.Value, FieldExists: field != 0, FieldAbsent: field == 0,
	}[c.Kind]
}

// modelOptions describe the histories of generateHistory.
type modelOptions struct {
	callCount, keyCount, sessionCount int
	// staleFraction of the calls observe a recent state instead of the current one, which may or
	// may not break a guarantee.
	staleFraction float64
	// hasFaults adds lost replies, lost requests, resubmissions and settlements.
	hasFaults bool
}

type modelGenerator struct {
	modelOptions
	random *rand.Rand
	states []modelStore
	events []Event
}

const (
	modelCallInterval = 10
	modelVersionStep  = 100
)

var modelNames = []string{"a", "b", "c"}

// generateHistory executes one call every modelCallInterval, at a point within its recorded duration.
// Keys, names and values are few, so that states recur.
func generateHistory(random *rand.Rand, options modelOptions) []Event {
	g := &modelGenerator{modelOptions: options, random: random, states: []modelStore{{}}}
	for index := range options.callCount {
		g.addCall(time.Duration(100 + index*modelCallInterval))
	}
	return g.events
}

func (g *modelGenerator) drawKey() string     { return fmt.Sprint("key", g.random.IntN(g.keyCount)) }
func (g *modelGenerator) drawName() string    { return modelNames[g.random.IntN(len(modelNames))] }
func (g *modelGenerator) drawValue() Hash     { return HashValue([]byte{byte(g.random.IntN(3))}) }
func (g *modelGenerator) drawSession() uint64 { return uint64(g.random.IntN(g.sessionCount + 1)) }

func (g *modelGenerator) drawDelay() time.Duration {
	return time.Duration(g.random.IntN([]int{3, 6 * modelCallInterval}[g.random.IntN(2)]))
}

func (g *modelGenerator) drawWrite() Write {
	switch kind := []WriteKind{Put, Delete, SetField, SetField, SetField, DeleteField, AddCounter}[g.random.IntN(7)]; kind {
	case Put:
		return Write{Kind: kind, Key: g.drawKey(), Value: g.drawValue()}
	case Delete:
		return Write{Kind: kind, Key: g.drawKey()}
	case SetField:
		return Write{Kind: kind, Key: g.drawKey(), Name: g.drawName(), Value: g.drawValue()}
	case DeleteField:
		return Write{Kind: kind, Key: g.drawKey(), Name: g.drawName()}
	default:
		return Write{Kind: kind, Key: g.drawKey(), Name: g.drawName(), Delta: int64(g.random.IntN(3) - 1)}
	}
}

func (g *modelGenerator) drawCondition() Condition {
	condition := Condition{Kind: VersionEquals + ConditionKind(g.random.IntN(6)), Key: g.drawKey()}
	if condition.Kind >= FieldEquals {
		condition.Name = g.drawName()
	}
	switch condition.Kind {
	case VersionEquals:
		condition.Version = g.drawRecentState().getItem(condition.Key).version
	case FieldEquals:
		condition.Value = g.drawValue()
	}
	return condition
}

func (g *modelGenerator) drawRecentState() modelStore {
	return g.states[max(len(g.states)-1-g.random.IntN(4), 0)]
}

func (g *modelGenerator) drawRead(state modelStore) Read {
	request := Read{Selection: Selection(g.random.IntN(3)), Key: g.drawKey()}
	if request.Selection != SelectAll {
		for range 1 + g.random.IntN(2) {
			request.Entries = append(request.Entries, Entry{Name: g.drawName()})
		}
	}
	if request.Selection == SelectRange && g.random.IntN(2) == 0 {
		request.StartAfter = g.drawName()
	}
	result := state.answerRead(request)
	if g.random.IntN(3) == 0 {
		result.Version = 0
	}
	return result
}

func (g *modelGenerator) addCall(now time.Duration) {
	event := Event{Kind: KindRead, Outcome: OutcomeOK, Session: g.drawSession(), Invoke: now - g.drawDelay(), Return: now + g.drawDelay()}
	if g.random.IntN(6) == 0 {
		source := Mark{Session: g.drawSession(), Time: now - g.drawDelay()}
		g.events = append(g.events, Event{Kind: KindHandOff, Session: g.drawSession(), Invoke: now, Return: now, Source: source})
	}
	state := g.states[len(g.states)-1]
	if g.random.Float64() < g.staleFraction {
		state = g.drawRecentState()
	}
	isCommit := g.random.IntN(2) == 0
	if event.IsClosure = isCommit && g.random.IntN(3) == 0; event.IsClosure || !isCommit {
		for range 1 + g.random.IntN(2) {
			event.Reads = append(event.Reads, g.drawRead(state))
		}
	}
	for g.random.IntN(4) == 0 {
		condition := g.drawCondition()
		if event.Conditions = append(event.Conditions, condition); !state.isSatisfied(condition) {
			event.Outcome, event.FailedConditionIndex, event.Reads = OutcomeFailedCondition, len(event.Conditions)-1, nil
		}
	}
	if isCommit {
		g.addCommit(event, now)
	} else {
		g.events = append(g.events, event)
	}
}

func makeID(number int) (id uuid.UUID) {
	binary.BigEndian.PutUint64(id[8:], uint64(number))
	return id
}

func (g *modelGenerator) addCommit(event Event, now time.Duration) {
	event.Kind, event.ID = KindCommit, makeID(int(now))
	for range 1 + g.random.IntN(3) {
		event.Writes = append(event.Writes, g.drawWrite())
	}
	if event.Outcome == OutcomeOK && g.random.IntN(8) == 0 {
		event.Outcome = OutcomeAborted
	}
	if event.Outcome == OutcomeOK {
		event.Version = uint64(len(g.states)) * modelVersionStep
		g.states = append(g.states, g.states[len(g.states)-1].applyWrites(event.Version, event.Writes))
	}
	if !g.hasFaults || g.random.IntN(4) > 0 {
		g.events = append(g.events, event)
		return
	}
	// The call times out, possibly before it takes effect.
	lost := event
	lost.Outcome, lost.Version, lost.FailedConditionIndex, lost.Return = OutcomeUnknown, 0, 0, event.Invoke+g.drawDelay()
	g.events = append(g.events, lost)
	event.Session, event.Invoke = g.drawSession(), now+g.drawDelay()
	event.Return = event.Invoke + g.drawDelay()
	switch choice := g.random.IntN(8); {
	case choice == 0: // The outcome stays unknown.
		return
	case choice < 4 || event.Outcome == OutcomeFailedCondition:
		event = Event{Kind: KindSettle, Session: event.Session, Invoke: event.Invoke, Return: event.Return,
			ID: event.ID, Outcome: min(event.Outcome, OutcomeAborted), Version: event.Version}
	case choice == 4 && event.IsClosure: // A second execution of the closure reports the commit of the first.
		event.Writes = []Write{g.drawWrite()}
	}
	g.events = append(g.events, event)
}
