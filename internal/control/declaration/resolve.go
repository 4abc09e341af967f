package declaration

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// object identifies a database object as pgland.declarations stores it.
type object struct {
	Name             string
	OID              uint32
	ColumnNumber     int16
	DefinitionDigest []byte
}

// expectedNames describes the names that each type accepts.
var expectedNames = map[ObjectType]string{
	objectTable:        "[SCHEMA.]TABLE, which is not a view or a partition",
	objectColumn:       "[SCHEMA.]TABLE.COLUMN or [SCHEMA.]TABLE.*, where TABLE is not a view or a partition",
	objectTrigger:      "[SCHEMA.]TABLE.TRIGGER, where TABLE is not a view or a partition",
	objectFunction:     "[SCHEMA.]FUNCTION or SCHEMA.FUNCTION(TYPE, ...)",
	objectLoginTrigger: "the name of an event trigger on login",
	objectPublication:  "the name of a publication that is not pgland's",
}

// resolveObject returns the only object of objectType that name matches. The schema can be omitted.
func resolveObject(ctx context.Context, connection *pgx.Conn, objectType ObjectType, name string) (object, error) {
	identifier := name
	condition := `parse_ident($2)::name[] IN (name_parts, name_parts[2:])`
	switch {
	case objectType == objectFunction && strings.HasSuffix(name, ")"):
		condition = `object_oid = to_regprocedure($2)`
	case objectType == objectColumn && strings.HasSuffix(name, ".*"):
		identifier = strings.TrimSuffix(name, ".*")
		condition += ` AND column_number = 0`
	case objectType == objectColumn:
		condition += ` AND column_number > 0`
	}
	rows, _ := connection.Query(ctx, `
		SELECT object_name, object_oid, column_number, pgland.compute_definition_digest(function_oid, CASE $1::text WHEN 'trigger' THEN object_oid END)
		FROM pgland.list_declarable_objects($1) WHERE `+condition+` ORDER BY 1`, objectType, identifier)
	matches, err := pgx.CollectRows(rows, pgx.RowToStructByPos[object])
	switch {
	case err != nil:
		return object{}, fmt.Errorf("resolve the %s %q: %w", objectType, name, err)
	case len(matches) == 0:
		return object{}, fmt.Errorf("the %s %q does not exist: expected %s", objectType, name, expectedNames[objectType])
	case len(matches) > 1:
		var names []string
		for _, match := range matches {
			names = append(names, match.Name)
		}
		return object{}, fmt.Errorf("the %s %q is ambiguous: write %s", objectType, name, strings.Join(names, " or "))
	}
	return matches[0], nil
}
