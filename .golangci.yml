version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - asciicheck
    - bidichk
    - bodyclose
    - copyloopvar
    - dupl
    - durationcheck
    - errorlint
    - forbidigo
    - gocognit
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nilerr
    - nilnesserr
    - nolintlint
    - predeclared
    - reassign
    - revive
    - sloglint
    - testifylint
    - thelper
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    errcheck:
      check-type-assertions: true
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
        - (github.com/jackc/pgx/v5.Tx).Rollback
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: '^(pg_query|parser)\.(Parse|Scan|Deparse|Normalize|Fingerprint|Split|Summary|IsUtilityStmt)((To[A-Z]|From|With|PlPgSql|Utility)\w*)?$'
          pkg: '^github.com/pganalyze/pg_query_go'
          msg: a crash of libpg_query ends the process; use the package syntax
    gocognit:
      min-complexity: 30
    govet:
      enable:
        - nilness
        - unusedwrite
    nolintlint:
      require-explanation: true
      require-specific: true
    testifylint:
      disable:
        - require-error
    thelper:
      test:
        begin: false
      benchmark:
        begin: false
      tb:
        begin: false
        name: false
    revive:
      enable-default-rules: true
      rules:
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,testing.TB"
  exclusions:
    rules:
      # A deferred Close runs after the result is decided.
      - linters: [errcheck]
        source: '^\s*defer .*\.Close\('
      - linters: [dupl, forbidigo, unparam]
        path: _test\.go
      - linters: [forbidigo]
        path: internal/sql/syntax/parserprocess/
      # The checker shares no code with what it checks.
      - linters: [forbidigo]
        path: internal/testing/checker/

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/pgland/pgland
