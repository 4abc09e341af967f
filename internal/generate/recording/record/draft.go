package record

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

const (
	maxProblemSQLLength = 300

	header = `--
-- Each assertion holds a result that the client saw. The proposal is refused if
-- that result is different at landing. Add checks and effects at the end.
`
)

// builder writes the proposal file of one record.
type builder struct {
	options    model.DraftOptions
	generated  *generatedValues
	unasserted *unassertedValues
	// lastWriteNumber is the Number of the last committed write.
	lastWriteNumber int
	// analyzedStatements is empty unless the file pins a key. lastOrderingNumbers caches findLastOrderingStatement.
	analyzedStatements  []analyzedStatement
	lastOrderingNumbers map[*columnDefinition]int
	steps               []Step
	text                strings.Builder
	lineCount           int
	// lastLines holds the last line of the text of each of steps.
	lastLines []int
	problems  []model.RecordProblem
	settings  map[string]Setting
	// assertedReads holds the reads since the last write, without their labels.
	assertedReads map[string]bool
	// tableConnections maps each temporary table to the connection that created it.
	tableConnections map[string]int64
	temporaryTables  map[string]*temporaryTable
	// hasProceduralCommitActions is Schema.hasCommitActions for the client's own code so far.
	hasProceduralCommitActions bool
	draws                      drawHistory
	computedSettings           computedSettings
	clocks                     clockHistory
	clockProblems              []model.RecordProblem
}

// BuildDraft returns the proposal file for entries, and its steps. options.Title is required.
// clockProblems also prevent the file. A replay of the steps can describe the same difference more exactly.
func BuildDraft(entries []*Entry, schema *Schema, options model.DraftOptions) (draft model.Draft, steps []Step, clockProblems []model.RecordProblem) {
	b := &builder{
		options: options, assertedReads: map[string]bool{}, tableConnections: map[string]int64{}, temporaryTables: map[string]*temporaryTable{},
		draws:            drawHistory{lastConnections: map[Column]int64{}, hasDrawn: map[int64]map[Column]bool{}},
		computedSettings: newComputedSettings(entries), clocks: newClockHistory(),
		generated: &generatedValues{
			schema: schema, times: map[string]bool{}, stableValues: map[columnValue]bool{}, lastPinNumbers: map[Column]int{},
			pinnedTexts: map[string]bool{}, lastDrawingEntries: map[uint32]*Entry{},
		},
	}
	b.parseOptions(len(entries))
	b.locateWrites(entries)
	b.write(nil, formatHeader(options))
	b.assertKeyOrders()
	for _, entry := range entries {
		b.addProblem(entry, b.addEntry(entry))
		b.addProblem(entry, b.applyLiteralOption(entry, b.generated.checkCommitDraws(entry)))
		commitSQL := entry.CommitSQL + b.formatCommitActions(entry)
		if entry.EndsTransaction && entry.Number < b.lastWriteNumber {
			b.addProblem(entry, b.generated.schema.checkConstraintNames())
			commitSQL = b.generated.schema.deferredCheckSQL + commitSQL + b.formatTemporaryTableAssertion(entry)
		}
		if entry.EndsTransaction {
			b.clocks.commitTransaction()
		}
		if commitSQL != "" {
			b.write(entry, "\n-- The client committed here.\n"+commitSQL)
			clear(b.assertedReads)
		}
	}
	resets := b.changeSettings(nil) + b.formatFinalDrops()
	if resets != "" {
		b.write(nil, "\n"+resets)
	}
	if len(b.problems) == 0 {
		b.validateFile()
	}
	if len(b.problems) > 0 {
		return model.Draft{Problems: b.problems}, nil, nil
	}
	return model.Draft{Source: b.text.String()}, b.steps, b.clockProblems
}

func (b *builder) parseOptions(entryCount int) {
	for _, number := range slices.Concat(b.options.Omit, b.options.Literal) {
		if number < 1 || number > entryCount {
			b.addProblem(nil, fmt.Errorf("the record has no statement %d: it has %d statements", number, entryCount))
		}
	}
	var unknown []string
	b.unasserted, unknown = parseUnasserted(b.options.Unasserted, b.generated.schema, entryCount)
	for _, declaration := range unknown {
		b.addProblem(nil, fmt.Errorf("--unasserted is %q, expected the TABLE.COLUMN of an existing column or a statement number from 1 to %d", declaration, entryCount))
	}
}

