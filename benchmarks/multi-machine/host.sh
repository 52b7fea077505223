#!/usr/bin/env bash
# Performs one host's part of a step of a benchmark on separate machines. Run the same step on every host.
# Usage: host.sh SETTINGS_FILE HOST_INDEX STEP ARGUMENT... README.md has the settings and the steps.
# shellcheck disable=SC2154 # SETTINGS_FILE assigns them.
set -euo pipefail
script_directory=$(dirname "$(realpath "$0")") host_index=$2 step=$3
coordinator_hosts=() grpc_host_count=0 base_port=7000 init_flags=()
# shellcheck source=/dev/null
source "$1"
shift 3

first_load_index=${#storage_hosts[@]} first_coordinator_index=$((${#storage_hosts[@]} + ${#load_hosts[@]}))
process_index=$((host_index - first_load_index)) metrics_base_port=$((base_port + first_coordinator_index + ${#coordinator_hosts[@]}))
export JUBILEE_CONFIG=$state_directory/cluster/cluster.yaml JUBILEE_LOG_LEVEL=${JUBILEE_LOG_LEVEL:-info}
binary=$state_directory/jubilee history_directory=$data_directory/history

is_storage_host() { ((host_index < first_load_index)); }
is_load_host() { ((process_index >= 0 && host_index < first_coordinator_index)); }
is_first_load_host() { ((process_index == 0)); }
record_event() { echo "$EPOCHREALTIME $*" >>"$output_directory/events"; }

# format_addresses FIRST_PORT HOST[@ZONE]... prints HOST:PORT[@ZONE],... with consecutive ports, so that hosts may share a machine.
format_addresses() {
  local port=$1 host addresses=()
  for host in "${@:2}"; do addresses+=("${host%@*}:$((port++))${host#"${host%@*}"}"); done
  (IFS=, && echo "${addresses[*]}")
}

list_peer_flags() {
  echo --config "$JUBILEE_CONFIG" --process-index "$process_index" --process-count "${#load_hosts[@]}" \
    --peers "$(format_addresses $((base_port + first_load_index)) "${load_hosts[@]}")" --peer-listen "$listen_host:$((base_port + host_index))"
}

create_cluster() {
  local flags=("${init_flags[@]}")
  ((${#coordinator_hosts[@]} == 0)) || flags+=(--coordinator-hosts "$(format_addresses $((base_port + first_coordinator_index)) "${coordinator_hosts[@]}")")
  "$1" init --output-dir "$cluster_directory" --listen-host "$listen_host" --storage-hosts "$(format_addresses "$base_port" "${storage_hosts[@]}")" "${flags[@]}"
}

# stop_process NAME SIGNAL ends the process of NAME.pid, unless its ID now belongs to a process without the state directory in its arguments.
stop_process() {
  local pid
  [ -f "$state_directory/$1.pid" ] && read -r pid <"$state_directory/$1.pid" || return 0
  rm "$state_directory/$1.pid"
  grep -qsF "$state_directory" "/proc/$pid/cmdline" || return 0
  kill "-$2" "$pid"
  # The ports are free only once the last thread has ended.
  while grep -qsE '^(State:.[^Z]|Threads:.([2-9]|1.))' "/proc/$pid/status"; do sleep 0.02; done
}

# start_process NAME COMMAND... runs COMMAND in the background.
start_process() {
  "${@:2}" >>"$output_directory/$1.log" 2>&1 </dev/null &
  echo $! >"$state_directory/$1.pid"
}

select_build() {
  mkdir -p "$state_directory" "$data_directory" "$output_directory"
  rm -rf "$state_directory/cluster"
  cp -r "$cluster_directory" "$state_directory/cluster"
  rm -f "$state_directory/cluster/credentials/bootstrap-permit"
  [ -z "${2:-}" ] || echo "tuning: {$2}" >>"$JUBILEE_CONFIG"
  ln -sf "$(realpath "$1")" "$binary"
}

restart_node() {
  local flags=(--metrics-address "$listen_host:$((metrics_base_port + host_index))")
  ! is_load_host || return 0
  stop_process node TERM
  select_build "$@"
  if is_storage_host; then
    start_process node "$binary" storage --node-id $((host_index + 1)) --data-dir "$data_directory/node" \
      --runtime-dir "$runtime_directory" --enable-fault-hooks "${flags[@]}"
  else
    start_process node "$binary" coordinator --node-id $((host_index - first_coordinator_index + 1)) "${flags[@]}"
  fi
}

# wait_until_serving MARGIN_SECONDS also waits for the nodes that started more than that long before this step.
wait_until_serving() {
  until "$binary" status --check --json --no-status-records --timeout 5s 2>/dev/null |
    jq -e --argjson limit $((SECONDS + $1)) 'all(.nodes[]; .status != null and .status.uptime_seconds < $limit)' >/dev/null; do
    ((SECONDS < 120)) || { echo "the cluster is not in service after 120 s" >&2; return 1; }
    sleep 0.5
  done
}

start_cluster() {
  stop_process node KILL
  is_load_host || { restart_node "$@"; return; }
  select_build "$@"
  is_first_load_host || return 0
  if [ -d "$history_directory" ]; then
    wait_until_serving 5
  else
    "$binary" node bootstrap --timeout 2m >>"$output_directory/bootstrap.log"
    mkdir "$history_directory"
    wait_until_serving 3600
  fi
  record_event "start $*"
}

erase_data() {
  stop_process node KILL
  rm -rf "$data_directory/node" "$history_directory" "$runtime_directory"
}

run_bench() {
  local name=$1 flags exit_code=0
  is_load_host || return 0
  read -ra flags < <(list_peer_flags)
  flags+=(--history-dir "$history_directory")
  if ((process_index < ${#load_hosts[@]} - grpc_host_count)); then flags+=(--clients "$2"); else flags+=(--via grpc --clients 1); fi
  if is_first_load_host; then
    start_process monitor python3 "$script_directory/metrics.py" record "$state_directory/$name.metrics" "$metrics_interval" \
      "$(format_addresses "$metrics_base_port" "${storage_hosts[@]%@*}")"
    rm -f "$history_directory/results.jsonl"
  fi
  "$binary" bench "${flags[@]}" "${@:3}" >"$output_directory/$name.log" 2>&1 || exit_code=$?
  if is_first_load_host; then
    stop_process monitor TERM
    # A run that failed at once has neither file, and other steps wait for its exit code.
    [ ! -f "$state_directory/$name.metrics" ] || gzip -c "$state_directory/$name.metrics" >"$output_directory/$name.metrics.gz"
    [ ! -f "$history_directory/results.jsonl" ] || cp "$history_directory/results.jsonl" "$output_directory/$name.jsonl"
    ((exit_code == 0)) || tail -n 3 "$output_directory/$name.log"
  fi
  echo "$exit_code" >"$output_directory/$name.exit-code"
  return "$exit_code"
}

print_summary() {
  [ -f "$output_directory/$1.log" ] || { echo "run $1 has not started" >&2; return 1; }
  until [ -f "$output_directory/$1.exit-code" ]; do sleep 0.2; done
  jq -rs -f "$script_directory/phases.jq" "$output_directory/$1.jsonl"
}

wait_for_phase() {
  until grep -qs "^phase $2:" "$output_directory/$1.log"; do
    if [ -f "$output_directory/$1.exit-code" ] || { [ ! -f "$output_directory/$1.log" ] && ((SECONDS > 2)); }; then
      echo "run $1 has not started, or has ended without phase $2" >&2
      return 1
    fi
    sleep 0.1
  done
}

profile_nodes() {
  local node_id
  for node_id in $(python3 "$script_directory/metrics.py" select "$state_directory/$1.metrics"); do
    "$binary" profile --node-id "$node_id" --duration "$3" --output "$output_directory/$1-$2-node-$node_id.pprof" >/dev/null &
  done
  wait
}

cut_shard() {
  local node_ids
  node_ids=$("$binary" status --json --no-status-records |
    jq -r --argjson shard "$1" '[.nodes[] | select(any(.status.replicas[]?; .shard == $shard)).id] | join(",")')
  "$binary" set-faults --node-ids "$node_ids" "{\"cut_off_shards\": [$1]}" >/dev/null
  record_event "shard $1 is cut off on nodes $node_ids"
  sleep "$2"
  "$binary" set-faults --node-ids "$node_ids" '{}' >/dev/null
  record_event "shard $1 is connected"
}

wait_until_stoppable() {
  local index node_ids=()
  for index in "${!storage_hosts[@]}"; do [[ ${storage_hosts[index]} != *@"$1" ]] || node_ids+=($((index + 1))); done
  "$binary" node wait-stoppable --timeout "$2" "${node_ids[@]}" >/dev/null
  record_event "zone $1 is stoppable after $SECONDS s"
}

finalize_upgrade() {
  record_event "finalize starts"
  "$binary" upgrade finalize --timeout 1m
  record_event "finalize has ended"
}

check_history() {
  local flags
  is_load_host || return 0
  read -ra flags < <(list_peer_flags)
  "$binary" check --connect-timeout 1m "${flags[@]}" "${1:-$history_directory}"/*.history 2>&1 | if is_first_load_host; then tee -a "$output_directory/check.log"; else cat >/dev/null; fi
}

case $step in
  init) create_cluster "$@" ;;
  start) start_cluster "$@" ;;
  restart) restart_node "$@" ;;
  select) select_build "$@" ;;
  stop) stop_process node TERM ;;
  erase) erase_data ;;
  bench) run_bench "$@" ;;
  check) check_history "$@" ;;
  summary) ! is_first_load_host || print_summary "$@" ;;
  wait-phase) ! is_first_load_host || wait_for_phase "$@" ;;
  profile) ! is_first_load_host || profile_nodes "$@" ;;
  cut-shard) ! is_first_load_host || cut_shard "$@" ;;
  wait-stoppable) ! is_first_load_host || wait_until_stoppable "$@" ;;
  finalize) ! is_first_load_host || finalize_upgrade ;;
  *) echo "step $step is unknown" >&2; exit 2 ;;
esac
