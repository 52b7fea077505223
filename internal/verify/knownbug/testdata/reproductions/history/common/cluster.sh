# Common setup of the reproductions. Source it from bash.
set -u
: "${JUBILEE_BINARY:?}" "${BASE_PORT:?}"
work_directory=$(mktemp -d)
cluster_pid=

stop_cluster() {
  [ -z "$cluster_pid" ] || { kill "$cluster_pid" 2>/dev/null; wait "$cluster_pid" 2>/dev/null; }
  rm -rf "$work_directory"
}
trap stop_cluster EXIT

fail_setup() { echo "SETUP ERROR: $*"; exit 2; }

# start_cluster runs `jubilee up` with further flags, and waits until it serves.
start_cluster() {
  "$JUBILEE_BINARY" up --data-dir "$work_directory/data" --base-port "$BASE_PORT" "$@" >"$work_directory/up.log" 2>&1 &
  cluster_pid=$!
  config_path=$work_directory/data/cluster.yaml
  for _ in $(seq 240); do
    "$JUBILEE_BINARY" status --config "$config_path" --check >/dev/null 2>&1 && curl -sf "http://127.0.0.1:$BASE_PORT/readyz" >/dev/null && return
    sleep 0.25
  done
  fail_setup "the cluster does not serve after 60 s: $(tail -3 "$work_directory/up.log")"
}

# build_typescript_client builds a copy of the client in $work_directory/typescript.
build_typescript_client() {
  cp -r "${JUBILEE_SOURCE:?}/clients/typescript" "$work_directory/typescript" &&
    (cd "$work_directory/typescript" && npm ci && npm run build) >"$work_directory/npm.log" 2>&1 || fail_setup "npm: $(tail -3 "$work_directory/npm.log")"
}

# build_go_program builds the Go files in its arguments against JUBILEE_SOURCE, as $work_directory/program.
build_go_program() {
  local source_directory
  source_directory=$(cd "${JUBILEE_SOURCE:?}" && pwd)
  mkdir "$work_directory/go" && cp "$@" "$source_directory/go.sum" "$work_directory/go" || fail_setup "cannot copy $1"
  {
    sed 's|^module .*|module reproduction|' "$source_directory/go.mod"
    echo "require jubilee.example/jubilee v0.0.0"
    echo "replace jubilee.example/jubilee => $source_directory"
  } >"$work_directory/go/go.mod"
  (cd "$work_directory/go" && GOWORK=off go build -trimpath -buildvcs=false -o ../program .) || fail_setup "go build failed"
}