// locateWrites sets b.lastWriteNumber, and finds the pinned values.
func (b *builder) locateWrites(entries []*Entry) {
	var writes []*Entry
	for _, entry := range entries {
		if entry.IsCommittedWrite() && !slices.Contains(b.options.Omit, entry.Number) {
			b.lastWriteNumber = entry.Number
			if !b.unasserted.numbers[entry.Number] {
				b.generated.schema.convertSkippableCopy(entry)
			}
			writes = append(writes, entry)
		}
	}
	b.generated.locatePins(writes)
	if len(b.generated.firstPins) > 0 {
		b.analyzedStatements = b.analyzeStatements(entries)
		b.lastOrderingNumbers = map[*columnDefinition]int{}
	}
	if len(writes) == 0 {
		b.addProblem(nil, errors.New("the record has no committed write"))
	}
}

// formatHeader returns the start of the file, which shows each of the author's declarations to the reviewer.
func formatHeader(options model.DraftOptions) string {
	var text strings.Builder
	text.WriteString("-- pgland:title " + strings.Join(strings.Fields(options.Title), " ") + "\n" + header)
	if len(options.Unasserted)+len(options.Unordered)+len(options.Literal)+len(options.Omit) > 0 {
		text.WriteString("--\n-- The author has declared the following, which pgland cannot verify:\n")
	}
	for _, declaration := range options.Unasserted {
		subject := strings.Join(strings.Fields(declaration), " ")
		if !strings.Contains(subject, ".") {
			subject = "the response of statement " + subject
		}
		fmt.Fprintf(&text, "--   UNASSERTED: no write depends on %s.\n", subject)
	}
	for _, declaration := range options.Unordered {
		fmt.Fprintf(&text, "--   UNORDERED: no consumer polls %s for the rows above the last key that it read.\n", strings.Join(strings.Fields(declaration), " "))
	}
	for _, number := range options.Literal {
		fmt.Fprintf(&text, "--   LITERAL: statement %d is correct as written, although a value differs at landing.\n", number)
	}
	for _, number := range options.Omit {
		fmt.Fprintf(&text, "--   OMITTED: no write depends on statement %d.\n", number)
	}
	return text.String() + "\n-- pgland:change\n"
}

func (b *builder) addEntry(entry *Entry) error {
	b.generated.addEntry(entry)
	b.hasProceduralCommitActions = b.hasProceduralCommitActions || mayDefineCommitAction(entry)
	currentValueError := b.draws.checkCurrentValue(entry, b.generated.schema.usesCurrentValue)
	root := parseEntry(entry)
	isOmitted := slices.Contains(b.options.Omit, entry.Number)
	if root.GetInsertStmt() != nil && entry.Result != nil && (isOmitted || entry.IsRolledBack) {
		b.generated.releaseKeys(entry)
	}
	isOnlyResponse := entry.Failure != nil || entry.IsRolledBack || entry.hasSeenRolledBackWrite()
	if isOmitted || isOnlyResponse && !entry.IsCommittedWrite() && b.unasserted.numbers[entry.Number] {
		b.write(entry, fmt.Sprintf("\n-- Statement %d is omitted by the author.\n", entry.Number))
		return nil
	}
	isNeeded, err := b.needsStatement(entry, root)
	if err != nil {
		return fmt.Errorf("%w; or add --omit %d if no write depends on it", err, entry.Number)
	}
	if entry.IsClockReading {
		return b.checkClockReading(entry)
	}
	if !isNeeded {
		return nil
	}
	pins := b.generated.listPins(entry, root.GetInsertStmt())
	problems := []error{b.generated.checkKeyUses(entry, root), currentValueError}
	if entry.IsCommittedWrite() {
		problems = append(problems, b.generated.checkKeyOrder(entry, root, pins), cmp.Or(b.unasserted.checkOverwrites(entry, root, b.generated.schema), b.unasserted.checkSentValues(entry, root)))
	}
	if problem := b.applyLiteralOption(entry, b.clocks.addEntry(entry, b.generated.schema)); problem != nil {
		b.clockProblems = append(b.clockProblems, NewProblem(entry, problem.Error()))
	}
	// Each is reported, because --literal accepts all of them.
	for _, problem := range problems {
		b.addProblem(entry, b.applyLiteralOption(entry, problem))
	}
	err = b.addStatement(entry, root, pins)
	if entry.IsCommittedWrite() && entry.Result != nil {
		// Its own RETURNING can have added unasserted columns.
		b.unasserted.addDeletes(entry, b.generated.schema)
	}
	return err
}

// needsStatement reports whether the file must have entry, whose tree is root. It returns an error if it must and cannot.
func (b *builder) needsStatement(entry *Entry, root *pg.Node) (bool, error) {
	switch {
	case entry.IsRolledBack && root.GetExplainStmt() != nil: // A plan is no result.
		return false, nil
	case entry.Problem != "":
		return false, errors.New(entry.Problem)
	case root == nil:
		return false, errors.New("pgland cannot parse it")
	case entry.IsRolledBack:
		return b.generated.schema.needsRolledBackAssertion(entry, root)
	case entry.hasSeenRolledBackWrite():
		return false, errRolledBackRead
	}
	return true, nil
}

