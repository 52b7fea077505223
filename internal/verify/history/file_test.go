package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateSmallHistory(seed uint64) []Event {
	return generateHistory(rand.New(rand.NewPCG(seed, 4)), modelOptions{callCount: 12, keyCount: 2, sessionCount: 2, hasFaults: true})
}

func TestEventsSurviveEncoding(t *testing.T) {
	for seed := range uint64(200) {
		for _, expected := range generateSmallHistory(seed) {
			var actual Event
			input := decoder{data: appendEvent(nil, &expected)}
			input.readEvent(&actual)
			require.NoError(t, input.err)
			require.Equal(t, expected, actual)
			require.Len(t, input.data, input.offset)
		}
	}
}

func TestEveryTruncationAndBitFlipIsAnError(t *testing.T) {
	data := EncodeEvents(RecorderOptions{}, generateSmallHistory(1)).Data
	for offset := range data {
		_, err := Check(t.Context(), File{Name: "cut", Data: data[:offset]})
		require.ErrorIs(t, err, ErrTruncated, "length %d", offset)
		for bit := range 8 {
			damaged := slices.Clone(data)
			damaged[offset] ^= 1 << bit
			_, err = Check(t.Context(), File{Name: "damaged", Data: damaged})
			require.Error(t, err, "offset %d, bit %d", offset, bit)
		}
	}
}

func TestMalformedHistoriesAreErrors(t *testing.T) {
	file := EncodeEvents(RecorderOptions{ClockError: 1}, generateSmallHistory(1))
	frames, err := splitFrames(file.Data)
	require.NoError(t, err)
	encodeEvent := func(event Event) []File { return []File{EncodeEvents(RecorderOptions{}, []Event{event})} }
	for expected, files := range map[string][]File{
		"frames hold 0 events": {{Data: slices.Concat(file.Data[:frames[1].offset], frames[2].data)}},
		"format version 9 is outside the supported versions 1 to 2": {{Data: []byte(fileMagic + "\x09")}},
		"no file was given":         nil,
		"not a history file":        {{Data: []byte("{}")}},
		"process 0 is also that of": {file, file},
		"event kind 0 is outside":   encodeEvent(Event{}),
		"duration of -1 ns":         encodeEvent(makeRead(0, 2, 1)),
		"has no value hash":         encodeEvent(makeCommit(0, 1, 2, 1, Write{Kind: Put})),
		"FailedConditionIndex 3":    encodeEvent(Event{Kind: KindRead, Outcome: OutcomeFailedCondition, FailedConditionIndex: 3}),
	} {
		_, err := Check(t.Context(), files...)
		require.ErrorContains(t, err, expected)
	}
}

func TestConcurrentRecordingLosesNothing(t *testing.T) {
	const writerCount, commitCount = 16, 2000
	path := filepath.Join(t.TempDir(), "run.history")
	recorder, err := CreateRecorder(path, RecorderOptions{})
	require.NoError(t, err)
	var writers sync.WaitGroup
	for writer := range uint64(writerCount) {
		writers.Go(func() {
			for number := range uint64(commitCount) {
				recorder.RecordHandOff(recorder.MarkSession(writer+1), writer+1)
				event := makeCommit(writer+1, recorder.GetTime(), recorder.GetTime(), 1+number*writerCount+writer, putValue(fmt.Sprint(writer), "v"))
				recorder.Record(&event)
			}
		})
	}
	writers.Wait()
	_, err = CheckFiles(t.Context(), path)
	require.ErrorIs(t, err, ErrTruncated, "the recorder is still open")
	require.NoError(t, recorder.Close())

	report, err := CheckFiles(t.Context(), path)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, writerCount*commitCount, report.CommitCount)
	require.Equal(t, writerCount, report.WrittenKeyCount)

	_, err = CreateRecorder(path, RecorderOptions{})
	require.ErrorIs(t, err, os.ErrExist)
}

func TestCloseReportsWriteError(t *testing.T) {
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	require.ErrorIs(t, NewRecorder(writer, RecorderOptions{}).Close(), io.ErrClosedPipe)
}

func TestCanceledCheckHasNoVerdict(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Check(ctx, EncodeEvents(RecorderOptions{}, generateSmallHistory(1)))
	require.ErrorIs(t, err, context.Canceled)
}

func checkArbitraryFile(t *testing.T, data []byte) {
	if report, err := Check(t.Context(), File{Data: data}); err == nil {
		require.Len(t, report.Violations, min(report.ViolationCount, MaxExplainedViolations))
		require.NotContains(t, report.String(), "(PANIC=String method")
	}
}

func FuzzFile(f *testing.F) {
	f.Add(EncodeEvents(RecorderOptions{}, generateSmallHistory(1)).Data)
	f.Fuzz(checkArbitraryFile)
}

// FuzzEvents supplies valid checksums, so that its input reaches the decoder and the checker.
func FuzzEvents(f *testing.F) {
	addSeed := func(events []Event) {
		var data []byte
		for index := range events {
			data = appendEvent(data, &events[index])
		}
		f.Add(data, uint8(len(events)))
	}
	for seed := range uint64(10) {
		addSeed(generateSmallHistory(seed))
	}
	for _, test := range violatingHistories {
		addSeed(append(slices.Clone(test.events), preload))
	}
	f.Fuzz(func(t *testing.T, events []byte, count uint8) {
		checkArbitraryFile(t, slices.Concat(
			append([]byte(fileMagic), FormatVersion),
			sealFrame(appendHeader(startFrame(nil, frameHeader), RecorderOptions{})),
			sealFrame(binary.LittleEndian.AppendUint32(append(startFrame(nil, frameEvents), events...), uint32(count))),
			sealFrame(binary.AppendUvarint(startFrame(nil, frameTrailer), uint64(count)))))
	})
}
