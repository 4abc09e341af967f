package proposal

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// SkippedTrigger is the argument of the directive skip-trigger.
type SkippedTrigger struct {
	// Schema is empty for a table on the search path.
	Schema string
	Table  string
	Name   string
	Line   int
}

// FormatDirective returns the line that names t.
func (t SkippedTrigger) FormatDirective() string {
	name := syntax.QuoteIdentifier(t.Table) + "." + syntax.QuoteIdentifier(t.Name)
	if t.Schema != "" {
		name = syntax.QuoteIdentifier(t.Schema) + "." + name
	}
	return "-- pgland:" + directiveSkipTrigger + " " + name
}

func (p *fileParser) addSkippedTrigger(found directive) error {
	names := parseQualifiedName(found.argument)
	count := len(names)
	if count != 3 && count != 4 {
		return newError(found.line, "pgland:%s needs one TABLE.TRIGGER or SCHEMA.TABLE.TRIGGER, found %.80q", found.name, found.argument)
	}
	skipped := SkippedTrigger{Schema: names[count-3], Table: names[count-2], Name: names[count-1], Line: found.line}
	p.file.SkippedTriggers = append(p.file.SkippedTriggers, skipped)
	return nil
}

// describeTriggerSwitch returns the error message for a statement that disables triggers, or "" for any other.
func describeTriggerSwitch(statement *pg.AlterTableStmt) string {
	for _, node := range statement.Cmds {
		command := node.GetAlterTableCmd()
		skipped := SkippedTrigger{Schema: statement.Relation.Schemaname, Table: statement.Relation.Relname, Name: command.GetName()}
		switch command.GetSubtype() {
		case pg.AlterTableType_AT_DisableTrig:
			return fmt.Sprintf("DISABLE TRIGGER would block customers; replace it and its ENABLE TRIGGER with the line `%s`", skipped.FormatDirective())
		case pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_EnableTrigAll, pg.AlterTableType_AT_EnableTrigUser:
			return "ENABLE TRIGGER would block customers; delete it"
		case pg.AlterTableType_AT_DisableTrigAll, pg.AlterTableType_AT_DisableTrigUser:
			return "DISABLE TRIGGER would block customers; " + skipTriggerRemedy
		default:
		}
	}
	return ""
}

const skipTriggerRemedy = "name each trigger in a line `-- pgland:" + directiveSkipTrigger + " TABLE.TRIGGER` instead"

// SkipsTrigger reports whether f skips the trigger triggerName of the table with rootOID.
func (f *File) SkipsTrigger(tables *catalog.Catalog, rootOID uint32, triggerName string) bool {
	return slices.ContainsFunc(f.SkippedTriggers, func(trigger SkippedTrigger) bool {
		table := tables.FindTable(trigger.Schema, trigger.Table)
		return trigger.Name == triggerName && table != nil && table.OID == rootOID
	})
}
