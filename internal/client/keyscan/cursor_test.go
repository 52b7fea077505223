package keyscan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func FuzzParseCursor(f *testing.F) {
	scan := Scan{prefix: "card/", shardCount: 8, partitionIndex: 1, partitionCount: 2}
	f.Add(scan.FormatCursor(Position{shard: 3, startAfter: "card/é"}))
	f.Add(scan.FormatCursor(Position{shard: 2}))
	f.Add("k")
	f.Fuzz(func(t *testing.T, cursor string) {
		position, err := scan.ParseCursor(cursor)
		if err != nil {
			require.ErrorIs(t, err, record.ErrInvalidArgument)
			return
		}
		require.Equal(t, scan.partitionIndex, position.shard%scan.partitionCount)
		reparsed, err := scan.ParseCursor(scan.FormatCursor(position))
		require.NoError(t, err)
		require.Equal(t, position, reparsed)
	})
}
