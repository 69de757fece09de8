version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocritic
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  settings:
    depguard: # the direction of imports; docs/internals/architecture.md has the table
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          allow:
            - rove.example/rove/internal/base/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
        sys:
          list-mode: lax
          files: ["**/internal/sys/**", "!$test"]
          allow:
            - rove.example/rove/internal/sys/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
        model:
          list-mode: lax
          files: ["**/internal/model/**", "!$test"]
          allow:
            - rove.example/rove/internal/base/
            - rove.example/rove/internal/model/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
        engine:
          list-mode: lax
          files: ["**/internal/engine/**", "!$test"]
          allow:
            - rove.example/rove/internal/base/
            - rove.example/rove/internal/model/
            - rove.example/rove/internal/engine/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
        monitor-parts: # each owns its state, and can be tested without a monitor
          list-mode: lax
          files: ["**/internal/engine/{bitset,cut,effort,instance,order,piece,search,wording}/**"]
          deny:
            - {pkg: rove.example/rove/internal/engine/monitor, desc: a part knows its monitor only by an interface}
        protocol:
          list-mode: lax
          files: ["**/internal/protocol/**", "!$test"]
          allow:
            - rove.example/rove/internal/base/
            - rove.example/rove/internal/model/
            - rove.example/rove/internal/engine/
            - rove.example/rove/internal/protocol/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
            - {pkg: net, desc: the protocol does no I/O}
            - {pkg: os, desc: the protocol does no I/O}
        shard-parts: # each owns its state, and can be tested without a shard
          list-mode: lax
          files: ["**/internal/protocol/{catalog,chore,expiry}/**"]
          deny:
            - {pkg: rove.example/rove/internal/protocol/shard, desc: a part knows its shard only by an interface}
            - {pkg: rove.example/rove/internal/protocol/replication, desc: a part knows its shard only by an interface}
            - {pkg: rove.example/rove/internal/engine/, desc: a part runs no monitor}
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          allow:
            - rove.example/rove/internal/base/
            - rove.example/rove/internal/sys/
            - rove.example/rove/internal/model/
            - rove.example/rove/internal/storage/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
        migrate:
          list-mode: lax
          files: ["**/internal/migrate/**", "!$test"]
          allow:
            - rove.example/rove/internal/base/
            - rove.example/rove/internal/model/
            - rove.example/rove/internal/storage/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test"]
          allow:
            - rove.example/rove/internal/base/
            - rove.example/rove/internal/sys/
            - rove.example/rove/internal/model/
            - rove.example/rove/internal/engine/
            - rove.example/rove/internal/protocol/
            - rove.example/rove/internal/storage/
            - rove.example/rove/internal/migrate
            - rove.example/rove/internal/spool/
            - rove.example/rove/internal/server/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
        tools:
          list-mode: lax
          files: ["**/internal/tools/**", "!$test"]
          allow:
            - rove.example/rove/internal/base/
            - rove.example/rove/internal/model/
            - rove.example/rove/internal/engine/
            - rove.example/rove/internal/tools/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
        verify:
          list-mode: lax
          files: ["**/internal/verify/**", "!$test"]
          allow:
            - rove.example/rove/internal/base/
            - rove.example/rove/internal/sys/
            - rove.example/rove/internal/model/
            - rove.example/rove/internal/engine/
            - rove.example/rove/internal/protocol/
            - rove.example/rove/internal/storage/
            - rove.example/rove/internal/migrate
            - rove.example/rove/internal/spool/
            - rove.example/rove/internal/server/
            - rove.example/rove/internal/tools/
            - rove.example/rove/internal/verify/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
        client:
          list-mode: lax
          files: ["**/client/**", "**/internal/spool/**", "!$test"]
          allow:
            - rove.example/rove/internal/base/
            - rove.example/rove/internal/model/
            - rove.example/rove/internal/spool/
          deny:
            - {pkg: rove.example/rove/internal/, desc: it is in a group that this one may not import}
    misspell:
      ignore-rules: [cancelled, cancelling, labelled]
  exclusions:
    presets: [std-error-handling]
    paths: [node_modules]
    rules:
      - {linters: [staticcheck], text: S2 is superseded} # by a format that has no dictionaries
formatters:
  enable: [gofmt]
