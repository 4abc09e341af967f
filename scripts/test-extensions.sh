#!/usr/bin/env bash
# Usage: test-extensions.sh [GO_TEST_FLAG]...
#
# Runs the tests that need a PostgreSQL with pgvector and PostGIS.
set -euo pipefail
cd "$(dirname "$0")/.."

if ! command -v micromamba >/dev/null; then
	echo "Install micromamba. Without it, the tests with pgvector and PostGIS do not run." >&2
	[[ -z ${PGLAND_TEST_REQUIRE_ALL:-} ]]
	exit
fi
directory=$(scripts/install-conda-postgres.sh 18 postgres-extensions pgvector postgis)
PGLAND_POSTGRES_BIN=$directory go test -count 1 ./test -run TestLargeChangesBesideExtensions -third-party-extensions "$@"
