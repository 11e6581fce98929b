version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nolintlint, revive, unconvert, unparam]
  exclusions:
    presets: [std-error-handling]
  settings:
    depguard:
      rules:
        state-machines:
          files: ["**/internal/scheduler/**", "**/internal/shedding/**", "**/internal/playlist/**", "**/internal/segmenter/**", "!$test"]
          deny:
            - {pkg: net, desc: state machines use no network}
            - {pkg: os, desc: state machines use no files}
            - {pkg: syscall, desc: state machines use no system calls}
            - {pkg: sync, desc: the caller serializes access to a state machine}
            - {pkg: github.com/pocket-arena/sparecast/internal/monotonic, desc: the caller passes the time}
        product:
          files: ["**/internal/**", "!**/internal/bench/**", "!**/internal/sim/**", "!**/internal/checker/**", "!**/internal/report/**", "!**/internal/cli/**", "!$test"]
          deny:
            - {pkg: github.com/pocket-arena/sparecast/internal/bench, desc: the product does not import the load tool}
            - {pkg: github.com/pocket-arena/sparecast/internal/sim, desc: the product does not import the simulator}
            - {pkg: github.com/pocket-arena/sparecast/internal/checker, desc: the product does not import the checker}
        checker:
          files: ["**/internal/checker/**", "**/internal/history/**", "!$test"]
          allow:
            - $gostd
            - github.com/bluenviron/gohlslib/v2/pkg/playlist
            - github.com/pocket-arena/sparecast/internal/history
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/pocket-arena/sparecast]
