#!/usr/bin/env bash
# Measures one build, and prints a line for each load of docs/performance.md. To compare two builds, run it on them in turn.
# Usage: benchmarks/measure.sh JUBILEE_BINARY [SECTION...]
# It needs Linux and jq, and for the section peers Go, and PostgreSQL's executables in PATH. LOG names a file for the logs.
# A line has transactions per second and per core-second, the p50/p99 of commits and reads in ms, and the failed calls.
# It ends with the share of the CPU time that the host of a virtual machine has withheld, if that is 1% or more.
# The default rates suit 32 cores and 64 GiB of memory; the variables below change them.
set -uo pipefail
: "${KEYS:=100000}" "${DURATION:=3s}" "${PEAK_CALLERS:=2048}" "${HOT_RATE:=20000}" "${FAULT_RATE:=25000}" "${LOG:=/dev/null}"
: "${STEADY_RATE:=60000}" "${STEADY_DURATION:=300s}" "${STEADY_KEYS:=1200000}" "${SEARCH_DURATION:=30s}" "${PEER_CORES:=12}"

all_sections=(rates callers commits hot cache interfaces clients nodes search faults steady peers)
[ -x "${1-}" ] || { echo "usage: $0 JUBILEE_BINARY [SECTION...], with sections among: ${all_sections[*]}" >&2; exit 2; }
binary=$(realpath "$1") sections=("${@:2}") exit_code=0 checked_count=0
[ ${#sections[@]} -gt 0 ] || sections=("${all_sections[@]}")
for section in "${sections[@]}"; do
  [[ " ${all_sections[*]} " == *" $section "* ]] || { echo "section $section is not among: ${all_sections[*]}" >&2; exit 2; }
  [ "$section" != peers ] || command -v postgres >/dev/null || { echo "the section peers needs postgres in PATH" >&2; exit 2; }
done

# shellcheck disable=SC2016
line_filters='
def format: if . >= 20 then round elif . >= 1 then . * 10 | round / 10 else . * 100 | round / 100 end;
def format_line($load): "\($name) \($load): \(.transactions_per_second | round); \(.transactions_per_core_second | round); " +
  "\(.commit_p50_ms | format)/\(.commit_p99_ms | format); \(.read_p50_ms | format)/\(.read_p99_ms | format); \(.failed)";
def format_steal: if $steal > 0 then "; steal \($steal)%" else "" end;
def format_open_loop: format_line("at \(.offered_rate | round)/s");
def format_closed_loops: .closed_loops[] | format_line("x\(.concurrency)");
def format_scenario: .scenario | "\($name): p99 \([.phases[].unaffected.commit_p99_ms | round] | join("/")); " +
  "outage \(.outage_seconds // 0 | format) s; failed \([.phases[].unaffected.failed] | add) + \([.phases[].affected.failed] | add // 0) affected";
'

# read_cpu_ticks prints the steal time and the total time of all CPUs.
read_cpu_ticks() { awk '/^cpu / { print $9, $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9 }' /proc/stat; }

# print_result NAME FILTER COMMAND... formats the JSON output of COMMAND. A failed run, as after a violation, has no figures.
print_result() {
  local result start_steal start_total end_steal end_total
  sync # No run inherits the dirty pages of its predecessor.
  read -r start_steal start_total < <(read_cpu_ticks)
  result=$("${@:3}" 2>>"$LOG") || { echo "$1: exit code $?"; exit_code=1; return; }
  read -r end_steal end_total < <(read_cpu_ticks)
  jq -r --arg name "$1" --argjson steal $((100 * (end_steal - start_steal) / (end_total - start_total + 1))) \
    "$line_filters ($2) + format_steal" <<<"$result"
  checked_count=$((checked_count + $(jq '.checked_transactions // ([.rows[].checked_transactions] | add)' <<<"$result")))
}

# run_bench NAME FILTER FLAG... runs boards, unless the flags say otherwise.
run_bench() {
  print_result "$1" "$2" env JUBILEE_WORKLOAD=boards JUBILEE_COORDINATORS=0 JUBILEE_KEYS="$KEYS" JUBILEE_WARMUP=2s JUBILEE_DURATION="$DURATION" \
    JUBILEE_READ_BACK_FRACTION=0.05 "$binary" bench --json "${@:3}"
}

# run_closed_loops NAME CALLERS FLAG... uses the open loop only as a warm-up.
run_closed_loops() { run_bench "$1" format_closed_loops --warmup 0s --rate 4500 --closed-loop "${@:2}"; }

measure_rates() { for rate in ${RATES:-4500 25000}; do run_bench boards format_open_loop --rate "$rate" --duration 5s; done; }
measure_callers() { run_closed_loops boards "1,32,$PEAK_CALLERS"; }
measure_commits() { run_closed_loops commits "$PEAK_CALLERS" --workload commits; }
measure_cache() { run_bench "8 MiB cache" format_open_loop --rate 9000 --storage-flag=--cache-mib=8; }
measure_interfaces() { for via in library grpc json; do run_closed_loops $via 32,256 --via $via --coordinators 2 --keys 20000; done; }
measure_clients() { for count in 16 1000; do run_closed_loops "$count clients" "$PEAK_CALLERS" --clients $count; done; }
measure_nodes() { run_bench "64 nodes" format_open_loop --storage-nodes 64 --rate 9000; }
measure_search() { run_bench search format_open_loop --search-duration "$SEARCH_DURATION" --duration 10s; }
measure_steady() { run_bench steady format_open_loop --keys "$STEADY_KEYS" --id-retention 1m --duration "$STEADY_DURATION" --rate "$STEADY_RATE"; }

measure_hot() {
  run_bench hot-list format_open_loop --workload hot-list --keys 20000 --rate "$HOT_RATE"
  run_bench hot-put format_open_loop --workload hot-put --keys 20000 --rate "$HOT_RATE"
}

measure_faults() {
  for scenario in ${SCENARIOS:-kill pause wipe orphans}; do run_bench "$scenario" format_scenario --scenario "$scenario" --duration 9s --rate "$FAULT_RATE"; done
}

# shellcheck disable=SC2317
compare_systems() {
  go -C "$(dirname "$0")" run ./compare --jubilee-binary "$binary" --workloads boards --systems "$1" --keys "$KEYS" --server-cores "$PEER_CORES" \
    --rate 4500 --duration "$DURATION" --closed-loop-duration "$DURATION" --concurrencies "1,32,$PEAK_CALLERS" --json-output /dev/fd/3 3>&1 >&2
}

measure_peers() {
  for system in jubilee postgres etcd; do print_result $system '.runs[0].result | format_open_loop, format_closed_loops' compare_systems $system; done
}

for section in "${sections[@]}"; do "measure_$section"; done
echo "checked transactions: $checked_count"
exit $exit_code
