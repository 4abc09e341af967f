package proposal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	// maxSchemaStatements limits the schema statements of a migration.
	maxSchemaStatements = 200

	migrationAdvice      = "; add the line `-- pgland:migration` to land this statement as a separate schema step, which makes the file not atomic"
	migrationControlNote = "A transaction block can land as several parts. The rehearsal refuses one whose gaps could lose a customer's write."
)

// Migration has the parts of a file with a migration directive and at least one schema statement.
type Migration struct {
	// Sections is in the order of the file. Only the first can lack schema statements, and only the last a data change.
	Sections []MigrationSection
}

// MigrationSection is a run of schema statements, and the data change that follows them. In the file, that can begin
// earlier, with statements that fill temporary tables with constants.
type MigrationSection struct {
	SchemaStatements []schemastep.Statement
	// ChangeSource is the file without the other parts and the directive, with the same line numbers.
	// It is empty, and ChangeLine is 0, if the section has no data change.
	ChangeSource string
	ChangeLine   int
	// BlockStatements has the data statements that are in a transaction block.
	BlockStatements []schemastep.DataStatement
}

// CountSchemaStatements returns the number in all sections.
func (m *Migration) CountSchemaStatements() (count int) {
	for _, section := range m.Sections {
		count += len(section.SchemaStatements)
	}
	return count
}

// ListChangeSources returns the files of the data changes, in their order.
func (m *Migration) ListChangeSources() (sources []string) {
	for _, section := range m.Sections {
		if section.ChangeSource != "" {
			sources = append(sources, section.ChangeSource)
		}
	}
	return sources
}

// textRange is a range of offsets in fileParser.text.
type textRange struct{ start, end int }

func compareRanges(left, right textRange) int { return left.start - right.start }

// migrationParser is the state for a migration directive.
type migrationParser struct {
	Migration
	// directiveLine is 0 unless the file has the directive.
	directiveLine int
	removedRanges []textRange
	changeSplitter
	blockTracker
	anchors     []offsetAnchor
	settings    []string
	unusedModes []constraintMode
	// searchPathLine is that of a statement of the change, other than SET, that mentions search_path, or 0.
	searchPathLine int
	// columnsWithoutDefault has those that the statements before the change have added.
	columnsWithoutDefault []tableColumn
}

// offsetAnchor is a position from which the offsets in fileParser.text and in the script have another difference.
type offsetAnchor struct{ textOffset, scriptOffset int }

type tableColumn struct{ table, column string }

func (p *fileParser) setMigration(found directive, token *syntax.Token) error {
	if found.argument != "" {
		return newError(found.line, "pgland:%s takes no argument, found %.80q", found.name, found.argument)
	}
	p.migration.directiveLine = found.line
	p.migration.removedRanges = append(p.migration.removedRanges, textRange{int(token.Start), int(token.End)})
	return nil
}

// addChangeStatement adds a statement of a change section. isExecuted is false if it was omitted.
func (p *fileParser) addChangeStatement(statement fileStatement) (isExecuted bool, err error) {
	p.trackBlock(statement)
	isSchemaStep := p.isSchemaStep(statement.node)
	if isSchemaStep && p.migration.directiveLine > 0 {
		return true, p.addSchemaStatement(statement)
	}
	p.migration.trackSharedStatement(statement.node, p.getStatementRange(statement))
	statementCount := len(p.file.Statements)
	err = p.addStatement(statement)
	fileError, isFileError := errors.AsType[*Error](err)
	switch {
	case !isFileError:
	case p.migration.directiveLine > 0 && fileError.Message == schemaChangeMessage && statement.node.GetDoStmt() != nil:
		fileError.Message = "a schema statement cannot be inside a DO block; write it as a statement of the file, with IF NOT EXISTS if you need that"
	case fileError.Message == schemaChangeMessage && statement.node.GetDoStmt() == nil && schemastep.Validate(statement.node) != nil:
		fileError.Message = schemastep.Validate(statement.node).Error()
	case isSchemaStep && schemastep.Validate(statement.node) == nil:
		fileError.Message += migrationAdvice
	}
	isExecuted = len(p.file.Statements) > statementCount
	if isExecuted && err == nil && p.migration.directiveLine > 0 {
		err = p.trackChangeStatement(statement)
	}
	return isExecuted, err
}

