#!/usr/bin/env bash
# Measures import, export, backup and restore, each case on a new cluster of 6 nodes and 30 shards.
# Usage: benchmarks/backup.sh JUBILEE_BINARY CASE... It needs jq and perl.
#   commits                                 the closed-loop rate of commits of one key, and of 5 keys
#   restore-cost                            the time and CPU of a restore of items with 600 random bytes, into each of TARGETS
#   peak, peak-feed, peak-continuous        the peak of boards alone, with an unread feed, and with a continuous backup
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

# start_backup FLAG... starts a continuous backup, and returns once it has a restore point.
start_backup() {
  "$binary" backup --continuous "$@" "$directory/output" &
  backup_pid=$!
  wait_for_point
}

list_points() { find "$directory/output/points" -name '*Z' 2>/dev/null | sed 's/.*-//' | sort; }

# wait_for_point returns once a restore point is later than the call by a second, so that it has all earlier commits.
wait_for_point() {
  local start_time
  start_time=$(date -u -d '1 second' +%Y%m%dT%H%M%S.%3NZ)
  until [[ $(list_points | tail -n 1) > $start_time ]]; do kill -0 "$backup_pid"; sleep 0.2; done
}

stop_backup() { kill "$backup_pid" && wait "$backup_pid"; }

# import_items COUNT STEP writes 600 random bytes to every STEP-th of COUNT keys.
import_items() {
  head -c $(($1 / $2 * 450)) /dev/urandom | base64 -w 600 |
    awk -v step="$2" '{ printf "{\"key\":\"item/%d\",\"value\":\"%s\"}\n", NR * step, $0 }' >"$directory/items.jsonl"
  "$binary" import --source=other --on-conflict=overwrite "$directory/items.jsonl" >/dev/null
  rm "$directory/items.jsonl"
}

# hash_items prints the number of the cluster's items, and a checksum that does not depend on their order.
hash_items() {
  "$binary" export - | perl -MDigest::MD5=md5 -ne 's/,"id_horizon":"[^"]*"//; $sum ^= md5($_); END { print "$. ", unpack("H*", $sum) }'
}

# The backup has 30 shards. It is continuous, and a twentieth of its items have changed after the base.
# Each element of TARGETS is NODES:SHARDS:PROCESSES. Each node gets two cores, and the commands get the other cores.
measure_restore_cost() {
  local expected_hash actual_hash target node_count shard_count process_count index flags pids TIMEFORMAT='%R %U %S'
  import_items "$item_count" 1
  start_backup --point-interval 2s
  import_items "$item_count" 20
  wait_for_point
  stop_backup
  expected_hash=$(hash_items)
  echo "backup of $item_count items: $(du -sm "$directory/output" | cut -f 1) MiB"
  for target in ${TARGETS:-3:15:1 12:60:3}; do
    IFS=: read -r node_count shard_count process_count <<<"$target"
    stop_clusters
    CORES=0-$((2 * node_count - 1)) start_cluster data --storage-nodes "$node_count" --shards "$shard_count" --coordinators 0 --base-port 0
    pids=()
    { time (
      for ((index = 0; index < process_count; index++)); do
        flags=()
        [ "$process_count" = 1 ] || flags=("--shard-range=$((index * 30 / process_count))-$(((index + 1) * 30 / process_count - 1))")
        taskset -c "$((2 * node_count))-$(($(nproc) - 1))" "$binary" restore "${flags[@]}" "$directory/output" 2>&3 &
        pids+=($!)
      done >>"$directory/results"
      for index in "${pids[@]}"; do wait "$index" || exit; done
    ); } 3>&2 2>"$directory/time"
    awk -v target="$target" -v bytes="$(jq -s 'map(.byte_count) | add' "$directory/results")" -v ticks="$(sum_child_ticks "${up_pids[0]}")" '{
      printf "restore of %.1f GB into %s: %.1f s, %.0f MB/s; core-seconds per GB: %.1f in the command, %.1f on the nodes\n",
        bytes / 1e9, target, $1, bytes / 1e6 / $1, ($2 + $3) * 1e9 / bytes, ticks * 1e7 / bytes }' "$directory/time"
    rm "$directory/results"
    actual_hash=$(hash_items)
    [ "$actual_hash" = "$expected_hash" ] || { echo "the restored items have the checksum $actual_hash instead of $expected_hash" >&2; exit 1; }
    echo "the restored items equal those of the source"
  done
}

# The backup shares the machine. Its points are four times as frequent as by default, so that a short run has several.
measure_peak() {
  case $1 in
    peak-feed) "$binary" feed create backup >/dev/null ;;
    peak-continuous) start_backup --point-interval 5s ;;
  esac
  "$binary" bench --config "$JUBILEE_CONFIG" --workload boards --keys 100000 --warmup 0s --read-back-fraction 0.05 \
    --rate "${RATE:-25000}" --duration "${DURATION:-10s}" --closed-loop 1500 2>/dev/null |
    jq -r --arg name "$1" '"\($name) at the fixed rate: commit p99 \(.commit_p99_ms) ms, maximum \(.commit_max_ms) ms, failed \(.failed)", (.closed_loops[0] |
      "\($name): \(.transactions_per_second | round) transactions/s, commit p99 \(.commit_p99_ms) ms, " +
      "failed \(.failed), \(.cpu_seconds.storage_nodes * 1e6 / .succeeded | round) µs per transaction on the nodes")'
  if [ "$1" = peak-continuous ]; then
    echo "the backup took $(awk '{ print ($14 + $15) / 100 }' "/proc/$backup_pid/stat") core-seconds for $(du -sm "$directory/output" | cut -f 1) MiB"
    stop_backup
  fi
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

for case in "$@"; do
  case $case in rates | import | restore)
    awk -v count="$item_count" 'BEGIN { for (i = 0; i < count; i++) printf "{\"key\":\"item/%d\",\"value\":\"%0100d\"}\n", i, i }' >"$directory/items.jsonl" ;;
  esac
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
    peak | peak-feed | peak-continuous) measure_peak "$case" ;;
    none | import | export | backup | restore) measure_latency "$case" ;;
    *) echo "case $case is unknown" >&2; exit 2 ;;
  esac
done
