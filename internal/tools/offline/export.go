package offline

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// Report states what the items of VisitItems cover, and which committed writes they may lack.
type Report struct {
	Shards []int `json:"shards"`
	// MissingShards were selected, but no directory holds them.
	MissingShards []int `json:"missing_shards,omitempty"`
	// UnconfirmedShards are the Shards with too few replicas in the directories. They may lack their last writes.
	UnconfirmedShards []int `json:"unconfirmed_shards,omitempty"`
	// UndecidedKeys maps each attempt whose outcome is unknown, as ID/NONCE, to the keys that lack its write.
	UndecidedKeys map[string][]string `json:"undecided_keys,omitempty"`
	// UnorderedKeys maps each attempt that is assumed without its version to the keys whose content depends on that version.
	UnorderedKeys map[string][]string `json:"unordered_keys,omitempty"`
	// CopiedDirectories are copies of files, without which a shard is unconfirmed. It lacks what their originals have saved since.
	CopiedDirectories []string `json:"copied_directories,omitempty"`
}

// IsComplete reports whether the items have every committed write of the selected shards, in order.
func (r *Report) IsComplete() bool {
	return len(r.MissingShards)+len(r.UnconfirmedShards)+len(r.UndecidedKeys)+len(r.UnorderedKeys)+len(r.CopiedDirectories) == 0
}

// FindIDHorizon returns a time above that of every committed ID (S10). It is zero unless all shards are complete,
// since only its status shard bounds an ID.
func (s *Source) FindIDHorizon(ctx context.Context) (time.Time, error) {
	//mutation:offline.idHorizon replace r.isComplete => true
	if slices.ContainsFunc(s.shards, func(r *shardReader) bool { return r == nil || !r.isComplete }) {
		return time.Time{}, nil
	}
	var maxTimeMs int64
	for shard, r := range s.shards {
		maxTimeMs = max(maxTimeMs, r.shardRecord.IdHorizonMs, r.shardRecord.ImportHorizonMs)
		err := r.visitRange(ctx, record.StatusKeyPrefix, record.StatusKeyEnd, func(entry kv.Entry) error {
			maxTimeMs = max(maxTimeMs, record.GetStatusKeyTimeMs(entry.Key))
			return nil
		})
		if err != nil {
			return time.Time{}, fmt.Errorf("read shard %d of %s: %w", shard, r.path, err)
		}
	}
	return time.UnixMilli(maxTimeMs + 1).UTC(), nil
}

// VisitItems passes each item of the selected shards to consume. It applies a tentative write
// only if a status record shows it as committed, or its attempt is assumed.
func (s *Source) VisitItems(ctx context.Context, consume func(*record.Item) error) (Report, error) {
	report := Report{Shards: []int{}, UndecidedKeys: map[string][]string{}, UnorderedKeys: map[string][]string{}}
	for _, shard := range s.selectedShards {
		r := s.shards[shard]
		switch {
		case r == nil:
			report.MissingShards = append(report.MissingShards, shard)
			continue
		case !r.isComplete:
			report.UnconfirmedShards = append(report.UnconfirmedShards, shard)
		}
		report.Shards, r.isUsed = append(report.Shards, shard), true
		err := r.visitRange(ctx, record.DataKeyPrefix, record.DataKeyEnd, func(entry kv.Entry) error {
			key := entry.Key[len(record.DataKeyPrefix):]
			state, err := s.resolveItem(r, key, entry.Value, &report)
			if err != nil {
				return fmt.Errorf("key %q: %w", key, err)
			} else if state == nil {
				return nil
			}
			return consume(&record.Item{Key: key, Value: state.GetValue(), Entries: state.ListEntries()})
		})
		if err != nil {
			return report, fmt.Errorf("export shard %d of %s: %w", shard, r.path, err)
		}
	}
	report.CopiedDirectories = s.listRequiredCopies()
	return report, report.removeAssumedAttempts(s.assumedAttempts)
}

func (s *Source) listRequiredCopies() (paths []string) {
	for _, r := range s.shards {
		if r != nil && r.isUsed {
			paths = append(paths, r.requiredCopies...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(paths)))
}

func formatAttempt(attempt record.Attempt) string {
	return fmt.Sprintf("%s/%x", attempt.ID, attempt.Nonce)
}

// resolveItem returns the state of key after its committed versions, and adds its undecided versions to report.
func (s *Source) resolveItem(r *shardReader, key string, encoded []byte, report *Report) (*item.Item, error) {
	var data record.Data
	if err := record.Decode(encoded, &data); err != nil {
		return nil, err
	}
	var writes []*boundedWrite
	for _, version := range data.Versions {
		write := &boundedWrite{Write: item.NewWrite(version.Operations)}
		commitTs, isDecided, err := s.findOutcome(r, key, version)
		if write.CommitTs, write.maxCommitTs = commitTs, commitTs; err == nil && !isDecided {
			name := formatAttempt(version.Attempt.Decode())
			report.UndecidedKeys[name] = append(report.UndecidedKeys[name], key)
			err = s.assumeVersion(name, version, write)
		}
		if err != nil {
			return nil, err
		}
		if write.CommitTs != 0 {
			writes = append(writes, write)
		}
	}
	report.addUnorderedKey(key, writes)
	state, err := r.readBase(key, &data)
	if err != nil {
		return nil, err
	}
	base := item.NewBase(state, data.BaseTs, 0)
	//mutation:offline.order skip
	slices.SortStableFunc(writes, func(a, b *boundedWrite) int { return cmp.Compare(a.CommitTs, b.CommitTs) })
	for _, write := range writes {
		base.Fold(&write.Write, 0)
	}
	return base.GetItem(), nil
}

// findOutcome returns a commitTs of 0 for a version of key that is aborted or undecided.
func (s *Source) findOutcome(r *shardReader, key string, version *record.Version) (commitTs hlc.Timestamp, isDecided bool, err error) {
	//mutation:offline.delayedCAS false 2 of 2
	if version.CommitTs != 0 || r.shardRecord.ResolvedState.ExcludesVersion(key, version) {
		return version.CommitTs, true, nil
	}
	attempt := version.Attempt.Decode()
	statusShard := s.shards[attempt.ID.GetShard(len(s.shards))]
	if statusShard == nil {
		return 0, false, nil
	}
	statusShard.isUsed = true
	var status record.Status
	exists, err := statusShard.readRecord(record.GetStatusKey(attempt.ID), &status)
	switch {
	case status.State != record.Status_COMMITTED:
		// A status shard that ran longer than r may have collected the record (G7).
		//mutation:offline.collected false
		isCollected := !exists && attempt.ID.GetTimeMs() < statusShard.shardRecord.IdHorizonMs
		//mutation:offline.unconfirmedStatus replace statusShard.isComplete => true
		return 0, statusShard.isComplete && !isCollected, err
	//mutation:offline.attempt false 2 of 2
	case status.AttemptNumber != attempt.Number || status.AttemptNonce != attempt.Nonce:
		return 0, true, err
	//mutation:offline.duplicate false
	case status.CommitTs < version.PrepareTs: // G2
		return 0, true, err
	}
	return status.CommitTs, true, err
}
