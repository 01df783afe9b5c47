version: "2"
run:
  build-tags: [faults, interop, browser]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, intrange, lll, misspell, modernize, nolintlint,
    revive, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    depguard:
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          allow:
            - twinsync.example/twinsync/internal/base
          deny:
            - {pkg: twinsync.example/twinsync/, desc: base knows nothing of the domain}
        schema:
          files: ["**/internal/schema/**", "!$test"]
          list-mode: lax
          allow:
            - twinsync.example/twinsync/internal/base
            - twinsync.example/twinsync/internal/schema
          deny:
            - {pkg: twinsync.example/twinsync/, desc: schema is the lowest domain layer}
        codec:
          files: ["**/internal/codec/**", "!$test"]
          list-mode: lax
          allow:
            - twinsync.example/twinsync/internal/base
            - twinsync.example/twinsync/internal/schema
            - twinsync.example/twinsync/internal/codec
          deny:
            - {pkg: twinsync.example/twinsync/, desc: codec is above schema only}
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          list-mode: lax
          allow:
            - twinsync.example/twinsync/internal/base
            - twinsync.example/twinsync/internal/schema
            - twinsync.example/twinsync/internal/protocol
          deny:
            - {pkg: twinsync.example/twinsync/internal/, desc: protocol is above schema only}
        link:
          files: ["**/internal/link/**", "!$test"]
          deny:
            - {pkg: twinsync.example/twinsync/internal/edge, desc: link is below the nodes}
            - {pkg: twinsync.example/twinsync/internal/gateway, desc: link is below the nodes}
            - {pkg: twinsync.example/twinsync/internal/shore, desc: link is below the nodes}
        edge:
          files: ["**/internal/edge/**", "!$test"]
          deny:
            - {pkg: twinsync.example/twinsync/internal/gateway, desc: nodes share only protocols}
            - {pkg: twinsync.example/twinsync/internal/shore, desc: nodes share only protocols}
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          deny:
            - {pkg: twinsync.example/twinsync/internal/edge, desc: nodes share only protocols}
            - {pkg: twinsync.example/twinsync/internal/shore, desc: nodes share only protocols}
        shore:
          files: ["**/internal/shore/**", "!$test"]
          deny:
            - {pkg: twinsync.example/twinsync/internal/edge, desc: nodes share only protocols}
            - {pkg: twinsync.example/twinsync/internal/gateway, desc: nodes share only protocols}
        consumer:
          files: ["**/internal/consumer/**", "!$test"]
          deny:
            - {pkg: twinsync.example/twinsync/internal/edge, desc: consumers read through client}
            - {pkg: twinsync.example/twinsync/internal/gateway, desc: consumers read through client}
            - {pkg: twinsync.example/twinsync/internal/shore, desc: consumers read through client}
            - {pkg: twinsync.example/twinsync/internal/link, desc: consumers read through client}
            - {pkg: twinsync.example/twinsync/internal/codec, desc: consumers read through client}
        lab:
          files: ["$all", "!$test", "!**/cmd/**", "!**/internal/lab/**", "!**/internal/ops/commission/**"]
          deny:
            - {pkg: twinsync.example/twinsync/internal/ops/commission, desc: it uses lab/suggest for its bounds}
            - {pkg: twinsync.example/twinsync/internal/lab, desc: only cmd and tests import lab}
        checker:
          files: ["**/internal/lab/check/**", "!$test"]
          list-mode: lax
          allow:
            - twinsync.example/twinsync/internal/schema$
          deny:
            - {pkg: twinsync.example/twinsync/, desc: the checker shares no logic with what it checks}
        protocol-cores:
          files:
            - "**/internal/codec/**"
            - "**/internal/link/*.go"
            - "**/internal/link/{send,receive,capacity}/**"
            - "**/internal/edge/session/*.go"
            - "**/internal/edge/assembler/**"
            - "**/internal/gateway/allocator/**"
            - "**/internal/shore/twin/**"
            - "**/internal/shore/cluster/{core,clustertime}/**"
            - "!$test"
          deny:
            - {pkg: net$, desc: a protocol core takes messages and time as arguments}
            - {pkg: os$, desc: a protocol core takes messages and time as arguments}
            - {pkg: twinsync.example/twinsync/internal/ops, desc: a protocol core takes messages and time as arguments}
    lll:
      line-length: 120
      tab-width: 4
    misspell:
      ignore-rules: [mosquitto]
    errcheck:
      # A failed write to the terminal has nowhere to be reported.
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    nolintlint:
      require-explanation: true
      require-specific: true
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
