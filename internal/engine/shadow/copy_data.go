package shadow

import (
	"context"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// A file's COPY is translated to a temporary table that only defines a row type, perhaps one that holds arrays of such
// rows, and an INSERT. No shared table can store a temporary type. So each workspace has the first table, and
// each array becomes a constant insert.

// maxCopyArrays limits the data that one transaction stages, and that every session prepares, to about 32 MB.
const maxCopyArrays = 256

// copyData is the part of a COPY that the planner has seen.
type copyData struct {
	rowTypeName string
	// arrays are string constants.
	arrays []*pg.Node
}

// addFileStatement adds one statement of the file.
func (p *planner) addFileStatement(ctx context.Context, statement proposal.Statement) error {
	if !slices.ContainsFunc(p.program.File.CopyTargets, func(target proposal.CopyTarget) bool { return target.Line == statement.Line }) {
		return p.addStatement(ctx, statement.SQL)
	}
	node, err := parseStatement(statement.SQL)
	if err != nil {
		return err
	}
	rowTypeName := proposal.FormatCopyRowTypeName(statement.Line)
	dataName := proposal.FormatCopyDataName(statement.Line)
	insert := node.GetInsertStmt()
	switch {
	case node.GetCreateTableAsStmt().GetInto().GetRel().GetRelname() == rowTypeName:
		return p.addCopyRowType(ctx, statement.SQL, rowTypeName)
	case node.GetCreateStmt().GetRelation().GetRelname() == dataName:
		return nil
	case insert.GetRelation().GetRelname() == dataName:
		p.currentCopy.arrays = append(p.currentCopy.arrays, insert.SelectStmt.GetSelectStmt().ValuesLists[0].GetList().Items[1])
		return nil
	case insert != nil && len(p.currentCopy.arrays) > 0:
		err = p.addCopyInsert(ctx, node)
	default:
		err = p.addStatement(ctx, statement.SQL)
	}
	for _, local := range p.locals {
		local.hasCopyData = local.hasCopyData || local.Name == insert.GetRelation().GetRelname()
	}
	return err
}

func (p *planner) addCopyRowType(ctx context.Context, sql, name string) error {
	p.currentCopy = copyData{rowTypeName: temporarySchema + "." + name}
	_, err := p.connection.Exec(ctx, sql)
	if err != nil {
		return err
	}
	var columnList string
	err = p.connection.QueryRow(ctx, `SELECT coalesce(string_agg(quote_ident(attname) || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum), '')
		FROM pg_catalog.pg_attribute WHERE attrelid = $1::text::regclass AND attnum > 0`, p.currentCopy.rowTypeName).Scan(&columnList)
	p.rowTypeDefinitions = append(p.rowTypeDefinitions, fmt.Sprintf(`CREATE TEMP TABLE %s (%s)`, name, columnList))
	return err
}

// addCopyInsert takes the INSERT that reads the arrays of the current COPY from their table.
func (p *planner) addCopyInsert(ctx context.Context, node *pg.Node) error {
	data := p.currentCopy
	p.currentCopy = copyData{}
	if len(data.arrays) > maxCopyArrays {
		return unsupported.New("Load the data with an earlier proposal.", "its COPY has more than about 32 MB of data")
	}
	return p.addAtNewPosition(ctx, p.step.Index, func() error {
		for _, array := range data.arrays {
			text, _ := syntax.GetStringConstant(array)
			query, err := parseStatement(fmt.Sprintf(`SELECT * FROM pg_catalog.unnest(%s::%s[])`, syntax.QuoteLiteral(text), data.rowTypeName))
			if err != nil {
				return err
			}
			part := proto.CloneOf(node)
			part.GetInsertStmt().SelectStmt = query
			err = p.addBoundWrite(ctx, part)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// addBoundWrite adds node, whose names PostgreSQL has yet to resolve.
func (p *planner) addBoundWrite(ctx context.Context, node *pg.Node) error {
	sql, err := relational.DeparseStatement(node)
	if err != nil {
		return err
	}
	bound, err := relational.Bind(ctx, p.connection, sql)
	if err != nil {
		return err
	}
	node, err = parseStatement(bound.SQL)
	if err != nil {
		return err
	}
	return p.addWrite(ctx, write{node: node})
}
