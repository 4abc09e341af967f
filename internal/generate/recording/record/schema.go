package record

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// maxForeignKeyDepth ends the search for a column's origin in a cycle of foreign keys.
const maxForeignKeyDepth = 16

// Schema holds what [BuildDraft] must know about the user's tables.
type Schema struct {
	columns map[Column]*columnDefinition
	tables  map[string][]*tableDefinition // by unqualified name
	// opaqueFunctions maps the names of volatile functions to true, and those of users' stable ones to false.
	opaqueFunctions map[string]bool
	// usesCurrentValue is true if a user's function, default, rule or view mentions currval or lastval.
	usesCurrentValue bool
	// skippingRelations names the relations with a trigger or a rule that can skip the insert of a row.
	skippingRelations []string
	// ruleRelations names those with a rule on a write, which a WITH clause cannot contain.
	ruleRelations []string
	// setReturningFunctions has the unqualified names of those.
	setReturningFunctions []string
	// deferredCheckSQL checks the deferred constraints and restores their initial modes. It is empty if only triggers are deferrable.
	deferredCheckSQL string
	// ambiguousConstraint is a name that deferrable constraints with different initial modes share, or "".
	ambiguousConstraint string
	// hasCommitActions is true if stored code can create a temporary table with ON COMMIT.
	hasCommitActions bool
	// columnNames also covers views and partitions.
	columnNames map[Column]columnName
	code        map[codeKey][]storedCode
}

type columnName struct {
	schema, table, column string
	// qualifiedTable is the quoted name of the table with its schema.
	qualifiedTable string
	// isRootTable is false for a view and a partition, whose rows a statement can write under another name.
	isRootTable bool
}

// String returns TABLE.COLUMN, or "" for the zero value.
func (n columnName) String() string {
	if n.table == "" {
		return ""
	}
	return n.table + "." + n.column
}

type tableDefinition struct {
	schema  string
	columns []*columnDefinition
}

type columnDefinition struct {
	Column
	table, name, typeName   string
	isIdentity, hasSequence bool
	// qualifiedTable is the quoted name of the table with its schema.
	qualifiedTable string
	// isInsertable is true if the branch's role has the privilege.
	isInsertable bool
	// hasRowSecurity is true if the table's policies apply to that role.
	hasRowSecurity bool
	// isNamedByTrigger is true if the code of a BEFORE INSERT trigger contains the column's name.
	isNamedByTrigger bool
	// isNamedByUpdateTrigger is the same for BEFORE UPDATE.
	isNamedByUpdateTrigger bool
	defaultSQL             string
	// references is the column that a foreign key refers to, or the zero value.
	references Column
}

