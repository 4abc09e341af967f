package proposal

// This file has the directives that the file of an undo uses.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// TriggerCheckName is the check to which accept directives apply. Its columns "table" and "column" name what triggers wrote.
const TriggerCheckName = "trigger_writes_cancel"

// acceptance is an accept directive. column is empty if it names a whole table.
type acceptance struct {
	Target
	column string
}

func (p *fileParser) setReverts(found directive) (err error) {
	if p.file.RevertsID != "" {
		return newError(found.line, "duplicate pgland:reverts")
	}
	p.file.RevertsID, err = parseName(found)
	return err
}

func (p *fileParser) addAcceptance(found directive) error {
	names := parseQualifiedName(found.argument)
	if len(names) != 3 && len(names) != 4 {
		return newError(found.line, "pgland:accept needs one SCHEMA.TABLE or SCHEMA.TABLE.COLUMN, found %.80q", found.argument)
	}
	names = append(names, "")
	p.acceptances = append(p.acceptances, acceptance{Target: Target{Schema: names[1], Table: names[2], Line: found.line}, column: names[3]})
	return nil
}

// applyUndoDirectives removes the accepted tables and columns from the result of the check TriggerCheckName, and makes those tables targets.
func (p *fileParser) applyUndoDirectives() error {
	if p.file.RevertsID != "" && p.file.Batch != nil {
		return newError(p.file.Batch.Line, "pgland:reverts cannot be combined with pgland:batch")
	}
	if len(p.acceptances) == 0 {
		return nil
	}
	index := slices.IndexFunc(p.file.Checks, func(check Check) bool { return check.Name == TriggerCheckName })
	if index < 0 {
		return newError(p.acceptances[0].Line, "pgland:accept applies to the check %s of an undo, which the file does not have", TriggerCheckName)
	}
	var conditions []string
	for _, accepted := range p.acceptances {
		condition := fmt.Sprintf(`parse_ident("table") = ARRAY[%s, %s]`, syntax.QuoteLiteral(accepted.Schema), syntax.QuoteLiteral(accepted.Table))
		if accepted.column != "" {
			condition += ` AND "column" = ` + syntax.QuoteLiteral(accepted.column)
		}
		conditions = append(conditions, condition)
		isSameTable := func(target Target) bool { return target.Schema == accepted.Schema && target.Table == accepted.Table }
		if len(p.file.Targets) > 0 && !slices.ContainsFunc(p.file.Targets, isSameTable) {
			p.file.Targets = append(p.file.Targets, accepted.Target)
		}
	}
	check := &p.file.Checks[index]
	check.SQL = fmt.Sprintf("SELECT * FROM (%s\n) unaccepted WHERE (%s) IS NOT TRUE", check.SQL, strings.Join(conditions, " OR "))
	return nil
}
