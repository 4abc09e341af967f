#!/usr/bin/env bash
# Sets up one machine of a benchmark cluster. docs/design/benchmarks.md has the procedure.
# Run it as root after `make build`, on a private network: nothing is encrypted.
set -euo pipefail

print_usage() {
	cat >&2 <<-END
		usage: $0 COMMAND ARGUMENT...

		  compress DIRECTORY IMAGE:SIZE...  mount btrfs with zstd, on one loop file for each IMAGE
		  template SIZE                     create the dataset, and serve it
		  clone NAME SOURCE [COMPRESSED [SECOND]]
		                                    become a standby of SOURCE, with its cold files in COMPRESSED,
		                                    and as many other full segments as fit in the directory SECOND
		  promote HOST...                   promote the standby with the most WAL; the others follow it
		  rejoin NAME PRIMARY               rewind a killed primary, and make it a standby
		  limit-memory MEGABYTES            occupy all other memory; 0 releases it
		  install HOST...                   install pgland, and print the benchmark's environment
		  fail-over SECONDS COUNT HOST...   COUNT times, at multiples of SECONDS: if this node is the primary,
		                                    kill it, promote one of the other nodes HOST, and clone that
		  burn-cpu HOST [SQL]               run 16 CPU-bound queries, or SQL, for 4 s in every 12
		  prioritize-sampler                keep the checker's sampler on this node at a real-time priority
		  node-agent                        run a node agent beside this database node
		  receiver                          receive the effects
		  server NAME PORT HOST...          run a server; RECEIVER_HOST names a remote receiver
		  branch-host ADDRESS HOST...       run a branch host; BRANCH_HOST_TOML adds keys

		The database nodes' NAMEs are db1, db2 and db3, and each HOST is one of them. The last six
		commands stay in the foreground.
		Required: PGLAND_POSTGRES_BIN, PGPASSWORD (for every role), BENCHMARK_DIRECTORY.
		BENCHMARK_SETTINGS adds lines to postgresql.conf.
	END
	exit 2
}
[ $# -gt 0 ] || print_usage

directory=${BENCHMARK_DIRECTORY:?} data_directory=$BENCHMARK_DIRECTORY/data
bin=${PGLAND_BIN:-$(realpath "$(dirname "$0")/../bin")}
export PATH=${PGLAND_POSTGRES_BIN:?}:$PATH PGLAND_DATABASE_PASSWORD=${PGPASSWORD:?}
mkdir -p "$directory"
cd "$directory"

run_as_nobody() { setpriv --reuid nobody --regid nogroup --clear-groups "$@"; }
control_server() { run_as_nobody pg_ctl --pgdata "$data_directory" --log "$data_directory/log" --timeout 1800 "$@"; }
format_url() { local IFS=,; echo "postgres://$1:$PGPASSWORD@${*:2}/payments?sslmode=disable"; }
format_conninfo() { echo "host=$2 user=postgres password=$PGPASSWORD application_name=$1"; }
run_query() { psql "$(format_url postgres "$1")" --quiet --no-psqlrc --tuples-only --no-align --set ON_ERROR_STOP=1 <<<"$2"; }
set_setting() { run_query "$1" "ALTER SYSTEM SET $2 = '$3'; SELECT FROM pg_reload_conf()"; }
wait_until() { until [ "$(run_query "$1" "SELECT $2")" = t ]; do sleep 0.05; done; }

mount_compressed() {
	local image devices=()
	for image in "${@:2}"; do
		truncate --size "${image#*:}" "${image%:*}"
		# Direct I/O keeps the compressed blocks out of the page cache, where the file system allows it.
		devices+=("$(losetup --find --show "${image%:*}")")
		losetup --direct-io=on "${devices[-1]}" 2>/dev/null || true
	done
	mkfs.btrfs --quiet --data single --metadata single "${devices[@]}" >/dev/null
	mount --mkdir --options "noatime,compress-force=zstd:1,discard=async$(printf ',device=%s' "${devices[@]}")" "${devices[0]}" "$1"
}

create_template() {
	install --directory --owner nobody "$data_directory"
	install --owner nobody --mode 600 <(echo "$PGPASSWORD") password
	run_as_nobody initdb --pgdata "$data_directory" --username postgres --pwfile password --auth scram-sha-256 --locale C.UTF-8
	printf 'host %s all samenet scram-sha-256\n' all replication >>"$data_directory/pg_hba.conf"
	control_server --options "-c wal_level=minimal -c max_wal_senders=0 -c fsync=off -c full_page_writes=off -c shared_buffers=2GB" start
	psql "host=127.0.0.1 user=postgres" --command "CREATE ROLE app LOGIN PASSWORD '$PGPASSWORD'" --command "CREATE DATABASE payments OWNER app"
	"$bin/pgland-bench" dataset --size "$1" --parallelism "$(nproc)" --database-url "$(format_url app 127.0.0.1)"
	control_server stop
	sync
	write_settings
	control_server start
}

# A standby's limits must equal the primary's, so every machine has the same settings.
write_settings() {
	cat >"$data_directory/postgresql.conf" <<-END
		listen_addresses = '*'
		unix_socket_directories = ''
		wal_level = logical
		max_connections = 400
		max_wal_senders = 32
		shared_buffers = $(awk '/MemAvailable/ { print int($2 / 4096) }' /proc/meminfo)MB
		min_wal_size = 1GB
		max_wal_size = 2GB
		# pg_rewind reads back to the last checkpoint.
		wal_keep_size = 2560MB
		wal_compression = zstd
		wal_retrieve_retry_interval = 200ms
		log_line_prefix = '%m [%p] %a '
		${BENCHMARK_SETTINGS:-}
	END
}

# Usage: list_files HOST CONDITION
list_files() {
	run_query "$1" "
		SELECT path FROM pg_class c LEFT JOIN pg_index i ON i.indexrelid = c.oid, generate_series(0, (pg_relation_size(c.oid) - 1) >> 30) segment,
		  concat_ws('.', pg_relation_filepath(c.oid), nullif(segment, 0)) path
		WHERE pg_relation_size(c.oid) > 2^26 AND ($2)"
}

is_full_segment="(pg_stat_file(path)).size = 2^30"
# The load never writes the cards, the TOASTed values, the ledger's full segments and the upper half of the accounts, and rarely the customers' indexes.
is_cold="starts_with(c.relname, 'card') OR c.relkind = 't' OR starts_with(c.relname, 'customers') AND c.relkind = 'i'
	OR $is_full_segment AND (starts_with(c.relname, 'ledger') AND i.indisprimary IS NOT FALSE OR c.relname = 'accounts' AND segment * 2^31 > pg_relation_size(c.oid))"

# Usage: bind_files DIRECTORY, with paths on standard input
# PostgreSQL does not notice a bind mount on a file, whereas pg_basebackup would skip a symbolic link.
bind_files() {
	local path
	while read -r path; do
		install -D /dev/null "$1/$path"
		install -D /dev/null "$data_directory/$path"
		mount --bind "$1/$path" "$data_directory/$path"
	done
}

start_standby() {
	write_settings
	echo "primary_conninfo = '$(format_conninfo "$1" "$2")'" >"$data_directory/postgresql.auto.conf"
	echo "cluster_name = '$1'" >>"$data_directory/postgresql.conf"
	touch "$data_directory/standby.signal"
	chown --recursive nobody "$data_directory"
	control_server start
}

clone_server() {
	mkdir --mode 700 "$data_directory"
	[ $# -lt 3 ] || list_files "$2" "$is_cold" | bind_files "$3"
	[ $# -lt 4 ] || list_files "$2" "$is_full_segment AND NOT ($is_cold)" | sed --quiet "1,$(($(df --output=avail "$4" | tail --lines 1) >> 20))p" | bind_files "$4"
	pg_basebackup --dbname "$(format_url postgres "$2")" --pgdata - --format tar --wal-method fetch --checkpoint fast --no-manifest \
		--compress server-zstd:level=1,workers=4 |
		zstd --decompress | tar --extract --record-size 1M --read-full-records --overwrite --exclude log --directory "$data_directory"
	sync
	start_standby "$1" "$2"
}

# The first HOST is disconnected last, so it wins a tie.
promote_standby() {
	local index host position primary greatest_position=-1
	for ((index = $#; index > 0; index--)); do
		host=${!index}
		set_setting "$host" primary_conninfo ''
		wait_until "$host" "NOT EXISTS (SELECT FROM pg_stat_wal_receiver)"
		position=$(run_query "$host" "SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0'")
		[ "$position" -lt "$greatest_position" ] || primary=$host greatest_position=$position
	done
	for host; do
		[ "$host" = "$primary" ] || set_setting "$host" primary_conninfo "$(format_conninfo "$(run_query "$host" "SHOW cluster_name")" "$primary")"
	done
	# pgland takes every name in this list for one more node.
	set_setting "$primary" synchronous_standby_names "$(run_query "$primary" "
		SELECT format('ANY 1 (%s)', array_to_string(array_remove('{db1,db2,db3}', current_setting('cluster_name')), ', '))")"
	run_query "$primary" "SELECT FROM pg_promote(wait_seconds => 600)"
	echo "$primary"
}

rejoin_cluster() {
	run_as_nobody pg_rewind --target-pgdata "$data_directory" --source-server "$(format_url postgres "$2")"
	start_standby "$1" "$2"
}

# Every database node runs this at the same time, so exactly one acts in each period.
fail_over_periodically() {
	local round name postmaster primary
	name=$(run_query 127.0.0.1 "SHOW cluster_name")
	for ((round = 0; round < $2; round++)); do
		sleep $(($1 - EPOCHSECONDS % $1))
		[ ! -e "$data_directory/standby.signal" ] || continue
		# The other nodes test their role within a second of this one.
		sleep 2
		postmaster=$(head --lines 1 "$data_directory/postmaster.pid")
		kill -STOP "$postmaster"
		pgrep --parent "$postmaster" | xargs kill -KILL "$postmaster" || true # A child can exit before its signal.
		primary=$(promote_standby "${@:3}" | tail --lines 1)
		tail --pid "$postmaster" --follow /dev/null
		rm --recursive "$data_directory"
		clone_server "$name" "$primary"
	done
}

burn_cpu() {
	local query="SELECT FROM (SELECT generate_series(1, 1e12::bigint) OFFSET 0) s WHERE clock_timestamp() > now() + '4 s' LIMIT 1"
	while sleep 8; do
		pgbench --no-vacuum --client 16 --transactions 1 --file - "$(format_url app "$1")" >/dev/null <<<"${2:-$query}"
	done
}

# A sampler without a CPU leaves waits undecided.
prioritize_sampler() {
	while sleep 1; do
		run_query 127.0.0.1 "SELECT pid FROM pg_stat_activity WHERE starts_with(query, '-- Samples inside the database')" |
			xargs --no-run-if-empty --max-args 1 chrt --fifo --pid 3 || true
	done
}

# Unlike a cgroup's limit, this also lowers the kernel's thresholds for dirty pages.
limit_memory() {
	! mountpoint --quiet ballast || umount ballast
	[ "$1" -gt 0 ] || return 0
	mount --mkdir --types tmpfs --options size=100% tmpfs ballast
	fallocate --length "$(awk -v megabytes="$1" '/MemTotal/ { print $2 - 1024 * megabytes }' /proc/meminfo)KiB" ballast/file
}

install_pgland() {
	DATABASE_URL="$(format_url postgres "$@")&target_session_attrs=primary"
	export DATABASE_URL
	"$bin/pgland-bench" check --prepare >&2
	"$bin/pgland" init --role app --cluster-size $# >&2
	"$bin/pgland" policy set --approval off >&2
	echo "export DATABASE_URL='$DATABASE_URL' PGLAND_DEV_EFFECTS='$directory/effects.jsonl'"
	echo "export PGLAND_TOKEN=$("$bin/pgland" token create benchmark)"
}

run_service() { exec "$bin/pgland" "${@:2}" --config "$1.toml"; }

run_node_agent() {
	echo "database_url = '$(format_url pgland 127.0.0.1)'" >node-agent.toml
	run_service node-agent node-agent
}

run_receiver() {
	printf '%s\n' "http_address = '0.0.0.0:7470'" "smtp_address = '0.0.0.0:7471'" "webhook_secret = '$(format_webhook_secret)'" \
		"control_token = '$PGPASSWORD'" "effects_path = '$directory/effects.jsonl'" >receiver.toml
	run_service receiver dev receiver
}

format_webhook_secret() { echo "whsec_$(sha256sum <<<"$PGPASSWORD" | head --bytes 32 | base64)"; }

run_server() {
	cat >"$1.toml" <<-END
		name = '$1'
		listen = '0.0.0.0:$2'
		allow_plaintext = true
		database_url = '$(format_url pgland "${@:3}")'
		state_directory = '$directory/$1'
		${SERVER_TOML:-}
		[effects.destinations]
		webhook = { type = 'webhook', url = 'http://${RECEIVER_HOST:-127.0.0.1}:7470/webhook', secret = '$(format_webhook_secret)' }
		email = { type = 'smtp', address = '${RECEIVER_HOST:-127.0.0.1}:7471', from = 'pgland@example.com', tls = 'none' }
	END
	run_service "$1" server
}

run_branch_host() {
	# All submitters share one principal.
	printf '%s\n' "database_url = '$(format_url pgland "${@:2}")'" "data_directory = '$directory/branches'" "listen = '0.0.0.0:7481'" \
		"advertise_url = 'http://$1:7481'" "allow_plaintext = true" "max_branch_count_per_principal = 200" "${BRANCH_HOST_TOML:-}" >branch-host.toml
	run_service branch-host branch-host
}

case $1:$(($# - 1)) in
compress:[2-9]) mount_compressed "${@:2}" ;;
template:1) create_template "$2" ;;
clone:[2-4]) clone_server "${@:2}" ;;
promote:[1-9]) promote_standby "${@:2}" ;;
rejoin:2) rejoin_cluster "${@:2}" ;;
limit-memory:1) limit_memory "$2" ;;
install:[1-9]) install_pgland "${@:2}" ;;
fail-over:[3-9]) fail_over_periodically "${@:2}" ;;
burn-cpu:[12]) burn_cpu "${@:2}" ;;
prioritize-sampler:0) prioritize_sampler ;;
node-agent:0) run_node_agent ;;
receiver:0) run_receiver ;;
server:[3-9]) run_server "${@:2}" ;;
branch-host:[2-9]) run_branch_host "${@:2}" ;;
*) print_usage ;;
esac
