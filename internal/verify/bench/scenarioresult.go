package bench

// ScenarioResult describes the three phases of a run with Options.Scenario.
type ScenarioResult struct {
	Name string `json:"name"`
	// AffectedShards are the shard that is cut off, or the shards that the stopped node led.
	AffectedShards []int          `json:"affected_shards,omitempty"`
	Phases         [3]PhaseResult `json:"phases"`
	// OutageSeconds is the time from the fault until each affected shard has taken part in a
	// successful transaction that was scheduled after the fault.
	OutageSeconds float64 `json:"outage_seconds"`
	// CatchUp is set if a storage node returns for the last phase.
	CatchUp *CatchUpResult `json:"catch_up,omitempty"`
	// UnnamedErrorCount counts the errors of affected transactions that name no affected shard.
	UnnamedErrorCount   int    `json:"unnamed_errors"`
	UnnamedErrorExample string `json:"unnamed_error_example,omitempty"`
	// MaxDeadlineOverrunMs is the longest time between the deadline of an affected transaction and its error.
	MaxDeadlineOverrunMs float64 `json:"max_deadline_overrun_ms"`
	// CommitsInFlightAtKills has, for each client process that was killed, its commits without an answer.
	CommitsInFlightAtKills []int `json:"commits_in_flight_at_kills,omitempty"`
}

// PhaseResult holds the figures of one third of the timed run. The gauges are sampled.
type PhaseResult struct {
	Name string `json:"name"`
	// Affected covers the transactions with a key or their status key on an affected shard.
	Affected   Summary `json:"affected"`
	Unaffected Summary `json:"unaffected"`
	// MaxBlockedKeys and LastBlockedKeys count the keys of unaffected shards that have a version
	// whose status shard does not answer.
	MaxBlockedKeys  int `json:"max_blocked_keys"`
	LastBlockedKeys int `json:"last_blocked_keys"`
	// MaxUndecidedSeconds is the largest age of an undecided version on an unaffected shard.
	MaxUndecidedSeconds float64 `json:"max_undecided_seconds"`
	MaxNodeResidentMiB  int     `json:"max_node_resident_mib"`
	MaxBenchResidentMiB int     `json:"max_bench_resident_mib"`
}

func (r *ScenarioResult) addRows(addRow func(name, format string, arguments ...any)) {
	before, during := &r.Phases[0].Unaffected, &r.Phases[1].Unaffected
	for _, phase := range r.Phases {
		addRow(phase.Name, "%s", phase.Unaffected.formatLine())
		if len(r.AffectedShards) > 0 {
			addRow("  affected", "%s", phase.Affected.formatLine())
		}
		addRow("", "  blocked keys max %d, last %d; oldest undecided %.2f s; resident: node %d MiB, bench %d MiB",
			phase.MaxBlockedKeys, phase.LastBlockedKeys, phase.MaxUndecidedSeconds, phase.MaxNodeResidentMiB, phase.MaxBenchResidentMiB)
	}
	getRatio := func(value, reference float64) float64 { return value / max(reference, 1e-9) }
	addRow("scenario", "%s, during/before: throughput %.3f, commit p99 %.2f, read p99 %.2f; success %.3f%%; %d abandoned; refusal p50 %.1f p99 %.1f ms",
		r.Name, getRatio(during.TransactionsPerSecond, before.TransactionsPerSecond), getRatio(during.CommitP99Ms, before.CommitP99Ms),
		getRatio(during.ReadP99Ms, before.ReadP99Ms), 100*(1-during.FailedFraction), during.AbandonedCount, during.RefusalP50Ms, during.RefusalP99Ms)
	if len(r.CommitsInFlightAtKills) > 0 {
		addRow("killed", "%d client processes, with these commits in flight: %v", len(r.CommitsInFlightAtKills), r.CommitsInFlightAtKills)
	}
	if len(r.AffectedShards) > 0 {
		addRow("outage", "%.2f s on shards %v; errors at most %.0f ms after the deadline; %d name no such shard  %s",
			r.OutageSeconds, r.AffectedShards, r.MaxDeadlineOverrunMs, r.UnnamedErrorCount, r.UnnamedErrorExample)
	}
	if r.CatchUp != nil {
		addRow("catch-up", "%s", r.CatchUp.formatLine())
		addRow("", "  %.1f s from the node's return; complete: %t", r.CatchUp.DurationSeconds, r.CatchUp.IsComplete)
	}
}
