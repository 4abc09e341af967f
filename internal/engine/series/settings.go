package series

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// keyFormatSQL makes the text of a key mean the same value in every session.
const keyFormatSQL = `SET LOCAL DateStyle = ISO; SET LOCAL IntervalStyle = postgres; SET LOCAL extra_float_digits = 1`

// listSettingScripts returns at least one script. Each has the file's SET statements that precede a
// step with a range's condition. Those decide which keys the policies of the batch table show that step.
func (d *Division) listSettingScripts() (scripts []string, err error) {
	if !d.table.HasRowSecurity {
		return []string{""}, nil
	}
	restricted, _, err := d.restrictFile(KeyRange{Key: d.key, Lower: slices.Repeat([]string{""}, len(d.key.Columns))})
	if err != nil {
		return nil, err
	}
	unrestricted, _, err := d.restrictFile(KeyRange{Key: d.key})
	if err != nil {
		return nil, err
	}
	var script strings.Builder
	for index, statement := range d.file.Statements {
		parsed, err := syntax.Parse(statement.SQL)
		switch {
		case err != nil:
			return nil, err
		case parsed[0].Node.GetVariableSetStmt() != nil:
			script.WriteString(statement.SQL + "\n;")
		case restricted.Statements[index].SQL != unrestricted.Statements[index].SQL:
			scripts = append(scripts, script.String())
		}
	}
	// The key check reads only a row image.
	authorCheckCount := len(d.file.Checks)
	if d.hasKeyCheck {
		authorCheckCount--
	}
	hasRestrictedQuery := !slices.EqualFunc(restricted.Checks[:authorCheckCount], unrestricted.Checks[:authorCheckCount],
		func(left, right proposal.Check) bool { return left.SQL == right.SQL }) ||
		!slices.EqualFunc(restricted.Effects, unrestricted.Effects, func(left, right proposal.Effect) bool { return left.SQL == right.SQL })
	if hasRestrictedQuery || len(scripts) == 0 {
		scripts = append(scripts, script.String())
	}
	return slices.Compact(scripts), nil
}

// listStatementScripts is listSettingScripts for another table. Each script precedes a statement that can name table.
func (d *Division) listStatementScripts(table *catalog.Table) (scripts []string, err error) {
	isReference := func(node any) bool {
		reference, _ := node.(*pg.RangeVar)
		named := d.tables.FindTable(reference.GetSchemaname(), reference.GetRelname())
		return named != nil && named.RootOID == table.RootOID
	}
	var script strings.Builder
	for _, statement := range d.file.Statements {
		parsed, err := syntax.Parse(statement.SQL)
		switch {
		case err != nil:
			return nil, err
		case parsed[0].Node.GetVariableSetStmt() != nil:
			script.WriteString(statement.SQL + "\n;")
		case syntax.Contains(parsed[0].Node, isReference):
			scripts = append(scripts, script.String())
		}
	}
	return slices.Compact(scripts), nil
}

// runWithSettings calls read after script and keyFormatSQL, in a read-only savepoint that it rolls back.
func runWithSettings(ctx context.Context, connection *pgx.Conn, script string, read func() error) error {
	_, err := connection.Exec(ctx, "SAVEPOINT pgland_keys; SET LOCAL transaction_read_only = on;"+script+keyFormatSQL)
	if err == nil {
		err = read()
	}
	_, rollbackError := connection.Exec(ctx, "ROLLBACK TO pgland_keys; RELEASE pgland_keys")
	return cmp.Or(err, rollbackError)
}
