#!/usr/bin/env bash
# Measures import, export, backup and restore, each case on a new cluster of 6 nodes and 30 shards.
# Usage: benchmarks/backup.sh JUBILEE_BINARY CASE... It needs jq.
#   commits                                 the closed-loop rate of commits of one key, and of 5 keys
#   rates                                   the rates of the four commands on a cluster with no other load
#   none, import, export, backup, restore   the latency of boards while that command runs
# Every command has its default flags. The restore goes into a second cluster, on the last quarter of the cores.
set -euo pipefail
binary=$1
shift
item_count=${ITEMS:-3000000}
# shellcheck source=benchmarks/cluster.sh
source "$(dirname "$0")/cluster.sh"
stop_clusters() {
  [ ${#up_pids[@]} = 0 ] || { kill "${up_pids[@]}"; wait "${up_pids[@]}" || true; }
  up_pids=()
  rm -rf "$directory/data" "$directory/target"
}
target_cores=$(($(nproc) * 3 / 4))-$(($(nproc) - 1))
export JUBILEE_CONFIG=$directory/data/cluster.yaml JUBILEE_JSON=true JUBILEE_LOG_LEVEL=warn

# start_six_nodes NAME SHARD_COUNT
start_six_nodes() { start_cluster "$1" --storage-nodes 6 --shards "$2" --coordinators 0 --base-port 0; }

# print_rate COMMAND PATH [WRAPPER...]
print_rate() {
  local flags=()
  [ "$1" != import ] || flags=(--source=other)
  "${@:3}" "$binary" "$1" "${flags[@]}" "$2" | jq -r --arg name "$1" '"\($name): \(.item_count / .elapsed_seconds | round) items/s for \(.elapsed_seconds * 10 | round / 10) s"'
}

measure_latency() {
  if [ "$1" = restore ]; then
    head -n 1000000 "$directory/items.jsonl" >"$directory/restored.jsonl"
    start_six_nodes target 24
    "$binary" import --source=other --config "$directory/target/cluster.yaml" "$directory/restored.jsonl" >/dev/null
    "$binary" backup --config "$directory/target/cluster.yaml" "$directory/output" >/dev/null
    stop_clusters
    start_six_nodes data 30
    CORES=$target_cores start_six_nodes target 24
  fi
  : >"$directory/bench.log"
  "$binary" bench --config "$JUBILEE_CONFIG" --workload boards --keys 200000 --rate "${RATE:-25000}" --warmup 2s --duration 10s >"$directory/bench.json" 2>"$directory/bench.log" &
  local bench_pid=$!
  until grep -q offering "$directory/bench.log"; do kill -0 "$bench_pid"; sleep 0.1; done
  sleep 2
  case $1 in
    import) head -n 270000 "$directory/items.jsonl" >"$directory/output" && print_rate import "$directory/output" ;;
    export | backup) print_rate "$1" "$directory/output" ;;
    restore) JUBILEE_CONFIG=$directory/target/cluster.yaml print_rate restore "$directory/output" taskset -c "$target_cores" ;;
  esac
  wait "$bench_pid"
  jq -r --arg name "$1" '"boards with \($name): commit p99 \(.commit_p99_ms) ms, read p99 \(.read_p99_ms) ms, failed \(.failed)"' "$directory/bench.json"
}

awk -v count="$item_count" 'BEGIN { for (i = 0; i < count; i++) printf "{\"key\":\"item/%d\",\"value\":\"%0100d\"}\n", i, i }' >"$directory/items.jsonl"
for case in "$@"; do
  rm -rf "$directory/output"
  stop_clusters
  start_six_nodes data 30
  case $case in
    commits)
      for shape in commits:1 commits:5 peer-write:1; do
        workload=${shape%:*} width=${shape#*:}
        "$binary" bench --config "$JUBILEE_CONFIG" --workload "$workload" --keys 100000 --keys-per-transaction "$width" --value-bytes 100 --rate 1 --warmup 0s --duration 3s --closed-loop 1024 2>/dev/null |
          jq -r --arg name "$workload" --argjson width "$width" '"\($name) with \($width) keys: \(.closed_loops[0].commits_per_second * $width | round) keys/s"'
      done ;;
    rates)
      print_rate import "$directory/items.jsonl"
      print_rate export "$directory/output"
      rm "$directory/output"
      print_rate backup "$directory/output"
      stop_clusters
      start_six_nodes data 24
      print_rate restore "$directory/output" ;;
    none | import | export | backup | restore) measure_latency "$case" ;;
    *) echo "case $case is unknown" >&2; exit 2 ;;
  esac
done
