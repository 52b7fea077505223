package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"jubilee.example/jubilee/internal/base/eventloop"
)

var stageWaitDescription = prometheus.NewDesc("jubilee_cycle_wait_seconds", "Time from the scheduling of a task to its start.", []string{"stage"}, nil)

func collectCycleMetrics(sink metricSink, loop *eventloop.Loop) {
	statistics := loop.GetStatistics()
	sink.emitMetric("cycle_runs_total", "Cycles of the event loop.", float64(statistics.CycleCount))
	sink.emitMetric("cycle_busy_seconds_total", "Time spent in cycles, without syncs and long tasks. Its rate is the utilization of the event loop.", statistics.BusyTime.Seconds())
	sink.emitMetric("cycle_interval_seconds", "Least time between the starts of two cycles; 0 while the node has slack.", loop.GetInterval().Seconds())
	sink.emitMetric("cycle_stalls_total", "Tasks that blocked the event loop for over 10 ms, so that another thread continued it.", float64(statistics.StallCount))
	for stage, counters := range statistics.Stages {
		name := eventloop.Stage(stage).String()
		sink.emitMetric("cycle_task_seconds_total", "Time spent in tasks.", counters.RunTime.Seconds(), "stage", name)
		sink.emitMetric("cycle_detached_tasks_total", "Tasks that ran beside the cycle because they are long.", float64(counters.DetachedCount), "stage", name)
		buckets, totalCount := map[float64]uint64{}, uint64(0)
		for index, count := range counters.WaitCounts {
			if totalCount += count; index < len(counters.WaitCounts)-1 {
				buckets[(eventloop.MinWaitBound << index).Seconds()] = totalCount
			}
		}
		sink <- prometheus.MustNewConstHistogram(stageWaitDescription, totalCount, counters.WaitTime.Seconds(), buckets, name)
	}
}