// applyLiteralOption returns nil if problem is nil or the author has declared entry as literal.
func (b *builder) applyLiteralOption(entry *Entry, problem error) error {
	if problem == nil || slices.Contains(b.options.Literal, entry.Number) {
		return nil
	}
	return fmt.Errorf("%w; or add --literal %d if it is correct as written", problem, entry.Number)
}

func (b *builder) addStatement(entry *Entry, root *pg.Node, pins []pinnedColumn) error {
	err := b.checkTemporaryTables(entry, root)
	if err != nil {
		return err
	}
	sql, kind, err := b.formatEntry(entry, root, pins)
	if err != nil {
		return err
	}
	tableChanges, err := b.synchronizeTemporaryTables(entry)
	if err != nil {
		return err
	}
	b.assertComputedSettings(entry)
	settingChanges := tableChanges + b.changeSettings(entry.Settings)
	if entry.IsWrite || settingChanges != "" {
		clear(b.assertedReads)
	}
	if !entry.IsWrite {
		key := strings.Replace(sql, fmt.Sprintf("('statement %d',", entry.Number), "", 1)
		if b.assertedReads[key] {
			return nil
		}
		b.assertedReads[key] = true
	}
	if entry.IsCommittedWrite() {
		b.trackTemporaryTables(entry)
	}
	if !entry.IsRolledBack {
		b.settings = entry.FinalSettings
		b.computedSettings.addEntry(entry)
	}
	b.write(entry, fmt.Sprintf("\n-- Statement %d: %s\n%s", entry.Number, kind, settingChanges))
	step := newStatementStep(entry, sql, pins)
	if root.GetCopyStmt() != nil && entry.Failure == nil {
		step.CopyData = formatCopyRows(entry.CopyRows)
	}
	b.addStep(step, sql+";\n"+step.CopyData)
	return nil
}

// formatEntry returns the file's SQL for entry, and the kind of statement for its comment. It modifies root.
func (b *builder) formatEntry(entry *Entry, root *pg.Node, pins []pinnedColumn) (sql, kind string, err error) {
	switch {
	case entry.Failure != nil:
		return formatFailureAssertion(entry, root), "failure", nil
	case entry.IsRolledBack:
		return formatCountBlock(entry, entry.SQL), "row count of a write that was rolled back", nil
	case !entry.IsWrite:
		sql, err = b.wrapInAssertion(entry, root, entry.SQL)
		return sql, "read", err
	}
	conflictAssertion, err := b.generated.schema.formatConflictAssertion(entry, root.GetInsertStmt(), pins)
	if err == nil {
		sql, err = b.generated.pinValues(entry, root, pins)
	}
	if err == nil {
		sql, err = b.wrapInAssertion(entry, root, sql)
	}
	return b.formatKeyPositionAssertions(entry, pins) + conflictAssertion + sql, "write", err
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
	statements := formatSettingChanges(b.settings, settings)
	b.settings = settings
	return statements
}

// formatSettingChanges returns the statements that replace current by settings.
func formatSettingChanges(current, settings map[string]Setting) string {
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
		fmt.Fprintf(&statements, "SELECT set_config(%s, %s, true);\n", QuoteText(name), values[name])
	}
	return statements.String()
}

// write appends sql, which belongs to entry or to none, to the file.
func (b *builder) write(entry *Entry, sql string) { b.addStep(Step{Entry: entry, SQL: sql}, sql) }

// addStep appends text, which is the file's form of step.
func (b *builder) addStep(step Step, text string) {
	b.text.WriteString(text)
	b.lineCount += strings.Count(text, "\n")
	b.lastLines = append(b.lastLines, b.lineCount)
	b.steps = append(b.steps, step)
}

// validateFile applies the rules of proposal files, which reject DDL and more.
func (b *builder) validateFile() {
	_, err := proposal.Parse([]byte(b.text.String()))
	if fileError, ok := errors.AsType[*proposal.Error](err); ok {
		index, _ := slices.BinarySearch(b.lastLines, fileError.Line)
		b.addProblem(b.steps[min(index, len(b.steps)-1)].Entry, errors.New(fileError.Message))
	}
}

// addProblem does nothing if cause is nil.
func (b *builder) addProblem(entry *Entry, cause error) {
	if cause != nil {
		b.problems = append(b.problems, NewProblem(entry, cause.Error()))
	}
}

// NewProblem returns a problem of entry, or of the whole record if entry is nil.
func NewProblem(entry *Entry, cause string) model.RecordProblem {
	if entry == nil {
		return model.RecordProblem{Cause: cause}
	}
	return model.RecordProblem{Statement: entry.Number, SQL: fmt.Sprintf("%.*s", maxProblemSQLLength, entry.SQL), Cause: cause}
}
