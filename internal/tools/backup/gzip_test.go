package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func compressText(t *testing.T, text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func TestImportReadsEveryGzipMember(t *testing.T) {
	t.Parallel()
	c, lines := startCluster(t, 3), sampleLines+generateLines(200)
	require.EqualValues(t, 204, c.importLines(compressText(t, "\ufeff"+lines[:30])+compressText(t, lines[30:])).ItemCount)
	require.Equal(t, sortLines(lines), c.exportLines())
}

func TestImportResumesFromTheDecompressedFile(t *testing.T) {
	t.Parallel()
	c, lines := startCluster(t, 70), generateLines(900)
	compressedPath := writeTemporaryFile(t, compressText(t, lines))
	interruptWhen(t, func() bool { return len(c.listExistingKeys()) >= 10 }, func(ctx context.Context) error {
		_, err := c.Import(ctx, c.client, compressedPath, SourceOther, ConflictFail, newSlowOptions().Options)
		return err
	})
	_, err := c.Import(t.Context(), c.client, writeTemporaryFile(t, lines), SourceOther, ConflictFail, newResumeOptions().Options)
	require.NoError(t, err)
	require.Equal(t, sortLines(lines), c.exportLines())
}

func TestImportNamesADamagedGzipFileAndWritesNothing(t *testing.T) {
	t.Parallel()
	c, valid := startCluster(t, 2), compressText(t, sampleLines)
	expectedErrors := map[string]string{
		valid[:len(valid)-8] + "\x00\x00\x00\x00" + valid[len(valid)-4:]: "gzip stream is corrupt",
		valid[:10] + "\xff" + valid[11:]:                                 "gzip stream is corrupt",
		valid + sampleLines:                                              "gzip stream is corrupt",
		compressText(t, sampleLines+"{\n"):                               "line 5: ",
		compressText(t, ""):                                              "no items",
		compressText(t, valid):                                           "binary data",
		compressText(t, strings.Repeat(" ", maxLineBytes)):               "line 1 exceeds",
		"\x28\xb5\x2f\xfd" + sampleLines:                                 "binary data", // Zstandard
		"PK\x03\x04\x14\x00" + sampleLines:                               "binary data", // ZIP
	}
	for length := len(gzipMagic); length < len(valid); length++ {
		expectedErrors[valid[:length]] = "gzip stream is truncated"
	}
	for content, expected := range expectedErrors {
		_, err := c.Import(t.Context(), c.client, writeTemporaryFile(t, content), SourceOther, ConflictFail, newOptions().Options)
		require.ErrorIs(t, err, ErrInvalidInput, "%.80q", content)
		require.ErrorContains(t, err, expected, "%.80q", content)
	}
	require.Empty(t, c.listStoreKeys(record.DataKeyPrefix))
}
