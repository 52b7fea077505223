package backup

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBackupReportsTheCopiedPercentageAndKeepsItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const itemCount, itemsPerSecond = 3000, 50
		c, options := startCluster(t, 6), newOptions()
		c.importLines(generateLines(itemCount))
		var log bytes.Buffer
		options.Rate, options.Logger = itemsPerSecond, slog.New(slog.NewJSONHandler(&log, nil))
		result, err := c.WriteBackup(t.Context(), t.TempDir(), c.getAllShards(), options)
		require.NoError(t, err)
		require.InDelta(t, itemCount/itemsPerSecond, result.ElapsedSeconds, 2)
		estimateCount := 0
		for line := range bytes.Lines(log.Bytes()) {
			var report struct {
				ItemCount int  `json:"item_count"`
				Percent   *int `json:"percent"`
			}
			require.NoError(t, json.Unmarshal(line, &report))
			if report.Percent != nil {
				estimateCount++
				require.InDelta(t, 100*report.ItemCount/itemCount, *report.Percent, 10)
			}
		}
		require.Greater(t, estimateCount, 15, "of 30 reports")
	})
}
