#!/usr/bin/env bash
# Usage: install-conda-postgres.sh MAJOR_VERSION NAME [PACKAGE]...
#
# Installs PostgreSQL and the further packages from conda-forge in the directory NAME of pgland's cache,
# unless it is there, and prints the directory of its programs.
set -euo pipefail

# postgres.FindBinaries searches both caches. Root's is outside its home
# directory, because the unprivileged PostgreSQL account must execute from it.
if ((EUID == 0)); then
	cache_directory=/var/cache/pgland
else
	cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/pgland
fi
prefix=$cache_directory/$2
umask 022
mkdir -p "$cache_directory"
exec 9>"$cache_directory/install.lock"
flock 9

if ! "$prefix/bin/postgres" --version &>/dev/null; then
	echo "Installing PostgreSQL $1 from conda-forge in $prefix" >&2
	rm -rf "$prefix"
	trap 'rm -rf "$prefix"' EXIT
	micromamba create --yes --quiet --root-prefix "$cache_directory/micromamba" --prefix "$prefix" \
		--override-channels --channel conda-forge "postgresql=$1" "${@:3}" 9>&- >&2
	trap - EXIT
fi
echo "$prefix/bin"
