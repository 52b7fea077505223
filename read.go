package jubilee

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const defaultPageSize = 1000

// Read returns the selected items from one snapshot, which holds every commit that was acknowledged
// before the call. To authorize the read, put the check in request.Conditions: a separate, earlier
// Read of the access list has another snapshot.
func (s *Session) Read(ctx context.Context, request ReadRequest) (ReadResult, error) {
	result, err := s.getReader().readStates(ctx, request, false)
	if err != nil {
		return ReadResult{}, s.wrapError("read", err)
	}
	return ReadResult{Items: convertResult(request.Keys, result), RoundCount: result.RoundCount}, nil
}

func (s *Session) readStates(ctx context.Context, request ReadRequest, ignoresPageVersions bool) (result writer.ReadResult, err error) {
	if _, span := s.startSpan(ctx, "Read"); span != nil {
		defer func() { endReadSpan(span, len(request.Keys), result.RoundCount, err) }()
	}
	host := s.client.getHost()
	selections := convertKeyReads(request.Keys, ignoresPageVersions)
	read, err := writer.NewRead(host.GetShardCount(), &s.state, selections, convertConditions(request.Conditions))
	if err == nil && request.ReserveFor != (TransactionID{}) {
		err = read.ReserveKeys(record.ConvertUUID(request.ReserveFor))
		read.ExtendReservation(request.ReserveDuration)
	}
	if err == nil {
		err = followReferences(read, request.Keys)
	}
	if err == nil {
		err = host.RequireReadFeatures(ctx, selections)
	}
	if err == nil {
		err = s.runOperation(ctx, host, read)
	}
	if err != nil {
		return writer.ReadResult{}, err
	}
	return read.Result, read.Err
}

// ScanEntries iterates over the entries of key after pages.StartAfter, in the order of pages. It reads
// pages.Limit entries at a time, and ends after yielding an error.
//
// Each page is a Read of its own, with conditions evaluated in its snapshot. An entry that exists
// throughout the iteration is yielded once. For one snapshot of all pages, use RunReadOnly.
func (s *Session) ScanEntries(ctx context.Context, key string, pages FieldRange, conditions ...Condition) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		page := pages
		for hasMore := true; hasMore; {
			result, err := s.getReader().readStates(ctx, ReadRequest{Keys: []KeyRead{{Key: key, FieldRange: &page}}, Conditions: conditions}, true)
			if err != nil {
				yield(Entry{}, s.wrapError("scan entries", err))
				return
			}
			if page.IsDescending {
				slices.Reverse(result.States[0].Entries)
			}
			for _, entry := range result.States[0].Entries {
				if !yield(Entry{entry.Name, entry.HasField, entry.Field, entry.HasCounter, entry.Counter}, nil) {
					return
				}
				page.StartAfter = entry.Name
			}
			hasMore = result.States[0].HasMore
		}
	}
}

func convertKeyReads(reads []KeyRead, ignoresPageVersions bool) []*message.KeyRead {
	selections, pointers := make([]message.KeyRead, len(reads)), make([]*message.KeyRead, len(reads))
	for index, read := range reads {
		selection := &selections[index]
		pointers[index], selection.Key = selection, read.Key
		if len(read.Fields) > 0 {
			selection.Selection, selection.Names = message.KeyRead_NAMES, slices.Clone(read.Fields)
		}
		if page := read.FieldRange; page != nil {
			selection.Selection, selection.StartAfter = message.KeyRead_RANGE, page.StartAfter
			selection.IgnoresVersion, selection.IsDescending = ignoresPageVersions, page.IsDescending
			selection.Limit = uint32(min(max(cmp.Or(page.Limit, defaultPageSize), 0), record.MaxItemEntries))
		}
	}
	return pointers
}

func (r KeyRead) isDescending() bool { return r.FieldRange != nil && r.FieldRange.IsDescending }

func followReferences(read *writer.Read, reads []KeyRead) error {
	for index := range reads {
		reference := writer.Reference{Prefix: reads[index].ReferencedKeyPrefix, UsesValue: reads[index].ReferencesByValue}
		if reference != (writer.Reference{}) {
			if err := read.FollowReferences(index, reference); err != nil {
				return err
			}
		}
	}
	return nil
}

func convertResult(reads []KeyRead, result writer.ReadResult) []Item {
	items := make([]Item, len(result.States))
	for index, state := range result.States {
		items[index] = convertState(reads[index].Key, state)
		if state.HasMore && reads[index].isDescending() {
			items[index].NextStartAfter = state.Entries[0].Name
		}
		if reads[index].ReferencedKeyPrefix == "" {
			continue
		}
		references := result.References[index]
		referenced := make([]Item, len(references.Keys))
		for offset, key := range references.Keys {
			referenced[offset] = convertState(key, references.States[offset])
		}
		if reads[index].isDescending() {
			slices.Reverse(referenced)
		}
		items[index].ReferencedItems = referenced
	}
	return items
}

func convertState(key string, state *message.KeyState) Item {
	item := Item{Key: key, Exists: state.Exists, Version: Version(state.Version), Value: state.Value}
	if state.IsVersionUnknown {
		item.Version = generateUnknownVersion()
	}
	for _, entry := range state.Entries {
		if entry.HasField {
			if item.Fields == nil {
				item.Fields = make(map[string][]byte, len(state.Entries))
			}
			item.Fields[entry.Name] = entry.Field
		}
		if entry.HasCounter {
			if item.Counters == nil {
				item.Counters = make(map[string]int64)
			}
			item.Counters[entry.Name] = entry.Counter
		}
		if state.HasMore {
			item.NextStartAfter = entry.Name
		}
	}
	return item
}
