version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, gocritic, misspell, nolintlint, revive, unconvert, unparam]
  exclusions:
    presets: [std-error-handling]
    rules:
      # forbidigo applies only to the state machines.
      - {linters: [forbidigo], path-except: "/(timeline|hls|scheduler|segmenter|shedding)/"}
      - {linters: [forbidigo], path: _test\.go$}
      # cgo's pointer checks expand to such a comparison.
      - {linters: [gocritic], path: /libav/, text: dupSubExpr}
  settings:
    forbidigo:
      analyze-types: true
      forbid:
        - {pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer)$, msg: the caller of a state machine passes the time}
        - {pattern: ^rand\.(N|Int.*|Uint.*|Float.*|ExpFloat64|NormFloat64|Perm|Shuffle|Read|Text)$, msg: a state machine uses no global random source}
    # Imports point one way: cmd, cli, tools, roles, adapters, state machines. A pkg is a prefix unless it ends in $.
    depguard:
      rules:
        state-machines:
          files: ["**/internal/channel/timeline/**", "**/internal/delivery/hls/**", "**/internal/scheduling/scheduler/**", "**/internal/ingest/segmenter/**", "**/internal/scheduling/shedding/**", "**/internal/scheduling/verification/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pocket-arena/sparecast/internal/channel
            - github.com/pocket-arena/sparecast/internal/cluster$
            - github.com/pocket-arena/sparecast/internal/scheduling/job
            - github.com/pocket-arena/sparecast/internal/media
            - github.com/pocket-arena/sparecast/internal/codec
            - github.com/pocket-arena/sparecast/internal/platform/timing
            - github.com/pocket-arena/sparecast/internal/protocols/mpegts$
            - github.com/pocket-arena/sparecast/internal/storage/object
            - github.com/pocket-arena/sparecast/internal/scheduling/scheduler
            - github.com/pocket-arena/sparecast/internal/protocols/wire
            - github.com/pocket-arena/sparecast/internal/platform/timing
          deny:
            - {pkg: net, desc: state machines use no network}
            - {pkg: os, desc: state machines use no files}
            - {pkg: syscall, desc: state machines use no system calls}
            - {pkg: sync, desc: the caller serializes access to a state machine}
            - {pkg: github.com/pocket-arena/sparecast/internal, desc: state machines import only value types}
        commands:
          files: ["**/internal/**", "!$test"]
          deny:
            - {pkg: github.com/pocket-arena/sparecast/internal/cli, desc: only cmd imports the commands}
        product:
          files: ["**/internal/**", "!**/internal/cli/**", "!**/internal/tools/**", "!**/mpegtstest/**", "!**/s3test/**", "!$test"]
          deny:
            - {pkg: github.com/pocket-arena/sparecast/internal/tools, desc: the product does not import the tools}
            - {pkg: github.com/pocket-arena/sparecast/internal/server, desc: adapters do not import roles}
            - {pkg: github.com/pocket-arena/sparecast/internal/worker$, desc: adapters do not import roles}
        configuration:
          files:
            - "**/internal/**"
            - "!**/internal/cli/**"
            - "!**/internal/tools/demo/**"
            - "!**/internal/tools/localcluster/**"
            - "!**/internal/operations/provision/**"
            - "!**/internal/server/**"
            - "!$test"
          deny:
            - {pkg: github.com/pocket-arena/sparecast/internal/operations/config, desc: a package takes its own Options}
        checker:
          files: ["**/internal/tools/checker/**", "**/internal/tools/history/**", "!$test"]
          allow:
            - $gostd
            - github.com/pocket-arena/sparecast/internal/tools/history
        audit:
          files: ["**/test/audit/**"]
          list-mode: lax
          allow:
            - github.com/pocket-arena/sparecast/internal/tools/localcluster
            - github.com/pocket-arena/sparecast/internal/tools/testenv
          deny:
            - {pkg: github.com/pocket-arena/sparecast/internal, desc: the audit is written from the documents}
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/pocket-arena/sparecast]
