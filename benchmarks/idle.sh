#!/usr/bin/env bash
# Starts a cluster on this machine, and prints its start time and the idle cost of each storage process.
# Usage: benchmarks/idle.sh JUBILEE_BINARY [STORAGE_NODES [SHARDS]]. It needs Linux and jq.
# The defaults, 400 and 2000, need tens of GiB of memory and the 401 TCP ports from BASE_PORT.
set -euo pipefail
binary=$1 node_count=${2:-400} shard_count=${3:-2000}
settle_seconds=${SETTLE_SECONDS:-15} sample_seconds=${SAMPLE_SECONDS:-15}
# shellcheck source=benchmarks/cluster.sh
source "$(dirname "$0")/cluster.sh"
start_ms=$(date +%s%3N)
start_cluster data --storage-nodes "$node_count" --shards "$shard_count" --coordinators 1 --base-port "${BASE_PORT:-11000}"
ready_ms=$(date +%s%3N)
mapfile -t processes < <(jq -r '"/proc/\(.storage_nodes[].pid)"' "$directory/data.json")

read_cpu_ticks() { awk '{ print $14 + $15 }' "${processes[@]/%//stat}"; }
print_median_and_maximum() { jq -sj --arg name "$1" 'sort | map(. * 100 | round / 100) | "; \($name): median \(.[length / 2 | floor]), maximum \(.[-1])"'; }

sleep "$settle_seconds"
read_cpu_ticks >"$directory/before"
sleep "$sample_seconds"
read_cpu_ticks >"$directory/after"
printf 'start: %d ms' $((ready_ms - start_ms))
paste "$directory/before" "$directory/after" |
  awk -v ticks=$((sample_seconds * $(getconf CLK_TCK))) '{ print 100 * ($2 - $1) / ticks }' | print_median_and_maximum "% of a core"
awk '/^VmRSS/ { print $2 / 1024 }' "${processes[@]/%//status}" | print_median_and_maximum "resident MiB"
echo
