#!/usr/bin/env bash
# Errors that can quote only readable tables are hidden from their author.
#   VARIANT=series (default), migration: a SECURITY DEFINER trigger on orders raises 'order 1 exceeds the limit'. The text is removed because of api_keys, which nothing uses.
#   VARIANT=block: the author's own cast fails in a DO block. It is removed because the statement's text, in the error's context, names a definer.
# Cause: for a series or a migration, find_unreadable_error_source (57_read_access.sql) has no used OIDs, so is_any_used is true.
# store/code_errors.go listPrivilegedFunctions searches the whole context, including the quoted SQL, for name + "(".
# CONTROL=1 submits the same UPDATE without the directive or the block.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
start_cluster
run_sql <<'SQL' || fail_setup 'create the schema'
CREATE TABLE api_keys (id int PRIMARY KEY, secret text); REVOKE ALL ON api_keys FROM app;
CREATE TABLE sessions (tenant_id int PRIMARY KEY); INSERT INTO sessions VALUES (1); REVOKE ALL ON sessions FROM app;
CREATE FUNCTION get_tenant() RETURNS int LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT tenant_id FROM sessions';
CREATE TABLE orders (id int PRIMARY KEY, amount int, code text); INSERT INTO orders VALUES (1, 1, 'c1'); ALTER TABLE orders OWNER TO app;
CREATE FUNCTION limit_amount() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN IF NEW.amount > 100 THEN RAISE 'order % exceeds the limit', NEW.id; END IF; RETURN NEW; END $$;
CREATE TRIGGER limit_amount BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION limit_amount();
SQL
statement='UPDATE orders SET amount = 200;' expected='exceeds the limit'
[ "${VARIANT:-}" = block ] && statement='UPDATE orders SET amount = code::int WHERE id = get_tenant();' expected='invalid input syntax'
case ${VARIANT:-series}$CONTROL in
  series0) printf -- '-- pgland:batch orders\n%s\n' "$statement" ;;
  migration0) printf -- '-- pgland:migration\nALTER TABLE orders ADD note text;\n%s\n' "$statement" ;;
  block0) echo "DO \$\$ BEGIN $statement END \$\$;" ;;
  *) echo "$statement" ;;
esac >change.sql
proposal_id=$(submit_file "$PGLAND_TOKEN" change.sql) || fail_setup submit
message=$(read_proposal "$PGLAND_TOKEN" "$proposal_id" 'd["verdict"]["refusal"]["message"]') || fail_setup 'expected a refusal'
echo "$message"
grep -q "$expected" <<<"$message" || exit 1
