package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatExport returns the accounts, and a set with only the given writer for each key.
func formatExport(writer *transaction, keys ...string) []byte {
	var lines []string
	for index := range accountCount {
		lines = append(lines, formatJSON(exportedItem{Key: formatAccountKey(index), Fields: map[string]string{balanceName: fmt.Sprint(initialBalance)}}))
	}
	for _, key := range keys {
		member := formatMember(writer.Number)
		lines = append(lines, formatJSON(exportedItem{
			Key: key, Fields: map[string]string{member: string(formatValue(member))}, Counters: map[string]string{counterName: "1"},
		}))
	}
	return []byte(strings.Join(lines, "\n"))
}

func TestExportIsCheckedAsOneRead(t *testing.T) {
	const first, second = "hot/0/1", "hot/0/2"
	for name, test := range map[string]struct {
		keys          []string
		isAfterCommit bool
		expectedKind  string
	}{
		"whole transaction":   {keys: []string{first, second}, isAfterCommit: true},
		"before a commit":     {},
		"half a transaction":  {keys: []string{first}, expectedKind: "cycle"},
		"acknowledged commit": {isAfterCommit: true, expectedKind: "stale-read"},
		"repeated key":        {keys: []string{first, second, first}, expectedKind: "invalid-reply"},
	} {
		t.Run(name, func(t *testing.T) {
			b := &historyBuilder{}
			writer := b.addWriter(first, second)
			acknowledgement, export := b.addReply(writer, resultCommitted), b.addRead()
			if test.isAfterCommit {
				export.Start = acknowledgement.End + 1
			}
			(&traffic{setFamilies: newSetFamilies()}).observeExport(export, formatExport(writer, test.keys...))
			b.addRead(newSetRead(first, writer), newSetRead(second, writer))
			require.Equal(t, test.expectedKind, strings.Join(b.getViolationKinds(), ","))
		})
	}
}

func TestRunWithoutASuccessfulSnapshotOrRotationIsIncomplete(t *testing.T) {
	run := &auditRun{flags: options{Snapshots: true, Rotate: true}, injector: &injector{cluster: &cluster{}}}
	run.backups = []backup{{}}
	require.ErrorContains(t, run.checkCoverage(), "--snapshots")
	run.hasExport = true
	require.ErrorContains(t, run.checkCoverage(), "--rotate")
	run.injector.cluster.rotationStepCount++
	require.NoError(t, run.checkCoverage())
}

func TestPartialRestoreIsDetected(t *testing.T) {
	restored := map[string]item{"a": {Exists: true}, "b": {Exists: true}}
	require.NoError(t, checkProbes([]probe{{"b", false}, {"a", true}, {"c", false}, {"b", true}}, restored))
	require.ErrorContains(t, checkProbes([]probe{{"a", true}, {"b", false}}, restored), `missed "b"`)
}
