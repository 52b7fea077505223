#!/usr/bin/env bash
# Runs churn on 6 nodes and 102 shards with one shard cut off for the middle half, then waits until idle.
# Prints one row per minute: the metadata counts, and the largest resident memory, live heap and disk use of a node.
# Usage: benchmarks/churn.sh JUBILEE_BINARY [MINUTES] [RATE]. It needs curl and jq.
set -euo pipefail
binary=$1 minute_count=${2:-30} rate=${3:-3000} metrics_port=${METRICS_BASE_PORT:-9600}
[ "$minute_count" -ge 4 ] || { echo "MINUTES $minute_count is below the minimum 4, so no shard would be cut off" >&2; exit 2; }
# shellcheck source=benchmarks/cluster.sh
source "$(dirname "$0")/cluster.sh"
start_cluster data --storage-nodes 6 --shards 102 --coordinators 0 --base-port 0 --id-retention 1m --enable-fault-hooks --metrics-base-port "$metrics_port"
export JUBILEE_CONFIG=$directory/data/cluster.yaml

print_row() {
  local counts heap_mib disk_mib
  counts=$("$binary" status --json | jq -r '[.tentative_versions, .status_records, .tombstones, .blocked_keys,
    ([.nodes[].status.resident_bytes | tonumber] | max / 1048576 | round)] | @tsv')
  heap_mib=$(for node in 1 2 3 4 5 6; do curl -s "127.0.0.1:$((metrics_port + node))/metrics"; done |
    awk '/^go_memstats_next_gc_bytes/ && $2 + 0 > max { max = $2 + 0 } END { printf "%d", max / 3 / 1048576 }') # The target is 3 times the live heap.
  disk_mib=$({ du -sm "$directory"/data/storage-? 2>/dev/null || true; } | sort -n | tail -1 | cut -f1) # Files vanish during du.
  printf '%s\t%s\t%s\t%s\n' "$((SECONDS - start_seconds))" "$counts" "$heap_mib" "$disk_mib"
}

set_faults() { "$binary" set-faults --node-ids 1,2,3,4,5,6 "$1" >&2; }

"$binary" bench --config "$JUBILEE_CONFIG" --workload churn --keys 120000 --rate "$rate" --warmup 0s --duration "${minute_count}m" --json >"$directory/bench.json" &
bench_pid=$! start_seconds=$SECONDS
printf 'seconds\tversions\tstatuses\ttombstones\tblocked\tresident_mib\theap_mib\tdisk_mib\n'
for minute in $(seq "$minute_count"); do
  sleep $((start_seconds + 60 * minute - SECONDS))
  print_row
  if [ "$minute" = $((minute_count / 4)) ]; then set_faults '{"cut_off_shards": [7]}'; fi
  if [ "$minute" = $((minute_count * 3 / 4)) ]; then set_faults '{}'; fi
done
for _ in $(seq 12); do sleep 10; print_row; done
wait "$bench_pid"
jq -c '{checked_transactions, violations, failures}' "$directory/bench.json"
