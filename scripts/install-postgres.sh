#!/usr/bin/env bash
# Makes PostgreSQL 17 or 18 available: uses one that is present, or installs
# one from conda-forge, or says what to install.
set -euo pipefail
cd "$(dirname "$0")/.."

if ! command -v go >/dev/null; then
	echo "Go was not found. Install the version that go.mod names, or a later one." >&2
	exit 1
fi
go build -o .tools/ ./scripts/find-postgres

# An explicit directory is never replaced by an installation.
if [[ -n ${PGLAND_POSTGRES_BIN:-} ]]; then
	exec .tools/find-postgres >/dev/null
fi
if .tools/find-postgres &>/dev/null; then
	exit 0
fi

if ! command -v micromamba >/dev/null; then
	cat >&2 <<'MESSAGE'
PostgreSQL 17 or 18 was not found. Do one of these, then run make again:
  - install micromamba, with which this script installs PostgreSQL 18 from conda-forge
  - install the package postgresql-18 (Debian, Ubuntu) or postgresql18-server (RHEL, Fedora)
  - set PGLAND_POSTGRES_BIN to the directory that contains postgres and initdb
MESSAGE
	exit 1
fi

scripts/install-conda-postgres.sh 18 postgres >/dev/null
.tools/find-postgres >/dev/null
