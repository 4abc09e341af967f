package execution

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// imageTable is a temporary table with the old or the new rows of table. A
// function's result has no statistics and no index, so a join with it can take
// quadratic time.
type imageTable struct {
	table *catalog.Table
	isOld bool
}

func (i imageTable) getName() string {
	if i.isOld {
		return fmt.Sprintf("pgland_old_%d", i.table.OID)
	}
	return fmt.Sprintf("pgland_new_%d", i.table.OID)
}

// hasSeveralRelations reports whether query can join a row image with anything.
func hasSeveralRelations(query proposal.Query) bool {
	statements, _ := syntax.Parse(query.SQL) // Query.Rewrite reports the error.
	return slices.ContainsFunc(statements, func(statement syntax.Statement) bool { return canJoinRelations(statement.Node.GetSelectStmt()) })
}

// canJoinRelations examines the subqueries of a query without FROM one by one, because each runs once. query is nil for another statement.
func canJoinRelations(query *pg.SelectStmt) (canJoin bool) {
	if query == nil {
		return true
	}
	hasOnlySubqueries := query.Op == pg.SetOperation_SETOP_NONE && len(query.FromClause) == 0 && query.WithClause == nil
	relationCount := 0
	syntax.WalkChildren(query, func(node any) bool {
		switch node := node.(type) {
		case *pg.SelectStmt:
			canJoin = canJoin || hasOnlySubqueries && canJoinRelations(node)
			return !hasOnlySubqueries
		case *pg.RangeVar:
			relationCount++
		}
		return true
	})
	return canJoin || relationCount > 1
}

// queueImageTableCreation creates those image tables of step that do not exist.
func (t *Transaction) queueImageTableCreation(batch *pgx.Batch, step boundStep) {
	for _, image := range step.imageTables {
		batch.Queue(`SELECT pgland.create_image_table($1, $2, $3, $4)`, t.Secret, image.getName(), image.table.OID, image.table.Key)
	}
}

// queueImageTables makes the image tables of step current.
func (t *Transaction) queueImageTables(batch *pgx.Batch, step boundStep) {
	t.queueImageTableCreation(batch, step)
	for _, image := range step.imageTables {
		if t.filledImages[image] {
			continue
		}
		t.filledImages[image] = true
		queueStep(batch, boundStep{
			sql: `SELECT pgland.fill_image_table($1, $2)`, arguments: []any{image.getName(), image.table.OID}, line: step.line, description: step.description,
		}, discardRows)
	}
}
