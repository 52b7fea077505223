#!/usr/bin/env bash
# Applies faults to one zone of three under checked load. For each phase it prints the failed share, and each second's
# commit p50, worse p99 in ms, and failed calls. A phase of over a minute has the worst second of each 60th instead.
# Usage: benchmarks/zones.sh JUBILEE_BINARY FAULT..., where FAULT is restart, kill, pause, cut, power-loss or packet-loss.
# It needs root, iproute2, nftables and jq, and runs in its own network namespaces. With at least 4 more cores than
# STORAGE_NODES, each node has one core, and the clients have the others. Otherwise each zone and the clients have a quarter
# of the cores, so that a returning zone takes none from the others. The variables below set the size and the load.
set -euo pipefail
[ "${1:-}" = --isolated ] || exec unshare --net "$0" --isolated "$@"
binary=$(realpath "$2") faults=("${@:3}") node_count=${STORAGE_NODES:-6} loss_percent=${LOSS_PERCENT:-3}
normal_seconds=${NORMAL_SECONDS:-8} fault_seconds=${FAULT_SECONDS:-15} return_seconds=${RETURN_SECONDS:-15}
bench_flags=(--workload boards --rate "${RATE:-2500}" --clients "${CLIENT_COUNT:-16}" --keys "${KEY_COUNT:-100000}" --max-outstanding 65536)
for fault in "${faults[@]}"; do
  [[ $fault =~ ^(restart|kill|pause|cut|power-loss|packet-loss)$ ]] || { echo "fault $fault is unknown" >&2; exit 2; }
done
hash ip nft jq
directory=$(mktemp -d)
trap 'exec 2>/dev/null; jobs -pr | xargs -r kill -KILL; [ "${#zone_pids[@]}" = 0 ] || kill -KILL "${zone_pids[@]}" || true; wait; rm -rf "$directory"' EXIT
zone_pids=()
export JUBILEE_CONFIG=$directory/cluster/cluster.yaml
mapfile -t cores < <(taskset -pc $$ | sed 's/.* //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done)
join_words() { local IFS=,; echo "$*"; }
is_pinned=$((${#cores[@]} >= node_count + 4)) quarter=$((${#cores[@]} / 4))
((quarter > 0)) || { echo "4 cores are required, but ${#cores[@]} are available" >&2; exit 2; }

# Zone c is behind one virtual link.
unshare --net sleep infinity &
in_zone=(nsenter --net --target $!)
until [ "$(readlink "/proc/$!/ns/net")" != "$(readlink /proc/self/ns/net)" ]; do sleep 0.01; done
ip link add uplink type veth peer name uplink netns $!
ip -batch - <<<$'link set lo up\nlink set uplink up\naddress add 192.0.2.1/24 dev uplink'
"${in_zone[@]}" ip -batch - <<<$'link set lo up\nlink set uplink up\naddress add 192.0.2.2/24 dev uplink'

set_loss() {
  local rules="table ip loss {}; delete table ip loss; table ip loss { chain input { type filter hook input priority 0;
    iifname uplink numgen random mod 100 offset 1 <= $1 drop; }; }"
  nft "$rules" && "${in_zone[@]}" nft "$rules"
}

start_node() {
  local prefix=(taskset -c "$(join_words "${cores[@]:$1 % 3 * quarter:quarter}")")
  if ((is_pinned)); then prefix=(taskset -c "${cores[$1 - 1]}"); fi
  if (($1 % 3 == 0)); then prefix+=("${in_zone[@]}"); fi
  GOMEMLIMIT=${NODE_MEMORY:-1000MiB} GOMAXPROCS=1 "${prefix[@]}" "$binary" storage --node-id "$1" \
    --data-dir "$directory/data-$1" --runtime-dir "$directory/runtime-$1" 2>>"${LOG_DIRECTORY:-$directory}/node-$1.log" &
  if (($1 % 3 == 0)); then zone_pids+=($!) && disown; fi
}

kill_zone() { kill -KILL "${zone_pids[@]}" && zone_pids=(); }

start_fault() {
  case $1 in
    restart) kill -TERM "${zone_pids[@]}" && zone_pids=() ;;
    kill) kill_zone ;;
    pause) kill -STOP "${zone_pids[@]}" ;;
    cut) set_loss 100 ;;
    power-loss) set_loss 100 && kill_zone ;;
    packet-loss) set_loss "$loss_percent" ;;
  esac
}

