package simulation

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARepeatedStallIsAHang(t *testing.T) {
	const stallDuration = 3 * hangCheckCount * hangCheckInterval
	for stallCount, expected := range map[int32][]Violation{1: nil, 2: {{7, "stalled", "hang", "one event does not end"}}} {
		synctest.Test(t, func(t *testing.T) {
			var runCount atomic.Int32
			stalled := profile{"stalled", func(*scheduler, *parameters) {
				if runCount.Add(1) <= stallCount {
					time.Sleep(stallDuration)
				}
			}}
			r := &runner{options: Options{FirstSeed: 7, SeedCount: 1}, profiles: []profile{stalled}}
			r.report.PathCounts = map[string]uint64{}
			require.Equal(t, expected, r.runSeeds(t.Context()).Violations)
			time.Sleep(stallDuration) // The stalled workers must end within the bubble.
		})
	}
}
