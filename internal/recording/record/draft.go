package record

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/model"
)

const (
	maxProblemCount     = 20
	maxProblemSQLLength = 300

	header = `--
-- Each assertion holds a result that the client saw. The proposal is refused if
-- that result is different at landing. Remove an assertion only if no written
-- value depends on it. Add checks and effects at the end.

-- pgland:change
`
)

// builder writes the proposal file of one record.
type builder struct {
	options         model.DraftOptions
	generated       *generatedValues
	lastWriteNumber int
	text            strings.Builder
	lineCount       int
	// lastLines holds the last line of the text of each of writtenEntries.
	lastLines      []int
	writtenEntries []*Entry
	problems       []model.RecordProblem
	settings       map[string]Setting
	// assertedReads holds the reads since the last write, without their labels.
	assertedReads map[string]bool
	// tableConnections maps each temporary table to the connection that created it.
	tableConnections map[string]int64
	temporaryTables  map[string]*temporaryTable
	draws            drawHistory
	computedSettings computedSettings
	// allDrawnKeys covers the whole record, because the keys of a rolled-back transaction are stored with the next write.
	allDrawnKeys []KeyRange
}

// BuildDraft returns the proposal file for entries. options.Title is required.
func BuildDraft(entries []*Entry, schema *Schema, options model.DraftOptions) model.Draft {
	b := &builder{
		options: options, assertedReads: map[string]bool{}, tableConnections: map[string]int64{}, temporaryTables: map[string]*temporaryTable{},
		draws:            drawHistory{lastConnections: map[Column]int64{}, hasDrawn: map[int64]map[Column]bool{}},
		computedSettings: newComputedSettings(entries),
		generated: &generatedValues{
			schema: schema, times: map[string]bool{}, stableValues: map[columnValue]bool{}, lastPinNumbers: map[Column]int{}, lastKeys: map[uint32]int64{},
			ownKeys: map[literal]int{}, lastDrawingEntries: map[uint32]*Entry{},
		},
	}
	for _, number := range slices.Concat(options.Omit, options.Literal) {
		if number < 1 || number > len(entries) {
			b.addProblem(nil, fmt.Sprintf("the record has no statement %d: it has %d statements", number, len(entries)))
		}
	}
	var writes []*Entry
	for _, entry := range entries {
		b.allDrawnKeys = append(b.allDrawnKeys, entry.DrawnKeys...)
		if entry.isCommittedWrite() && !slices.Contains(options.Omit, entry.Number) {
			b.lastWriteNumber = entry.Number
			schema.convertSkippableCopy(entry)
			writes = append(writes, entry)
		}
	}
	b.generated.locatePins(entries, writes)
	b.generated.locatePinnedTimes(writes)
	if b.lastWriteNumber == 0 {
		b.addProblem(nil, "the record has no committed write")
	}
	b.write(nil, "-- pgland:title "+strings.Join(strings.Fields(options.Title), " ")+"\n"+header)
	for _, entry := range entries {
		switch err := b.addEntry(entry); {
		case err == nil:
		case entry.Number > b.lastWriteNumber: // No written value can depend on it.
			b.write(entry, fmt.Sprintf("\n-- Statement %d follows the last write and cannot be asserted.\n", entry.Number))
		default:
			b.addProblem(entry, err.Error())
		}
		if err := b.applyLiteralOption(entry, b.generated.checkCommitDraws(entry)); err != nil {
			b.addProblem(entry, err.Error())
		}
		if commitSQL := entry.CommitSQL + b.formatCommitActions(entry); commitSQL != "" {
			b.write(entry, "\n-- The client committed here.\n"+commitSQL)
			clear(b.assertedReads)
		}
	}
	if resets := b.changeSettings(nil) + b.formatFinalDrops(); resets != "" {
		b.write(nil, "\n"+resets)
	}
	if len(b.problems) == 0 {
		b.validateFile()
	}
	if len(b.problems) > 0 {
		return model.Draft{Problems: b.problems[:min(len(b.problems), maxProblemCount)]}
	}
	return model.Draft{Source: b.text.String()}
}

func (b *builder) addEntry(entry *Entry) error {
	b.generated.addEntry(entry)
	currentValueError := b.draws.checkCurrentValue(entry, b.generated.schema.usesCurrentValue)
	parsed, err := syntax.Parse(entry.SQL)
	var root *pg.Node
	if len(parsed) == 1 {
		root = parsed[0].Node
	}
	isOmitted := slices.Contains(b.options.Omit, entry.Number)
	if insert := root.GetInsertStmt(); insert != nil && entry.Result != nil && (isOmitted || entry.IsRolledBack) {
		b.generated.releaseKeys(entry)
		if !isOmitted && b.generated.schema.returnsOnlyOwnValues(insert, entry) {
			return nil
		}
	}
	switch {
	case isOmitted:
		b.write(entry, fmt.Sprintf("\n-- Statement %d is omitted by the author.\n", entry.Number))
		return nil
	case entry.IsRolledBack && root.GetExplainStmt() != nil: // A plan shows only row counts.
		return nil
	case entry.Problem != "":
		return errors.New(entry.Problem)
	case entry.Failure != nil && entry.Number > b.lastWriteNumber:
		return nil
	case entry.IsRolledBack:
		return errors.New("it returned rows and was rolled back, so a later write may depend on values that cannot be asserted")
	case root == nil:
		return fmt.Errorf("pgland cannot parse it: %w", err)
	}
	if err := b.applyLiteralOption(entry, cmp.Or(b.generated.checkKeyUses(entry, root), currentValueError)); err != nil {
		return err
	}
	return b.addStatement(entry, root)
}

