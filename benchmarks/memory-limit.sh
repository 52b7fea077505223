#!/usr/bin/env bash
# Runs `jubilee bench` against storage nodes that each have their own memory cgroup, whose limit includes
# the page cache. The nodes size their heap and caches from that limit. It prints the result as JSON, with
# the traffic of the disk in the timed run, and fails if the kernel has killed a node.
# Usage: benchmarks/memory-limit.sh JUBILEE_BINARY LIMIT_MIB BENCH_FLAG... It needs Linux, jq and root.
# WARMUP_SECONDS and DURATION_SECONDS time the run, which needs --rate. STORAGE_FLAGS go to each node.
# CGROUP_PARENT is a cgroup directory with the memory controller. The nodes use the ports from BASE_PORT.
set -euo pipefail
binary=$1 limit_mib=$2 node_count=${STORAGE_NODES:-6} base_port=${BASE_PORT:-7500}
warmup_seconds=${WARMUP_SECONDS:-10} duration_seconds=${DURATION_SECONDS:-30}
shift 2
version_1_path=$(awk -F: '$2 == "memory" { print "/memory" $3 }' /proc/self/cgroup)
cgroup_prefix=${CGROUP_PARENT:-/sys/fs/cgroup$version_1_path}/jubilee-$$
directory=$(mktemp -d)
pids=() cgroups=() bench_pid=

remove_cluster() {
  kill -KILL "${pids[@]}" $bench_pid 2>/dev/null || true
  wait 2>/dev/null
  rm -rf "$directory"
  [ "${#cgroups[@]}" -eq 0 ] || rmdir "${cgroups[@]}"
}
trap remove_cluster EXIT

hosts=$(seq -s, -f 127.0.0.1:%g $((base_port + 1)) $((base_port + node_count)))
"$binary" init --output-dir "$directory" --storage-hosts "$hosts" >/dev/null
for node_id in $(seq "$node_count"); do
  cgroup=$cgroup_prefix-$node_id
  mkdir "$cgroup"
  cgroups+=("$cgroup")
  limit_path=$cgroup/memory.max
  [ -e "$limit_path" ] || limit_path=$cgroup/memory.limit_in_bytes
  echo $((limit_mib << 20)) >"$limit_path"
  (
    echo "$BASHPID" >"$cgroup/cgroup.procs"
    # As in `jubilee up`, a node gets twice its share of the cores. STORAGE_FLAGS is split into words.
    # shellcheck disable=SC2086
    GOMAXPROCS=$((2 * $(nproc) / node_count + 1)) exec "$binary" storage --config "$directory/cluster.yaml" \
      --node-id "$node_id" --data-dir "$directory/data-$node_id" ${STORAGE_FLAGS:-}
  ) 2>"$directory/node-$node_id.log" &
  pids+=("$!")
done

# read_disk_counters prints the reads, the sectors read and the sectors written of the nodes' disk.
read_disk_counters() { awk '{ print "[" $1 "," $3 "," $7 "]" }' "/sys/dev/block/$(stat -c %Hd:%Ld "$directory")/stat"; }

"$binary" bench --json --config "$directory/cluster.yaml" --warmup "${warmup_seconds}s" --duration "${duration_seconds}s" "$@" \
  >"$directory/result.json" 2> >(tee "$directory/bench.log" >&2) &
bench_pid=$!
until grep -qs ^offering "$directory/bench.log" || ! kill -0 "$bench_pid" 2>/dev/null; do sleep 0.1; done
sleep "$warmup_seconds"
before=$(read_disk_counters)
sleep "$duration_seconds"
after=$(read_disk_counters)
data_mib=$(du -sm "$directory/data-1/state/engine" | cut -f1)
wait "$bench_pid"
for pid in "${pids[@]}"; do kill -0 "$pid"; done
jq -c --argjson before "$before" --argjson after "$after" --argjson data_mib "$data_mib" '
  def get_rate(index): ($after[index] - $before[index]) / .duration_seconds;
  . + {node_data_mib: $data_mib, disk_reads_per_second: get_rate(0),
    disk_read_mb_per_second: (get_rate(1) * 512 / 1e6), disk_write_mb_per_second: (get_rate(2) * 512 / 1e6)}' "$directory/result.json"
