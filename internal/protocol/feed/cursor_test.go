package feed

import (
	"encoding/base64"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

// releasedCursor never changes: consumers store cursors across upgrades.
const releasedCursor = "AePyJYtRKE7y6_ZY6sDPM38AAAAOul_yTwAAAAEBAAhV6I2R"

func TestParseCursorReadsFormat1(t *testing.T) {
	cursor, err := ParseCursor(releasedCursor)
	require.NoError(t, err)
	require.Equal(t, Cursor{CursorHeader: CursorHeader{
		FeedID: 0xe3f2258b51284ef2, HistoryDigest: 0xebf658eac0cf337f, Timestamp: 0xeba5ff24f,
		Partition: Partition{Count: 1}, IsInSnapshot: true, SnapshotShard: 8,
	}}, cursor)
}

func TestParseCursorRefusesEveryTruncationAndTypo(t *testing.T) {
	for index := range len(releasedCursor) {
		for _, text := range []string{releasedCursor[:index], releasedCursor[:index] + "z" + releasedCursor[index+1:]} {
			_, err := ParseCursor(text)
			require.ErrorIs(t, err, ErrInvalidArgument, text)
		}
	}
}

// Release 0.5.0 reads the text of a witness as a SnapshotKey, and copies it to its later cursors.
func TestParseCursorIgnoresTheWitnessOfAnotherPosition(t *testing.T) {
	original := Cursor{CursorHeader: CursorHeader{FeedID: 1, Timestamp: 2}, Witness: Witness{3, 4}}
	encoded, err := base64.RawURLEncoding.DecodeString(original.String())
	require.NoError(t, err)
	copied := Cursor{CursorHeader: original.CursorHeader, SnapshotKey: string(encoded[cursorHeaderBytes : len(encoded)-crc32.Size])}
	require.Equal(t, original.String(), copied.String())
	copied.Timestamp++
	parsed, err := ParseCursor(copied.String())
	require.NoError(t, err)
	require.Equal(t, Cursor{CursorHeader: copied.CursorHeader}, parsed)
}

func FuzzParseCursor(f *testing.F) {
	f.Add(releasedCursor, uint64(1), uint16(2))
	f.Fuzz(func(t *testing.T, text string, number uint64, shard uint16) {
		if _, err := ParseCursor(text); err != nil {
			require.ErrorIs(t, err, ErrInvalidArgument)
		}
		expected := Cursor{CursorHeader{number, ^number, number >> 1, Partition{shard, ^shard}, number%2 == 0, shard}, text, Witness{}, 0}
		if !expected.IsInSnapshot {
			expected.SnapshotKey, expected.Witness = "", Witness{uint32(number), uint32(shard)}
			expected.RemainingChangeCount = uint32(shard / 2)
		}
		actual, err := ParseCursor(expected.String())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