// applyLiteralOption returns nil if problem is nil or the author has declared entry as literal.
func (b *builder) applyLiteralOption(entry *Entry, problem error) error {
	if problem == nil || slices.Contains(b.options.Literal, entry.Number) {
		return nil
	}
	return fmt.Errorf("%w; or declare statement %d as literal if it is right as it is", problem, entry.Number)
}

func (b *builder) addStatement(entry *Entry, root *pg.Node) error {
	if err := b.checkTemporaryTables(entry, root); err != nil {
		return err
	}
	sql, err := b.formatEntry(entry, root)
	if err != nil {
		return err
	}
	tableChanges, err := b.synchronizeTemporaryTables(entry)
	if err != nil {
		return err
	}
	b.assertComputedSettings(entry)
	settingChanges, kind := tableChanges+b.changeSettings(entry.Settings), "read"
	if entry.IsWrite {
		kind = "write"
		b.trackTemporaryTables(entry)
	} else if entry.Failure != nil {
		kind = "failure"
	}
	if entry.IsWrite || settingChanges != "" {
		clear(b.assertedReads)
	}
	if key := strings.Replace(sql, fmt.Sprintf("('statement %d',", entry.Number), "", 1); !entry.IsWrite {
		if b.assertedReads[key] {
			return nil
		}
		b.assertedReads[key] = true
	}
	b.settings = entry.FinalSettings
	b.computedSettings.addEntry(entry)
	b.write(entry, fmt.Sprintf("\n-- Statement %d: %s\n%s%s;\n", entry.Number, kind, settingChanges, sql))
	if root.GetCopyStmt() != nil && entry.Failure == nil {
		b.write(entry, formatCopyRows(entry.CopyRows))
	}
	return nil
}

func (b *builder) formatEntry(entry *Entry, root *pg.Node) (string, error) {
	if entry.Failure != nil {
		return b.formatFailureAssertion(entry)
	}
	pins := b.generated.listPins(entry, root.GetInsertStmt())
	conflictAssertion, err := b.generated.schema.formatConflictAssertion(entry, root.GetInsertStmt(), pins)
	if err != nil {
		return "", err
	}
	sql, err := b.generated.pinValues(entry, root, pins)
	var problem error
	if err == nil && entry.IsWrite {
		sql, problem, err = b.generated.keepOrder(entry, root, sql, pins)
	} else if err == nil {
		sql, err = b.generated.keepReadTime(entry, root, sql)
	}
	if err != nil {
		return "", err
	}
	sql, err = b.wrapInAssertion(entry, root, sql)
	if err == nil && entry.RolledBackRead != nil && entry.Number < b.lastWriteNumber {
		var assertion string
		assertion, err = b.formatRolledBackAssertion(entry)
		sql += ";\n" + assertion
	}
	return conflictAssertion + sql, cmp.Or(err, b.applyLiteralOption(entry, problem))
}

// checkTemporaryTables rejects a name that two connections use for a temporary
// table each, because a landing is one session.
func (b *builder) checkTemporaryTables(entry *Entry, root *pg.Node) (err error) {
	syntax.Walk(root, func(node any) bool {
		if relation, ok := node.(*pg.RangeVar); ok && (relation.Schemaname == "" || relation.Schemaname == "pg_temp") {
			if connection, exists := b.tableConnections[relation.Relname]; exists && connection != entry.Connection {
				err = newSharedTableError(relation.Relname)
			} else if relation.Relpersistence == "t" || relation.Schemaname == "pg_temp" {
				b.tableConnections[relation.Relname] = entry.Connection
			}
		}
		return true
	})
	return err
}

// changeSettings returns the statements that give the landing these settings.
func (b *builder) changeSettings(settings map[string]Setting) string {
	statements := formatSettingChanges("SELECT", b.settings, settings)
	b.settings = settings
	return statements
}

// formatSettingChanges returns the statements that replace current by settings. command is SELECT or PERFORM.
func formatSettingChanges(command string, current, settings map[string]Setting) string {
	values := map[string]string{}
	for name, previous := range current {
		// The setting of an extension has no value before its library is loaded. NULL restores the default.
		values[name] = "NULL"
		if previous.Default != "" {
			values[name] = QuoteText(previous.Default)
		}
	}
	for name, setting := range settings {
		if values[name] = QuoteText(setting.Value); current[name] == setting {
			delete(values, name)
		}
	}
	var statements strings.Builder
	for _, name := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(&statements, "%s set_config(%s, %s, true);\n", command, QuoteText(name), values[name])
	}
	return statements.String()
}

func (b *builder) write(entry *Entry, text string) {
	b.text.WriteString(text)
	b.lineCount += strings.Count(text, "\n")
	b.lastLines, b.writtenEntries = append(b.lastLines, b.lineCount), append(b.writtenEntries, entry)
}

// validateFile applies the rules of proposal files, which reject DDL and more.
func (b *builder) validateFile() {
	_, err := proposal.Parse([]byte(b.text.String()))
	if fileError, ok := errors.AsType[*proposal.Error](err); ok {
		index, _ := slices.BinarySearch(b.lastLines, fileError.Line)
		b.addProblem(b.writtenEntries[min(index, len(b.writtenEntries)-1)], fileError.Message)
	}
}

func (b *builder) addProblem(entry *Entry, cause string) {
	problem := model.RecordProblem{Cause: cause}
	if entry != nil {
		problem.Statement, problem.SQL = entry.Number, fmt.Sprintf("%.*s", maxProblemSQLLength, entry.SQL)
	}
	b.problems = append(b.problems, problem)
}
