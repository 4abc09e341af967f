#!/usr/bin/env bash
# Measures branches beside the reference load, with one primary and one branch host.
# Each ARGUMENTS is one list of flags for `pgland-bench branches`. The first call
# creates the dataset and the host's copy, and later calls reuse both. Run it as
# root, after `make build`, with PGLAND_POSTGRES_BIN set.
set -euo pipefail
if [ $# -lt 4 ]; then
	echo "usage: $0 PRIMARY_DIRECTORY HOST_DIRECTORY SIZE RATE [ARGUMENTS]..." >&2
	exit 2
fi
primary_directory=$1 host_directory=$2 size=$3 rate=$4
shift 4
bin=${PGLAND_BIN:-$(dirname "$0")/../bin}
export PGLAND_DATABASE_PASSWORD=benchmark-password
get_url() { echo "postgres://$1@127.0.0.1:5499/postgres"; }
run_as_nobody() { (cd / && setpriv --reuid nobody --regid nogroup --clear-groups "$PGLAND_POSTGRES_BIN/$1" "${@:2}" >/dev/null); }
run_query() { "$PGLAND_POSTGRES_BIN/psql" "$(get_url postgres)" --quiet --tuples-only --no-align --command "$1"; }

stop_processes() {
	jobs -p | xargs --no-run-if-empty kill
	wait
	run_as_nobody pg_ctl --pgdata "$primary_directory" --timeout 600 stop
}

if [ ! -d "$primary_directory" ]; then
	install --directory --owner nobody "$primary_directory"
	run_as_nobody initdb --pgdata "$primary_directory" --username postgres --auth trust
	printf '%s\n' port=5499 "unix_socket_directories=''" wal_level=logical max_connections=200 shared_buffers=8GB \
		max_wal_size=12GB wal_keep_size=8GB >>"$primary_directory/postgresql.conf"
fi
run_as_nobody pg_ctl --pgdata "$primary_directory" --log "$primary_directory/log" start
trap stop_processes EXIT
if [ -z "$(run_query "SELECT to_regnamespace('pgland')")" ]; then
	run_query "CREATE ROLE app LOGIN; GRANT ALL ON SCHEMA public TO app; GRANT ALL ON DATABASE postgres TO app"
	"$bin/pgland-bench" dataset --database-url "$(get_url app)" --size "$size" --parallelism "$(nproc)"
	DATABASE_URL=$(get_url postgres) "$bin/pgland" init --role app
	run_query CHECKPOINT
fi

mkdir -p "$host_directory"
printf '%s\n' "database_url = '$(get_url pgland)'" "data_directory = '$host_directory/data'" "listen = '127.0.0.1:7499'" \
	"log_level = 'debug'" "${BRANCH_HOST_TOML:-}" >"$host_directory/host.toml"
"$bin/pgland" branch-host --config "$host_directory/host.toml" 2>"$host_directory/host.log" &
host_pid=$!
until curl --silent --fail http://127.0.0.1:7499/readyz >/dev/null; do
	kill -0 $host_pid
	sleep 1
done
[ $# -gt 0 ] || exit 0

start_lsn=$(run_query "SELECT pg_current_wal_lsn()") started_at=$SECONDS
"$bin/pgland-bench" load --database-url "$(get_url app)" --rate "$rate" --duration 24h &
load_pid=$!
sleep 20
for arguments; do
	echo "$(run_query "SELECT pg_size_pretty(pg_database_size('postgres'))"): $arguments"
	# shellcheck disable=SC2086 # It is a list of flags.
	"$bin/pgland-bench" branches --database-url "$(get_url pgland)" $arguments 2>"$host_directory/client.log" || tail -n 3 "$host_directory/client.log"
done
echo "WAL: $(run_query "SELECT pg_size_pretty(round((pg_current_wal_lsn() - '$start_lsn') / $((SECONDS - started_at))))") a second"
kill $load_pid
wait $load_pid
