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
          files: ["**/internal/storage/**", "**/kv/**"]
          deny:
            - pkg: jubilee.example/jubilee/internal/agent
            - pkg: jubilee.example/jubilee/internal/hlc
            - pkg: jubilee.example/jubilee/internal/message
            - pkg: jubilee.example/jubilee/internal/record
            - pkg: jubilee.example/jubilee/internal/writer
        protocol-has-no-io:
          files: ["**/internal/agent/*", "**/internal/writer/*", "**/internal/record/*"]
          deny:
            - pkg: jubilee.example/jubilee/internal/storage
            - pkg: jubilee.example/jubilee/internal/transport
            - pkg: net
formatters:
  enable:
    - gofmt
