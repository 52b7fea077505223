package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/objectstore"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// sampleLines has every member, in the form and order that an export gives.
const sampleLines = `{"key":"acl/1","fields":{"ann":"admin","bob":""},"fields_base64":{"key":"/wA="},"counters":{"ann":"-9223372036854775808","zero":"0"}}
{"key":"binary","value_base64":"/wAB"}
{"key":"empty","value":""}
{"key":"é <b>\"\n","value":"line 1\nline 2 ☃","counters":{"views":"9223372036854775807"}}
`

func TestExportReturnsWhatWasImported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	require.Empty(t, c.exportLines())
	lines := sampleLines + generateLines(200)
	require.EqualValues(t, 204, c.importLines(lines).ItemCount)
	require.Equal(t, sortLines(lines), c.exportLines())
	require.EqualValues(t, 204, c.importLines(lines).UnchangedCount)
}

func TestImportAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	typed := "\r\n { \"value\": \"b\", \"key\": \"a\", \"counters\": {\"n\": 5} } \r\n\r\n{\"key\":\"c\",\"fields\":{}}"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(typed)
	require.NoError(t, err)
	for _, content := range []string{typed, "\ufeff" + typed, utf16} {
		c := startCluster(t, 2)
		c.importLines(content)
		require.Equal(t, `{"key":"a","value":"b","counters":{"n":"5"}}`+"\n"+`{"key":"c","value":""}`+"\n", c.exportLines())
	}
}

func TestImportNamesTheInvalidLineAndWritesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	progressLine := `{"key":"\u0000jubilee/progress/import/` + strings.Repeat("a", 64) + `","fields":{"started":"2027-01-01T00:00:00Z"}}`
	for line, expected := range map[string]string{
		`[{"key":"a","value":"secret"}]`:                               "one JSON object per line",
		`{"key":"a","value":"secret"`:                                  "does not end on this line",
		"{\"key\":\"a\",\"value\":\"secret\"}\r{}":                     "not with CR alone",
		`{"key":"a","value":"secret"},`:                                "invalid JSON at byte 29",
		"{\"key\":\"a\",\"value\":\"secret\xe9\"}":                     "invalid UTF-8",
		`{"key":"a","key":"b","value":"secret"}`:                       "duplicate",
		`{"key":"a","Value":"secret"}`:                                 `member "Value" is not one of`,
		`{"key":"a","value":{"secret":1}}`:                             `member "/value": expected a JSON string`,
		`{"key":"a","value":null}`:                                     "has no value",
		`{"key":"a","fields":{"f":null}}`:                              `member "/fields/f": expected a JSON string`,
		`{"key":"a","fields":["secret"]}`:                              `member "/fields" has the wrong JSON type`,
		`{"key":"a","value_base64":"secret!"}`:                         `member "/value_base64"`,
		`{"key":"a","value":"secret","value_base64":""}`:               "exclude each other",
		`{"key":"a","fields":{"f":"secret"},"fields_base64":{"f":""}}`: "is also in fields",
		`{"key":"a","counters":{"n":1.5}}`:                             "64-bit integer",
		`{"key":"a","counters":{"n":"secret"}}`:                        "64-bit integer",
		`{"value":"secret"}`:                                           "key",
		`{"key":"a","value":null,"counters":{"n":1}}`:                  `member "value" is null`,
		`{"key":"a","value":"secret","fields":null}`:                   `member "fields" is null`,
		progressLine: "reserved",
		`{"key":"a","value":"` + strings.Repeat("secret", 1<<18) + `"}`:   "1048576",
		`{"key":"a","fields":{"` + strings.Repeat("f", 1025) + `":"no"}}`: "1024",
	} {
		_, err := c.Import(t.Context(), c.client, writeTemporaryFile(t, generateLines(50)+"\n"+line), SourceOther, ConflictFail, newOptions().Options)
		require.ErrorIs(t, err, ErrInvalidInput, "%.80s", line)
		require.ErrorContains(t, err, "line 52: ")
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
	_, err := c.Import(t.Context(), c.client, writeTemporaryFile(t, "\n"), SourceOther, ConflictFail, newOptions().Options)
	require.ErrorContains(t, err, "no items")
	require.Empty(t, c.listStoreKeys(record.DataKeyPrefix))
}

func TestParallelParserKeepsTheOrderOfLines(t *testing.T) {
	t.Parallel()
	const lineCount = 20_000
	lines, expected := strings.Repeat(`{"key":"a","value":"`+strings.Repeat("v", 200)+`"}`+"\n", lineCount), int64(0)
	_, err := parseItems(t.Context(), strings.NewReader(lines+"{\n"+lines+"{\n"), partitioning{1, 1}, func(group *lineGroup) error {
		for _, item := range group.shares[0] {
			if expected++; item.position != expected {
				return fmt.Errorf("position is %d, expected %d", item.position, expected)
			}
		}
		return nil
	})
	require.ErrorContains(t, err, "line 20001: ")
	require.Greater(t, expected, int64(lineCount/2))
}

