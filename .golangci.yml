version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
  exclusions:
    presets:
      - std-error-handling
      - common-false-positives
  settings:
    errcheck:
      exclude-functions: ["(*jubilee.example/jubilee.Transaction).AddWrites"]
    nolintlint:
      require-explanation: true
      require-specific: true
    depguard:
      rules:
        storage-has-no-transaction-logic:
          files:
            - "**/internal/storage/**"
            - "**/kv/**"
          list-mode: lax
          allow:
            - jubilee.example/jubilee/internal/storage
            - jubilee.example/jubilee/internal/storeserver
            - jubilee.example/jubilee/internal/transport/transporttest$
            - jubilee.example/jubilee/internal/wait$
            - jubilee.example/jubilee/kv
          deny:
            - pkg: jubilee.example/jubilee
        protocol-has-no-io:
          files:
            - "**/internal/{agent,hlc,item,message,record,writer}/*"
            - "!$test"
          list-mode: lax
          allow:
            - jubilee.example/jubilee/internal/hlc$
            - jubilee.example/jubilee/internal/item$
            - jubilee.example/jubilee/internal/message$
            - jubilee.example/jubilee/internal/record$
            - jubilee.example/jubilee/kv$
          deny:
            - pkg: jubilee.example/jubilee
            - pkg: net
            - pkg: os
        # The rule covers every package that it allows, so it bounds all that a user of the library compiles.
        client-library-is-light:
          files:
            - "${config-path}/*.go"
            - "${config-path}/kv/*.go"
            - "**/internal/{atomicfile,commitfault,credentials,hlc,message,placement,record,relay,router,token,topology,transport,wait,writer,writerhost}/*"
            - "**/internal/topology/topologypb/*"
            - "!$test"
          list-mode: strict
          allow:
            - $gostd
            - github.com/cespare/xxhash
            - github.com/google/uuid
            - github.com/hashicorp/golang-lru
            - github.com/planetscale/vtprotobuf
            - go.opentelemetry.io/otel/attribute
            - go.opentelemetry.io/otel/codes
            - go.opentelemetry.io/otel/trace
            - go.yaml.in/yaml
            - golang.org/x/sys
            - google.golang.org/protobuf
            - jubilee.example/jubilee/internal/atomicfile$
            - jubilee.example/jubilee/internal/commitfault$
            - jubilee.example/jubilee/internal/credentials$
            - jubilee.example/jubilee/internal/hlc$
            - jubilee.example/jubilee/internal/message$
            - jubilee.example/jubilee/internal/placement$
            - jubilee.example/jubilee/internal/record$
            - jubilee.example/jubilee/internal/relay$
            - jubilee.example/jubilee/internal/router$
            - jubilee.example/jubilee/internal/token$
            - jubilee.example/jubilee/internal/topology$
            - jubilee.example/jubilee/internal/topology/topologypb$
            - jubilee.example/jubilee/internal/transport$
            - jubilee.example/jubilee/internal/wait$
            - jubilee.example/jubilee/internal/writer$
            - jubilee.example/jubilee/internal/writerhost$
            - jubilee.example/jubilee/kv$
        only-the-executable-links-adapters:
          files:
            - "$all"
            - "!$test"
            - "!${config-path}/{benchmarks,cmd}/**"
            - "!**/kv/{etcd,postgres}/*"
            - "!**/internal/{externalstore,storeserver}/*"
          deny:
            - pkg: github.com/jackc/pgx
            - pkg: go.etcd.io/etcd
            - pkg: jubilee.example/jubilee/internal/externalstore
            - pkg: jubilee.example/jubilee/kv/etcd
            - pkg: jubilee.example/jubilee/kv/postgres
        servers-have-no-test-tools:
          files:
            - "**/internal/{admin,agenthost,clustertime,coordinator,externalstore,gossip,heap,lease,monitoring,node,remotestore}/*"
            - "**/jubileeagent/*"
            - "!$test"
          deny:
            - pkg: jubilee.example/jubilee/internal/bench
            - pkg: jubilee.example/jubilee/internal/faults
            - pkg: jubilee.example/jubilee/internal/history
            - pkg: jubilee.example/jubilee/internal/localcluster
            - pkg: jubilee.example/jubilee/internal/simulation
            - pkg: jubilee.example/jubilee/internal/storeserver
            - pkg: jubilee.example/jubilee/internal/testbinary
            - pkg: jubilee.example/jubilee/internal/workload
        checker-shares-no-code-with-the-product:
          files:
            - "**/internal/history/*"
          deny:
            - pkg: jubilee.example/jubilee
formatters:
  enable:
    - gofmt
