#!/usr/bin/env bash
# Prints the closed-loop rate of bench for several shapes of transaction, as the rows of a Markdown table.
# Usage: benchmarks/width.sh JUBILEE_BINARY [CASE...]. It needs jq.
# A case is WORKLOAD:KEYS_PER_TRANSACTION:VALUE_BYTES:KEY_COUNT:CONCURRENCY; 0 selects the workload's distribution.
set -euo pipefail
binary=$1
shift
[ $# -gt 0 ] || set -- peer-uniform:1:{10,1000}:50000:256 peer-uniform:1:1048576:200:16 \
  peer-uniform:20:{10,1000}:50000:128 peer-uniform:20:524288:400:4 peer-uniform:1000:{10,1000}:50000:8 peer-uniform:1000:15000:10000:4 \
  boards:{1,20}:0:50000:256 boards:1000:0:50000:8 \
  {boards,commits,reads,hot-list,hot-put,churn,peer-mix,peer-write,peer-uniform}:0:0:50000:256 hot-update:0:0:50000:16

for case in "$@"; do
  IFS=: read -r workload transaction_keys value_bytes key_count concurrency <<<"$case"
  printf '| %s | %s | %s |' "$workload" "$transaction_keys" "$value_bytes"
  for via in ${INTERFACES:-library grpc grpc-unary json}; do
    "$binary" bench --json --workload "$workload" --via "$via" --keys-per-transaction "$transaction_keys" \
      --value-bytes "$value_bytes" --keys "$key_count" --storage-nodes "${STORAGE_NODES:-6}" \
      --rate 1 --warmup 0s --duration "${DURATION:-3s}" --closed-loop "$concurrency" 2>>"${LOG:-/dev/null}" |
      jq -j '.closed_loops[0] | " \(.transactions_per_second | round); \(1e6 / .transactions_per_core_second | round)" +
        (if .failed_fraction > 0.001 then "; \(.failed_fraction * 1000 | round / 10)% failed |" else " |" end)'
  done
  echo
done
