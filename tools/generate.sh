#!/usr/bin/env bash
# Regenerates the Go code of the protobuf packages named as arguments (default: all), for example
# `tools/generate.sh record`. The package "v1" is the public API.
set -euo pipefail
cd "$(dirname "$0")/.."

module=$(go list -m)
get_tool_path() { go -C tools/generate tool -n "$1"; }
format_plugin() { printf '{"local":"%s","out":".","opt":["module=%s"%s]}' "$(get_tool_path "$1")" "$module" "${2:-}"; }

packages=("$@")
[ $# -gt 0 ] || mapfile -t packages < <(ls proto/jubilee)
for package in "${packages[@]}"; do
  if [ "$package" = v1 ]; then
    plugin=$(format_plugin protoc-gen-connect-go)
  else
    features=marshal+unmarshal+size
    [ "$package" != record ] || features+=+unmarshal_unsafe
    options=",\"features=$features\""
    # With "pool", a repeated field decodes into the elements within its capacity. message.Decode supplies them.
    for name in ReadRequest ReadReply PrepareRequest KeyPrepare StatusRequest StatusReply; do
      options+=",\"pool=$module/internal/protocol/message.$name\""
    done
    plugin=$(format_plugin protoc-gen-go-vtproto "$options")
  fi
  "$(get_tool_path buf)" generate --path "proto/jubilee/$package" \
    --template "{\"version\":\"v2\",\"plugins\":[$(format_plugin protoc-gen-go),$plugin]}"
done
