package lease

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"strconv"

	"jubilee.example/jubilee/kv"
)

// getArchiveKey returns the key of a copy of the leaseRecord.EndedTerms of term, a multiple of endedTermCount.
// The copies describe every term that the lease record no longer lists.
func getArchiveKey(term uint64) string {
	return kv.ControlKeyPrefix + "terms/" + strconv.FormatUint(term, 10)
}

// renewTimeout gives two additional requests of a poll their own timeout. On a slow store, they would never fit into that of ctx.
func renewTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), 2*requestTimeout)
}

// archiveTerms must succeed before the term of current ends.
func archiveTerms(ctx context.Context, store kv.Store, current *leaseRecord) error {
	if current.Term == 0 || current.Term%endedTermCount != 0 {
		return nil
	}
	ctx, cancel := renewTimeout(ctx)
	defer cancel()
	shard, key := int(current.Shard), getArchiveKey(current.Term)
	value, _ := binary.Append(nil, binary.BigEndian, current.EndedTerms) // Every field has a fixed size.
	for {
		stored, err := executeOperation(ctx, store, shard, kv.Operation{Kind: kv.Get, Key: key})
		if err != nil || bytes.Equal(stored.Value, value) {
			return err
		}
		result, err := executeOperation(ctx, store, shard, kv.Operation{Kind: kv.CompareAndSwap, Key: key, ExpectedVersion: stored.Version, Value: value})
		if err != nil || !result.Mismatch {
			return err
		}
	}
}

func isArchived(known position, current *leaseRecord) bool {
	return known.Term > 0 && current.Term > known.Term+endedTermCount
}

// verifyArchivedTerm is verifyEndedTerm for a term that current no longer lists.
func (g *GuardedStore) verifyArchivedTerm(ctx context.Context, shard int, known position, current *leaseRecord) error {
	if !isArchived(known, current) {
		return nil
	}
	archived, err := g.readArchive(ctx, shard, known.Term)
	if err == nil {
		g.verifyEndedTerm(shard, known, &archived)
	}
	return err
}

// readArchive returns a record whose EndedTerms describe term. They are zero if an earlier build has stored no copy.
func (g *GuardedStore) readArchive(ctx context.Context, shard int, term uint64) (leaseRecord, error) {
	archived := leaseRecord{Term: (term/endedTermCount + 1) * endedTermCount}
	result, err := executeOperation(ctx, g.store, shard, kv.Operation{Kind: kv.Get, Key: getArchiveKey(archived.Term)})
	if err != nil || result.Version == 0 {
		return archived, err
	}
	if _, err := binary.Decode(result.Value, binary.BigEndian, &archived.EndedTerms); err != nil {
		return archived, fmt.Errorf("%w: key %q of shard %d: %w", ErrWrongStore, getArchiveKey(archived.Term), shard, err)
	}
	return archived, nil
}

// readEndedTerm returns zero if term has not ended, or the store does not describe it.
func (g *GuardedStore) readEndedTerm(ctx context.Context, shard int, term uint64) (endedTerm, error) {
	current, _, err := readRecord(ctx, g.store, g.cluster, shard)
	if err == nil && isArchived(position{Term: term}, &current) {
		current, err = g.readArchive(ctx, shard, term)
	}
	if err != nil || term == 0 || term >= current.Term {
		return endedTerm{}, err
	}
	return current.EndedTerms[current.Term-1-term], nil
}
