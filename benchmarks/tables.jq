# Formats the runs that measure.sh has recorded as the tables of docs/performance.md.

def group_digits: if length > 3 then (.[:-3] | group_digits) + "," + .[-3:] else . end;

def format_cell:
  if type == "array" then map(format_cell) | join(" / ")
  elif type != "number" then . // ""
  elif . >= 20 then round | tostring | group_digits
  elif . >= 1 then . * 10 | round / 10 | tostring
  else . * 100 | round / 100 | tostring end;

def format_row: "| " + (map(format_cell) | join(" | ")) + " |";

def get_commit_latency: [.commit_p50_ms, .commit_p99_ms];
def get_read_latency: if .read_p50_ms > 0 then [.read_p50_ms, .read_p99_ms] else null end;

# A run that failed keeps its row. list_cells maps a run to one or more rows, and description gets the result of the first successful run.
def format_table($section; $title; description; $header; list_cells):
  map(select(.section == $section)) | select(length > 0) |
  "", "## \($title)", "", (first(.[] | select(.exit_code == 0) | .result | description) // "Every run failed."), "", ($header | format_row), "|" + ($header | map("---|") | add),
  (.[] | if .exit_code == 0 then list_cells else [.name, "**No result: exit code \(.exit_code)**"] end | format_row);

def load_header: ["Offered/s", "Done/s", "Per core", "Commit p50 / p99", "Read p50 / p99", "One-round reads, %", "Failed"];
def list_load_cells: [
  .offered_rate, .transactions_per_second, .transactions_per_core_second, get_commit_latency, get_read_latency,
  (.one_round_read_fraction * 1000 | round / 10 | tostring), .failed
];

"Commit `\(map(.commit) | unique | join("`, `"))`, on \($machine). " +
  "The runs with a result checked \([.[] | select(.exit_code == 0) | .result | .checked_transactions // .rows[0].checked_transactions] | add | format_cell) transactions, " +
  "with no violation. CPU steal time was at most \(map(.steal_percent) | max)%.",

format_table("steady"; "Steady state";
  "`boards` on \(.keys | format_cell) keys for \(.duration_seconds) s, with an ID retention of 1 minute, so that flushes, compaction and garbage collection all run.";
  load_header + ["Commit p99 of the worst second"];
  .result | list_load_cells + [[.timeline[].commit_p99_ms] | max]),

format_table("load"; "Lower rates"; "`boards` for \(.duration_seconds) s. This and all further runs have \(.keys | format_cell) keys."; load_header; .result | list_load_cells),

format_table("interfaces"; "Interfaces";
  "`boards` with \(.closed_loops[0].concurrency | format_cell) calls in progress for \(.duration_seconds) s. Two coordinators share the machine, and `grpc` uses [`Execute`](api.md#execute) streams.";
  ["Interface", "Done/s", "Per core", "Commit p50 / p99", "Read p50 / p99", "Failed"];
  ["`\(.name)`"] + (.result.closed_loops[0] | [.transactions_per_second, .transactions_per_core_second, get_commit_latency, get_read_latency, .failed])),

format_table("hot"; "Hot keys";
  "For \(.duration_seconds) s, every commit writes the same key and two others. `hot-list` changes one member of a list of 1,500, and `hot-put` replaces one value.";
  ["Workload", "Offered/s", "Commits/s", "Commit p50 / p99", "Read p50 / p99", "Failed"];
  ["`\(.name)`"] + (.result | [.offered_rate, .commits_per_second, get_commit_latency, get_read_latency, .failed])),

format_table("faults"; "Faults under load";
  "`boards` for \(.duration_seconds) s, with a [scenario](benchmarks.md#scenarios) in the middle third. Three figures are those before, during and after it, " +
    "for the transactions that avoid the affected shards. The outage is the time until those shards served again; a call waits for them for up to 5 s.";
  ["Scenario", "Offered/s", "Done/s", "Commit p99", "Read p99", "Failed", "Outage, s", "Failed on affected shards"];
  ["`\(.name)`", .result.offered_rate] + (.result.scenario | [
    ([.phases[].unaffected] | map(.transactions_per_second), map(.commit_p99_ms), map(.read_p99_ms), map(.failed)),
    if .affected_shards | length > 0 then .outage_seconds, ([.phases[].affected.failed] | add) else null, null end
  ])),

format_table("peers"; "Other systems";
  "`boards` with no abandoned commits, for 2 s per row. The servers of each system have three synced replicas and share \(.server_cores) cores. " +
    "PostgreSQL's answers are not checked. [comparisons.md](comparisons.md) has the method, and what favors each system.";
  ["System", "Calls in progress", "Done/s", "Per core", "Commit p50 / p99", "Read p50 / p99", "Failed"];
  .result.runs[0] | ([{jubilee: "Jubilee", postgres: "PostgreSQL", etcd: "etcd", classic: "Classic design"}[.system], .version // empty] | join(" ")) as $system |
    .result.closed_loops[] | [$system, .concurrency, .transactions_per_second, .transactions_per_core_second, get_commit_latency, get_read_latency, .failed])
