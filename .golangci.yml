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
        # One rule for each group of packages, which names the groups that it may import. internal/verify may import all.
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          allow:
            - jubilee.example/jubilee/internal/base/
          deny:
            - pkg: jubilee.example/jubilee
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          list-mode: lax
          allow:
            - jubilee.example/jubilee/internal/protocol/
            - jubilee.example/jubilee/internal/base/continuity$
            - jubilee.example/jubilee/internal/base/memory$
            - jubilee.example/jubilee/internal/base/prefetch$
            - jubilee.example/jubilee/internal/base/version$
            - jubilee.example/jubilee/kv$
          deny:
            - pkg: jubilee.example/jubilee
            - pkg: net
            - pkg: os
        storage:
          files: ["**/internal/storage/**", "**/kv/**", "!$test"]
          list-mode: lax
          allow:
            - jubilee.example/jubilee/internal/base/
            - jubilee.example/jubilee/internal/storage
            - jubilee.example/jubilee/kv
          deny:
            - pkg: jubilee.example/jubilee
        config:
          files: ["**/internal/config/**", "!$test"]
          list-mode: lax
          allow:
            - jubilee.example/jubilee/internal/base/
            - jubilee.example/jubilee/internal/config/
            - jubilee.example/jubilee/internal/protocol/
          deny:
            - pkg: jubilee.example/jubilee
        network:
          files: ["**/internal/network/**", "!$test"]
          list-mode: lax
          allow:
            - jubilee.example/jubilee/internal/base/
            - jubilee.example/jubilee/internal/config/
            - jubilee.example/jubilee/internal/network/
            - jubilee.example/jubilee/internal/protocol/
          deny:
            - pkg: jubilee.example/jubilee
        cluster:
          files: ["**/internal/cluster/**", "!$test"]
          list-mode: lax
          allow:
            - jubilee.example/jubilee/internal/base/
            - jubilee.example/jubilee/internal/cluster/
            - jubilee.example/jubilee/internal/config/
            - jubilee.example/jubilee/internal/network/
            - jubilee.example/jubilee/internal/protocol/
            - jubilee.example/jubilee/kv$
          deny:
            - pkg: jubilee.example/jubilee
        client:
          files: ["**/internal/client/**", "!$test"]
          list-mode: lax
          allow:
            - jubilee.example/jubilee/internal/base/
            - jubilee.example/jubilee/internal/client/
            - jubilee.example/jubilee/internal/cluster/
            - jubilee.example/jubilee/internal/config/
            - jubilee.example/jubilee/internal/network/
            - jubilee.example/jubilee/internal/protocol/
          deny:
            - pkg: jubilee.example/jubilee
        server:
          files: ["**/internal/server/**", "**/jubileeagent/*", "!$test"]
          deny:
            - pkg: jubilee.example/jubilee/internal/tools
            - pkg: jubilee.example/jubilee/internal/verify
        tools:
          files: ["**/internal/tools/**", "!$test"]
          deny:
            - pkg: jubilee.example/jubilee/internal/verify
        # The rule covers every package that it allows, so it bounds all that a user of the library compiles.
        client-library-is-light:
          files:
            - "${config-path}/*.go"
            - "${config-path}/kv/*.go"
            - "**/internal/{client,config}/**"
            - "**/internal/{base/anonymous,base/atomicfile,base/bulk,base/continuity,base/cores,base/delay,base/eventloop,base/memory,base/prefetch,base/serverurl,base/tuning,base/version,base/filelimit,base/wait,cluster/access,cluster/placement,network/relay,network/transport}/*"
            - "**/internal/protocol/{continuity,feed,hlc,message,record,shardround,throttle,token,watch,writer}/*"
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
            - golang.org/x/sync/semaphore
            - golang.org/x/sys
            - google.golang.org/protobuf
            - jubilee.example/jubilee/internal/base/anonymous$
            - jubilee.example/jubilee/internal/base/atomicfile$
            - jubilee.example/jubilee/internal/base/bulk$
            - jubilee.example/jubilee/internal/base/delay$
            - jubilee.example/jubilee/internal/base/continuity$
            - jubilee.example/jubilee/internal/base/cores$
            - jubilee.example/jubilee/internal/base/eventloop$
            - jubilee.example/jubilee/internal/base/memory$
            - jubilee.example/jubilee/internal/base/prefetch$
            - jubilee.example/jubilee/internal/base/serverurl$
            - jubilee.example/jubilee/internal/base/tuning$
            - jubilee.example/jubilee/internal/base/version$
            - jubilee.example/jubilee/internal/base/filelimit$
            - jubilee.example/jubilee/internal/base/wait$
            - jubilee.example/jubilee/internal/client/
            - jubilee.example/jubilee/internal/cluster/access$
            - jubilee.example/jubilee/internal/cluster/placement$
            - jubilee.example/jubilee/internal/config/
            - jubilee.example/jubilee/internal/network/relay$
            - jubilee.example/jubilee/internal/network/transport$
            - jubilee.example/jubilee/internal/base/continuity$
            - jubilee.example/jubilee/internal/protocol/feed$
            - jubilee.example/jubilee/internal/protocol/hlc$
            - jubilee.example/jubilee/internal/protocol/message$
            - jubilee.example/jubilee/internal/protocol/record$
            - jubilee.example/jubilee/internal/protocol/sequencer$
            - jubilee.example/jubilee/internal/protocol/token$
            - jubilee.example/jubilee/internal/protocol/shardround$
            - jubilee.example/jubilee/internal/protocol/throttle$
            - jubilee.example/jubilee/internal/protocol/watch$
            - jubilee.example/jubilee/internal/protocol/writer$
            - jubilee.example/jubilee/kv$
        only-the-executable-links-adapters:
          files:
            - "$all"
            - "!$test"
            - "!${config-path}/{benchmarks,cmd}/**"
            - "!**/kv/{etcd,postgres}/*"
            - "!**/internal/{server/externalstore,verify/audit,verify/storeserver}/*"
          deny:
            - pkg: github.com/jackc/pgx
            - pkg: go.etcd.io/etcd
            - pkg: jubilee.example/jubilee/internal/server/externalstore
            - pkg: jubilee.example/jubilee/kv/etcd
            - pkg: jubilee.example/jubilee/kv/postgres
        checker-shares-no-code-with-the-product:
          files:
            - "**/internal/verify/history/*"
          deny:
            - pkg: jubilee.example/jubilee
formatters:
  enable:
    - gofmt
