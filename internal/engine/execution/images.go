package execution

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

const maxSmallImageRows = 100

// UseSmallImages selects the SQL for the old and new rows of each table by its
// number of writes in expected. readableTables names those that the role can read in full.
func (p *Program) UseSmallImages(readableTables []string, expected model.Result) error {
	p.expectedTables = expected.Tables
	p.smallImageTables = slices.DeleteFunc(slices.Clone(readableTables), func(name string) bool {
		return CountWrites(expected.Tables, name) > maxSmallImageRows
	})
	return p.bindQueries()
}

// VerifyImageNames returns a *model.Refusal if a check or an effect names the
// images of a table that result does not write, by a name that also fits a table
// that it does write. Such a check would pass without seeing any row. If the file sets
// its search path, it may not write both tables either.
func (p *Program) VerifyImageNames(result model.Result) error {
	if !p.writesHiddenTable(result) {
		return nil // A fence calls this, and parsing the queries would take 0.3 ms.
	}
	for _, step := range p.ListSteps()[len(p.File.Statements):] {
		_, err := p.GetQuery(step).Rewrite(func(reference proposal.ImageReference) (string, error) {
			return reference.Table, p.checkImageName(reference, result)
		})
		if err != nil {
			return p.newImageRefusal(step, err)
		}
	}
	return nil
}

// writesHiddenTable reports whether result writes a table whose unqualified name does not resolve to it.
func (p *Program) writesHiddenTable(result model.Result) bool {
	for _, table := range p.Catalog.Tables {
		if CountWrites(result.Tables, table.QualifiedName) > 0 && p.Catalog.FindTable("", table.Name) != table {
			return true
		}
	}
	return false
}

func (p *Program) checkImageName(reference proposal.ImageReference, result model.Result) error {
	resolved := p.Catalog.FindTable("", reference.Table)
	if reference.Schema != "" || resolved == nil {
		return nil
	}
	for _, table := range p.Catalog.Tables {
		if table != resolved && table.Name == reference.Table && CountWrites(result.Tables, table.QualifiedName) > 0 &&
			(CountWrites(result.Tables, resolved.QualifiedName) == 0 || p.setsSearchPath()) {
			return fmt.Errorf("the row image %q is that of %s, but the change writes %s", reference.Table, resolved.QualifiedName, table.QualifiedName)
		}
	}
	return nil
}

// setsSearchPath reports whether a statement of the file sets search_path, or has a string, such as a DO block, that names it.
func (p *Program) setsSearchPath() bool {
	return slices.ContainsFunc(p.File.Statements, func(statement proposal.Statement) bool {
		parsed, err := syntax.Parse(statement.SQL)
		return err != nil || syntax.Contains(parsed[0].Node, func(node any) bool {
			setting, _ := node.(*pg.VariableSetStmt)
			constant, _ := node.(*pg.A_Const)
			text, _ := node.(*pg.String)
			return strings.Contains(strings.ToLower(setting.GetName()+constant.GetSval().GetSval()+text.GetSval()), "search_path")
		})
	})
}

func (p *Program) newImageRefusal(step Step, cause error) *model.Refusal {
	description, line := p.Describe(step)
	return &model.Refusal{
		Reason: model.ReasonSQLError, Message: fmt.Sprintf("%s: %v", description, cause), Line: line,
		Hint: "Name a table that the change writes, as pgland_new.TABLE or pgland_new.SCHEMA.TABLE.",
	}
}

// CountWrites returns the number of writes to the table with this qualified name.
func CountWrites(tables []model.TableResult, name string) int64 {
	index := slices.IndexFunc(tables, func(table model.TableResult) bool { return table.Table == name })
	if index < 0 {
		return 0
	}
	return tables[index].Inserted + tables[index].Updated + tables[index].Deleted
}

// FindInvalidImages follows a rehearsal's change, and sets the program's
// Dependencies.BaseImageOIDs. Every other image keeps the types of its table.
func (t *Transaction) FindInvalidImages(ctx context.Context) error {
	program := t.program
	batch := &pgx.Batch{}
	program.Dependencies.BaseImageOIDs = nil
	for _, table := range program.Catalog.Tables {
		if table.BaseColumns == nil || len(program.File.Checks)+len(program.File.Effects) == 0 {
			continue
		}
		batch.Queue(`SELECT $1::pg_catalog.oid WHERE pgland.has_invalid_images($1)`, table.OID).Query(func(rows pgx.Rows) error {
			oids, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
			program.Dependencies.BaseImageOIDs = append(program.Dependencies.BaseImageOIDs, oids...)
			return err
		})
	}
	if batch.Len() == 0 {
		return nil
	}
	return t.Send(ctx, batch)
}

func (p *Program) usesBaseColumns(table *catalog.Table) bool {
	return table.BaseColumns != nil && p.Dependencies != nil && slices.Contains(p.Dependencies.BaseImageOIDs, table.OID)
}

// FormatImage returns the FROM item for a table's old or new rows, as of the
// writes after capture number afterNumber.
func (p *Program) FormatImage(table *catalog.Table, isOld bool, afterNumber int64) string {
	if granted := table.GrantedColumns; granted != nil {
		return fmt.Sprintf("(SELECT * FROM pgland.read_granted_rows(%d, '{%s}', %t, %d) AS image (%s) LIMIT pgland.count_row_writes(%[1]d, %[4]d))",
			table.OID, joinNumbers(granted.Numbers), isOld, afterNumber, granted.Definitions)
	}
	if base := table.BaseColumns; p.usesBaseColumns(table) {
		return fmt.Sprintf("(SELECT * FROM pgland.read_base_rows(%d, '{%s}', %t, %d) AS image (%s) LIMIT pgland.count_row_writes(%[1]d, %[4]d))",
			table.OID, joinNumbers(base.TypeOIDs), isOld, afterNumber, base.Definitions)
	}
	// Unlike read_rows, the cast parses the rows under the session's settings. Without OFFSET,
	// the planner would see fields in place of columns, and conditions on those reduce no outer join.
	if p.Catalog.HasStandardSettings && slices.Contains(p.smallImageTables, table.QualifiedName) && p.hasUniformImages(table) {
		return fmt.Sprintf("(SELECT (image).* FROM (SELECT pgland.read_images(%d, %t, %d)::%s AS image) images OFFSET 0)", table.OID, isOld, afterNumber, table.QualifiedName)
	}
	return fmt.Sprintf("(SELECT * FROM pgland.read_rows(NULL::%s, %t, %[3]d) LIMIT pgland.count_row_writes(%[4]d, %[3]d))",
		table.QualifiedName, isOld, afterNumber, table.OID)
}

func joinNumbers[Number int | uint32](numbers []Number) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ",")
}

// hasUniformImages reports whether every captured row of table is a complete
// value of its row type.
func (p *Program) hasUniformImages(table *catalog.Table) bool {
	return !slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.IsGenerated }) && p.hasUniformLeaves(table)
}

// hasUniformLeaves reports whether table is a root whose leaves all have its order of columns.
func (p *Program) hasUniformLeaves(table *catalog.Table) bool {
	return !slices.ContainsFunc(p.Catalog.ListLeaves(table.OID), func(leaf *catalog.Table) bool {
		return leaf.RootOID != table.OID || !slices.Equal(leaf.ListColumnNames(), table.ListColumnNames())
	})
}
