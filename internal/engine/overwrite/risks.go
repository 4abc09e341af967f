package overwrite

// This file lists, for the rehearsal's report, the writes that a customer's write can turn into a refusal.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// IsAtRisk is [ColumnBaseline.IsAtRisk] for a column of the root table with this qualified name.
func (b Baseline) IsAtRisk(tableName, columnName string) bool {
	return b[tableName] != nil && slices.ContainsFunc(b[tableName].Columns, func(column ColumnBaseline) bool { return column.Name == columnName && column.IsAtRisk })
}

// ListRisks returns each table with a delete, and each column at risk in the other tables, including the keys of conditional inserts.
func (b Baseline) ListRisks() (risks []model.OverwriteRisk) {
	for _, name := range slices.Sorted(maps.Keys(b)) {
		if b[name].HasDeletes {
			risks = append(risks, model.OverwriteRisk{Table: name, Directive: FormatDirective(name, "")})
			continue
		}
		for _, column := range b[name].Columns {
			if column.IsAtRisk {
				risks = append(risks, model.OverwriteRisk{Table: name, Column: column.Name, Directive: FormatDirective(name, column.Name)})
			}
		}
		for _, search := range b[name].Searches {
			for _, column := range search.DirectiveColumns {
				risk := model.OverwriteRisk{Table: name, Column: column, Directive: FormatDirective(name, column)}
				if search.canRefuse() && !search.IsHidden && column != "" && !slices.Contains(risks, risk) {
					risks = append(risks, risk)
				}
			}
		}
		for _, key := range b[name].Keys {
			for _, column := range key.Columns {
				risk := model.OverwriteRisk{Table: name, Column: column, Directive: FormatDirective(name, column)}
				if key.IsRead && key.canRefuse() && !slices.Contains(risks, risk) {
					risks = append(risks, risk)
				}
			}
		}
	}
	return risks
}

// FindChangedColumns reads the rehearsed rows of root that have keys. It returns the columns in which one differs from r.Baseline.
func (r *Rule) FindChangedColumns(ctx context.Context, querier catalog.Querier, root *catalog.Table, keys [][]string) (map[string]bool, error) {
	var conditions []string
	for _, key := range keys {
		equalities := make([]string, len(key))
		for index, text := range key {
			equalities[index] = syntax.QuoteIdentifier(root.Key[index]) + " = " + syntax.QuoteLiteral(text)
		}
		conditions = append(conditions, strings.Join(equalities, " AND "))
	}
	sampled := r.newTable(root)
	isChanged := map[string]bool{}
	var record string
	rows, _ := querier.Query(ctx, fmt.Sprintf(`SELECT pgland.escape_text(pgland.format_record(t.*)::pg_catalog.text) FROM %s t WHERE %s`,
		root.QualifiedName, strings.Join(conditions, " OR ")))
	_, err := pgx.ForEachRow(rows, []any{&record}, func() error {
		values, err := sampled.parseVersion(version{root, record})
		if err != nil {
			return err
		}
		cells := decodeCells(sampled.rehearsed.Rows[sampled.formatRowKey(values)])
		change := parsedChange{rowChange: rowChange{table: sampled}, oldValues: values}
		for _, compared := range sampled.comparedColumns {
			cell := change.newCell(compared, cells)
			if cell.rehearsed.before != "" && !cell.hasRehearsedValue() {
				isChanged[compared.name] = true
			}
		}
		return nil
	})
	return isChanged, err
}
