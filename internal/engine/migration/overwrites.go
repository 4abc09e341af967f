package migration

import (
	"context"
	"fmt"

	"github.com/pgland/pgland/internal/sql/schemastep"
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
	r.unrepeatableColumns = append(r.unrepeatableColumns, unrepeatable...)
	return err
}

func describeColumns(ctx context.Context, current *session, line int, columns []schemastep.Object) (described []addedColumn, err error) {
	for _, column := range columns {
		added := addedColumn{name: column.Name, line: line}
		added.table, err = queryCatalogValue[string](ctx, current, `
			SELECT pgland.format_table_name(nspname, relname) FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
			WHERE c.oid = coalesce(pg_catalog.pg_partition_root($1::pg_catalog.oid), $1::pg_catalog.oid)`, column.TableOID)
		if err != nil {
			return nil, err
		}
		described = append(described, added)
	}
	return described, nil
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
