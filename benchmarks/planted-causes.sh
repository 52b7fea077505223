#!/usr/bin/env bash
# Tests the time accounting: runs six nodes and three load processes on this machine, with one planted cause, and prints the tables.
# Usage: planted-causes.sh JUBILEE_BINARY CAUSE SHARED_CORES SEPARATE_CORE [BENCH_FLAG...]
# CAUSE is none, cpu, delay, hot-key, pause, kill, slow-client, dead-client or overload. It affects node 3, or load process 1.
# Only the causes cpu and slow-client use SEPARATE_CORE. The ports start at BASE_PORT (7000), and the files are under TMPDIR.
set -euo pipefail
binary=$(realpath "$1") cause=$2 shared_cores=$3 separate_core=$4
shift 4
host_script=$(dirname "$(realpath "$0")")/multi-machine/host.sh directory=$(mktemp -d)
node_indexes=(0 1 2 3 4 5) load_indexes=(6 7 8) workload=boards rate=600 load_pids=() competitor_pids=()

cat >"$directory/settings.sh" <<SETTINGS
storage_hosts=(127.0.0.1 127.0.0.1 127.0.0.1 127.0.0.1 127.0.0.1 127.0.0.1) load_hosts=(127.0.0.1 127.0.0.1 127.0.0.1)
listen_host=127.0.0.1 base_port=${BASE_PORT:-7000} metrics_interval=10 cluster_directory=$directory/cluster
data_directory=$directory/\$host_index/data output_directory=$directory/\$host_index/output
state_directory=$directory/\$host_index/state runtime_directory=$directory/\$host_index/runtime
SETTINGS

run_step() {
  local cores=$shared_cores
  [[ $cause:$1 != cpu:2 && $cause:$1 != slow-client:7 ]] || cores=$separate_core
  taskset -c "$cores" "$host_script" "$directory/settings.sh" "$@"
}

clean_up() {
  kill "${competitor_pids[@]}" 2>/dev/null || true
  for index in "${node_indexes[@]}"; do run_step "$index" erase; done
  rm -rf "$directory"
}
trap clean_up EXIT

case $cause in
  none | cpu | delay | pause | kill | slow-client | dead-client) ;;
  hot-key) workload=hot-update rate=200 ;;
  overload) rate=30000 ;;
  *) echo "cause $cause is unknown" >&2; exit 2 ;;
esac
run_step 0 init "$binary" >/dev/null
for index in "${node_indexes[@]}" 7 8 6; do run_step "$index" start "$binary"; done
read -r node_pid <"$directory/2/state/node.pid"
for index in "${load_indexes[@]}"; do
  run_step "$index" bench run 1 --workload "$workload" --keys 20000 --rate "$rate" --warmup 2s --duration 20s --recovery-timeout 30s \
    --time-accounting "$directory/accounting" "$@" &
  load_pids+=($!)
done
until [ -f "$directory/6/output/run.log" ]; do sleep 0.1; done
run_step 6 wait-phase run 1
case $cause in
  cpu | slow-client)
    for _ in 1 2 3 4 5 6 7 8; do
      taskset -c "$separate_core" timeout 23 sha256sum /dev/zero &
      competitor_pids+=($!)
    done
    ;;
  delay) "$binary" set-faults --config "$directory/6/state/cluster/cluster.yaml" --node-ids 3 '{"delay_probability": 1, "max_delay_ms": 30}' >/dev/null ;;
  pause) sleep 8 && kill -STOP "$node_pid" && sleep 4 && kill -CONT "$node_pid" ;;
  kill) kill -KILL "$node_pid" ;;
  dead-client) sleep 8 && kill -KILL "$(pgrep -P "$(pgrep -P "${load_pids[1]}")")" ;;
esac
wait "${load_pids[@]}" || true
cat "$directory/accounting.md"