// isSchemaStep is false for a statement on a temporary object or a backup table, which is part of the data change.
// It is also false for DISABLE TRIGGER and ENABLE TRIGGER.
func (p *fileParser) isSchemaStep(statement *pg.Node) bool {
	relation := schemastep.GetRelation(statement)
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.CommentStmt:
		names := node.Object.GetList().GetItems()
		if node.Objtype == pg.ObjectType_OBJECT_COLUMN {
			names = names[:len(names)-1]
		}
		relation = convertToRelation(names)
	case *pg.AlterTableStmt:
		if slices.ContainsFunc(node.Cmds, isTriggerSwitch) {
			return false
		}
	case *pg.ViewStmt:
		relation = node.View
	case *pg.CreateFunctionStmt:
		relation = convertToRelation(node.Funcname)
	case *pg.DropStmt:
		relation = convertToRelation(schemastep.GetObjectNames(node.Objects[0]))
		// Inside a data change, this precedes the creation of a temporary table or a backup.
		if node.RemoveType == pg.ObjectType_OBJECT_TABLE && p.migration.isInChange {
			return false
		}
	}
	return schemastep.IsSchemaStatement(statement) && (relation == nil || !hasTemporaryName(relation) && !p.validator.isCreatedRelation(relation))
}

// hasChange reports whether the file so far has a data statement that a schema statement cannot precede.
func (m *migrationParser) hasChange() bool { return len(m.Sections) > 1 || m.isInChange }

// getStatementRange includes the statement's semicolon.
func (p *fileParser) getStatementRange(statement fileStatement) textRange {
	end := statement.start + len(statement.sql)
	rest, hasSemicolon := strings.CutPrefix(strings.TrimLeft(p.text[end:], " \t\r\n"), ";")
	if hasSemicolon {
		end = len(p.text) - len(rest)
	}
	return textRange{statement.start, end}
}

func (p *fileParser) trackChangeStatement(statement fileStatement) error {
	migration := &p.migration
	line := p.getLine(statement.start)
	if setting := statement.node.GetVariableSetStmt(); setting != nil {
		// A step has several transactions.
		setting = proto.CloneOf(setting)
		setting.IsLocal = false
		sql, err := syntax.FormatStatement(&pg.Node{Node: &pg.Node_VariableSetStmt{VariableSetStmt: setting}})
		if err != nil {
			return newError(line, "%v", err)
		}
		migration.settings = append(migration.settings, sql)
		return nil
	}
	if mode := statement.node.GetConstraintsSetStmt(); mode != nil {
		migration.trackConstraintMode(mode, p.getStatementRange(statement))
		return nil
	}
	migration.unusedModes = nil
	if len(migration.Sections) == 0 {
		migration.addSection(0)
	}
	section := &migration.Sections[len(migration.Sections)-1]
	section.ChangeLine = cmp.Or(section.ChangeLine, line)
	if !p.validator.loadsConstants(statement.node) {
		migration.isInChange = true
		section.BlockStatements = append(section.BlockStatements, p.describeDataStatement(statement.node, line))
	}
	migration.trackLoadedTypes(statement.node)
	if strings.Contains(strings.ToLower(statement.sql), "search_path") {
		migration.searchPathLine = line
	}
	return p.checkEarlierTemporaryNames(statement, line)
}

func (p *fileParser) addSchemaStatement(statement fileStatement) error {
	migration := &p.migration
	line := p.getLine(statement.start)
	err := schemastep.Validate(statement.node)
	switch {
	case err != nil:
		return newError(line, "%v", err)
	case migration.CountSchemaStatements() == maxSchemaStatements:
		return newError(line, "the file has more than %d schema statements", maxSchemaStatements)
	case p.statefulCommitLine > 0:
		line = p.statefulCommitLine
		p.statefulCommitLine = 0
		return newError(line, statefulCommitMessage)
	case migration.searchPathLine > 0:
		return newError(migration.searchPathLine, "this statement can change search_path, which the schema statement of line %d would not see; use SET search_path", line)
	}
	// The body of a function is stored code, which each execution examines.
	syntax.Walk(statement.node, func(node any) bool {
		if message := p.validator.checkNode(node, validationContext{}); message != "" && err == nil {
			err = newError(line, "%s", message)
		}
		return err == nil && statement.node.GetCreateFunctionStmt() == nil
	})
	if len(migration.Sections) == 0 || migration.isInChange || migration.canChangeLoadedValues(statement.node) {
		migration.addSection(statement.start)
		migration.earlierTemporaryNames = slices.Clone(p.validator.temporaryNames)
	}
	section := &migration.Sections[len(migration.Sections)-1]
	section.SchemaStatements = append(section.SchemaStatements, schemastep.Statement{
		SQL: statement.sql, Line: line, Settings: slices.Clone(migration.settings), TransactionNumber: migration.transactionNumber,
	})
	migration.removedRanges = append(migration.removedRanges, p.getStatementRange(statement))
	migration.trackDefinedNames(statement.node)
	migration.omitConstraintModes(func(name string) bool { return dropsConstraint(statement.node, name) })
	p.trackNullableColumns(statement.node.GetAlterTableStmt(), line)
	if statement.node.GetCreateTrigStmt() != nil && migration.hasChange() {
		p.addNote(line, "The trigger does not fire for customers' writes between the data change and this step. If it maintains what the change fills, create it before the change.")
	}
	return err
}

