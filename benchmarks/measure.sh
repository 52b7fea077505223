#!/usr/bin/env bash
# Runs the cases of docs/performance.md once each, and prints their rows for journal/measurements.md.
# Usage: benchmarks/measure.sh JUBILEE_BINARY CASE... It needs Linux and jq.
# BENCH_FLAGS overrides the flags of every case.
set -uo pipefail
binary=$1
shift

saturation="--rate 100000 --max-outstanding 1000"
hot="--coordinators 0 --keys 100000 --warmup 2s --duration 5s --workload"
scenario="--coordinators 0 --keys 400000 --warmup 3s --duration 30s --workload"

# get_flags prints the flags of a case, whose name is a kind and its parameters, joined by colons.
get_flags() {
  IFS=: read -r kind first second <<<"$1"
  case $kind in
    boards) echo "--workload boards --coordinators 0 --warmup 3s --duration 30s --rate $first" ;;
    saturation) echo "--workload boards --coordinators 0 --warmup 3s --duration 10s $saturation" ;;
    via) echo "--workload boards --keys 200000 --warmup 2s --duration 5s $saturation --via $first" ;;
    hot-list | hot-put) echo "$hot $kind --rate $first --ids $second" ;;
    members) echo "$hot hot-list --members $first --rate 90000 --max-outstanding 600" ;;
    hot-update) echo "$hot hot-update --rate 3000 --timeout 20s --max-outstanding $first" ;;
    orphans) echo "$scenario $first --scenario orphans --rate $second --slow-writer-delay 2s" ;;
    cut-shard) echo "$scenario boards --scenario cut-shard --shards 102 --rate 20000 --ids $first" ;;
    client-crash | overload | kill | pause) echo "$scenario $first --scenario $kind --rate $second" ;;
    wipe) echo "$scenario boards --scenario wipe --keys 1200000 --rate $first --storage-flag=--rebuild-mib-per-second=$second" ;;
    *) echo "unknown case $1" >&2 && return 1 ;;
  esac
}

# shellcheck disable=SC2016
row_filter='
def format: if type == "array" then map(format) | join("/")
  elif type == "number" then (if . >= 100 then round elif . >= 2 then . * 10 | round / 10 else . * 100 | round / 100 end | tostring)
  else tostring end;
def list_scenario_cells: .phases as $phases | $phases[1] as $during | [$phases[].unaffected] as $unaffected | [
  ($unaffected | map(.transactions_per_second), map(.commit_p99_ms), map(.read_p99_ms), map(.failed)),
  $during.max_undecided_seconds, ($phases | map(.max_node_resident_mib)),
  if .name == "overload" then [$during.unaffected | .refusal_p50_ms, .refusal_p99_ms, .failures.overloaded]
  elif .name == "client-crash" then .commits_in_flight_at_kills | [min, max]
  elif .catch_up then [.outage_seconds, ([$phases[].affected.failed] | add), $phases[2].affected.commit_p99_ms],
    (.catch_up | [if .is_complete then .duration_seconds else "incomplete" end, .commit_p99_ms, .read_p99_ms])
  elif .name == "orphans" then $during.unaffected.abandoned
  else [.outage_seconds, ([$phases[].affected.failed] | add), .unnamed_errors, .max_deadline_overrun_ms, $during.max_blocked_keys, $during.last_blocked_keys] end];
def list_load_cells: [.transactions_per_second, .commits_per_second, .transactions_per_core_second,
  [.commit_p50_ms, .commit_p99_ms, .commit_max_ms], [.read_p50_ms, .read_p99_ms], 100 * .one_round_read_fraction,
  [.failed - (.failures.shed // 0), .failures.shed // 0], if .meets_limits then "yes" else "no" end];
(if .scenario then .scenario | list_scenario_cells else list_load_cells end) + [.checked_transactions] | map(format) | join("|")'

# read_cpu_ticks prints the steal time and the total time of all CPUs.
read_cpu_ticks() { awk '/^cpu / { print $9, $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9 }' /proc/stat; }

log_path=$(mktemp)
trap 'rm "$log_path"' EXIT
exit_code=0
for case in "$@"; do
  flags=$(get_flags "$case") || exit 2
  sync # No case inherits the dirty pages of its predecessor.
  read -r start_steal start_total < <(read_cpu_ticks)
  # shellcheck disable=SC2086
  if result=$("$binary" bench --json $flags ${BENCH_FLAGS:-} 2>"$log_path"); then
    read -r end_steal end_total < <(read_cpu_ticks)
    echo "|$case|$(jq -r "$row_filter" <<<"$result")|$((100 * (end_steal - start_steal) / (end_total - start_total)))|"
  else
    echo "|$case|no result, exit code $?: $(tail -n 1 "$log_path" | cut -c 1-400)|"
    exit_code=1
  fi
done
exit $exit_code
