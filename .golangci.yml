version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, gocritic, misspell, nolintlint, revive, unconvert, unparam]
  exclusions:
    presets: [std-error-handling]
    rules:
      # forbidigo applies only to the state machines.
      - {linters: [forbidigo], path-except: "^internal/(playlist|scheduler|segmenter|shedding)/"}
      - {linters: [forbidigo], path: _test\.go$}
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
          files: ["**/internal/playlist/**", "**/internal/scheduler/**", "**/internal/segmenter/**", "**/internal/shedding/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pocket-arena/sparecast/internal/channel
            - github.com/pocket-arena/sparecast/internal/cluster
            - github.com/pocket-arena/sparecast/internal/job
            - github.com/pocket-arena/sparecast/internal/media
            - github.com/pocket-arena/sparecast/internal/mpegts$
            - github.com/pocket-arena/sparecast/internal/object
            - github.com/pocket-arena/sparecast/internal/scheduler
            - github.com/pocket-arena/sparecast/internal/wire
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
          files:
            - "**/internal/**"
            - "!**/internal/bench/**"
            - "!**/internal/checker/**"
            - "!**/internal/cli/**"
            - "!**/internal/demo/**"
            - "!**/internal/report/**"
            - "!**/internal/sim/**"
            - "!$test"
          deny:
            - {pkg: github.com/pocket-arena/sparecast/internal/bench, desc: the product does not import the load tool}
            - {pkg: github.com/pocket-arena/sparecast/internal/checker, desc: the product does not import the checker}
            - {pkg: github.com/pocket-arena/sparecast/internal/demo, desc: the product does not import the demo}
            - {pkg: github.com/pocket-arena/sparecast/internal/history, desc: the product does not import the checker's input}
            - {pkg: github.com/pocket-arena/sparecast/internal/localcluster, desc: the product does not start clusters}
            - {pkg: github.com/pocket-arena/sparecast/internal/report, desc: the product does not import the tools' reports}
            - {pkg: github.com/pocket-arena/sparecast/internal/scenario, desc: the product does not import the tools' scenarios}
            - {pkg: github.com/pocket-arena/sparecast/internal/sim, desc: the product does not import the simulator}
            - {pkg: github.com/pocket-arena/sparecast/internal/server, desc: adapters do not import roles}
            - {pkg: github.com/pocket-arena/sparecast/internal/worker$, desc: adapters do not import roles}
        configuration:
          files:
            - "**/internal/**"
            - "!**/internal/cli/**"
            - "!**/internal/demo/**"
            - "!**/internal/localcluster/**"
            - "!**/internal/provision/**"
            - "!**/internal/server/**"
            - "!$test"
          deny:
            - {pkg: github.com/pocket-arena/sparecast/internal/config, desc: a package takes its own Options}
        checker:
          files: ["**/internal/checker/**", "**/internal/history/**", "!$test"]
          allow:
            - $gostd
            - github.com/pocket-arena/sparecast/internal/history
        audit:
          files: ["**/test/audit/**"]
          list-mode: lax
          allow:
            - github.com/pocket-arena/sparecast/internal/localcluster
            - github.com/pocket-arena/sparecast/internal/testenv
          deny:
            - {pkg: github.com/pocket-arena/sparecast/internal, desc: the audit is written from the documents}
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/pocket-arena/sparecast]
