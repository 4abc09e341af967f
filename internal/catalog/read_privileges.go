package catalog

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
)

// maxReadPrivilegeCount limits the size of a verdict.
const maxReadPrivilegeCount = 1000

// ReadPrivilege is what a role could read of a table or a view at the time of an error.
type ReadPrivilege struct {
	OID           uint32 `json:"oid"`
	QualifiedName string `json:"qualified_name"`
	// Columns is empty if the role could read all of them.
	Columns        []string `json:"columns,omitempty"`
	HasRowSecurity bool     `json:"has_row_security,omitempty"`
	// IsAssumed is true if the proposal's relations are unknown. The error then stays visible after this one is dropped.
	IsAssumed bool `json:"is_assumed,omitempty"`
}

// hasRowSecuritySQL is true if policies apply to the role r on the relation c.
const hasRowSecuritySQL = `(c.relrowsecurity AND NOT r.rolbypassrls AND (c.relforcerowsecurity OR NOT pg_catalog.pg_has_role(r.oid, c.relowner, 'USAGE')))`

// CanQuoteAnyTable reports whether the primary message of an error with the SQLSTATE code, which names table, can have a value of any table.
// RAISE can set both fields. PostgreSQL's constraint violations have values only in their DETAIL.
func CanQuoteAnyTable(code, table string) bool {
	return code != "" && (table == "" || !pgerrcode.IsIntegrityConstraintViolation(code))
}

// FindReadPrivileges returns the [ErrorTables] of an error that names no table: the privileges
// of role on the relations among objectOIDs, or on all but partitions if objectOIDs is nil.
func FindReadPrivileges(ctx context.Context, querier Querier, role string, objectOIDs []uint32) (*ErrorTables, error) {
	found := &ErrorTables{}
	err := querier.QueryRow(ctx, `
		SELECT pgland.get_database_identity(), pg_catalog.jsonb_agg(privileges) FROM (
		  SELECT c.oid::bigint, pgland.format_table_name(n.nspname, c.relname) AS qualified_name, `+hasRowSecuritySQL+` AS has_row_security,
		    $2::pg_catalog.oid[] IS NULL AS is_assumed, ARRAY(
		      SELECT attname FROM pg_catalog.pg_attribute WHERE NOT pg_catalog.has_table_privilege(r.oid, c.oid, 'SELECT')
		        AND attrelid = c.oid AND attnum > 0 AND pg_catalog.has_column_privilege(r.oid, attrelid, attnum, 'SELECT')) AS columns
		  FROM pg_catalog.pg_roles r, pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
		  WHERE r.rolname = $1 AND (c.oid = ANY ($2) OR $2 IS NULL AND NOT c.relispartition) AND c.relkind IN ('r', 'p', 'v', 'm', 'f')
		    AND c.relpersistence <> 't' AND pgland.is_user_schema(n.nspname)
		    AND pg_catalog.has_schema_privilege(r.oid, n.oid, 'USAGE') AND pg_catalog.has_any_column_privilege(r.oid, c.oid, 'SELECT')
		  ORDER BY c.oid LIMIT $3) privileges`, role, objectOIDs, maxReadPrivilegeCount).Scan(&found.DatabaseIdentity, &found.ReadPrivileges)
	if err != nil {
		return nil, fmt.Errorf("read the privileges of role %s: %w", role, err)
	}
	return found, nil
}

// FindLostPrivilege returns the name of a relation of which role can read less than e.ReadPrivileges has, or else "".
func (e *ErrorTables) FindLostPrivilege(ctx context.Context, querier Querier, role string) (name string, err error) {
	err = querier.QueryRow(ctx, `
		SELECT coalesce(min(qualified_name), '')
		FROM jsonb_to_recordset($2::jsonb) earlier (oid bigint, qualified_name text, columns name[], has_row_security boolean, is_assumed boolean)
		LEFT JOIN pg_class c ON c.oid = CASE WHEN $3 = (SELECT pgland.get_database_identity()) THEN earlier.oid::oid ELSE pgland.find_table_oid(qualified_name) END
		LEFT JOIN pg_roles r ON r.rolname = $1
		WHERE (c.oid IS NULL AND is_assumed OR has_schema_privilege(r.oid, c.relnamespace, 'USAGE') AND (has_row_security OR NOT `+hasRowSecuritySQL+`)
		  AND (has_table_privilege(r.oid, c.oid, 'SELECT') OR columns <@ ARRAY(
		    SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND has_column_privilege(r.oid, attrelid, attnum, 'SELECT')))) IS NOT TRUE`,
		role, e.ReadPrivileges, e.DatabaseIdentity).Scan(&name)
	if err != nil {
		return "", fmt.Errorf("compare the privileges of role %s: %w", role, err)
	}
	return name, nil
}
