package bench

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"strconv"

	"github.com/go-analyze/charts"
)

//go:embed report.html
var reportTemplate string

// plotLine is one series of a plot. getValue reports false for a second that lacks the figure.
type plotLine struct {
	name     string
	getValue func(*Second) (float64, bool)
}

type plot struct {
	Title string
	lines []plotLine
	// SVG holds no text from the run, only numbers and the names in plots.
	SVG template.HTML
}

func plotSummary(name string, getValue func(*Summary) float64) plotLine {
	return plotLine{name, func(s *Second) (float64, bool) { return getValue(&s.Summary), true }}
}

func plotPart[T any](name string, getPart func(*Second) *T, getValue func(*T) float64) plotLine {
	return plotLine{name, func(s *Second) (float64, bool) {
		if part := getPart(s); part != nil {
			return getValue(part), true
		}
		return 0, false
	}}
}

func listPlots() []plot {
	getAffected, getNodes := func(s *Second) *Summary { return s.Affected }, func(s *Second) *NodeLoad { return s.Nodes }
	getThroughput, getFailures := func(s *Summary) float64 { return s.TransactionsPerSecond }, func(s *Summary) float64 { return float64(s.FailedCount) }
	return []plot{
		{Title: "Successes per second", lines: []plotLine{
			plotSummary("transactions", getThroughput), plotSummary("commits", func(s *Summary) float64 { return s.CommitsPerSecond }),
			plotPart("affected transactions", getAffected, getThroughput),
		}},
		{Title: "Latency (ms)", lines: []plotLine{
			plotSummary("commit p99", func(s *Summary) float64 { return s.CommitP99Ms }), plotSummary("commit p50", func(s *Summary) float64 { return s.CommitP50Ms }),
			plotSummary("read p99", func(s *Summary) float64 { return s.ReadP99Ms }), plotSummary("read p50", func(s *Summary) float64 { return s.ReadP50Ms }),
		}},
		{Title: "Failures per second", lines: []plotLine{plotSummary("transactions", getFailures), plotPart("affected transactions", getAffected, getFailures)}},
		{Title: "CPU of storage nodes (cores)", lines: []plotLine{
			plotPart("busiest", getNodes, func(l *NodeLoad) float64 { return l.BusiestCores }),
			plotPart("median", getNodes, func(l *NodeLoad) float64 { return l.MedianCores }),
		}},
	}
}

// renderSVG leaves SVG empty if no second has a figure of p.
func (p *plot) renderSVG(timeline []Second) error {
	var series charts.LineSeriesList
	var maxValue float64
	for _, line := range p.lines {
		values, hasValue := make([]float64, len(timeline)), false
		for index := range timeline {
			values[index] = charts.GetNullValue()
			if value, isKnown := line.getValue(&timeline[index]); isKnown {
				values[index], maxValue, hasValue = value, max(maxValue, value), true
			}
		}
		if hasValue {
			series = append(series, charts.LineSeries{Name: line.name, Values: values})
		}
	}
	if len(series) == 0 {
		return nil
	}
	option := charts.NewLineChartOptionWithSeries(series)
	option.Symbol, option.LineStrokeWidth = charts.Symbol{Shape: charts.SymbolNone}, 1.5
	option.XAxis.Title, option.XAxis.LabelCount = "seconds", min(len(timeline), 11)
	option.XAxis.Labels = convertSlice(timeline, func(s Second) string { return strconv.FormatFloat(s.ElapsedSeconds, 'f', 0, 64) })
	option.YAxis = []charts.YAxisOption{{Min: new(0.0), LabelCount: 5, PreferNiceIntervals: new(true)}}
	if maxValue == 0 {
		option.YAxis[0].Max = new(4.0)
	}
	painter := charts.NewPainter(charts.PainterOptions{OutputFormat: charts.ChartOutputSVG, Width: 640, Height: 300})
	if err := painter.LineChart(option); err != nil {
		return err
	}
	svg, err := painter.Bytes()
	p.SVG = template.HTML(svg) //nolint:gosec // See plot.SVG.
	return err
}

// WriteReport writes r as one HTML page that needs no other file. Its plots need Options.KeepTimeline.
func (r *Result) WriteReport(output io.Writer) error {
	type section struct {
		*Result
		Table string
		Plots []plot
	}
	phases := r.Phases
	if len(phases) == 0 {
		phases = []*Result{r}
	}
	var sections []section
	for _, phase := range phases {
		plots := listPlots()
		for index := range plots {
			if err := plots[index].renderSVG(phase.Timeline); err != nil {
				return fmt.Errorf("plot %q: %w", plots[index].Title, err)
			}
		}
		sections = append(sections, section{phase, phase.formatPhase(), plots})
	}
	return template.Must(template.New("report").Parse(reportTemplate)).Execute(output, map[string]any{"Result": r, "Sections": sections})
}
