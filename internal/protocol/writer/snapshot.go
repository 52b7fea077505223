package writer

import (
	"bytes"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

const (
	// maxScannedLookups is the number of lookups up to which a linear search is cheaper than a table.
	maxScannedLookups = 64
	// minDifferenceValueBytes is the size from which a value is worth a request for a difference.
	minDifferenceValueBytes = 64
)

// snapshot is a set of reads. It is consistent when every lookup has a state that is valid at
// timestamp (R4), and no shard needs a validation (V2).
type snapshot struct {
	lookups []lookup
	// firstLookups has the index of the first lookup of each key among the first indexedCount, for findOrAddLookup.
	firstLookups map[string]int
	indexedCount int
	timestamp    uint64
	// newestWriteTs is the largest minSnapshotTs of the replies. Unlike timestamp, it does not include the session token.
	newestWriteTs uint64
	views         shardViews
	// clockSamples holds a sample of every shard from before the oldest Read of a closure's lookups (V3).
	clockSamples []clockSample
	// isShardSynchronized is nil, or holds for each shard whether it has completed the round that started the run (V3). timestamp
	// covers every commitTs that such a shard had issued before one of clockSamples was issued.
	isShardSynchronized []bool
	// hasVersionConflict means that the run restarts for a write of an unselected name.
	hasVersionConflict bool
}

// lookup is one selection of one key, and its result.
type lookup struct {
	selection *message.KeyRead
	// state is nil until it is read. It holds from at most the snapshot's timestamp to validUntilTs.
	state        *message.KeyState
	validUntilTs uint64
	shard        int
	viewIndex    int
	// tickets holds the bounds of the latest reply that validUntilTs comes from (N5).
	tickets sequencer.Bounds
	// hasView means that viewIndex is set.
	hasView bool
	// needsExistence means that a closure sees whether the item of a NAMES selection exists.
	needsExistence bool
	// isRequested distinguishes the lookups of this run of a closure from those that are prefetched.
	isRequested bool
	// isExposed means that a closure has seen state, which therefore must not change (R5).
	isExposed bool
	// isVersionUnknown means that the version of state may omit a write of another name. A ReadAt does not clear it, since that write may be above the snapshot.
	isVersionUnknown bool
	// isBoundedCounter means that selection is a counter whose bounds failed in an earlier run (C10).
	isBoundedCounter bool
	// isPagedItem means that selection is a whole item, from which the run's pages of it are derived (R5).
	isPagedItem bool
}

func sortNames(selection *message.KeyRead) {
	slices.Sort(selection.Names)
	selection.Names = slices.Compact(selection.Names)
}

func isSameSelection(a, b *message.KeyRead) bool {
	return a.Key == b.Key && a.Selection == b.Selection && a.StartAfter == b.StartAfter && a.Limit == b.Limit &&
		a.IgnoresVersion == b.IgnoresVersion && a.IsDescending == b.IsDescending && slices.Equal(a.Names, b.Names)
}

// addLookup returns the index of a new lookup. It sorts the names of selection.
func (s *snapshot) addLookup(selection *message.KeyRead, shardCount int) int {
	sortNames(selection)
	s.lookups = append(s.lookups, lookup{selection: selection, shard: record.GetKeyShard(selection.Key, shardCount), isRequested: true})
	return len(s.lookups) - 1
}

// findOrAddLookup is addLookup, unless a lookup has an equal selection.
func (s *snapshot) findOrAddLookup(selection *message.KeyRead, shardCount int) int {
	firstIndex := s.skipOtherKeys(selection.Key)
	newIndex := s.addLookup(selection, shardCount)
	for index := firstIndex; index < newIndex; index++ {
		if isSameSelection(s.lookups[index].selection, selection) {
			s.lookups = s.lookups[:newIndex]
			s.lookups[index].isRequested = true
			return index
		}
	}
	return newIndex
}

// skipOtherKeys returns an index below which no lookup has key.
func (s *snapshot) skipOtherKeys(key string) int {
	if len(s.lookups) <= maxScannedLookups {
		return 0
	}
	if s.firstLookups == nil {
		s.firstLookups = make(map[string]int, cap(s.lookups))
	}
	for ; s.indexedCount < len(s.lookups); s.indexedCount++ {
		added := s.lookups[s.indexedCount].selection.Key
		if _, hasLookup := s.firstLookups[added]; !hasLookup {
			s.firstLookups[added] = s.indexedCount
		}
	}
	if index, hasLookup := s.firstLookups[key]; hasLookup {
		return index
	}
	return len(s.lookups)
}

func (s *snapshot) reserveLookups(addedCount int) { s.lookups = slices.Grow(s.lookups, addedCount) }

func (s *snapshot) hasUnreadLookup() bool {
	return slices.ContainsFunc(s.lookups, func(candidate lookup) bool { return candidate.state == nil })
}

func (s *snapshot) hasExposedLookup() bool {
	return slices.ContainsFunc(s.lookups, func(candidate lookup) bool { return candidate.isExposed })
}

// measureRequestedLookups returns their number, and the bytes that they add to a request.
func (s *snapshot) measureRequestedLookups() (lookupCount, byteCount int) {
	for index := range s.lookups {
		if candidate := &s.lookups[index]; candidate.isRequested {
			lookupCount++
			byteCount += getSelectionBytes(candidate.selection)
		}
	}
	return lookupCount, byteCount
}

// assignViews gives each new lookup the view of its shard.
func (s *snapshot) assignViews(shardCount int) {
	s.views = slices.Grow(s.views, min(len(s.lookups), shardCount)-len(s.views))
	// viewNumbers caches, by shard, 1 plus the index of its view.
	var viewNumbers []int
	if len(s.lookups) > maxScannedLookups {
		viewNumbers = make([]int, shardCount)
	}
	for index := range s.lookups {
		added := &s.lookups[index]
		if added.hasView {
			continue
		}
		added.hasView = true
		if viewNumbers == nil {
			added.viewIndex = s.findOrAddView(added.shard)
			continue
		}
		if viewNumbers[added.shard] == 0 {
			viewNumbers[added.shard] = 1 + s.findOrAddView(added.shard)
		}
		added.viewIndex = viewNumbers[added.shard] - 1
	}
}

func (s *snapshot) findOrAddView(shard int) int {
	if index := slices.IndexFunc(s.views, func(view shardView) bool { return view.shard == shard }); index >= 0 {
		return index
	}
	view := shardView{shard: shard, readTs: hlc.Infinity}
	if s.clockSamples != nil {
		view.known = s.clockSamples[shard] // V3
	}
	s.views = append(s.views, view)
	return len(s.views) - 1
}

// getRequestedSelection permits a difference as the reply to a further read (V2).
func (s *lookup) getRequestedSelection() *message.KeyRead {
	if s.selection.IsDescending || len(s.state.GetEntries()) == 0 && len(s.state.GetValue()) < minDifferenceValueBytes {
		return s.selection
	}
	requested := copySelection(s.selection)
	requested.KnownTs = s.validUntilTs
	return requested
}

func copySelection(selection *message.KeyRead) *message.KeyRead {
	return &message.KeyRead{
		Key: selection.Key, Selection: selection.Selection, Names: selection.Names, StartAfter: selection.StartAfter, Limit: selection.Limit,
		IgnoresVersion: selection.IgnoresVersion, IsDescending: selection.IsDescending,
	}
}

// applyDifference returns the whole state that the reply received stands for.
func (s *lookup) applyDifference(received *message.KeyState) *message.KeyState {
	if !received.IsDifference {
		return received
	}
	known, start := s.state.Entries, 0
	entries := make([]*record.Entry, 0, len(known)+len(received.Entries))
	for _, entry := range received.Entries {
		index, isReplaced := findEntry(s.state, entry.Name)
		if entries, start = append(entries, known[start:index]...), index; isReplaced {
			start++
		}
		if entry.HasField || entry.HasCounter {
			entries = append(entries, entry)
		}
	}
	state := &message.KeyState{Exists: received.Exists, Version: received.Version, Value: s.state.Value, Entries: append(entries, known[start:]...)}
	if received.HasMore {
		end, _ := findEntry(state, received.NextName)
		//mutation:R5.pageDifferenceEnd replace end => max(end, len(state.Entries))
		state.Entries, state.HasMore, state.NextName = state.Entries[:end], true, received.NextName
	}
	return state
}

// isUnchanged reports whether a closure that saw the lookup's state could equally have seen state.
func (s *lookup) isUnchanged(state *message.KeyState, isReadOnly bool) bool {
	if kind := s.selection.Selection; kind != message.KeyRead_NAMES && (kind != message.KeyRead_RANGE || isReadOnly || s.selection.IsDescending) {
		//mutation:R5.version true
		return state.Version == s.state.Version
	}
	state = s.applyDifference(state)
	//mutation:R5.existence true 1 of 8
	//mutation:R5.pageHasMore true 2 of 8
	return state.Exists == s.state.Exists && state.HasMore == s.state.HasMore && slices.EqualFunc(state.Entries, s.state.Entries, func(a, b *record.Entry) bool {
		//mutation:R5.entries true 5 of 5
		return a.Name == b.Name && a.HasField == b.HasField && bytes.Equal(a.Field, b.Field) &&
			a.HasCounter == b.HasCounter && a.Counter == b.Counter
	})
}

// appendConditions appends the conditions that hold exactly while the lookup is unchanged (R6).
func (s *lookup) appendConditions(conditions []Condition) []Condition {
	key := s.selection.Key
	//mutation:R6.pageOnly false 2 of 3
	//mutation:R6.descendingPage true 3 of 3
	if s.selection.Selection == message.KeyRead_RANGE && s.state.Exists && !s.selection.IsDescending {
		return s.appendPageConditions(conditions)
	}
	if s.selection.Selection != message.KeyRead_NAMES {
		//mutation:R6.version drop 2 of 2
		return append(conditions, Condition{Key: key, Kind: record.Condition_VERSION_EQUALS, Version: s.state.Version})
	}
	//mutation:R6.absence false
	if s.needsExistence && !s.state.Exists {
		return append(conditions, Condition{Key: key, Kind: record.Condition_KEY_ABSENT})
	}
	//mutation:R6.existence false
	if s.needsExistence && len(s.state.Entries) == 0 { // An entry implies the item.
		conditions = append(conditions, Condition{Key: key, Kind: record.Condition_KEY_EXISTS})
	}
	for _, name := range s.selection.Names {
		field := Condition{Key: key, Kind: record.Condition_FIELD_ABSENT, Name: name}
		counter := Condition{Key: key, Kind: record.Condition_COUNTER_ABSENT, Name: name}
		entry := getEntry(s.state, name)
		if entry.GetHasField() {
			field.Kind, field.Value = record.Condition_FIELD_EQUALS, entry.Field
		}
		if entry.GetHasCounter() {
			counter.Kind, counter.Counter = record.Condition_COUNTER_EQUALS, entry.Counter
		}
		//mutation:R6.field drop 2 of 3
		//mutation:R6.counter drop 3 of 3
		conditions = append(conditions, field, counter)
	}
	return conditions
}

// appendPageConditions covers the names up to the last of the page, and the existence of the next entry. The
// last page covers all later names instead.
func (s *lookup) appendPageConditions(conditions []Condition) []Condition {
	key, entries, page := s.selection.Key, s.state.Entries, &derivedCondition{}
	if s.state.HasMore {
		page.endName = entries[len(entries)-1].Name
		conditions = append(conditions, Condition{Key: key, Kind: record.Condition_ENTRY_EXISTS, Name: s.state.NextName, derived: &derivedCondition{}})
		//mutation:R6.emptyPage false
	} else if len(entries) == 0 {
		conditions = append(conditions, Condition{Key: key, Kind: record.Condition_KEY_EXISTS})
	}
	//mutation:R6.lastPage before if len(entries) > 0 { page.endName = entries[len(entries)-1].Name }
	digest := record.HashEntries(slices.Values(entries))
	return append(conditions, Condition{Key: key, Kind: record.Condition_RANGE_EQUALS, Name: s.selection.StartAfter, Value: digest, derived: page})
}

func findEntry(state *message.KeyState, name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(state.Entries, name, func(entry *record.Entry, name string) int {
		return strings.Compare(entry.Name, name)
	})
}

func getEntry(state *message.KeyState, name string) *record.Entry {
	if index, isFound := findEntry(state, name); isFound {
		return state.Entries[index]
	}
	return nil
}
