#!/usr/bin/env bash
# Measures import, export, backup and restore, each case on a new cluster of 6 nodes and 30 shards.
# Usage: benchmarks/backup.sh JUBILEE_BINARY CASE... It needs jq.
#   commits                                 the closed-loop rate of commits of one key, and of 5 keys
#   restore-cost                            the time and CPU of a restore of items with 600 random bytes, into each of TARGETS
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

# sum_child_ticks PID prints the CPU time of the children of that process, in hundredths of a second.
sum_child_ticks() { pgrep -P "$1" | while read -r pid; do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks }'; }

# Each element of TARGETS is NODES:SHARDS:PROCESSES. The backup has 30 shards.
measure_restore_cost() {
  head -c $((item_count * 450)) /dev/urandom | base64 -w 600 | awk '{ printf "{\"key\":\"item/%d\",\"value\":\"%s\"}\n", NR, $0 }' >"$directory/items.jsonl"
  "$binary" import --source=other "$directory/items.jsonl" >/dev/null
  rm "$directory/items.jsonl"
  local byte_count target node_count shard_count process_count index flags pids TIMEFORMAT='%R %U %S'
  byte_count=$("$binary" backup "$directory/output" | jq .byte_count)
  for target in ${TARGETS:-6:30:1 6:24:1}; do
    IFS=: read -r node_count shard_count process_count <<<"$target"
    stop_clusters
    start_cluster data --storage-nodes "$node_count" --shards "$shard_count" --coordinators 0 --base-port 0
    pids=()
    { time (
      for ((index = 0; index < process_count; index++)); do
        flags=()
        [ "$process_count" = 1 ] || flags=("--shard-range=$((index * 30 / process_count))-$(((index + 1) * 30 / process_count - 1))")
        "$binary" restore "${flags[@]}" "$directory/output" >/dev/null 2>&3 &
        pids+=($!)
      done
      for index in "${pids[@]}"; do wait "$index" || exit; done
    ); } 3>&2 2>"$directory/time"
    awk -v target="$target" -v bytes="$byte_count" -v ticks="$(sum_child_ticks "${up_pids[0]}")" '{
      printf "restore of %.1f GB into %s: %.0f MB/s; core-seconds per GB: %.1f in the command, %.1f on the nodes\n",
        bytes / 1e9, target, bytes / 1e6 / $1, ($2 + $3) * 1e9 / bytes, ticks * 1e7 / bytes }' "$directory/time"
  done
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
    restore-cost) measure_restore_cost ;;
    none | import | export | backup | restore) measure_latency "$case" ;;
    *) echo "case $case is unknown" >&2; exit 2 ;;
  esac
done
