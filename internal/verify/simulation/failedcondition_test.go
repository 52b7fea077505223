package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestOracleRequiresATokenThatCoversTheFailureOfACondition(t *testing.T) {
	const firstCreationTs, deletionTs, creationTs, firstUpdateTs, secondUpdateTs = 10, 20, 30, 40, 50
	newVersionCondition := func(version uint64) *record.Condition {
		return &record.Condition{Kind: record.Condition_VERSION_EQUALS, Version: version}
	}
	requireVersion := func(version uint64) predicate { return newCommitPredicate("key", newVersionCondition(version)) }
	absence := newCommitPredicate("key", &record.Condition{Kind: record.Condition_KEY_ABSENT})
	for _, test := range []struct {
		name               string
		condition          predicate
		token              uint64
		expectedKind       string
		expectedObservedTs uint64
	}{
		{"outdated version, both updates covered", requireVersion(creationTs), secondUpdateTs, "", secondUpdateTs},
		{"outdated version, first update covered", requireVersion(creationTs), firstUpdateTs, "", firstUpdateTs},
		{"outdated version, no update covered", requireVersion(creationTs), firstUpdateTs - 1, "session", secondUpdateTs},
		{"outdated version, only an earlier version covered", requireVersion(firstUpdateTs), creationTs, "session", secondUpdateTs},
		{"current version", requireVersion(secondUpdateTs), firstUpdateTs, "false-conflict", secondUpdateTs},
		{"absence, creation covered", absence, creationTs, "", creationTs},
		{"absence, only the deletion covered", absence, deletionTs, "session", secondUpdateTs},
		{"absence, only an earlier creation covered", absence, firstCreationTs, "session", secondUpdateTs},
		{"existence", newCommitPredicate("key", &record.Condition{Kind: record.Condition_KEY_EXISTS}), deletionTs, "false-conflict", secondUpdateTs},
		{"field", newCommitPredicate("key", &record.Condition{Kind: record.Condition_FIELD_EXISTS, Name: "a"}), firstUpdateTs, "session", secondUpdateTs},
		{"outdated version in a read", newReadPredicate("key", newVersionCondition(creationTs)), firstUpdateTs, "session", secondUpdateTs},
	} {
		t.Run(test.name, func(t *testing.T) {
			o := newOracle(newScheduler(0, map[string]uint64{}))
			for _, commitTs := range []uint64{firstCreationTs, deletionTs, creationTs, firstUpdateTs, secondUpdateTs} {
				operations := []*record.Operation{{Kind: record.Operation_ADD_COUNTER, Name: "a", Delta: 1}}
				if commitTs == deletionTs {
					operations = []*record.Operation{{Kind: record.Operation_DELETE}}
				}
				acknowledged := &transaction{commitTs: commitTs, commitSequence: 1, acknowledgeSequence: 2}
				o.writes["key"] = append(o.writes["key"], keyWrite{acknowledged, operations, getWrittenNames(operations)})
			}
			observedTs := o.recordFailedCondition(callContext{startSequence: 3}, test.condition, test.token)
			kind := ""
			if o.violation != nil {
				kind = o.violation.Kind
			}
			require.Equal(t, test.expectedKind, kind)
			require.Equal(t, test.expectedObservedTs, observedTs)
		})
	}
}
