package install

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// listDependentsSQL describes the users' objects that refer to one of pgland's. PostgreSQL
// records no dependency for a function's body in a string, so those are searched for the documented function.
const listDependentsSQL = `
	SELECT pg_describe_object(classid, objid, objsubid) FROM pg_depend
	WHERE deptype = 'n' AND refclassid IN ('pg_proc'::regclass, 'pg_class'::regclass, 'pg_type'::regclass)
	  AND classid NOT IN ('pg_event_trigger'::regclass, 'pg_publication_rel'::regclass)
	  AND (pg_identify_object(refclassid, refobjid, 0)).schema ~ '` + ownSchemaPattern + `'
	  AND split_part((pg_identify_object_as_address(classid, objid, objsubid)).object_names[1], '.', 1) !~ '` + ownSchemaPattern + `'
	  AND (classid, objid) NOT IN (
	    SELECT t.tableoid, t.oid FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid WHERE pronamespace::regnamespace::text ~ '` + ownSchemaPattern + `'
	    UNION ALL SELECT tableoid, oid FROM pg_class WHERE relkind IN ('i', 'I') AND starts_with(relname, 'pgland_'))
	UNION
	SELECT pg_describe_object(p.tableoid, p.oid, 0) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
	WHERE nspname !~ '` + ownSchemaPattern + `' AND strpos(lower(prosrc), 'pgland.is_runner') > 0
	ORDER BY 1 LIMIT 20`

const ownSchemaPattern = `^pgland(_clock|_shadow(_[0-9]+)?)?$`

// checkDependents fails if dropping pgland's schemas would drop or break an object of a user.
func checkDependents(ctx context.Context, connection *pgx.Conn) error {
	rows, _ := connection.Query(ctx, listDependentsSQL)
	dependents, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err == nil && len(dependents) > 0 {
		err = fmt.Errorf("these objects refer to pgland's, and would be dropped or fail: %s; change or drop them first", strings.Join(dependents, ", "))
	}
	return err
}