// trackNullableColumns adds a note if customers can insert NULL between a backfill and SET NOT NULL. A rehearsal has no customers.
func (p *fileParser) trackNullableColumns(statement *pg.AlterTableStmt, line int) {
	migration := &p.migration
	for _, node := range statement.GetCmds() {
		command := node.GetAlterTableCmd()
		column := tableColumn{statement.Relation.Relname, command.Name}
		switch isBeforeChange := !migration.hasChange(); {
		case isBeforeChange && command.Subtype == pg.AlterTableType_AT_AddColumn:
			definition := command.Def.GetColumnDef()
			isDefault := func(node *pg.Node) bool { return node.GetConstraint().GetContype() == pg.ConstrType_CONSTR_DEFAULT }
			if !slices.ContainsFunc(definition.Constraints, isDefault) {
				migration.columnsWithoutDefault = append(migration.columnsWithoutDefault, tableColumn{column.table, definition.Colname})
			}
		case isBeforeChange && command.Subtype == pg.AlterTableType_AT_ColumnDefault:
			migration.columnsWithoutDefault = slices.DeleteFunc(migration.columnsWithoutDefault, func(other tableColumn) bool { return other == column })
		case command.Subtype == pg.AlterTableType_AT_SetNotNull && slices.Contains(migration.columnsWithoutDefault, column):
			p.addNote(line, fmt.Sprintf("SET NOT NULL is refused if a customer inserts a row without %s.%s after the data change. Set its default before the change.", column.table, column.column))
		}
	}
}

// finishMigration sets File.Migration. A file without a schema statement is an ordinary proposal.
func (p *fileParser) finishMigration(script string) error {
	migration := &p.migration
	migration.omitConstraintModes(func(string) bool { return true })
	switch {
	case migration.CountSchemaStatements() == 0:
		return nil
	case p.file.Batch != nil:
		return newError(p.file.Batch.Line, "pgland:batch cannot be combined with pgland:migration; submit the series as its own file, with --after")
	case p.file.RevertsID != "" || p.file.IsErasure:
		return newError(migration.directiveLine, "pgland:migration cannot be combined with pgland:reverts or pgland:erasure; split the file")
	case p.file.Drift.None:
		return newError(migration.directiveLine, "pgland:migration cannot be combined with `pgland:drift none`; use `pgland:drift 0%%`")
	case migration.Sections[0].ChangeLine == 0 && len(p.file.Checks)+len(p.file.Effects)+len(p.file.Targets) > 0:
		return newError(migration.directiveLine, "the file has checks, effects or targets, but no data change to which they would belong")
	case len(migration.Sections) > 1 && migration.Sections[1].ChangeLine > 0:
		err := p.splitChanges(script)
		if err != nil {
			return err
		}
	case migration.Sections[0].ChangeLine > 0:
		migration.Sections[0].ChangeSource = migration.removeRanges(script, migration.removedRanges)
	default:
		p.file.Statements = nil
	}
	for index, note := range p.file.Notes {
		if note.Message == commitNote || note.Message == beginNote {
			p.file.Notes[index].Message = migrationControlNote
		}
	}
	migration.markBlocks()
	p.postponeForeignKeyDrops()
	p.file.Migration = &migration.Migration
	return nil
}

// trackOffsets is called after each segment of the script, with the lengths of fileParser.text and of the script so far.
func (m *migrationParser) trackOffsets(textLength, scriptLength int) {
	if m.convertOffset(textLength) != scriptLength {
		m.anchors = append(m.anchors, offsetAnchor{textLength, scriptLength})
	}
}

// convertOffset returns the script's offset for one in fileParser.text.
func (m *migrationParser) convertOffset(offset int) int {
	index := sort.Search(len(m.anchors), func(index int) bool { return m.anchors[index].textOffset > offset })
	if index == 0 {
		return offset
	}
	return m.anchors[index-1].scriptOffset + offset - m.anchors[index-1].textOffset
}

// removeRanges returns script without ranges, apart from their line endings.
func (m *migrationParser) removeRanges(script string, ranges []textRange) string {
	slices.SortFunc(ranges, compareRanges)
	var result strings.Builder
	position := 0
	for _, removed := range ranges {
		start := max(m.convertOffset(removed.start), position)
		result.WriteString(script[position:start])
		position = max(m.convertOffset(removed.end), position)
		result.WriteString(strings.Repeat("\n", psql.CountLineEndings(script[start:position])))
	}
	return result.String() + script[position:]
}
