package history

import (
	"bytes"
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

// recordCrash returns the file of a process that died with one commit answered and one in flight.
func recordCrash(t *testing.T, isWriteAheadAtCrash bool) File {
	var output bytes.Buffer
	recorder := NewRecorder(&output, RecorderOptions{Process: 1, ClockError: 1, StartTime: testEpoch})
	recorder.Record(new(preload))
	require.NoError(t, recorder.SetWriteAhead(true))
	answered := makeCommit(1, 10, 20, 5, putValue("z", "z1"))
	require.NoError(t, recorder.RecordIntent(new(answered.withOutcome(OutcomeUnknown))))
	recorder.Record(&answered)
	require.NoError(t, recorder.SetWriteAhead(isWriteAheadAtCrash))
	require.NoError(t, recorder.RecordIntent(new(makeCommit(0, 30, 30, 10, putValue("x", "x1"), putValue("y", "y1")).withOutcome(OutcomeUnknown))))
	return File{Name: "crashed", Data: output.Bytes()}
}

func TestWritesOfACrashedProcessAreChecked(t *testing.T) {
	synced := recordCrash(t, true)
	for _, tail := range [][]byte{nil, make([]byte, 100), {9, 0, 0, 0, 1}, {1, 0, 0, 0, 1, 2, 3, 4, frameEvents}} {
		crashed := File{Name: "crashed", Data: slices.Concat(synced.Data, tail)}
		ids, err := ListUnsettledIDs(crashed)
		require.NoError(t, err)
		require.Equal(t, []uuid.UUID{makeID(10)}, ids)
		checkWith := func(events ...Event) *Report {
			report, err := Check(t.Context(), crashed, EncodeEvents(RecorderOptions{ClockError: 1, StartTime: testEpoch}, events))
			require.NoError(t, err)
			require.Equal(t, []int{1, 1}, []int{report.CrashedProcessCount, report.RecoveredCount})
			return report
		}
		whole := makeRead(0, 40, 50, makeValueRead("x", "x1"), makeValueRead("y", "y1"))
		torn := makeRead(0, 40, 50, makeValueRead("x", "x1"), makeValueRead("y", "y0"))
		unsettled := checkWith(whole)
		require.Equal(t, []int{0, 1, 2}, []int{unsettled.ViolationCount, unsettled.UnknownCount, unsettled.SkippedCount})
		settled := checkWith(whole, makeSettle(100, OutcomeOK, 10))
		require.Equal(t, []int{0, 0, 0}, []int{settled.ViolationCount, settled.UnknownCount, settled.SkippedCount})
		require.Equal(t, Atomicity, checkWith(torn, makeSettle(100, OutcomeOK, 10)).Violations[0].Guarantee)
		require.Equal(t, Atomicity, checkWith(whole, makeSettle(100, OutcomeAborted, 0)).Violations[0].Guarantee)
	}
}

func TestCrashOutsideWriteAheadModeGivesNoVerdict(t *testing.T) {
	_, err := Check(t.Context(), recordCrash(t, false))
	require.ErrorIs(t, err, ErrTruncated)
}

func TestFileOfVersionOneIsRead(t *testing.T) {
	file := EncodeEvents(RecorderOptions{}, []Event{preload, makeRead(0, 40, 50, makeValueRead("x", "x0"))})
	file.Data[len(fileMagic)] = 1
	report, err := Check(t.Context(), file)
	require.NoError(t, err)
	require.Equal(t, 1, report.ReadCount)
}
