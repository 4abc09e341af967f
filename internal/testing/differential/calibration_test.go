package differential

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/differential/grammartest"
)

// maxRowCount is the number of rows above which a statement or a query is removed, to keep cases fast.
const maxRowCount = 150

// calibration completes one case on the reference's current state.
type calibration struct {
	*reference
	session   *pgconn.PgConn
	generated grammartest.Case
	// removalErrors has the errors of the SQL that was removed.
	removalErrors []error
}

// trySQL runs sql in a subtransaction, and reports whether the case keeps it.
func (c *calibration) trySQL(sql string) (rows [][][]byte, isKept bool) {
	c.queryRows(c.session, "SAVEPOINT calibration")
	result, err := c.execute(c.session, sql)
	isEmptyWrite := !c.generated.KeepsEmptyWrites && slices.Contains([]string{"INSERT 0 0", "UPDATE 0", "DELETE 0", "MERGE 0"}, result.CommandTag.String())
	if err == nil && !isEmptyWrite && result.CommandTag.RowsAffected() <= maxRowCount {
		return result.Rows, true
	}
	c.queryRows(c.session, "ROLLBACK TO calibration")
	if c.generated.KeepsErrors && isDataError(err) {
		return nil, true
	}
	if err != nil {
		c.removalErrors = append(c.removalErrors, err)
	}
	return nil, false
}

// calibrateCase returns generated without the SQL that fails or writes no row, and with its checks' values.
// It also returns the errors of the removed SQL.
func (r *reference) calibrateCase(generated grammartest.Case) (grammartest.Case, []error) {
	c := &calibration{reference: r, session: r.connect(r.roleURL), generated: generated}
	defer closeConnection(c.session)
	valuesByProbe := map[string][]string{}
	calibrated := c.filterCase(generated, nil, valuesByProbe)
	removalErrors := c.removalErrors

	later := calibrated
	later.Effects = nil
	later.Checks = slices.DeleteFunc(slices.Clone(later.Checks), func(check grammartest.Check) bool { return !check.AllowsCommits })
	if len(later.Checks) > 0 {
		c.filterCase(later, generated.Transactions, valuesByProbe)
	}
	for index, check := range calibrated.Checks {
		values := slices.Compact(slices.Sorted(slices.Values(valuesByProbe[check.Probe])))
		if len(values) == 0 {
			values = []string{"'0'"}
		}
		calibrated.Checks[index].SQL = strings.ReplaceAll(check.SQL, grammartest.ValuesPlaceholder, strings.Join(values, ", "))
	}
	return calibrated, removalErrors
}

// filterCase runs the customers' transactions that follow the rehearsal, and then the
// proposal. It adds the results of the checks' probes to valuesByProbe, and rolls back.
func (c *calibration) filterCase(current grammartest.Case, transactions []grammartest.Transaction, valuesByProbe map[string][]string) grammartest.Case {
	c.queryRows(c.session, "BEGIN; SET statement_timeout = '5s'")
	defer c.queryRows(c.session, "ROLLBACK")
	for _, phase := range []grammartest.Phase{grammartest.PhaseBeforeLanding, grammartest.PhaseBeforeFence} {
		for _, transaction := range transactions {
			if transaction.Phase == phase && !transaction.IsSuperuser {
				c.trySQL(strings.Join(transaction.Statements, ";\n"))
			}
		}
	}
	current.Overwrites = slices.DeleteFunc(slices.Clone(current.Overwrites), func(name grammartest.ColumnName) bool {
		rows, _ := c.trySQL("SELECT count(" + name.Column + ") FROM " + name.Table)
		return len(rows) == 0
	})
	c.callForImageTables(c.session, "create_images", current)
	current.Statements = slices.DeleteFunc(slices.Clone(current.Statements), func(statement grammartest.Statement) bool {
		if statement.IsForbidden {
			return false
		}
		_, isKept := c.trySQL(statement.SQL)
		return !isKept
	})
	c.trySQL(checkConstraintsSQL)
	mustWrite := !current.KeepsErrors && !current.KeepsEmptyWrites && !current.HasForbiddenStatement()
	if mustWrite && len(c.queryRows(c.session, countWritesSQL)) == 0 {
		current.Statements = nil
	}
	current.Checks = slices.DeleteFunc(slices.Clone(current.Checks), func(check grammartest.Check) bool {
		rows, isKept := c.trySQL(check.Probe)
		for _, row := range rows {
			if row[0] != nil {
				valuesByProbe[check.Probe] = append(valuesByProbe[check.Probe], grammartest.QuoteLiteral(string(row[0])))
			}
		}
		return !isKept
	})
	current.Effects = slices.DeleteFunc(slices.Clone(current.Effects), func(sql string) bool {
		_, isKept := c.trySQL(sql)
		return !isKept
	})
	return current
}

// isDataError reports whether err depends on the values in a row. Which of several
// such errors a statement raises depends on the order of the rows.
func isDataError(err error) bool { return isDataErrorCode(sqlstate.GetCode(err)) }

func isDataErrorCode(code string) bool {
	return pgerrcode.IsDataException(code) || pgerrcode.IsIntegrityConstraintViolation(code) || slices.Contains([]string{
		pgerrcode.CardinalityViolation, pgerrcode.RaiseException, pgerrcode.InsufficientPrivilege, pgerrcode.TriggeredDataChangeViolation,
	}, code)
}
