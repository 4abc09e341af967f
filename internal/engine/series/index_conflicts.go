package series

// A part fails if one of its rows gets a value that a row of a later part still has. row_dependencies.go finds that for
// plain unique keys whose columns an update changes. This file asks PostgreSQL for the other cases.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// listConflictIndexesSQL returns the unique indexes and exclusion constraints of the table $1.
// With $2 it omits the plain unique ones. The predicate of one that only a partition has includes that partition's bounds.
// Strategy 3 is the equality of a B-tree.
const listConflictIndexesSQL = `
	SELECT indexrelid::pg_catalog.regclass::pg_catalog.text, pg_catalog.concat_ws(' AND ', 'true', '(' || pg_catalog.pg_get_expr(indpred, indrelid) || ')',
	    CASE WHEN indrelid <> $1::pg_catalog.oid THEN '(' || pg_catalog.pg_get_partition_constraintdef(indrelid) || ')' END),
	  pg_catalog.array_agg(pg_catalog.pg_get_indexdef(indexrelid, number, false) || coalesce(' COLLATE ' || nullif(indcollation[number - 1], 0)::pg_catalog.regcollation, '') ORDER BY number),
	  pg_catalog.array_agg(pg_catalog.format('OPERATOR(%s.%s)', oprnamespace::pg_catalog.regnamespace, oprname) ORDER BY number)
	FROM pg_catalog.pg_index, pg_catalog.generate_series(1, indnkeyatts) number, pg_catalog.pg_operator o
	WHERE (indrelid = $1::pg_catalog.oid
	    OR indrelid IN (SELECT relid FROM pg_catalog.pg_partition_tree($1::pg_catalog.oid)) AND NOT EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid = indexrelid))
	  AND (indisexclusion OR indisunique AND (NOT $2::pg_catalog.bool OR indrelid <> $1::pg_catalog.oid OR indpred IS NOT NULL OR indexprs IS NOT NULL))
	  AND o.oid = coalesce((SELECT conexclop[number] FROM pg_catalog.pg_constraint WHERE conindid = indexrelid AND conrelid = indrelid AND conexclop IS NOT NULL LIMIT 1), (
	    SELECT amopopr FROM pg_catalog.pg_opclass c JOIN pg_catalog.pg_amop ON amopfamily = opcfamily
	    WHERE c.oid = indclass[number - 1] AND amoplefttype = opcintype AND amoprighttype = opcintype AND amopstrategy = 3))
	GROUP BY 1, 2, indnkeyatts
	HAVING pg_catalog.count(*) = indnkeyatts AND pg_catalog.bool_and(pg_catalog.has_schema_privilege(oprnamespace, 'USAGE')) ORDER BY 1`

// conflictIndex is a row of listConflictIndexesSQL.
type conflictIndex struct {
	Name        string
	Predicate   string
	Expressions []string
	Operators   []string
}

// formatSearch returns a query that is true if a row of oldImage conflicts with a present row of table that has a lower key.
func (c conflictIndex) formatSearch(key Key, oldImage string) string {
	var outputs, conditions, oldKey []string
	for index, expression := range c.Expressions {
		outputs = append(outputs, fmt.Sprintf("%s AS pgland_value_%d", expression, index))
		conditions = append(conditions, fmt.Sprintf("(%s) %s pgland_value_%d", expression, c.Operators[index], index))
	}
	for index, column := range key.Columns {
		outputs = append(outputs, fmt.Sprintf("%s AS pgland_key_%d", syntax.QuoteIdentifier(column), index))
		oldKey = append(oldKey, fmt.Sprint("pgland_key_", index))
	}
	return fmt.Sprintf(`SELECT EXISTS (SELECT FROM (SELECT %s FROM %s pgland_image WHERE %s) pgland_old WHERE EXISTS (SELECT FROM %s WHERE (%[3]s) AND %[5]s AND (%s) < (%s)))`,
		strings.Join(outputs, ", "), oldImage, c.Predicate, key.Table, strings.Join(conditions, " AND "), key.formatColumns("%s"), strings.Join(oldKey, ", "))
}

// listTableUses returns, by root OID, the statements' uses of other tables than the batch table.
func (d *Division) listTableUses() (map[uint32]tableUses, error) {
	current := newRestriction(d, KeyRange{Key: d.key})
	for index, statement := range d.file.Statements {
		err := current.rewriteSQL(&statement.SQL, footprint.Origin{Part: footprint.PartChange, Index: index}, (*restriction).restrictCommand)
		if err != nil {
			return nil, err
		}
	}
	return current.uses, nil
}

// listKeyColumns returns, by root OID, the columns that have the key in each written table for which those are known.
func (d *Division) listKeyColumns() (map[uint32][]string, error) {
	usesByOID, err := d.listTableUses()
	if err != nil {
		return nil, err
	}
	keyColumns := map[uint32][]string{d.table.RootOID: d.key.Columns}
	for oid, uses := range usesByOID {
		if uses.isWritten && uses.keyColumns != nil {
			keyColumns[oid] = uses.keyColumns
		}
	}
	return keyColumns, nil
}

// verifyIndexConflicts returns a *model.Refusal if such a conflict would stop the series. replay is at the end of the whole file.
func (d *Division) verifyIndexConflicts(ctx context.Context, program *execution.Program, replay *rehearsal.Replay) error {
	keyColumns, err := d.listKeyColumns()
	if err != nil {
		return err
	}
	for _, oid := range slices.Sorted(maps.Keys(keyColumns)) {
		table := d.tables.GetTable(oid)
		if execution.CountWrites(replay.Transaction.GetOutcome().Result.Tables, table.QualifiedName) == 0 || oid == d.table.RootOID && len(d.nestedUses.ChangedColumns[oid]) == 0 {
			continue
		}
		err = d.searchIndexConflicts(ctx, replay.Session.GetConnection(), table, keyColumns[oid], program.FormatImage(table, true, 0))
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Division) searchIndexConflicts(ctx context.Context, connection *pgx.Conn, table *catalog.Table, keyColumns []string, oldImage string) error {
	rows, _ := connection.Query(ctx, listConflictIndexesSQL, table.OID, table.OID == d.table.RootOID)
	indexes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[conflictIndex])
	if err != nil {
		return err
	}
	for _, index := range indexes {
		var hasConflict bool
		err = runWithSettings(ctx, connection, "", func() error {
			return connection.QueryRow(ctx, index.formatSearch(Key{Table: table.QualifiedName, Columns: keyColumns}, oldImage)).Scan(&hasConflict)
		})
		// The search only anticipates a part's refusal. A privilege that it lacks, or a policy's error, does not refuse the file.
		if code := sqlstate.GetCode(err); err != nil && (code == "" || sqlstate.IsTransient(code)) {
			return err
		}
		if hasConflict {
			return d.newDependencyRefusal(&rowDependency{constraint: "index " + index.Name})
		}
	}
	return nil
}
