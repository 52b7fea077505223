package bench

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/faults"
)

func TestReportKeepsTextAsText(t *testing.T) {
	const markup = `</pre><script>alert(1)</script>`
	for secondCount, expectedPlotCount := range []int{0, 4, 4} {
		phase := &Result{Phase: markup, Workload: markup, Faults: []faults.Event{{Description: markup}}}
		phase.Failures, phase.FailureExamples = map[string]int64{markup: 1}, map[string]string{markup: markup}
		for index := range secondCount {
			phase.Timeline = append(phase.Timeline, Second{ElapsedSeconds: float64(index + 1), Nodes: &NodeLoad{BusiestCores: 1, BusiestName: markup}})
		}
		var page strings.Builder
		require.NoError(t, (&Result{Workload: markup, Phases: []*Result{phase}}).WriteReport(&page))
		require.NotContains(t, page.String(), "<script")
		require.Contains(t, page.String(), "&lt;script&gt;")
		require.Equal(t, expectedPlotCount, strings.Count(page.String(), "<svg"))
	}
}