func TestParserHandlesLinesAtGroupBoundaries(t *testing.T) {
	t.Parallel()
	const frame = `{"key":"a","value":"b"}`
	for _, lineBytes := range []int{groupBytes - 2, groupBytes - 1, groupBytes, 3 * groupBytes, maxLineBytes} {
		var positions []int64
		content := "\n" + frame + strings.Repeat(" ", lineBytes-len(frame)) + "\n\n" + frame
		_, err := parseItems(t.Context(), strings.NewReader(content), partitioning{1, 1}, func(group *lineGroup) error {
			for _, item := range group.shares[0] {
				positions = append(positions, item.position)
			}
			return nil
		})
		if lineBytes == maxLineBytes {
			require.ErrorContains(t, err, "line 2 exceeds the limit")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, []int64{2, 4}, positions, "lineBytes %d", lineBytes)
	}
}

func TestImportOverwritesOnlyOnRequest(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for policy, expectedValue := range map[ConflictPolicy]string{ConflictSkip: "live", ConflictOverwrite: "value17"} {
		c, path := startCluster(t, 2), writeTemporaryFile(t, generateLines(100))
		c.commitWrites(jubilee.PutValue("key0017", []byte("live")))
		_, err := c.Import(t.Context(), c.client, path, SourceOther, ConflictFail, newOptions().Options)
		require.ErrorIs(t, err, ErrConflict)
		require.ErrorContains(t, err, `line 18: key "key0017"`)

		result, err := c.Import(t.Context(), c.client, path, SourceOther, policy, newResumeOptions().Options)
		require.NoError(t, err)
		require.Equal(t, policy == ConflictSkip, result.SkippedCount == 1)
		require.Equal(t, strings.Replace(generateLines(100), `"value17"`, `"`+expectedValue+`"`, 1), c.exportLines())
	}
}

func TestImportAppliesTheLinesOfOneKeyInOrder(t *testing.T) {
	t.Parallel()
	c, last := startCluster(t, 2), `{"key":"a","counters":{"n":"2"}}`+"\n"
	path := writeTemporaryFile(t, `{"key":"a","counters":{"n":1}}`+"\n"+last)
	_, err := c.Import(t.Context(), c.client, path, SourceOther, ConflictFail, newOptions().Options)
	require.ErrorContains(t, err, `line 2: key "a"`)
	_, err = c.Import(t.Context(), c.client, path, SourceOther, ConflictOverwrite, newResumeOptions().Options)
	require.NoError(t, err)
	require.Equal(t, last, c.exportLines())
}

func TestResumedImportAppliesNoLineTwice(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, lines := startCluster(t, 70), generateLines(900)
	path := writeTemporaryFile(t, lines)
	_, err := c.Import(t.Context(), c.client, path, SourceOther, ConflictOverwrite, newResumeOptions().Options)
	require.ErrorContains(t, err, "no unfinished import")
	interruptWhen(t, func() bool { return len(c.listExistingKeys()) >= 10 }, func(ctx context.Context) error {
		_, err := c.Import(ctx, c.client, path, SourceOther, ConflictOverwrite, newSlowOptions().Options)
		return err
	})

	// A second application of their lines would bring these keys back.
	deletedKeys, expected := c.listExistingKeys(), ""
	for _, key := range deletedKeys {
		c.commitWrites(jubilee.DeleteKey(key))
	}
	for line := range strings.Lines(lines) {
		if !strings.Contains(strings.Join(deletedKeys, " "), strings.Split(line, `"`)[3]) {
			expected += line
		}
	}
	require.NotContains(t, c.exportLines(), "progress")
	_, err = c.Import(t.Context(), c.client, path, SourceOther, ConflictOverwrite, newOptions().Options)
	require.ErrorContains(t, err, "--resume")

	// Two processes resume at once, with different batches.
	errs := make(chan error)
	for _, batchSize := range []int{3, 5} {
		options := newResumeOptions().Options
		options.BatchSize = batchSize
		go func() {
			_, err := c.Import(t.Context(), c.client, path, SourceOther, ConflictOverwrite, options)
			errs <- err
		}()
	}
	first, second := <-errs, <-errs
	require.True(t, first == nil || second == nil, "%v, %v", first, second)
	require.Equal(t, expected, c.exportLines())
}

