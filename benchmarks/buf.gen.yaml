# In this directory: "$(go -C ../tools/generate tool -n buf)" generate
version: v2
inputs:
  - directory: classic/classicpb
plugins:
  - local: [go, -C, ../tools/generate, tool, protoc-gen-go]
    out: classic/classicpb
    opt: paths=source_relative
  - local: [go, -C, ../tools/generate, tool, protoc-gen-go-vtproto]
    out: classic/classicpb
    opt: [paths=source_relative, features=marshal+unmarshal+unmarshal_unsafe+size]
