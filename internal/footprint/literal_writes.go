package footprint

// This file finds the columns that dynamic SQL sets to a literal or a parameter, and that the change does
// not read. The value can differ between two executions, but not because the column's old value does.

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/footprint/trace"
)

// isDynamicParameter reports whether value is an argument of EXECUTE ... USING, or a quoted value in its text.
func isDynamicParameter(value *pg.Node, env environment) bool {
	if cast := value.GetTypeCast(); cast != nil {
		return isDynamicParameter(cast.Arg, env)
	}
	return value.GetParamRef() != nil && env.location.Body != nil && env.location.Body.IsPLpgSQL
}

// literalColumnSet is true for a column if each of its assignments by a statement has a literal value.
type literalColumnSet map[statementColumn]bool

type statementColumn struct {
	statementIndex int
	tableColumn
}

func (s literalColumnSet) addAssignment(column statementColumn, isLiteral bool) {
	hasOnlyLiterals, isListed := s[column]
	s[column] = isLiteral && (hasOnlyLiterals || !isListed)
}

func (a *Analysis) listLiteralWrites(columns literalColumnSet, isRead func(statementColumn) bool) []BlindWrite {
	set := blindWriteSet{}
	for column, hasOnlyLiterals := range columns {
		if hasOnlyLiterals && !isRead(column) {
			key := blindWriteKey{column.statementIndex, column.rootOID, BlindUntraced}
			set[key] = append(set[key], column.name)
		}
	}
	writes := set.list(a.catalog)
	for index := range writes {
		slices.Sort(writes[index].Columns)
		writes[index].HasLiteralValues = true
	}
	return writes
}

// listParameterWrites returns the literal writes of the dynamic SQL whose text the analysis knows.
func (a *analyzer) listParameterWrites() []BlindWrite {
	columns := literalColumnSet{}
	for _, update := range a.writes {
		for _, statementIndex := range update.target.site.listStatementIndexes() {
			for _, name := range update.assignedColumns {
				isLiteral := slices.Contains(update.parameterColumns, name) && slices.Contains(update.blindColumns, name)
				columns.addAssignment(statementColumn{statementIndex, tableColumn{update.target.table.RootOID, name}}, isLiteral)
			}
		}
	}
	for _, current := range a.sites {
		if current.hidesWrites { // The trace decides.
			maps.DeleteFunc(columns, func(column statementColumn, _ bool) bool {
				return slices.Contains(current.listStatementIndexes(), column.statementIndex)
			})
		}
	}
	return a.listLiteralWrites(columns, func(column statementColumn) bool {
		return slices.ContainsFunc(a.accesses, func(reader *access) bool {
			return reader.kind == accessScan && reader.table.RootOID == column.rootOID && slices.Contains(reader.columns, column.name) &&
				len(reader.site.origins) > 0 && isPrecedingStatement(reader.site.origins[0], column.statementIndex)
		})
	})
}

// isPrecedingStatement reports whether origin can run before a write of statementIndex, which may be InTrigger.
func isPrecedingStatement(origin Origin, statementIndex int) bool {
	return origin.Part == PartChange && (origin.Index <= statementIndex || statementIndex == InTrigger)
}

// ListTracedLiteralWrites returns the literal writes that the trace has observed in statements with hidden writes.
func (a *Analysis) ListTracedLiteralWrites() []BlindWrite {
	if a.tracer == nil {
		return nil
	}
	columns := literalColumnSet{}
	// firstReaders has the first part that reads a column. The name "*" stands for all.
	firstReaders := map[tableColumn]Origin{}
	for _, query := range a.tracer.recorder.Queries {
		if query.Label == deferredLabel || query.IsInternal || a.tracer.origins[query.Label].Part != PartChange {
			continue
		}
		origin := a.tracer.origins[query.Label]
		for _, scan := range query.Scans {
			table := a.catalog.FindTable(scan.Schema, scan.Name)
			if table == nil {
				continue
			}
			for _, name := range listReadColumns(query, scan) {
				if _, isListed := firstReaders[tableColumn{table.RootOID, name}]; !isListed {
					firstReaders[tableColumn{table.RootOID, name}] = origin
				}
			}
			for name, isLiteral := range query.Assignments {
				if scan.IsTarget && table.FindColumn(name) >= 0 {
					columns.addAssignment(statementColumn{origin.Index, tableColumn{table.RootOID, name}}, isLiteral)
					columns.addAssignment(statementColumn{InTrigger, tableColumn{table.RootOID, name}}, isLiteral)
				}
			}
		}
	}
	maps.DeleteFunc(columns, func(column statementColumn, _ bool) bool {
		return !slices.ContainsFunc(a.BlindWrites, func(write BlindWrite) bool { return write.Table == "" && write.StatementIndex == column.statementIndex })
	})
	return a.listLiteralWrites(columns, func(column statementColumn) bool {
		return slices.ContainsFunc([]string{column.name, "*"}, func(name string) bool {
			reader, isRead := firstReaders[tableColumn{column.rootOID, name}]
			return isRead && isPrecedingStatement(reader, column.statementIndex)
		})
	})
}

// listReadColumns returns the names by which query can read the rows of scan.
func listReadColumns(query *trace.Query, scan *trace.Scan) (names []string) {
	references := slices.Concat(query.References, query.LockedReferences)
	for _, condition := range query.Conditions {
		references = append(references, condition.References...)
	}
	for _, reference := range references {
		if reference.Alias == "" || reference.Alias == scan.Alias {
			names = addNames(names, reference.Name)
		}
	}
	return names
}