func TestResumedExportHasOneSnapshot(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, lines, path := startCluster(t, 3), generateLines(600), filepath.Join(t.TempDir(), "export.jsonl")
	c.importLines(lines)
	interruptWhen(t, func() bool {
		var position checkpoint
		info, err := os.Stat(path + objectstore.PartialSuffix)
		return readJSONFile(path+checkpointSuffix, &position) == nil && position.Offset > 0 && err == nil && info.Size() > position.Offset
	}, func(ctx context.Context) error {
		_, err := c.ExportToFile(ctx, path, newSlowOptions())
		return err
	})
	require.NoFileExists(t, path)
	_, err := c.ExportToFile(t.Context(), path, newOptions())
	require.ErrorContains(t, err, "--resume")

	c.commitWrites(jubilee.DeleteKey("key0599"), jubilee.PutValue("key0598", nil), jubilee.PutValue("new", nil))
	_, err = c.ExportToFile(t.Context(), path, newResumeOptions())
	require.NoError(t, err)
	_, err = c.ExportToFile(t.Context(), path, newOptions())
	require.ErrorContains(t, err, "already exists")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, lines, sortLines(string(content)))
	require.NoFileExists(t, path+checkpointSuffix)
	require.NoFileExists(t, path+objectstore.PartialSuffix)
}

func TestLinesRoundTripAnyBytes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	drawBytes := func() (value []byte) {
		for range random.IntN(4) {
			value = append(value, []string{"a", "\x00", "\xff", "\n", `"`, `\`, "\u2028", "\xed\xa0\x80", "é"}[random.IntN(9)]...)
		}
		return value
	}
	for range 2000 {
		item := &record.Item{Key: "key", Value: drawBytes()}
		for index := range random.IntN(3) {
			hasField := random.IntN(2) == 0
			item.Entries = append(item.Entries, &record.Entry{
				Name: fmt.Sprint(index), HasField: hasField, Field: drawBytes(), HasCounter: !hasField || random.IntN(2) == 0, Counter: int64(random.Uint64()),
			})
		}
		line, err := formatLines([]*record.Item{item})
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(line), "\n"))
		actual, err := new(jsonItem).parseLine(line)
		require.NoError(t, err, "%s", line)
		require.Equal(t, fmt.Sprint(newPut(item)), fmt.Sprint(actual))
	}
}

func FuzzParseLines(f *testing.F) {
	f.Add(sampleLines)
	f.Fuzz(func(t *testing.T, content string) {
		_, _ = parseItems(t.Context(), strings.NewReader(content), partitioning{1, 1}, func(group *lineGroup) error {
			for _, item := range group.shares[0] {
				assert.Equal(t, record.Operation_PUT, item.Kind)
			}
			return nil
		})
	})
}

func TestImportSkipsExistingItemsThatExceedOneReply(t *testing.T) {
	t.Parallel()
	c, value, options := startCluster(t, 1), make([]byte, record.MaxValueBytes), newOptions().Options
	const itemCount = record.MaxReplyBytes/record.MaxValueBytes + 1
	var lines []string
	for index := 0; len(lines) < itemCount; index++ {
		if key := fmt.Sprint("key", index); record.GetKeyShard(key, importPartitionCount) == 0 {
			c.commitWrites(jubilee.PutValue(key, value))
			lines = append(lines, fmt.Sprintf(`{"key":%q,"value":"small"}`, key))
		}
	}
	options.BatchSize = itemCount
	result, err := c.Import(t.Context(), c.client, writeTemporaryFile(t, strings.Join(lines, "\n")), SourceOther, ConflictSkip, options)
	require.NoError(t, err)
	require.EqualValues(t, itemCount, result.SkippedCount)
}

func TestParserRefusesInvalidUTF16(t *testing.T) {
	t.Parallel()
	for _, endianness := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		text := generateLines(300) + `{"key":"a","value":"` + strings.Repeat("\ufffd\U0001F600", 3000) + `"}`
		content, err := unicode.UTF16(endianness, unicode.UseBOM).NewEncoder().String(text)
		require.NoError(t, err)
		parseContent := func(content string) error {
			_, err := parseItems(t.Context(), strings.NewReader(content), partitioning{}, func(*lineGroup) error { return nil })
			return err
		}
		require.NoError(t, parseContent(content))
		end := len(content) - 4 // Of the last surrogate pair.
		for _, corrupt := range []string{content[:end-2] + content[end:], content[:end-4] + content[end-2:], content[:end-2], content + "\n"} {
			require.ErrorIs(t, parseContent(corrupt), ErrInvalidInput)
			require.ErrorContains(t, parseContent(corrupt), "line 301: invalid UTF-16")
		}
	}
}

func TestOverwriteLeavesIdenticalItemsUnchanged(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, lines := startCluster(t, 1), generateLines(100)
	c.importLines(lines)
	version := c.commitWrites(jubilee.PutValue("key0000", []byte("value0")), jubilee.PutValue("key0001", nil)).Version
	result, err := c.Import(t.Context(), c.client, writeTemporaryFile(t, lines), SourceOther, ConflictOverwrite, newOptions().Options)
	require.NoError(t, err)
	require.EqualValues(t, 99, result.UnchangedCount)
	require.NoError(t, c.commitRequest(jubilee.CommitRequest{Conditions: []jubilee.Condition{jubilee.RequireVersion("key0000", version)}}))
	require.Equal(t, lines, c.exportLines())
}