end_fault() {
  set_loss 0
  if [ "${#zone_pids[@]}" != 0 ]; then kill -CONT "${zone_pids[@]}" && return; fi
  for node in $(seq 3 3 "$node_count"); do start_node "$node"; done
}

# Zone a may stop once every replica of zone c votes, and is near its leader's log.
print_recovery_time() {
  local start_ms=$((${EPOCHREALTIME/./} / 1000)) node_ids
  mapfile -t node_ids < <(seq 1 3 "$node_count")
  "$binary" node wait-stoppable --timeout "${return_seconds}s" "${node_ids[@]}" >/dev/null 2>&1 || { echo "after $1, the zone has not caught up in $return_seconds s"; return; }
  echo "after $1, the zone has caught up in $((${EPOCHREALTIME/./} / 1000 - start_ms)) ms"
}

zones=(c a b) hosts=()
for node in $(seq "$node_count"); do hosts+=("192.0.2.$((node % 3 ? 1 : 2)):$((7000 + node))@${zones[node % 3]}"); done
"$binary" init --output-dir "$directory/cluster" --storage-hosts "$(join_words "${hosts[@]}")" --shards "${SHARD_COUNT:-$((5 * node_count))}" >/dev/null
echo "tuning: {${TUNING:-}}" >>"$JUBILEE_CONFIG"
for node in $(seq "$node_count"); do start_node "$node"; done
until "$binary" status --check >/dev/null 2>&1; do
  ((SECONDS < 120)) || { echo "the cluster is not in service after 120 s" >&2; exit 1; }
  sleep 0.5
done

taskset -c "$(join_words "${cores[@]:is_pinned ? node_count : 3 * quarter}")" "$binary" bench --config "$JUBILEE_CONFIG" "${bench_flags[@]}" --warmup 3s \
  --duration $((normal_seconds + ${#faults[@]} * (fault_seconds + return_seconds)))s --data-dir "$directory" \
  --read-back-fraction 0.05 --progress --json >"$directory/bench.json" 2>"$directory/bench.log" &
bench_pid=$!
until grep -qs ' txn/s ' "$directory/bench.log"; do kill -0 $bench_pid || { cat "$directory/bench.log" >&2; exit 1; }; sleep 0.02; done
sleep $((normal_seconds - 1))
for fault in "${faults[@]}"; do
  start_fault "$fault"
  sleep "$fault_seconds"
  end_fault
  print_recovery_time "$fault" &
  sleep "$return_seconds"
done
wait $bench_pid || tail -3 "$directory/bench.log" >&2

jq -r --argjson normal "$normal_seconds" --argjson fault "$fault_seconds" --argjson return "$return_seconds" --args '
  def get_p99: [.commit_p99_ms, .read_p99_ms] | max | round;
  def merge_seconds: (length / 60 | ceil) as $count | [range(0; length; $count) as $first | .[$first:$first + $count] | max_by(get_p99) + {failed: (map(.failed) | add)}];
  def format_phase($name; $start; $length): .timeline[$start:$start + $length] |
    "\($name), \((map(.failed) | add) / (map(.failed + .succeeded) | add) * 1e5 | round / 1e3)% failed: " +
    (merge_seconds | map("\(.commit_p50_ms | round)/\(get_p99)\(if .failed > 0 then "!\(.failed)" else "" end)") | join(" "));
  format_phase("normal"; 0; $normal),
  (range($ARGS.positional | length) as $index | ($normal + $index * ($fault + $return)) as $start |
    format_phase($ARGS.positional[$index]; $start; $fault), format_phase("return"; $start + $fault; $return)),
  "\(.violations) violations in \(.checked_transactions) transactions; failures: \([.timeline[].failures | keys[]] | unique | join(", "))"
  ' "${faults[@]}" <"$directory/bench.json"
