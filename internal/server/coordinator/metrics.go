package coordinator

import (
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"jubilee.example/jubilee/internal/server/monitoring"
)

// metrics are updated with atomic operations only: every label value is resolved in advance.
type metrics struct {
	collectors                                        []prometheus.Collector
	read, commit, settle, getOutcome, newID, scanKeys methodMetrics

	unauthenticated, callLimit, byteLimit, cpuLimit prometheus.Counter
	alternateTokenCalls                             prometheus.Counter

	watchLimit, watchSnapshots prometheus.Counter
	watches                    prometheus.Gauge

	feedLimit, feedTransactions prometheus.Counter
	feedScans                   prometheus.Gauge
}

type methodMetrics struct {
	// calls is indexed by connect.Code, with 0 for success. Codes that no call ends with share CodeUnknown's counter.
	calls    [connect.CodeUnauthenticated + 1]prometheus.Counter
	duration prometheus.Observer
}

func newMetrics() *metrics {
	calls := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "jubilee_coordinator_calls_total", Help: "Executed calls, by method and result code.",
	}, []string{"method", "code"})
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "jubilee_coordinator_call_duration_seconds", Help: "Time from the decoded request to its result.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 17),
	}, []string{"method"})
	refusals := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "jubilee_coordinator_refusals_total", Help: "Calls refused for their API token, for lack of CPU time, or by --max-calls, --max-watches, --max-feed-scans or --max-buffered-bytes.",
	}, []string{"reason"})
	newMethod := func(name string) methodMetrics {
		method := methodMetrics{duration: durations.WithLabelValues(name)}
		for code := range method.calls {
			method.calls[code] = calls.WithLabelValues(name, connect.CodeUnknown.String())
		}
		method.calls[0] = calls.WithLabelValues(name, "ok")
		for _, entry := range errorCodes {
			method.calls[entry.code] = calls.WithLabelValues(name, entry.code.String())
		}
		return method
	}
	m := &metrics{
		read: newMethod("Read"), commit: newMethod("Commit"), settle: newMethod("Settle"),
		getOutcome: newMethod("GetOutcome"), newID: newMethod("NewTransactionId"), scanKeys: newMethod("ScanKeys"),
		unauthenticated: refusals.WithLabelValues("unauthenticated"),
		callLimit:       refusals.WithLabelValues("max_calls"),
		byteLimit:       refusals.WithLabelValues("max_buffered_bytes"),
		cpuLimit:        refusals.WithLabelValues("cpu"),
		watchLimit:      refusals.WithLabelValues("max_watches"),
		watches:         prometheus.NewGauge(prometheus.GaugeOpts{Name: "jubilee_coordinator_watches", Help: "Open calls of Watch."}),
		watchSnapshots: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "jubilee_coordinator_watch_snapshots_total", Help: "Snapshots sent to calls of Watch.",
		}),
		feedLimit: refusals.WithLabelValues("max_feed_scans"),
		feedScans: prometheus.NewGauge(prometheus.GaugeOpts{Name: "jubilee_coordinator_feed_scans", Help: "Open calls of ScanChanges."}),
		feedTransactions: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "jubilee_coordinator_feed_transactions_total", Help: "Transactions sent to calls of ScanChanges.",
		}),
		alternateTokenCalls: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "jubilee_coordinator_alternate_token_requests_total", Help: "Requests with an accepted API token other than the one in api-token.",
		}),
	}
	m.collectors = []prometheus.Collector{calls, durations, refusals, m.watches, m.watchSnapshots, m.feedScans, m.feedTransactions, m.alternateTokenCalls}
	return m
}

// recordCall is deferred with the start time of a call and the address of its error.
func (m *methodMetrics) recordCall(startTime time.Time, err *error) {
	m.duration.Observe(time.Since(startTime).Seconds())
	if *err == nil {
		m.calls[0].Inc()
	} else {
		m.calls[connect.CodeOf(*err)].Inc()
	}
}

// Describe implements prometheus.Collector.
func (s *Server) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(s, descriptions)
}

// Collect implements prometheus.Collector.
func (s *Server) Collect(metrics chan<- prometheus.Metric) {
	for _, collector := range s.service.metrics.collectors {
		collector.Collect(metrics)
	}
}

// CheckReadiness implements monitoring.Process.
func (s *Server) CheckReadiness() []monitoring.Check {
	return []monitoring.Check{{Name: "cluster", IsOK: !s.service.isolation.isIsolated()}}
}
