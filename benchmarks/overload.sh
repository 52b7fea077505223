#!/usr/bin/env bash
# Offers a cluster on this machine more than its peak, or small calls beside large ones, from clients that never back off.
# Usage: benchmarks/overload.sh JUBILEE_BINARY APILOAD_BINARY SECTION VIA..., with internal/verify/apiload's values of -via.
# The section coordinator gives the coordinator one core, and cluster gives the three storage nodes one. The sections
# heavy-commits and heavy-reads limit neither. It needs Linux and 32 cores. RATES replaces the phases of a section.
# The first phase is a warm-up, and so is the first with heavy callers, in which the heaps grow.
set -euo pipefail
binary=$1 apiload=$2 section=$3 port=${BASE_PORT:-11000}
# shellcheck source=benchmarks/cluster.sh
source "$(dirname "$0")/cluster.sh"
CORES=0-11 coordinator_cores=12-19 load_cores=20-31 rates=500,500,500,500,500,500
overload_rates=0,0,2x,2x,0.7x,10x,10x,0.7x
case $section in
  coordinator) CORES=0-5 coordinator_cores=6 load_cores=8-31 rates=$overload_rates flags=(-clients 4) ;;
  cluster) CORES=0 coordinator_cores=2-13 load_cores=14-31 rates=$overload_rates flags=(-clients 4 -callers 2000) ;;
  heavy-commits) flags=(-heavy-callers "0,0,32,1,4,32" -heavy-mib 15) ;;
  heavy-reads) flags=(-heavy-callers "0,0,16,1,4,16" -heavy-mib 60 -heavy-reads) ;;
  *) echo "section $section is not coordinator, cluster, heavy-commits or heavy-reads" >&2; exit 2 ;;
esac

for via in "${@:4}"; do
  start_cluster "$via" --coordinators 0 --base-port $((port + 1))
  config=$directory/$via/load.yaml
  { grep -v '^coordinators:' "$directory/$via/cluster.yaml"; echo "coordinators: [{id: 1, address: '127.0.0.1:$port'}]"; } >"$config"
  taskset -c "$coordinator_cores" "$binary" coordinator --log-level error --config "$config" &
  coordinator_pid=$!
  until (: <"/dev/tcp/127.0.0.1/$port") 2>/dev/null; do kill -0 $coordinator_pid; sleep 0.1; done
  echo "$section, $via"
  taskset -c "$load_cores" timeout 60 "$apiload" -config "$config" -via "$via" -rates "${RATES:-$rates}" -duration "${PHASE:-2s}" "${flags[@]}" || echo "apiload failed"
  kill $coordinator_pid "${up_pids[-1]}"
  wait
  rm -r "${directory:?}/$via"
done
