package simulation

import (
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/record"
)

// A missing intent record changes a result only if a takeover follows and nothing loads the key. So G10
// is checked directly, for the versions of committed attempts.

// trackCommittedVersions runs when the status record of t has been stored.
func (s *simulation) trackCommittedVersions(t *transaction) {
	if t.committed == nil || t.commitSequence != s.sequence {
		return
	}
	for _, key := range t.committed.keys {
		s.unresolvedWrites = append(s.unresolvedWrites, unresolvedWrite{key.Key, t})
	}
}

// unresolvedWrite is a version that has been unresolved in the store since its attempt committed.
type unresolvedWrite struct {
	key string
	*transaction
}

// checkIntents runs after every CAS.
func (s *simulation) checkIntents() {
	s.unresolvedWrites = slices.DeleteFunc(s.unresolvedWrites, func(write unresolvedWrite) bool {
		return !slices.ContainsFunc(s.loadDataRecord(write.key).Versions, func(version *record.Version) bool {
			return version.CommitTs == 0 && version.Attempt.Decode() == write.committedAttempt && version.PrepareTs < write.commitTs
		})
	})
	for _, write := range s.unresolvedWrites {
		if shard := record.GetKeyShard(write.key, s.shardCount); !s.isKeyListed(shard, write.key) && s.loadShardRecord(shard).HasIntents {
			s.reportViolation("missing-intent", "no intent record lists %s, where the committed %s is unresolved", write.key, formatAttempt(write.committedAttempt))
		}
	}
}

func (s *simulation) isKeyListed(shard int, key string) bool {
	stored := &s.store.shards[shard]
	for _, candidate := range stored.sortedKeys[stored.findIndex(record.IntentKeyPrefix):] {
		if !strings.HasPrefix(candidate.key, record.IntentKeyPrefix) {
			break
		}
		if value := candidate.getCurrent().value; value != nil && slices.Contains(decodeValue[record.Intent](s, value).Keys, key) {
			return true
		}
	}
	return false
}
