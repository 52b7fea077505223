package bench

import (
	"maps"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// meterDelta is what a meter of one process counted since its previous delta. The leader adds the
// deltas to one meter, so percentiles are those of all transactions. Fields are exported for encoding/gob.
type meterDelta struct {
	Scheduled, Interval      tallyDelta
	EndedCount, EndedCommits int64
	FailureExamples          map[string]string
	Affected                 *meterDelta
}

type tallyDelta struct {
	// Latencies has the non-empty bars of each of tally.listHistograms.
	Latencies                                              [3][]hdrhistogram.Bar
	OneRoundReadCount, FalseConditionCount, AbandonedCount int64
	FailureCounts                                          map[string]int64
}

func (t *tally) listHistograms() [3]*hdrhistogram.Histogram {
	return [...]*hdrhistogram.Histogram{t.commitLatencies, t.readLatencies, t.refusalLatencies}
}

func (t *tally) exportDelta() tallyDelta {
	delta := tallyDelta{
		OneRoundReadCount: t.oneRoundReadCount, FalseConditionCount: t.falseConditionCount,
		AbandonedCount: t.abandonedCount, FailureCounts: t.failureCounts,
	}
	for index, histogram := range t.listHistograms() {
		for _, bar := range histogram.Distribution() {
			if bar.Count > 0 {
				delta.Latencies[index] = append(delta.Latencies[index], bar)
			}
		}
	}
	return delta
}

func (t *tally) addDelta(delta *tallyDelta) {
	for index, histogram := range t.listHistograms() {
		for _, bar := range delta.Latencies[index] {
			_ = histogram.RecordValues(bar.From, bar.Count) // The value comes from an equal histogram.
		}
	}
	t.oneRoundReadCount += delta.OneRoundReadCount
	t.falseConditionCount += delta.FalseConditionCount
	t.abandonedCount += delta.AbandonedCount
	for class, count := range delta.FailureCounts {
		t.failureCounts[class] += count
	}
}

// takeDelta empties m, and returns what it held.
func (m *meter) takeDelta() *meterDelta {
	delta, scheduled := &meterDelta{}, newTally()
	if m.affected != nil {
		delta.Affected = m.affected.takeDelta()
	}
	if interval := m.takeInterval(); interval != nil {
		delta.Interval = interval.exportDelta()
	}
	m.mutex.Lock()
	scheduled, m.scheduled = m.scheduled, scheduled
	delta.EndedCount, delta.EndedCommits, delta.FailureExamples = m.endedCount, m.endedCommits, maps.Clone(m.failureExamples)
	m.endedCount, m.endedCommits = 0, 0
	m.mutex.Unlock()
	delta.Scheduled = scheduled.exportDelta()
	return delta
}

func (m *meter) addDelta(delta *meterDelta) {
	if delta.Affected != nil {
		m.affected.addDelta(delta.Affected)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.scheduled.addDelta(&delta.Scheduled)
	if m.interval != nil {
		m.interval.addDelta(&delta.Interval)
	}
	m.endedCount += delta.EndedCount
	m.endedCommits += delta.EndedCommits
	maps.Copy(m.failureExamples, delta.FailureExamples)
}
