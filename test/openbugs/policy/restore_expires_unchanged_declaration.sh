#!/usr/bin/env bash
# The declaration of an unchanged trigger WHEN (NEW.status IN ('paid', 'sent')) on a varchar column expires in the restore of a dump.
# So does one with BETWEEN ... AND ..., or whose function calls a BEGIN ATOMIC function with such a condition.
# Cause: 53_declarations.sql compute_definition_digest hashes pg_get_triggerdef and pg_get_function_sqlbody, whose text changes when it is parsed again.
# CONTROL=1 uses the condition NEW.status = 'paid'.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
start_cluster
condition="NEW.status IN ('paid', 'sent')"
[ "$CONTROL" = 1 ] && condition="NEW.status = 'paid'"
run_sql <<SQL || fail_setup 'create the schema'
CREATE TABLE orders (id int PRIMARY KEY, status varchar(10), updated_at timestamptz);
CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
CREATE TRIGGER set_time BEFORE UPDATE ON orders FOR EACH ROW WHEN ($condition) EXECUTE FUNCTION set_time();
CREATE DATABASE restored;
SQL
"$PGLAND" declare skippable orders.set_time >/dev/null || fail_setup declare
restored_url=$(sed -E 's#(@[^/]*/)[^?]*#\1restored#' <<<"$DATABASE_URL")
pg_dump "$DATABASE_URL" | psql -X -q -v ON_ERROR_STOP=1 "$restored_url" >/dev/null || fail_setup restore
DATABASE_URL=$restored_url "$PGLAND" init --restored >/dev/null 2>&1 || fail_setup 'pgland init'
DATABASE_URL=$restored_url "$PGLAND" declare | tee declarations.txt
grep -q 'in effect' declarations.txt || exit 1