// LoadSchema reads the columns of all user tables. role is that of the branch.
func LoadSchema(ctx context.Context, database catalog.Querier, role string) (*Schema, error) {
	schema := &Schema{columns: map[Column]*columnDefinition{}, tables: map[string][]*tableDefinition{}}
	rows, _ := database.Query(ctx, `
		SELECT n.nspname::text, c.relname::text, c.oid, a.attnum, a.attname::text, format_type(a.atttypid, -1), format('%I.%I', n.nspname, c.relname), a.attidentity <> '',
		       a.attidentity <> '' OR t.typcategory = 'N' AND EXISTS (
		         SELECT FROM pg_depend JOIN pg_sequence ON seqrelid = refobjid WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid),
		       named.trigger_types & 4 > 0, named.trigger_types & 16 > 0,
		       coalesce(CASE WHEN a.attgenerated = '' THEN pg_get_expr(d.adbin, d.adrelid) END, t.typdefault, ''),
		       coalesce(f.confrelid, 0), coalesce(f.target, 0),
		       coalesce(has_column_privilege((SELECT oid FROM pg_roles WHERE rolname = $1), c.oid, a.attnum, 'INSERT'), false),
		       c.relrowsecurity AND NOT EXISTS (SELECT FROM pg_roles r WHERE rolname = $1 AND (
		         rolsuper OR rolbypassrls OR NOT c.relforcerowsecurity AND pg_has_role(r.oid, c.relowner, 'USAGE')))
		FROM pg_class c
		JOIN pg_namespace n ON n.oid = c.relnamespace
		JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
		JOIN pg_type t ON t.oid = a.atttypid
		LEFT JOIN pg_attrdef d ON d.adrelid = c.oid AND d.adnum = a.attnum
		LEFT JOIN LATERAL (
		  SELECT confrelid, confkey[array_position(conkey, a.attnum)] AS target FROM pg_constraint
		  WHERE conrelid = c.oid AND contype = 'f' AND conparentid = 0 AND a.attnum = ANY (conkey) ORDER BY oid LIMIT 1) f ON true
		CROSS JOIN LATERAL (
		  SELECT coalesce(bit_or(tgtype), 0) AS trigger_types FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
		  WHERE tgrelid = c.oid AND tgtype & 3 = 3 AND NOT starts_with(tgname, 'pgland_') AND strpos(lower(prosrc || encode(tgargs, 'escape')), lower(a.attname)) > 0) named
		WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND pgland.is_user_schema(n.nspname)
		ORDER BY c.oid, a.attnum`, role)
	var schemaName string
	var row columnDefinition
	var table *tableDefinition
	_, err := pgx.ForEachRow(rows, []any{
		&schemaName, &row.table, &row.TableOID, &row.Number, &row.name, &row.typeName, &row.qualifiedTable, &row.isIdentity,
		&row.hasSequence, &row.isNamedByTrigger, &row.isNamedByUpdateTrigger, &row.defaultSQL, &row.references.TableOID, &row.references.Number,
		&row.isInsertable, &row.hasRowSecurity,
	}, func() error {
		column := row
		if table == nil || table.columns[0].TableOID != column.TableOID {
			table = &tableDefinition{schema: schemaName}
			schema.tables[column.table] = append(schema.tables[column.table], table)
		}
		table.columns, schema.columns[column.Column] = append(table.columns, &column), &column
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the columns of tables: %w", err)
	}
	rows, _ = database.Query(ctx, `
		SELECT json_object_agg(proname, provolatile = 'v' ORDER BY provolatile),
		       EXISTS (SELECT FROM pgland.list_stored_code() code WHERE lower(code) LIKE ANY ('{%currval%, %lastval%}')),
		       ARRAY(SELECT relname::text FROM pg_class c WHERE relkind = 'f'
		         OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND is_instead)
		         OR relhastriggers AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgtype & 7 = 7 AND NOT starts_with(tgname, 'pgland_shadow_'))
		         OR relkind = 'p' AND EXISTS (SELECT FROM pg_trigger WHERE pg_partition_root(tgrelid) = pg_partition_root(c.oid) AND tgtype & 7 = 7
		                                      AND NOT starts_with(tgname, 'pgland_shadow_'))),
		       ARRAY(SELECT relname::text FROM pg_class c JOIN pg_rewrite ON ev_class = c.oid WHERE ev_type <> '1')
		FROM pg_proc p WHERE provolatile = 'v' OR provolatile = 's' AND p.oid >= 16384`)
	if _, err = pgx.ForEachRow(rows, []any{&schema.opaqueFunctions, &schema.usesCurrentValue, &schema.skippingRelations, &schema.ruleRelations}, func() error { return nil }); err != nil {
		return nil, fmt.Errorf("read the volatile functions: %w", err)
	}
	err = database.QueryRow(ctx, `
		SELECT ARRAY(SELECT DISTINCT proname::text FROM pg_proc WHERE proretset),
		       EXISTS (SELECT FROM pgland.list_stored_code() code WHERE lower(code) LIKE ALL ('{%temp%, %commit%}')),
		       coalesce((SELECT conname::text FROM pg_constraint WHERE condeferrable GROUP BY connamespace, conname HAVING count(DISTINCT condeferred) = 2 ORDER BY 1 LIMIT 1), ''),
		       CASE WHEN NOT coalesce(bool_or(contype <> 't'), false) THEN ''
		            ELSE concat(E'SET CONSTRAINTS ALL IMMEDIATE;\n', 'SET CONSTRAINTS ' || CASE WHEN bool_and(condeferred) THEN 'ALL' ELSE
		              string_agg(DISTINCT format('%I.%I', nspname, conname), ', ') FILTER (WHERE condeferred AND has_schema_privilege((SELECT oid FROM pg_roles WHERE rolname = $1), n.oid, 'USAGE'))
		            END || E' DEFERRED;\n') END
		FROM pg_constraint JOIN pg_namespace n ON n.oid = connamespace WHERE condeferrable AND pgland.is_user_schema(nspname) AND NOT starts_with(conname, 'pgland_')`,
		role).Scan(&schema.setReturningFunctions, &schema.hasCommitActions, &schema.ambiguousConstraint, &schema.deferredCheckSQL)
	if err != nil {
		return nil, fmt.Errorf("read the deferrable constraints: %w", err)
	}
	schema.code, err = loadStoredCode(ctx, database)
	if err != nil {
		return nil, err
	}
	schema.columnNames, err = loadColumnNames(ctx, database)
	return schema, err
}

func loadColumnNames(ctx context.Context, database catalog.Querier) (map[Column]columnName, error) {
	rows, _ := database.Query(ctx, `
		SELECT c.oid, attnum, nspname::text, relname::text, attname::text, format('%I.%I', nspname, relname), relkind IN ('r', 'p') AND NOT relispartition
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
		WHERE relkind IN ('r', 'p', 'v', 'm') AND pgland.is_user_schema(nspname)`)
	names := map[Column]columnName{}
	var column Column
	var name columnName
	_, err := pgx.ForEachRow(rows, []any{&column.TableOID, &column.Number, &name.schema, &name.table, &name.column, &name.qualifiedTable, &name.isRootTable}, func() error {
		names[column] = name
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the names of columns: %w", err)
	}
	return names, nil
}

// findDeclaredColumns returns the columns that declaration names as TABLE.COLUMN or SCHEMA.TABLE.COLUMN.
func (s *Schema) findDeclaredColumns(declaration string) (columns []Column) {
	for column, name := range s.columnNames {
		if declaration == name.String() || declaration == name.schema+"."+name.String() {
			columns = append(columns, column)
		}
	}
	return columns
}

// insertsEveryRow reports whether no relation with this name can skip a row. That includes every view.
func (s *Schema) insertsEveryRow(relation *pg.RangeVar) bool {
	return !slices.Contains(s.skippingRelations, relation.Relname)
}

// findTable returns nil unless the name fits exactly one table.
func (s *Schema) findTable(relation *pg.RangeVar) (found *tableDefinition) {
	for _, table := range s.tables[relation.GetRelname()] {
		if relation.Schemaname == "" || relation.Schemaname == table.schema {
			if found != nil {
				return nil
			}
			found = table
		}
	}
	return found
}

// findColumn returns nil if t is nil or has no such column.
func (t *tableDefinition) findColumn(name string) *columnDefinition {
	if t != nil {
		for _, column := range t.columns {
			if column.name == name {
				return column
			}
		}
	}
	return nil
}

// getOrigin follows foreign keys to the column whose values column holds.
func (s *Schema) getOrigin(column *columnDefinition) *columnDefinition {
	for depth := 0; column != nil && s.columns[column.references] != nil && depth < maxForeignKeyDepth; depth++ {
		column = s.columns[column.references]
	}
	return column
}

// listInsertedColumns returns the target of each position of an INSERT's rows.
// An unknown column is nil.
func (s *Schema) listInsertedColumns(insert *pg.InsertStmt) []*columnDefinition {
	table := s.findTable(insert.Relation)
	if len(insert.Cols) == 0 && table != nil {
		return table.columns
	}
	columns := make([]*columnDefinition, len(insert.Cols))
	for index, target := range insert.Cols {
		columns[index] = table.findColumn(target.GetResTarget().GetName())
	}
	return columns
}

// checkConstraintNames returns an error if SET CONSTRAINTS cannot restore the initial modes after a commit.
func (s *Schema) checkConstraintNames() error {
	if s.ambiguousConstraint == "" {
		return nil
	}
	return fmt.Errorf("the file cannot repeat its commit, because only one of the constraints named %q is initially deferred; record all writes in one transaction", s.ambiguousConstraint)
}
