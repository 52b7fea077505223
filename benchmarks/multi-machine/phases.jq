# Summarizes the results.jsonl of a distributed benchmark, read with --slurp. For each phase it prints the result, and then
# each second's commit p50, worse p99 in ms, and failed calls. A long phase has the worst second of each 20th instead.
def get_p99: [.commit_p99_ms, .read_p99_ms] | max | round;
def format_percent: "\(. * 1e5 | round / 1e3)%";
def merge_seconds: (length / 20 | ceil) as $count | [range(0; length; $count) as $first | .[$first:$first + $count] | max_by(get_p99) + {failed: (map(.failed) | add)}];

. as $lines | .[] | select(.result) | .phase as $phase | [$lines[] | select(.phase == $phase).second // empty] as $seconds | .result |
  "\($phase): \(.workload) \(.offered_rate)/s for \(.duration_seconds) s: done \(.transactions_per_second | round)/s, " +
  "commit \(.commit_p50_ms | round)/\(.commit_p99_ms | round), read \(.read_p50_ms | round)/\(.read_p99_ms | round), " +
  "one round \(.one_round_read_fraction * 100 | round)%, \(.storage_cost.cpu_microseconds_per_transaction | round) us, " +
  "load process \($seconds | map(.busiest_process_cores // 0) | max * 10 | round / 10) cores, " +
  "failed \(.failed_fraction | format_percent) (worst window \(.worst_window.failed_fraction // .failed_fraction | format_percent)) \(.failures)",
  "  " + ($seconds | merge_seconds | map("\(.commit_p50_ms | round)/\(get_p99)\(if .failed > 0 then "!\(.failed)" else "" end)") | join(" "))
