package shadow

import (
	"cmp"
	"context"
	_ "embed" // The catalog queries are embedded files.
	"fmt"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// A local table is a temporary table of the proposal, or an intermediate result of one statement.
// It has no rows of its own, only the fragments that units insert.

//go:embed local.sql
var localQuery string

type localFacts struct {
	Table       *catalog.Table `json:"table"`
	Definitions []string       `json:"definitions"`
	Restriction string         `json:"restriction"`
}

// loadLocal describes the temporary table name, which has been created or altered.
func (p *planner) loadLocal(ctx context.Context, name string) (*table, error) {
	var facts localFacts
	err := p.connection.QueryRow(ctx, localQuery, temporarySchema+"."+syntax.QuoteIdentifier(name)).Scan(&facts)
	if err != nil {
		return nil, err
	}
	local := p.locals[facts.Table.OID]
	switch {
	case facts.Restriction != "":
		return nil, unsupported.New("Simplify the table's definition.", "the temporary table %s has %s", name, facts.Restriction)
	case local == nil:
		local = &table{Table: facts.Table, isLocal: true, definitions: facts.Definitions}
		p.locals[local.OID] = local
	case !slices.Equal(local.Columns, facts.Table.Columns):
		return nil, unsupported.New("Create the table with all its columns.", "it alters the columns of the temporary table %s", name)
	}
	local.updateDefinitions(facts.Definitions)
	return local, nil
}

// updateDefinitions takes the column definitions of a local table, which can only have gained NOT NULL. They apply
// from its first row on, so a guard replaces that constraint if a statement may have removed or replaced a NULL.
func (t *table) updateDefinitions(definitions []string) {
	if !slices.ContainsFunc(t.fragments, func(added *fragment) bool { return added.lastPosition > added.firstPosition }) {
		t.definitions = definitions
		return
	}
	for index, definition := range definitions {
		if definition != t.definitions[index] {
			t.guardedColumns = addDistinct(t.guardedColumns, t.Columns[index].Name)
		}
	}
}

// createIntermediate creates a local table that later parts of the current statement can read.
func (p *planner) createIntermediate(ctx context.Context, name, definition string) (*table, error) {
	_, err := p.connection.Exec(ctx, `CREATE TEMP TABLE `+syntax.QuoteIdentifier(name)+` `+definition)
	if err != nil {
		return nil, err
	}
	local, err := p.loadLocal(ctx, name)
	if err == nil {
		local.isIntermediate = true
	}
	return local, err
}

// addIntermediate is createIntermediate for the rows of query.
func (p *planner) addIntermediate(ctx context.Context, name, query string) (*table, error) {
	local, err := p.createIntermediate(ctx, name, `AS `+query+` WITH NO DATA`)
	if err != nil {
		return nil, err
	}
	node, err := parseStatement(`INSERT INTO ` + local.QualifiedName + ` ` + query)
	if err != nil {
		return nil, err
	}
	return local, p.addWrite(ctx, write{node: node})
}

// takeName returns a new name for a local table.
func (p *planner) takeName() string { return fmt.Sprintf("pgland_local_%d", p.takeNumber()) }

// addDefinition executes a command that creates, alters or drops a temporary object.
func (p *planner) addDefinition(ctx context.Context, node *pg.Node) error {
	sql, err := relational.DeparseStatement(node)
	if err != nil {
		return err
	}
	changesRows := slices.ContainsFunc(node.GetAlterTableStmt().GetCmds(), func(command *pg.Node) bool {
		return command.GetAlterTableCmd().Subtype != pg.AlterTableType_AT_AddConstraint
	})
	if changesRows {
		return newCommandRestriction(sql)
	}
	_, err = p.connection.Exec(ctx, sql)
	defined, hasTable := syntax.Unwrap(node).(interface{ GetRelation() *pg.RangeVar })
	if err != nil || !hasTable {
		return err
	}
	local, err := p.loadLocal(ctx, defined.GetRelation().Relname)
	if err != nil {
		return err
	}
	err = p.connection.QueryRow(ctx, factsQuery, local.OID, []string{}).Scan(&local.facts)
	if err != nil {
		return err
	}
	return p.addUniqueGuardsOf(ctx, local)
}

func (p *planner) addTableAs(ctx context.Context, statement *pg.CreateTableAsStmt) error {
	isEmpty := statement.Into.SkipData
	statement.Into.SkipData = true
	statement.IfNotExists = false
	var parts printer
	creation := parts.formatStatement(&pg.Node{Node: &pg.Node_CreateTableAsStmt{CreateTableAsStmt: statement}})
	// A WITH query can write only at the top of a statement.
	with := parts.formatWith(*getClauses(statement.Query).with)
	*getClauses(statement.Query).with = nil
	query := parts.formatStatement(statement.Query)
	if parts.err != nil {
		return parts.err
	}
	_, err := p.connection.Exec(ctx, creation)
	if err != nil {
		return err
	}
	local, err := p.loadLocal(ctx, statement.Into.Rel.Relname)
	if err != nil || isEmpty {
		return err
	}
	return p.addDataStatement(ctx, with+` INSERT INTO `+local.QualifiedName+` `+query)
}

// addUniqueGuards checks the indexes and the guardedColumns of the local tables that were written at position. No workspace has all their rows.
func (p *planner) addUniqueGuards(ctx context.Context, position int) error {
	for _, oid := range slices.Sorted(maps.Keys(p.locals)) {
		if !slices.ContainsFunc(p.locals[oid].fragments, func(added *fragment) bool { return added.lastPosition == position }) {
			continue
		}
		err := p.addUniqueGuardsOf(ctx, p.locals[oid])
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *planner) addUniqueGuardsOf(ctx context.Context, local *table) error {
	for _, column := range local.guardedColumns {
		sql := fmt.Sprintf(`SELECT FROM %s WHERE %s IS NOT DISTINCT FROM NULL`, local.QualifiedName, syntax.QuoteIdentifier(column))
		err := p.addGuard(ctx, guard{sql, newDeclination("a row of %s has NULL in the column %s", local.QualifiedName, column)})
		if err != nil {
			return err
		}
	}
	for _, index := range local.facts.Indexes {
		if len(local.fragments) == 0 {
			break
		}
		if !index.IsUnique {
			err := p.addIndexExpressionGuard(ctx, local, index)
			if err != nil {
				return err
			}
			continue
		}
		if len(index.Entries) == 0 {
			return unsupported.New("Use a plain unique index.", "a unique index of %s has NULLS NOT DISTINCT, or its own operator class", local.QualifiedName)
		}
		sql := fmt.Sprintf(`SELECT FROM %s WHERE %s GROUP BY %s HAVING pg_catalog.count(*) OPERATOR(pg_catalog.>) 1`, local.QualifiedName, index.formatHasEntry(), index.formatEntries())
		err := p.addGuard(ctx, guard{sql, newDeclination("two rows that it inserts have the same values of %s", index.formatEntries())})
		if err != nil {
			return err
		}
	}
	return nil
}

// addIndexExpressionGuard evaluates the predicate and the expressions of index for each row of local. The guard returns no row, but raises their errors.
func (p *planner) addIndexExpressionGuard(ctx context.Context, local *table, index indexFacts) error {
	if index.Expressions == "" && index.Predicate == "true" {
		return nil
	}
	sql := fmt.Sprintf(`SELECT FROM %s WHERE CASE WHEN %s THEN ROW(%s)::pg_catalog.text IS NULL END`, local.QualifiedName, index.Predicate, cmp.Or(index.Expressions, "NULL"))
	return p.addGuard(ctx, guard{sql, newDeclination("%s has an expression index", local.QualifiedName)})
}
