#!/usr/bin/env bash
# Prints the closed-loop rate of each workload, shape of transaction and interface, as the rows of a Markdown table.
# Usage: benchmarks/width.sh JUBILEE_BINARY [WORKLOAD...]. It needs Linux and jq.
# A cell has the median of three runs on one cluster, their range, and the median CPU time per transaction in microseconds.
# A shape is KEYS_PER_TRANSACTION:VALUE_BYTES:KEY_COUNT:CONCURRENCY; 0 selects the workload's distribution.
set -uo pipefail
binary=$1
shift
[ $# -gt 0 ] || set -- boards boards-low-skew commits reads hot-list hot-put hot-update churn peer-mix peer-write peer-uniform
# A request holds 16 MiB, which bounds the values of 20 and 1,000 keys.
shapes=${SHAPES:-0:0:20000:256 1:10:20000:256 1:1048576:100:8 20:10:20000:64 20:524288:100:2 1000:10:20000:4 1000:15000:4000:2}

# shellcheck disable=SC2016
cell_filter='
def format: if . >= 10 then round else . * 10 | round / 10 end;
.closed_loops | sort_by(.transactions_per_second) | map(.transactions_per_second | format) as $rates | (map(.failed_fraction) | max) as $failed |
  " \($rates[1]) (\($rates[0])-\($rates[2])); \(map(.transactions_per_core_second) | sort[1] | if . > 0 then 1e6 / . | round else "-" end)" +
  if $failed > 0.001 then "; \($failed * 100 | format)% failed |" else " |" end'

exit_code=0
for workload in "$@"; do
  for shape in $shapes; do
    IFS=: read -r transaction_keys value_bytes key_count concurrency <<<"$shape"
    # The commits of hot-update are serial, so more callers only wait longer.
    if [ "$workload" = hot-update ] && [ "$concurrency" -gt 16 ]; then concurrency=16; fi
    printf '| %s | %s | %s |' "$workload" "$transaction_keys" "$value_bytes"
    for via in ${INTERFACES:-library grpc grpc-unary json}; do
      if result=$("$binary" bench --json --workload "$workload" --via "$via" --keys-per-transaction "$transaction_keys" \
        --value-bytes "$value_bytes" --keys "$key_count" --storage-nodes "${STORAGE_NODES:-6}" \
        --rate 1 --warmup 0s --duration "${DURATION:-3s}" --closed-loop "$concurrency,$concurrency,$concurrency" 2>>"${LOG:-/dev/null}"); then
        jq -j "$cell_filter" <<<"$result"
      else
        printf ' exit code %s |' $?
        exit_code=1
      fi
    done
    echo
  done
done
exit $exit_code
