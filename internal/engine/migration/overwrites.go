package migration

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// addedColumn has the qualified name of its root table, and the line of its statement.
type addedColumn struct {
	table, name string
	line        int
}

// trackColumns follows the columns that statement has added. actual is the schema after its steps.
func (r *Rehearser) trackColumns(ctx context.Context, current *session, statement schemastep.Statement, observation schemastep.Observation, actual []schemastep.Object) error {
	unrepeatable, err := describeColumns(ctx, current, statement.Line, schemastep.ListUnrepeatableColumns(observation.After, actual))
	if err != nil {
		return err
	}
	added, err := describeColumns(ctx, current, statement.Line, observation.ListAddedColumns())
	r.unrepeatableColumns = append(r.unrepeatableColumns, unrepeatable...)
	r.addedColumns = append(r.addedColumns, added...)
	return err
}

func describeColumns(ctx context.Context, current *session, line int, columns []schemastep.Object) (described []addedColumn, err error) {
	for _, column := range columns {
		added := addedColumn{name: column.Name, line: line}
		err = current.GetConnection().QueryRow(ctx, `
			SELECT pgland.format_table_name(nspname, relname) FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
			WHERE c.oid = coalesce(pg_catalog.pg_partition_root($1::pg_catalog.oid), $1::pg_catalog.oid)`, column.TableOID).Scan(&added.table)
		if err != nil {
			return nil, err
		}
		described = append(described, added)
	}
	return described, nil
}

// MarkDefaults takes the baseline of the data change that follows Apply, and a connection with the same schema.
// It adds the constant default of each column that the file has added, which a customer's new row has without anyone's choice.
func (r *Rehearser) MarkDefaults(ctx context.Context, connection *pgx.Conn, baseline overwrite.Baseline) error {
	for _, column := range r.addedColumns {
		if !baseline.IsAtRisk(column.table, column.name) {
			continue
		}
		var expression, typeName string
		err := connection.QueryRow(ctx, `
			SELECT coalesce(pg_catalog.pg_get_expr(adbin, adrelid), 'NULL'), pg_catalog.format_type(atttypid, atttypmod)
			FROM pg_catalog.pg_attribute LEFT JOIN pg_catalog.pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
			WHERE attrelid = $1::pg_catalog.text::pg_catalog.regclass AND attname = $2`, column.table, column.name).Scan(&expression, &typeName)
		if err != nil {
			return err
		}
		if !isConstant(syntax.ParseExpression(expression)) {
			continue
		}
		var record string
		err = connection.QueryRow(ctx, fmt.Sprintf(`SELECT pgland.escape_text(pgland.format_record(ROW(CAST(%s AS %s)))::pg_catalog.text)`, expression, typeName)).Scan(&record)
		if err != nil {
			return err
		}
		baseline.SetAddedDefault(column.table, column.name, record)
	}
	return nil
}

// isConstant reports whether expression, which may be nil, is a literal other than NULL, with or without a cast.
func isConstant(expression *pg.Node) bool {
	constant := cmp.Or(expression.GetTypeCast().GetArg(), expression).GetAConst()
	return constant != nil && !constant.Isnull
}

// CheckOverwrites takes the risks of the data change that follows Apply. It returns the refusal
// that this change would get after the earlier steps had landed, or nil.
func (r *Rehearser) CheckOverwrites(risks []model.OverwriteRisk) *model.Refusal {
	for _, risk := range risks {
		for _, column := range r.unrepeatableColumns {
			if risk.Table == column.table && (risk.Column == column.name || risk.Column == "") {
				return &model.Refusal{
					Reason: model.ReasonOverwrite, Line: column.line, Table: column.table,
					Message: fmt.Sprintf("the default of the new column %s.%s will give the primary's rows another value than the rehearsal's, and the data change replaces that value", column.table, column.name),
					Hint:    "Add `" + risk.Directive + "`, or add the column after the data change.",
				}
			}
		}
	}
	return nil
}
