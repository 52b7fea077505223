#!/usr/bin/env bash
# Runs checked load on three nodes that delay each frame by up to 14 ms, first without loss, and then with 1% of the
# frames dropped and 1% duplicated. Prints the failed calls, and the p50 and p99 of commits and reads in ms.
# Usage: benchmarks/message-faults.sh JUBILEE_BINARY CLIENT_COUNT... It needs jq.
set -euo pipefail
binary=$1
# shellcheck source=benchmarks/cluster.sh
source "$(dirname "$0")/cluster.sh"
start_cluster data --shards 100 --coordinators 0 --base-port 0 --enable-fault-hooks
config=$directory/data/cluster.yaml

for client_count in "${@:2}"; do
  for probability in 0 0.01; do
    "$binary" set-faults --config "$config" --node-ids 1,2,3 >/dev/null \
      "{\"delay_probability\": 1, \"max_delay_ms\": 14, \"drop_probability\": $probability, \"duplicate_probability\": $probability}"
    "$binary" bench --config "$config" --workload boards --keys 20000 --rate "${RATE:-750}" --clients "$client_count" \
      --warmup 5s --duration "${DURATION:-15s}" --read-back-fraction 0.05 --json 2>"$directory/bench.log" |
      jq -r --arg name "$client_count clients, loss $probability" '"\($name): \(.failed) of \(.failed + .succeeded) failed, \(.violations) violations; " +
        "commits \(.commit_p50_ms | round)/\(.commit_p99_ms | round), reads \(.read_p50_ms | round)/\(.read_p99_ms | round)"' ||
      { cat "$directory/bench.log" >&2; exit 1; }
  done
done
