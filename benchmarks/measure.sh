#!/usr/bin/env bash
# Measures this checkout, and prints the tables of docs/performance.md as Markdown. Progress goes to standard error.
# Usage: benchmarks/measure.sh OUTPUT_DIRECTORY [SECTION...]
# It needs Linux, Go, jq and, for the section peers, PostgreSQL's executables in PATH. OUTPUT_DIRECTORY keeps the result and
# the log of each run. Given sections, it repeats only those, and still prints every table. The section none only prints.
# The default rates suit 32 cores and 64 GiB of memory; the variables below change them.
set -euo pipefail
: "${STEADY_RATE:=60000}" "${STEADY_SECONDS:=300}" "${STEADY_KEYS:=1200000}" "${KEYS:=200000}" "${LOAD_RATES:=1000 10000 30000}"
: "${PEAK_CALLERS:=1000}" "${HOT_RATES:=5000 20000}" "${FAULT_RATE:=40000}" "${OVERLOAD_RATE:=$STEADY_RATE}"
: "${PEER_CORES:=12}" "${PEER_CALLERS:=1,32,2048}"

all_sections=(steady load interfaces hot faults peers)
[ $# -ge 1 ] || { echo "usage: $0 OUTPUT_DIRECTORY [SECTION...], with sections among: ${all_sections[*]} none" >&2; exit 2; }
sections=("${@:2}")
[ ${#sections[@]} -gt 0 ] || sections=("${all_sections[@]}")
for section in "${sections[@]}"; do
  [[ " ${all_sections[*]} none " == *" $section "* ]] || { echo "section $section is not among: ${all_sections[*]} none" >&2; exit 2; }
  [ "$section" != peers ] || command -v postgres >/dev/null || { echo "the section peers needs postgres in PATH" >&2; exit 2; }
done
mkdir -p "$1"
output_directory=$(realpath "$1") exit_code=0
binary=$output_directory/jubilee
cd "$(dirname "$0")/.."

# read_cpu_ticks prints the steal time and the total time of all CPUs.
read_cpu_ticks() { awk '/^cpu / { print $9, $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9 }' /proc/stat; }

# record_run LABEL COMMAND... appends the JSON output of COMMAND, and its exit code, to the results of $section.
record_run() {
  local label=$1 result status=0 start_seconds=$SECONDS start_steal start_total end_steal end_total
  sync # No run inherits the dirty pages of its predecessor.
  read -r start_steal start_total < <(read_cpu_ticks)
  result=$("${@:2}" 2>>"$output_directory/$section.log") || { status=$? exit_code=1; }
  read -r end_steal end_total < <(read_cpu_ticks)
  jq -cs --arg section "$section" --arg name "$label" --arg commit "$commit" --argjson status $status \
    --argjson steal $((100 * (end_steal - start_steal) / (end_total - start_total + 1))) \
    '{$section, $name, $commit, exit_code: $status, steal_percent: $steal, result: .[0]}' <<<"$result" >>"$output_directory/$section.jsonl"
  echo "$section, $label: exit code $status after $((SECONDS - start_seconds)) s" >&2
}

# run_bench LABEL FLAG... runs boards for 4 s, unless the flags say otherwise.
run_bench() {
  record_run "$1" env JUBILEE_WORKLOAD=boards JUBILEE_COORDINATORS=0 JUBILEE_KEYS="$KEYS" JUBILEE_WARMUP=1s JUBILEE_DURATION=4s "$binary" bench --json "${@:2}"
}

measure_steady() {
  run_bench "$STEADY_RATE" --keys "$STEADY_KEYS" --id-retention 1m --warmup 3s --duration "${STEADY_SECONDS}s" --rate "$STEADY_RATE" --progress
}

measure_load() { for rate in $LOAD_RATES; do run_bench "$rate" --rate "$rate"; done; }

measure_interfaces() {
  for via in library grpc grpc-unary json; do # The open loop is the warm-up of the closed loop.
    run_bench $via --via $via --coordinators 2 --warmup 0s --duration 3s --rate $((FAULT_RATE / 4)) --closed-loop "$PEAK_CALLERS"
  done
}

measure_hot() {
  for rate in $HOT_RATES; do run_bench hot-list --workload hot-list --rate $((2 * rate)); done
  run_bench hot-put --workload hot-put --rate "$rate"
}

measure_faults() {
  for scenario in kill pause wipe cut-shard orphans; do run_bench $scenario --scenario $scenario --duration 12s --rate "$FAULT_RATE"; done
  run_bench overload --scenario overload --duration 12s --rate "$OVERLOAD_RATE"
}

compare_systems() {
  rm -f "$output_directory/compare.json"
  go -C benchmarks run ./compare --jubilee-binary "$binary" --json-output "$output_directory/compare.json" --workloads boards --systems "$1" \
    --keys "$KEYS" --server-cores "$PEER_CORES" --rate 1000 --duration 400ms --closed-loop-duration 2s --concurrencies "$PEER_CALLERS" >&2 &&
    cat "$output_directory/compare.json"
}

measure_peers() { for system in jubilee postgres etcd classic; do record_run $system compare_systems $system; done; }

if [ "${sections[*]}" != none ]; then
  commit=${COMMIT:-$(git describe --always --dirty --exclude '*' 2>/dev/null || echo unknown)}
  go build -o "$binary" ./cmd/jubilee
  for section in "${sections[@]}"; do
    rm -f "$output_directory/$section".{jsonl,log}
    [ "$section" = none ] || "measure_$section"
  done
fi
machine="$(nproc) cores ($(awk -F ': ' '/^model name/ { print $2; exit }' /proc/cpuinfo)) and $(awk '/^MemTotal/ { printf "%d", $2 / 2^20 }' /proc/meminfo) GiB"
jq -rs --arg machine "$machine" -f benchmarks/tables.jq "$output_directory"/*.jsonl
exit $exit_code
