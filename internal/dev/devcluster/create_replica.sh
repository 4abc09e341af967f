#!/bin/sh
# A method for Patroni's create_replica_methods. The data directory appears only
# when it is complete, synced, and shut down as a standby.
#
# Before 4.0.9 and 4.1.3, Patroni takes a base backup that was never started for a
# crashed primary. Its crash recovery then writes WAL of its own, and the node can
# rejoin without some of the primary's commits.
set -eu
for argument; do
	case $argument in
	--datadir=*) data_directory=${argument#*=} ;;
	--connstring=*) source=${argument#*=} ;;
	esac
done
partial=$data_directory.partial
rm -rf "$partial"
pg_basebackup --dbname "$source" --pgdata "$partial" --checkpoint fast
touch "$partial/standby.signal"
# Patroni leaves empty targets on a promoted node, which conflict with the one below.
sed --in-place '/^recovery_target/d' "$partial/postgresql.conf"
# The copied configuration names the primary's addresses and files. The server stops once it is
# consistent: if a transaction overflowed the cache of subtransactions, connections need later WAL.
postgres -D "$partial" -c listen_addresses= -c unix_socket_directories="@partial$$" \
	-c primary_conninfo= -c hba_file="$partial/pg_hba.conf" -c ident_file="$partial/pg_ident.conf" \
	-c recovery_target=immediate -c recovery_target_action=shutdown
mv --no-target-directory "$partial" "$data_directory"
