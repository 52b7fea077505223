# shellcheck shell=bash disable=SC2154
# The local clusters of the scripts beside this file, which source it after they have set $binary.
# At exit, it ends their background jobs and deletes $directory.
directory=$(mktemp -d) up_pids=()
trap 'jobs -pr | xargs -r kill; wait; rm -rf "$directory"' EXIT

# start_cluster NAME FLAG... runs `jubilee up` on $directory/NAME, and returns once every shard serves requests.
# The result of `up` is in $directory/NAME.json. With CORES, the cluster runs on that list of cores.
start_cluster() {
  local path=$directory/$1
  : >"$path.json"
  ${CORES:+taskset -c "$CORES"} "$binary" up --json --log-level warn --data-dir "$path" "${@:2}" >"$path.json" &
  up_pids+=($!)
  until [ -s "$path.json" ]; do kill -0 "${up_pids[-1]}"; sleep 0.1; done
}
