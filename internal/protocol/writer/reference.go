package writer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file lets a Read follow the field names of an index item to their keys (R8).

const (
	// maxWideRounds replaces MaxOrdinaryRounds for a wide read. One of its keys nearly always changes in each further round.
	maxWideRounds = 2
	// busyIndexAge is the age of an item's version below which a further write during the next round is likely.
	busyIndexAge   = 100 * time.Millisecond
	maxBusyIndexes = 256
)

// Reference maps a field to the key that consists of Prefix and the field's name, or with UsesValue its value.
type Reference struct {
	Prefix    string
	UsesValue bool
}

// References holds the items that the fields of one requested key refer to, in name order.
type References struct {
	Keys   []string
	States []*message.KeyState
}

// indexRead is a requested key whose fields refer to further keys.
type indexRead struct {
	keyIndex int
	Reference
	// followedState is the state of the index that lookupIndexes belongs to.
	followedState *message.KeyState
	lookupIndexes []int
	// lookupsByName also has the names of earlier states. Their lookups stay in the snapshot, but not in the result.
	lookupsByName map[string]int
}

// FollowReferences also reads, for each field in the state of keys[keyIndex], the whole item that it refers to.
// It must precede the start of r.
func (r *Read) FollowReferences(keyIndex int, reference Reference) error {
	if err := validateName("referenced key prefix", reference.Prefix); err != nil {
		err = fmt.Errorf("keys[%d]: %w", keyIndex, err)
		if r.transaction != nil {
			r.transaction.err = err
		}
		return err
	}
	r.indexReads = append(r.indexReads, indexRead{keyIndex: keyIndex, Reference: reference})
	return nil
}

// addReferencedLookups gives each key that the current state of an index refers to a lookup. It adds none while a
// condition is false, so that a denied read costs one round and reveals nothing of the referenced items.
func (r *Read) addReferencedLookups() error {
	s := r.snapshot
	//mutation:R8.conditions false 2 of 2
	if s.hasUnreadLookup() || r.checkConditions() != nil {
		return nil
	}
	previousCount := len(s.lookups)
	r.setReferencesRequested(false)
	for index := range r.indexReads {
		if err := r.followIndex(&r.indexReads[index]); err != nil {
			return err
		}
	}
	r.setReferencesRequested(true)
	if len(s.lookups) == previousCount {
		return nil
	}
	r.writer.countPath("R8 references followed")
	if r.transaction != nil {
		return cmp.Or(r.transaction.checkReadLimits(), r.checkEarlierReferences())
	}
	_, byteCount := s.measureRequestedLookups()
	return checkRequestLimits(0, byteCount)
}

// checkEarlierReferences restarts a closure once the keys of earlier states of its indexes would take it beyond its limit.
// The next run neither reads nor locks those, and reserves the indexes.
func (r *Read) checkEarlierReferences() error {
	keyCount, _ := r.snapshot.measureRequestedLookups()
	for _, read := range r.indexReads {
		keyCount += len(read.lookupsByName) - len(read.lookupIndexes)
	}
	//mutation:R8.manyEarlierReferences true
	if keyCount <= r.transaction.getMaxReadCount() {
		return nil
	}
	return ErrRestart
}

// setReferencesRequested lets the limits of a closure count only the keys to which the current states of its indexes refer.
// The lookups of earlier states then count as prefetched.
func (r *Read) setReferencesRequested(isRequested bool) {
	//mutation:R8.earlierReferences true
	if r.transaction == nil {
		return
	}
	for _, read := range r.indexReads {
		for _, index := range read.lookupIndexes {
			referenced := &r.snapshot.lookups[index]
			referenced.isRequested = isRequested || referenced.isExposed
		}
	}
	for _, index := range r.keyLookups {
		r.snapshot.lookups[index].isRequested = true
	}
}

func (r *Read) followIndex(read *indexRead) (err error) {
	source := &r.snapshot.lookups[r.keyLookups[read.keyIndex]]
	state := source.state
	//mutation:R8.changedIndex replace state == read.followedState => read.followedState != nil
	if state == read.followedState {
		return nil
	}
	read.followedState, read.lookupIndexes = state, read.lookupIndexes[:0]
	if r.transaction != nil {
		//mutation:R8.bufferedWrites skip
		state, err = r.transaction.applyWrites(source.selection, state)
		if err != nil {
			return err
		}
	}
	if read.lookupsByName == nil {
		read.lookupsByName = make(map[string]int, len(state.Entries))
		r.snapshot.reserveLookups(len(state.Entries))
	}
	for _, entry := range state.Entries {
		if !entry.HasField {
			continue
		}
		lookupIndex, hasLookup := read.lookupsByName[entry.Name]
		//mutation:R8.changedValue false 2 of 3
		if !hasLookup || read.UsesValue && r.snapshot.lookups[lookupIndex].selection.Key[len(read.Prefix):] != string(entry.Field) {
			key := read.buildKey(entry)
			if ValidateKey(key) != nil { // The conditions may not permit this state of the index, so the error quotes nothing of it.
				//mutation:R8.invalidName before return newInvalidError("field %q", entry.Name)
				return newInvalidError("keys[%d]: a field refers to a key that is not UTF-8 of at most %d bytes", read.keyIndex, record.MaxNameBytes)
			}
			lookupIndex = r.addReferencedLookup(key)
			read.lookupsByName[entry.Name] = lookupIndex
		}
		read.lookupIndexes = append(read.lookupIndexes, lookupIndex)
	}
	return nil
}

