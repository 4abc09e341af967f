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

# postgres.FindBinaries searches both prefixes. Root's is outside its home
# directory, because the unprivileged PostgreSQL account must execute from it.
if ((EUID == 0)); then
	cache_directory=/var/cache/pgland
else
	cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/pgland
fi
umask 022
mkdir -p "$cache_directory"
exec 9>"$cache_directory/install.lock"
flock 9
if .tools/find-postgres &>/dev/null; then
	exit 0
fi

echo "Installing PostgreSQL 18 from conda-forge in $cache_directory/postgres"
rm -rf "$cache_directory/postgres"
trap 'rm -rf "$cache_directory/postgres"' EXIT
micromamba create --yes --quiet --root-prefix "$cache_directory/micromamba" --prefix "$cache_directory/postgres" \
	--override-channels --channel conda-forge 'postgresql=18' 9>&-
.tools/find-postgres >/dev/null
trap - EXIT
