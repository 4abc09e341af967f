package proposal

// This file gives each data change of a migration its own file, if schema statements separate several.

import (
	"errors"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// changeSplitter has what splitChanges needs. Its ranges are in the order of the file.
type changeSplitter struct {
	// isInChange is true if the last section has a data statement for which loadsConstants is false.
	isInChange bool
	// sectionStarts has the offset of each of Migration.Sections.
	sectionStarts []int
	// directiveRanges apply to all changes, and settingRanges to the later ones. beginRanges belong to none.
	directiveRanges []textRange
	settingRanges   []textRange
	beginRanges     []textRange
	// definedNames has, for each section, the names that its schema statements give to tables, columns and triggers.
	definedNames [][]string
	// renamedNames has the same for the former names of renamed columns.
	renamedNames [][]string
	// loadedTypeNames are those in the data statements of the last section, other than of PostgreSQL's own types for plain values.
	loadedTypeNames []string
	// earlierTemporaryNames are the temporary relations of the earlier changes.
	earlierTemporaryNames []string
}

func (m *migrationParser) addSection(start int) {
	m.Sections = append(m.Sections, MigrationSection{})
	m.isInChange = false
	m.loadedTypeNames = nil
	m.sectionStarts = append(m.sectionStarts, start)
	m.definedNames = append(m.definedNames, nil)
	m.renamedNames = append(m.renamedNames, nil)
}

// loadsConstants reports whether statement creates a temporary table or fills one, and uses no other relation and no function.
// No schema statement can observe it, so those that follow it can land before it, unless canChangeLoadedValues.
func (d *definitions) loadsConstants(statement *pg.Node) bool {
	isLoad := statement.GetCreateStmt() != nil || statement.GetInsertStmt() != nil || statement.GetCopyStmt() != nil
	return isLoad && !syntax.Contains(statement, func(node any) bool {
		switch node := node.(type) {
		case *pg.RangeVar:
			return !hasTemporaryName(node) && !d.isTemporaryRelation(node)
		case *pg.FuncCall, *pg.ColumnRef, *pg.A_Indirection:
			return true
		}
		return false
	})
}

// plainTypeNames have values whose meaning no schema statement changes. The parser qualifies the names that are SQL keywords.
var plainTypeNames = []string{
	"bigserial", "bool", "bytea", "cidr", "date", "float4", "float8", "inet", "int2", "int4", "int8", "json", "jsonb", "serial", "text", "timestamptz", "uuid",
}

func (s *changeSplitter) trackLoadedTypes(statement *pg.Node) {
	syntax.Walk(statement, func(node any) bool {
		if typeName, isTypeName := node.(*pg.TypeName); isTypeName {
			schema, name := syntax.SplitName(typeName.Names)
			if strings.HasPrefix(name, "reg") || schema != "pg_catalog" && !slices.Contains(plainTypeNames, name) {
				s.loadedTypeNames = append(s.loadedTypeNames, name)
			}
		}
		return true
	})
}

// canChangeLoadedValues reports whether the constants that precede a schema statement could denote other values after it.
func (s *changeSplitter) canChangeLoadedValues(statement *pg.Node) bool {
	switch node := syntax.Unwrap(statement).(type) {
	case *pg.IndexStmt, *pg.CommentStmt, *pg.CreateTrigStmt, *pg.GrantStmt:
		return false
	case *pg.AlterEnumStmt:
		return node.OldVal != "" && len(s.loadedTypeNames) > 0
	case *pg.AlterTableStmt, *pg.CreateStmt:
		return slices.ContainsFunc(s.loadedTypeNames, func(name string) bool {
			return name == schemastep.GetRelation(statement).Relname || strings.HasPrefix(name, "reg")
		})
	}
	return len(s.loadedTypeNames) > 0
}

// trackSharedStatement takes a statement that is no schema step.
func (s *changeSplitter) trackSharedStatement(statement *pg.Node, location textRange) {
	kind := statement.GetTransactionStmt().GetKind()
	switch {
	case statement.GetVariableSetStmt() != nil || statement.GetConstraintsSetStmt() != nil:
		s.settingRanges = append(s.settingRanges, location)
	case kind == pg.TransactionStmtKind_TRANS_STMT_BEGIN || kind == pg.TransactionStmtKind_TRANS_STMT_START:
		s.beginRanges = append(s.beginRanges, location)
	}
}

// trackDefinedNames takes a schema statement of the last section.
func (s *changeSplitter) trackDefinedNames(statement *pg.Node) {
	names := &s.definedNames[len(s.definedNames)-1]
	table := schemastep.GetRelation(statement).GetRelname()
	syntax.Walk(statement, func(node any) bool {
		switch node := node.(type) {
		case *pg.CreateStmt:
			*names = append(*names, table)
		case *pg.AlterTableCmd:
			if node.Subtype == pg.AlterTableType_AT_AddColumn {
				*names = append(*names, table+"."+node.Def.GetColumnDef().Colname)
			}
		case *pg.RenameStmt:
			*names = append(*names, table+"."+node.Newname)
			renamed := &s.renamedNames[len(s.renamedNames)-1]
			if node.RenameType == pg.ObjectType_OBJECT_COLUMN {
				*renamed = append(*renamed, table+"."+node.Subname)
			}
		case *pg.CreateTrigStmt:
			*names = append(*names, table+"."+node.Trigname)
		}
		return true
	})
}

// checkEarlierTemporaryNames rejects a data statement that mentions a temporary relation of an earlier change.
func (p *fileParser) checkEarlierTemporaryNames(statement fileStatement, line int) error {
	if len(p.migration.earlierTemporaryNames) == 0 {
		return nil
	}
	code := ListCodeWords(statement.sql)
	for _, name := range p.migration.earlierTemporaryNames {
		if name != "" && (slices.Contains(code.words, strings.ToLower(name)) || code.HasDynamicSQL()) {
			return newError(line, "the temporary table %.63s ends at the schema statement of line %d, because each data change has its own session; move that statement before the table's creation",
				name, p.migration.Sections[len(p.migration.Sections)-1].SchemaStatements[0].Line)
		}
	}
	return nil
}

// splitChanges sets the ChangeSource of each section with a data change.
func (p *fileParser) splitChanges(script string) error {
	migration := &p.migration
	second := migration.Sections[1]
	if len(p.file.Checks)+len(p.file.Effects)+len(p.file.Targets) > 0 {
		return newError(second.SchemaStatements[0].Line,
			"this schema statement is between the data statements of lines %d and %d, but checks, effects and targets belong to one data change; move it before or after them, or split the file",
			migration.Sections[0].ChangeLine, second.ChangeLine)
	}
	for index, section := range migration.Sections {
		if section.ChangeLine == 0 || len(p.errors) > 0 {
			break
		}
		source := migration.removeRanges(script, p.listForeignRanges(index))
		migration.Sections[index].ChangeSource = source
		_, err := Parse([]byte(source))
		fileError, isFileError := errors.AsType[*Error](err)
		if isFileError {
			return newError(fileError.Line, "in the data change of line %d, which is a proposal of its own: %s", section.ChangeLine, fileError.Message)
		}
	}
	return nil
}

// listForeignRanges returns the text that is no part of the data change of the section at index.
func (p *fileParser) listForeignRanges(index int) []textRange {
	migration := &p.migration
	own := textRange{migration.sectionStarts[index], len(p.text)}
	if index == 0 {
		own.start = 0
	}
	if index+1 < len(migration.sectionStarts) {
		own.end = migration.sectionStarts[index+1]
	}
	earlierSettings := slices.DeleteFunc(slices.Clone(migration.settingRanges), func(setting textRange) bool { return setting.start >= own.start })
	kept := slices.Concat(migration.directiveRanges, earlierSettings, []textRange{own, {len(p.text), len(p.text)}})
	slices.SortFunc(kept, compareRanges)
	removed := slices.Concat(migration.removedRanges, migration.beginRanges, p.listPrematureDirectives(index))
	position := 0
	for _, next := range kept {
		if position < next.start {
			removed = append(removed, textRange{position, next.start})
		}
		position = max(position, next.end)
	}
	return removed
}

// isRenamed reports whether the column with this name has another one in the data change of the section at index.
func (m *migrationParser) isRenamed(name string, index int) bool {
	for earlier, names := range m.renamedNames[:index+1] {
		if slices.Contains(names, name) && !slices.Contains(slices.Concat(m.definedNames[earlier:index+1]...), name) {
			return true
		}
	}
	return false
}

// listPrematureDirectives returns the directives that name an object which a section after index defines, or a column that is renamed by then.
func (p *fileParser) listPrematureDirectives(index int) []textRange {
	laterNames := slices.Concat(p.migration.definedNames[index+1:]...)
	var lines []int
	addLine := func(table, name string, line int) {
		if slices.Contains(laterNames, table) || slices.Contains(laterNames, table+"."+name) {
			lines = append(lines, line)
		}
	}
	for _, allowed := range p.file.Overwrites {
		addLine(allowed.Table, allowed.Column, allowed.Line)
		if p.migration.isRenamed(allowed.Table+"."+allowed.Column, index) {
			lines = append(lines, allowed.Line)
		}
	}
	for _, skipped := range p.file.SkippedTriggers {
		addLine(skipped.Table, skipped.Name, skipped.Line)
	}
	return slices.DeleteFunc(slices.Clone(p.migration.directiveRanges), func(found textRange) bool { return !slices.Contains(lines, p.getLine(found.start)) })
}
