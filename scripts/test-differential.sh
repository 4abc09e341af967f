#!/usr/bin/env bash
# Usage: test-differential.sh [GO_TEST_FLAG]...
#
# Runs the short differential test on each supported major version of PostgreSQL.
set -euo pipefail
cd "$(dirname "$0")/.."

default_directory=$(go run ./scripts/find-postgres)
for version in 17 18; do
	if [[ $("$default_directory/postgres" --version) == "postgres (PostgreSQL) $version"* ]]; then
		directory=$default_directory
	elif command -v micromamba >/dev/null; then
		directory=$(scripts/install-conda-postgres.sh "$version" "postgres-$version")
	else
		echo "Install micromamba. Without it, the differential test does not run on PostgreSQL $version." >&2
		[[ -z ${PGLAND_TEST_REQUIRE_ALL:-} ]] || exit 1
		continue
	fi
	echo "Differential test on PostgreSQL $version"
	# The test builds pgland itself, so Go's test cache would miss a change of the program.
	PGLAND_POSTGRES_BIN=$directory go test -count 1 -timeout 60m ./internal/testing/differential -differential.seed="${version}000" "$@"
done