// maskReferencedKey replaces a key in failure that the caller has not named by its prefix and "*", if r has conditions.
// Until the snapshot is consistent, the key may come from a state of its index that they do not permit.
func (r *Read) maskReferencedKey(failure *message.Failure) *message.Failure {
	if len(r.conditions) == 0 || len(r.indexReads) == 0 || failure.Key == "" {
		return failure
	}
	isNamed := func(lookupIndex int) bool { return r.snapshot.lookups[lookupIndex].selection.Key == failure.Key }
	if slices.ContainsFunc(r.keyLookups, isNamed) || slices.ContainsFunc(r.conditionLookups, isNamed) {
		return failure
	}
	prefix := ""
	for _, read := range r.indexReads {
		if strings.HasPrefix(failure.Key, read.Prefix) {
			prefix = read.Prefix
		}
	}
	masked := proto.CloneOf(failure)
	masked.Key = prefix + "*"
	return masked
}

func (reference Reference) buildKey(entry *record.Entry) string {
	if reference.UsesValue {
		return reference.Prefix + string(entry.Field)
	}
	return reference.Prefix + entry.Name
}

func (r *Read) addReferencedLookup(key string) int {
	if r.transaction != nil {
		return r.snapshot.findOrAddLookup(&message.KeyRead{Key: key}, r.writer.config.ShardCount)
	}
	return r.snapshot.addLookup(&message.KeyRead{Key: key}, r.writer.config.ShardCount)
}

// appendReferableLookups adds the indexes of the lookups that an index may refer to. It does not modify lookupIndexes.
func (r *Read) appendReferableLookups(lookupIndexes []int) []int {
	lookupIndexes = slices.Clip(lookupIndexes)
	for _, read := range r.indexReads {
		for index := range r.snapshot.lookups {
			if strings.HasPrefix(r.snapshot.lookups[index].selection.Key, read.Prefix) {
				lookupIndexes = append(lookupIndexes, index)
			}
		}
	}
	return lookupIndexes
}

// isWide reports whether a round of lookupCount lookups is too expensive to repeat in the hope that no key changes.
func (r *Read) isWide(lookupCount int) bool {
	return lookupCount > r.writer.config.MaxNarrowKeys && !r.isForUpdate()
}

// followsBusyIndex reports whether roundLookups are many referenced keys, of an index that is probably being written.
func (r *Read) followsBusyIndex() bool {
	return r.isWide(len(r.roundLookups)) && slices.ContainsFunc(r.indexReads, func(read indexRead) bool {
		source := &r.snapshot.lookups[r.keyLookups[read.keyIndex]]
		if r.reservations != nil && (source.state == nil || r.transaction != nil) { // A synchronized round would take no locks.
			return false
		}
		//mutation:R8.busyItems false 2 of 2
		return source.isRecentlyWritten() || r.writer.busyIndexes.Contains(source.selection.Key)
	})
}

func (s *lookup) isRecentlyWritten() bool {
	return s.state.GetExists() && s.state.Version+hlc.ConvertDuration(busyIndexAge) > s.validUntilTs
}

// recordActivity lets the next read of the index know whether its items are being written.
func (r *Read) recordActivity(read indexRead) {
	key := r.snapshot.lookups[r.keyLookups[read.keyIndex]].selection.Key
	switch {
	case !r.isWide(len(read.lookupIndexes)):
	case slices.ContainsFunc(read.lookupIndexes, func(index int) bool { return r.snapshot.lookups[index].isRecentlyWritten() }):
		r.writer.busyIndexes.Add(key, struct{}{})
	default:
		r.writer.busyIndexes.Remove(key)
	}
}

// collectReferences sets Result.References from the consistent snapshot.
func (r *Read) collectReferences() error {
	if len(r.indexReads) == 0 {
		return nil
	}
	results := make([]References, len(r.keyLookups))
	for _, read := range r.indexReads {
		r.recordActivity(read)
		states, err := r.exposeLookups(read.lookupIndexes)
		if err != nil {
			return err
		}
		keys := make([]string, len(states))
		for index, lookupIndex := range read.lookupIndexes {
			keys[index] = r.snapshot.lookups[lookupIndex].selection.Key
		}
		results[read.keyIndex] = References{Keys: keys, States: states}
	}
	r.Result.References = results
	return nil
}
