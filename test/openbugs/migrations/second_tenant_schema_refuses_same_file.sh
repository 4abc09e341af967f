#!/bin/bash
# The same block (a new table with its rows, a new column, its backfill) lands in one tenant's schema, and is then refused for the next tenant.
#
# Promises: M6, M7 (a false refusal: docs/design/migrations.md permits this form). Severity 3.
# Cause: Block.hasExisting and isNewTable (internal/sql/schemastep/block.go) compare names without their schemas.
# CONTROL=1 submits only the second tenant's file.
source "$(dirname "$0")/lib.sh"
start_cluster
run_sql -c 'GRANT CREATE ON DATABASE app TO app'
tenants="tenant_1 tenant_2"
for tenant in $tenants; do create_schema <<<"CREATE SCHEMA $tenant; CREATE TABLE $tenant.users (id int PRIMARY KEY); INSERT INTO $tenant.users VALUES (1);"; done
[ "$CONTROL" = 1 ] && tenants=tenant_2
for tenant in $tenants; do
  cat >migration.sql <<SQL
-- pgland:migration
BEGIN;
CREATE TABLE $tenant.roles (id int PRIMARY KEY, name text);
INSERT INTO $tenant.roles VALUES (1, 'member');
ALTER TABLE $tenant.users ADD role_id int;
UPDATE $tenant.users SET role_id = 1;
COMMIT;
SQL
  state=refused
  submit_proposal migration.sql && land_proposal "$proposal_id"
  require_equal "state for $tenant" landed "$state"
done
exit_with_result
