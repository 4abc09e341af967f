package execution

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// VerifyTargets returns a *model.Refusal if the file has target directives, and outcome,
// which is that of the whole change, has a write that they do not allow.
func (p *Program) VerifyTargets(outcome Outcome) error {
	result := outcome.Result
	if len(p.File.Targets) == 0 {
		return nil
	}
	targets := map[string]proposal.Target{}
	for _, target := range p.File.Targets {
		table := p.Catalog.FindTable(target.Schema, target.Table)
		if table == nil {
			return &model.Refusal{Reason: model.ReasonSQLError, Line: target.Line, Message: fmt.Sprintf("pgland:target: table %q does not exist", target.Table)}
		}
		targets[table.QualifiedName] = target
		if target.IsAppendOnly && CountWrites(result.Tables, table.QualifiedName) == 0 {
			return &model.Refusal{
				Reason: model.ReasonCheckFailed, Line: target.Line, Table: table.QualifiedName,
				Message: fmt.Sprintf("the change appends no row to table %s, although pgland:target says so", table.QualifiedName),
				Hint:    "In an undo, no trigger has added the reversal of the landing's rows. If they can stay without one, remove the word `append`.",
			}
		}
	}
	for _, written := range result.Tables {
		target, isTarget := targets[written.Table]
		cause := "which no pgland:target names"
		switch {
		case isTarget && (!target.IsAppendOnly || written.Updated+written.Deleted == 0):
			continue
		case isTarget:
			cause = "to which pgland:target lets it only append"
		}
		return &model.Refusal{
			Reason: model.ReasonCheckFailed, Line: target.Line, Table: written.Table,
			Message: fmt.Sprintf("the change inserts %d, updates %d and deletes %d rows of table %s, %s%s",
				written.Inserted, written.Updated, written.Deleted, written.Table, cause, p.formatSampleKeys(written, outcome.IsReadable)),
			Hint: "A trigger or a foreign key's action can make such writes. If they are right, add `-- pgland:target " + written.Table + "`.",
		}
	}
	return nil
}

func (p *Program) formatSampleKeys(written model.TableResult, isReadable map[uint32]bool) string {
	var root *catalog.Table
	for _, table := range p.Catalog.Tables {
		if table.QualifiedName == written.Table {
			root = table
		}
	}
	if root == nil || !isReadable[root.OID] || len(root.Key) == 0 || len(written.Samples) == 0 {
		return ""
	}
	logged := rowlog.Table{Key: root.Key}
	var keys []string
	for _, sample := range written.Samples {
		keys = append(keys, cmp.Or(logged.FormatRowKey(sample.Before), logged.FormatRowKey(sample.After)))
	}
	return " (" + strings.Join(keys, "; ") + ")"
}
