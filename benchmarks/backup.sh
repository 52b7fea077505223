#!/usr/bin/env bash
# Measures import, export, backup and restore, each case on a new cluster of 6 nodes and 30 shards.
# Usage: benchmarks/backup.sh JUBILEE_BINARY CASE... It needs jq.
#   commits                        the closed-loop rate of commits of one key, and of 5 keys
#   rates                          the rates of the four commands without a limit
#   none, import, export, backup   the latency of boards while that command runs with its default flags
set -euo pipefail
binary=$1
shift
item_count=${ITEMS:-1000000} directory=$(mktemp -d) up_pid=
stop_cluster() { [ -z "$up_pid" ] || { kill "$up_pid"; wait "$up_pid" || true; }; up_pid=; rm -rf "$directory/data"; }
trap 'stop_cluster; rm -rf "$directory"' EXIT
unlimited=(--rate-per-shard 0 --concurrency 64 --batch-size "${BATCH_SIZE:-999}")
export JUBILEE_CONFIG=$directory/data/cluster.yaml JUBILEE_JSON=true JUBILEE_LOG_LEVEL=warn

start_cluster() {
  stop_cluster
  : >"$directory/up.json"
  "$binary" up --data-dir "$directory/data" --storage-nodes 6 --shards "$1" --coordinators 0 --base-port 0 >"$directory/up.json" &
  up_pid=$!
  until [ -s "$directory/up.json" ]; do kill -0 "$up_pid"; sleep 0.1; done
}

# print_rate COMMAND PATH [FLAG...]
print_rate() {
  "$binary" "$@" | jq -r --arg name "$1" '"\($name): \(.item_count / .elapsed_seconds | round) items/s for \(.elapsed_seconds * 10 | round / 10) s"'
}

measure_latency() {
  : >"$directory/bench.log"
  "$binary" bench --config "$JUBILEE_CONFIG" --workload boards --keys 200000 --rate "${RATE:-25000}" --warmup 2s --duration 10s >"$directory/bench.json" 2>"$directory/bench.log" &
  local bench_pid=$!
  until grep -q offering "$directory/bench.log"; do kill -0 "$bench_pid"; sleep 0.1; done
  sleep 2
  case $1 in
    import) head -n 270000 "$directory/items.jsonl" >"$directory/output" && print_rate import "$directory/output" ;;
    export | backup) print_rate "$1" "$directory/output" ;;
  esac
  wait "$bench_pid"
  jq -r --arg name "$1" '"boards with \($name): commit p99 \(.commit_p99_ms) ms, read p99 \(.read_p99_ms) ms, failed \(.failed)"' "$directory/bench.json"
}

awk -v count="$item_count" 'BEGIN { for (i = 0; i < count; i++) printf "{\"key\":\"item/%d\",\"value\":\"%0100d\"}\n", i, i }' >"$directory/items.jsonl"
for case in "$@"; do
  rm -rf "$directory/output"
  start_cluster 30
  case $case in
    commits)
      for shape in commits:1 commits:5 peer-write:1; do
        workload=${shape%:*} width=${shape#*:}
        "$binary" bench --config "$JUBILEE_CONFIG" --workload "$workload" --keys 100000 --keys-per-transaction "$width" --value-bytes 100 --rate 1 --warmup 0s --duration 3s --closed-loop 1024 2>/dev/null |
          jq -r --arg name "$workload" --argjson width "$width" '"\($name) with \($width) keys: \(.closed_loops[0].commits_per_second * $width | round) keys/s"'
      done ;;
    rates)
      print_rate import "$directory/items.jsonl" "${unlimited[@]}"
      print_rate export "$directory/output" "${unlimited[@]}"
      rm "$directory/output"
      print_rate backup "$directory/output" "${unlimited[@]}"
      start_cluster 24
      print_rate restore "$directory/output" "${unlimited[@]}" ;;
    none | import | export | backup) measure_latency "$case" ;;
    *) echo "case $case is unknown" >&2; exit 2 ;;
  esac
done
