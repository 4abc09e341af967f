package schemastep

// A transaction block of the file lands as several parts, and customers write between them. That is harmless if each
// such write could have preceded the block or followed it. So a block has this form:
//
//  1. Additions, which no write observes.
//  2. The core: one transaction with every statement that changes what a write does.
//  3. Constraints and indexes, whose builds fail on an earlier write that violates them.
//
// A data change can be between those if [Block.AddChange] and [Block.Arrange] find no conflict.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// DivisionError says why the statements of two lines, which the file has made atomic, cannot be separate parts.
type DivisionError struct {
	EarlierLine, LaterLine int
	Cause                  string
}

func (e *DivisionError) Error() string {
	if e.EarlierLine == e.LaterLine {
		return fmt.Sprintf("line %d would land as several parts, and %s", e.LaterLine, e.Cause)
	}
	return fmt.Sprintf("the statements of lines %d and %d belong to one transaction, but would land as separate parts, and %s", e.EarlierLine, e.LaterLine, e.Cause)
}

// DataStatement describes a data statement of a transaction block. Its names have no schema, and omit temporary tables.
type DataStatement struct {
	Line              int
	TransactionNumber int
	Tables            []string
	WrittenTables     []string
	// Schemas has the schema of each reference to one of Tables, which is empty if the reference has none.
	Schemas map[string][]string
	// SettingCount is the number of SET statements before it. FollowsCode is true if an earlier statement of its data change can have set search_path.
	SettingCount int
	FollowsCode  bool
	// CallsFunctions is true if it calls a function that can read a table, and IsOpaque if it can write any.
	CallsFunctions bool
	IsOpaque       bool
	// IsUpdate is true if its only write is an UPDATE. That assigns FilledColumns, which its WHERE clause requires to be NULL, and AssignedColumns.
	IsUpdate        bool
	AssignedColumns []string
	FilledColumns   []string
	// ReadColumns are in the values of an UPDATE.
	ReadColumns []string
	// ConditionColumns are in its WHERE clause.
	ConditionColumns []string
}

// Block follows one transaction block through the sections of a migration. A line is 0 unless there is such a statement.
type Block struct {
	// Start precedes the first schema statement, and current follows the last one so far.
	Start, current []Object
	// SearchPath is from the same time as current, and follows SettingCount SET statements.
	SearchPath   []string
	SettingCount int
	// named has the objects of current that the names of the data statement in AddChange can denote.
	named []Object
	// Functions is from the same time as current. behaviorNames are in the steps of behaviorLine and later ones of its kind.
	Functions []FunctionSource
	// ImplicitUses is from the same time.
	ImplicitUses  []ImplicitUse
	behaviorNames []string
	behaviorLine  int
	// codeLine is behaviorLine without renames.
	codeLine int
	viewLine int
	// defaultNames are in the steps that set a default or add a column with one. lastDefaultLine is that of the last such step.
	defaultNames    []string
	lastDefaultLine int
	// statefulDefaultLine is that of a default with [defaultChange.usesState].
	statefulDefaultLine int
	coreLine            int
	// removalLine is that of a step after which a table has fewer rules than at the start.
	removalLine int
	// dropLine is that of the last step that drops a constraint, even if its table gets another one.
	dropLine int
	// extensionLines has, by a table's OID, the line of the last part that adds a column to it.
	extensionLines map[uint32]int
	defaultLines   map[objectKey]int
	// dataLine is that of a data statement that uses an existing table, and tableLines has those by the table's name. writeLines has those that write it.
	dataLine   int
	opaqueLine int
	// readLine is that of such a statement for which [Block.readsRows] is true.
	readLine   int
	tableLines map[string]int
	writeLines map[string]int
}

const (
	missedWriteCause = "a customer's write between them would get the effect of only one"
	bothEffectsCause = "a customer's write between them would get the effects of both"
	fewerRulesCause  = "a refusal of the second would leave a table without a constraint or a trigger"
)

// listNamedObjects omits the objects of each table whose name statement uses only for tables of other schemas.
func (b *Block) listNamedObjects(statement DataStatement) []Object {
	schemasByTable := map[string][]string{}
	for table, written := range statement.Schemas {
		schemas := slices.Clone(written)
		if index := slices.Index(schemas, ""); index >= 0 {
			pathIndex := slices.IndexFunc(b.SearchPath, func(schema string) bool {
				return slices.ContainsFunc(b.current, func(object Object) bool {
					return object.Kind == kindRelation && object.Schema == schema && object.Table == table
				})
			})
			if pathIndex < 0 || statement.FollowsCode || statement.SettingCount != b.SettingCount {
				continue
			}
			schemas[index] = b.SearchPath[pathIndex]
		}
		schemasByTable[table] = schemas
	}
	return slices.DeleteFunc(slices.Clone(b.current), func(object Object) bool {
		schemas := schemasByTable[object.Table]
		return schemas != nil && !slices.Contains(schemas, object.Schema)
	})
}

func (b *Block) isNewTable(name string) bool {
	return slices.ContainsFunc(b.named, func(object Object) bool { return object.Kind == kindRelation && object.Table == name }) && !b.hasExisting(kindRelation, name, name)
}

// hasExisting reports whether the name can denote an object from before the block.
func (b *Block) hasExisting(kind ObjectKind, table, name string) bool {
	return slices.ContainsFunc(b.named, func(object Object) bool {
		return object.Kind == kind && object.Table == table && object.Name == name && (Observation{BlockStart: b.Start}.isExisting(object) || kind == kindRelation && !object.isTable())
	})
}

// isBackfill reports whether statement only fills columns that are new or NULL, with values that do not depend on their present ones.
func (b *Block) isBackfill(statement DataStatement) bool {
	return statement.IsUpdate && !statement.IsOpaque && !slices.ContainsFunc(statement.AssignedColumns, func(column string) bool {
		return b.current == nil || b.hasExisting(kindColumn, statement.WrittenTables[0], column) || slices.Contains(statement.ReadColumns, column)
	})
}

// versionTables are those in which migration tools record a file at the end of its block. Customers do not use them.
var versionTables = []string{
	"SequelizeMeta", "__EFMigrationsHistory", "__diesel_schema_migrations", "_prisma_migrations", "_sqlx_migrations", "alembic_version", "ar_internal_metadata",
	"databasechangelog", "databasechangeloglock", "django_migrations", "doctrine_migration_versions", "flyway_schema_history", "goose_db_version",
	"knex_migrations", "migrations", "pgmigrations", "phinxlog", "schema_migrations",
}

func (s DataStatement) recordsVersion() bool {
	return len(s.WrittenTables) == 1 && !s.IsOpaque && !s.CallsFunctions && !slices.ContainsFunc(s.Tables, func(table string) bool { return !slices.Contains(versionTables, table) })
}

// AddChange takes the block's statements in one data change. An error is a *DivisionError.
func (b *Block) AddChange(statements []DataStatement) error {
	earlierDataLine := b.dataLine
	earlierReadLine := b.readLine
	isExistingTable := func(name string) bool { return !b.isNewTable(name) }
	for _, statement := range statements {
		if statement.recordsVersion() {
			continue
		}
		b.named = b.listNamedObjects(statement)
		writesExisting := statement.IsOpaque || slices.ContainsFunc(statement.WrittenTables, isExistingTable)
		err := b.checkDataStatement(statement, writesExisting, earlierDataLine)
		if err == nil && writesExisting && b.readsRows(statement) {
			err = b.checkRowReads(statement, earlierReadLine)
		}
		if err != nil {
			return err
		}
		if writesExisting || statement.CallsFunctions || slices.ContainsFunc(statement.Tables, isExistingTable) {
			b.dataLine = cmp.Or(b.dataLine, statement.Line)
			if b.readsRows(statement) {
				b.readLine = cmp.Or(b.readLine, statement.Line)
			}
		}
		if statement.IsOpaque {
			b.opaqueLine = statement.Line
		}
		for _, table := range statement.Tables {
			b.tableLines = setLine(b.tableLines, table, statement.Line)
		}
		for _, table := range statement.WrittenTables {
			b.writeLines = setLine(b.writeLines, table, statement.Line)
		}
	}
	return nil
}

// checkDataStatement compares statement with the block's earlier parts. earlierDataLine is dataLine without the statement's own data change.
func (b *Block) checkDataStatement(statement DataStatement, writesExisting bool, earlierDataLine int) error {
	isBackfill := writesExisting && b.isBackfill(statement)
	// After a rename or a trigger, the NULL in a column with an existing name can be a customer's.
	fillsOnlyNewColumns := isBackfill && !slices.ContainsFunc(statement.FilledColumns, func(column string) bool {
		return b.hasExisting(kindColumn, statement.WrittenTables[0], column)
	})
	switch liveLine := cmp.Or(b.behaviorLine, b.statefulDefaultLine); {
	case b.removalLine > 0:
		return &DivisionError{b.removalLine, statement.Line, fewerRulesCause}
	case !writesExisting && liveLine > 0, statement.IsOpaque && b.behaviorLine == 0 && liveLine > 0:
		return &DivisionError{liveLine, statement.Line, "a customer's write between them could use a table or a sequence that is not filled yet"}
	case b.viewLine > 0 || b.behaviorLine > 0 && !fillsOnlyNewColumns:
		return &DivisionError{cmp.Or(b.viewLine, b.behaviorLine), statement.Line, bothEffectsCause}
	case b.isReadByCode(slices.Concat(statement.AssignedColumns, statement.FilledColumns)):
		return &DivisionError{cmp.Or(b.behaviorLine, b.lastDefaultLine), statement.Line, "a customer's write between them could read a column that is not filled yet"}
	case writesExisting && !isBackfill && earlierDataLine > 0:
		return &DivisionError{earlierDataLine, statement.Line, missedWriteCause}
	}
	for column, line := range b.defaultLines {
		if slices.Contains(statement.WrittenTables, column.table) && slices.Contains(statement.AssignedColumns, column.name) && slices.Contains(statement.ReadColumns, column.name) {
			return &DivisionError{line, statement.Line, bothEffectsCause}
		}
	}
	return nil
}

// readsRows reports whether the result of statement can depend on values that customers write, other than a primary key.
func (b *Block) readsRows(statement DataStatement) bool {
	if !statement.IsUpdate || statement.CallsFunctions || len(statement.Tables) > 1 {
		return true
	}
	harmlessColumns := statement.FilledColumns
	for _, object := range b.named {
		if object.Kind == kindPrimaryKey && object.Table == statement.WrittenTables[0] {
			key, _, _ := strings.Cut(strings.TrimPrefix(object.Definition, "PRIMARY KEY"), " INCLUDE ")
			found, _ := ListIdentifiers(key) // After an error, no column is a key.
			harmlessColumns = slices.Concat(harmlessColumns, found.All)
		}
	}
	return slices.ContainsFunc(slices.Concat(statement.ReadColumns, statement.ConditionColumns), func(column string) bool { return !slices.Contains(harmlessColumns, column) })
}

// checkRowReads examines a backfill that reads rows. A customer's write before it must be in no earlier record of those rows: neither missing
// from an earlier part's copy, nor added to another table by the block's code. earlierReadLine is readLine without the statement's own data change.
func (b *Block) checkRowReads(statement DataStatement, earlierReadLine int) error {
	switch {
	case earlierReadLine > 0:
		return &DivisionError{earlierReadLine, statement.Line, missedWriteCause}
	case b.behaviorLine > 0 && b.canWriteOtherTable(statement.WrittenTables, b.behaviorNames, map[string]bool{}):
		return &DivisionError{b.behaviorLine, statement.Line, bothEffectsCause}
	}
	return nil
}

// canWriteOtherTable reports whether a function with one of names, or one that it calls, has a writing statement and names a relation that is not in tables.
func (b *Block) canWriteOtherTable(tables, names []string, isVisited map[string]bool) bool {
	return slices.ContainsFunc(b.Functions, func(function FunctionSource) bool {
		if !slices.Contains(names, function.Name) || isVisited[function.Name+function.Body] {
			return false
		}
		isVisited[function.Name+function.Body] = true
		found, err := ListIdentifiers(function.Body)
		writes := slices.ContainsFunc([]string{"insert", "update", "delete", "merge"}, func(word string) bool { return slices.Contains(found.All, word) })
		return err != nil || slices.Contains(found.All, "execute") || b.canWriteOtherTable(tables, found.Callable, isVisited) ||
			writes && slices.ContainsFunc(b.current, func(object Object) bool {
				return object.Kind == kindRelation && slices.Contains(found.All, object.Name) && !slices.Contains(tables, object.Name)
			})
	})
}

func setLine[Key comparable](lines map[Key]int, key Key, line int) map[Key]int {
	if lines == nil {
		lines = map[Key]int{}
	}
	lines[key] = line
	return lines
}

// Arrange takes the steps of consecutive schema statements of the block, which gave the objects in after. It returns
// the steps to run. Those can be in another order, so the caller verifies their result. An error is a *DivisionError.
func (b *Block) Arrange(steps []Step, after []Object) ([]Step, error) {
	for _, step := range steps {
		err := b.checkStep(step, indexObjects(after))
		if err != nil {
			return nil, err
		}
	}
	addDefaultsToCore(steps)
	for _, step := range steps {
		if step.effect.kind == effectBehavior {
			b.behaviorLine = cmp.Or(b.behaviorLine, step.Line)
			if !step.effect.isRename {
				b.codeLine = cmp.Or(b.codeLine, step.Line)
			}
			b.behaviorNames = append(b.behaviorNames, step.effect.usedNames...)
		}
		if step.effect.storesValue || slices.ContainsFunc(step.effect.defaults, func(change defaultChange) bool { return !change.isDrop }) {
			b.lastDefaultLine = step.Line
			b.defaultNames = append(b.defaultNames, step.effect.usedNames...)
		}
		if step.effect.startsCore() && step.effect.kind != effectDefault {
			b.coreLine = cmp.Or(b.coreLine, step.Line)
		}
		if step.effect.removesConstraint {
			b.dropLine = step.Line
		}
		if step.effect.removesRule && hasFewerRules(b.Start, after) {
			b.removalLine = cmp.Or(b.removalLine, step.Line)
		}
		if step.effect.kind == effectBehavior && step.effect.replacesView {
			b.viewLine = step.Line
		}
		for _, change := range step.effect.defaults {
			b.defaultLines = setLine(b.defaultLines, change.column, step.Line)
			if change.usesState {
				b.statefulDefaultLine = step.Line
			}
		}
	}
	b.current = after
	steps, err := formCore(steps, b.removalLine > 0)
	if err != nil {
		return nil, err
	}
	steps = b.combineColumnAdditions(steps)
	return steps, b.checkColumnAdditions(steps)
}

// addDefaultsToCore makes the default of a new column, which an insert observes too, commit with whatever else changes the result of a write.
func addDefaultsToCore(steps []Step) {
	if !slices.ContainsFunc(steps, func(step Step) bool { return step.effect.kind >= effectDefault && !step.effect.isRename }) {
		return
	}
	for index := range steps {
		if slices.ContainsFunc(steps[index].effect.defaults, func(change defaultChange) bool { return !change.isDrop }) {
			steps[index].effect.kind = max(steps[index].effect.kind, effectDefault)
		}
	}
}

// checkStep compares step with the block's earlier parts, from which a data change or a SET separates it.
func (b *Block) checkStep(step Step, after map[objectKey]Object) error {
	switch isBehavior := step.effect.kind == effectBehavior; {
	case b.removalLine > 0:
		return &DivisionError{b.removalLine, step.Line, fewerRulesCause}
	case b.dropLine > 0 && b.restoresRule(step):
		return &DivisionError{b.dropLine, step.Line, fewerRulesCause}
	case isBehavior && b.dataLine+b.coreLine > 0:
		return &DivisionError{cmp.Or(b.dataLine, b.coreLine), step.Line, missedWriteCause}
	case isBehavior && !step.effect.isRename && b.findLastingDefault(after, objectKey{}) > 0:
		return &DivisionError{b.findLastingDefault(after, objectKey{}), step.Line, missedWriteCause}
	}
	for key, object := range after {
		if step.effect.skipsRows && slices.Contains(step.effect.createdNames, key.name) && strings.HasSuffix(object.Definition, " NOT VALID") && b.writeLines[key.table] > 0 {
			return &DivisionError{b.writeLines[key.table], step.Line, "a customer's write between them would escape the constraint, which stays NOT VALID"}
		}
	}
	for _, change := range step.effect.defaults {
		line := cmp.Or(b.tableLines[change.column.table], b.opaqueLine)
		if change.usesState {
			line = cmp.Or(line, b.dataLine)
		}
		// A write to a table of versions, a SET, or a data change of another table can separate it from the rest of the core.
		coreLine := 0
		if change.isExisting {
			coreLine = cmp.Or(b.codeLine, b.findLastingDefault(after, change.column))
		}
		switch {
		case line+coreLine == 0 || change.isAdded:
		case change.isDrop && (!change.hadDefault || !change.isExisting || b.defaultLines[change.column] > 0 && (line > 0 || !b.hadDefault(change.column))):
		case !change.hadDefault && !change.usesState && after[change.column].IsNotNull && (line > 0 || !b.hadDefault(change.column)): // That finds a row without a value.
		case line > 0:
			return &DivisionError{line, step.Line, "a row that a customer inserts between them would get the effect of neither"}
		default:
			return &DivisionError{coreLine, step.Line, missedWriteCause}
		}
	}
	return nil
}

// hadDefault reports whether column had a default at the start of the block.
func (b *Block) hadDefault(column objectKey) bool {
	return slices.ContainsFunc(b.Start, func(object Object) bool { return object.HasDefault && object.getKey() == column })
}

// findLastingDefault returns the first line of an earlier part that has changed a default, or 0. It ignores a column that has none
// before the block and in after, and a new column of another table than that of laterColumn.
func (b *Block) findLastingDefault(after map[objectKey]Object, laterColumn objectKey) (firstLine int) {
	for column, line := range b.defaultLines {
		isExisting := slices.ContainsFunc(b.Start, func(object Object) bool { return object.getKey() == column })
		isSameTable := column.schema == laterColumn.schema && column.table == laterColumn.table
		if (b.hadDefault(column) || after[column].HasDefault) && (isExisting || isSameTable) && (firstLine == 0 || line < firstLine) {
			firstLine = line
		}
	}
	return firstLine
}

// restoresRule reports whether step adds a rule under a name that one had at the start of the block, and that an earlier part has freed.
func (b *Block) restoresRule(step Step) bool {
	return step.effect.kind == effectRule && step.effect.reusesName &&
		!slices.ContainsFunc(b.current, func(object Object) bool { return slices.Contains(step.effect.createdNames, object.Name) })
}

// checkPostponedDrop returns a *DivisionError unless the constraint that statement has dropped late could only reject the data change's writes.
func (o Observation) checkPostponedDrop(statement Statement) error {
	if statement.PostponedPastLine == 0 {
		return nil
	}
	after := indexObjects(o.After)
	for _, object := range o.Before {
		// A trigger could catch the constraint's error.
		if object.Kind == kindTrigger && (object.TableOID == o.TableOID || o.isPartitioned(o.TableOID)) {
			return &DivisionError{statement.Line, statement.PostponedPastLine, fewerRulesCause}
		}
		if after[object.getKey()].Kind != "" {
			continue
		}
		tree, err := parseStatement("ALTER TABLE t ADD " + object.Definition)
		hasAction := err != nil || syntax.Contains(tree, func(node any) bool {
			constraint, _ := node.(*pg.Constraint)
			return strings.ContainsAny(constraint.GetFkUpdAction()+constraint.GetFkDelAction(), "cnd") // CASCADE, SET NULL and SET DEFAULT.
		})
		if object.Kind != kindForeignKey || hasAction {
			return &DivisionError{statement.Line, statement.PostponedPastLine, fewerRulesCause}
		}
	}
	return nil
}

// hasFewerRules reports whether a table of start has fewer rules of some kind in after.
func hasFewerRules(start, after []Object) bool {
	type tableKind struct {
		tableOID uint32
		kind     ObjectKind
	}
	counts := map[tableKind]int{}
	for increment, objects := range map[int][]Object{-1: start, 1: after} {
		for _, object := range objects {
			// A key counts as its index.
			if object.isRule() && object.Kind != kindUnique && object.Kind != kindPrimaryKey {
				counts[tableKind{object.TableOID, object.Kind}] += increment
			}
		}
	}
	for _, count := range counts {
		if count < 0 {
			return true
		}
	}
	return false
}

// FreesNameFor reports whether the statement of o drops or renames an object whose name that of later gives to another.
func (o Observation) FreesNameFor(later Observation) bool {
	after := indexObjects(o.After)
	added := later.listAdded()
	return slices.ContainsFunc(o.Before, func(object Object) bool {
		return after[object.getKey()].Kind == "" && slices.ContainsFunc(added, object.hasSameName)
	})
}

// formCore combines the first step that changes what writes do with each later one that cannot precede or follow it.
// hasFewerRules means that no step may follow it.
func formCore(steps []Step, hasFewerRules bool) ([]Step, error) {
	var before, core, after []Step
	hasUpsert := slices.ContainsFunc(steps, Step.definesUpsert)
	for index, step := range steps {
		// A new rule commits with the removal of a constraint of its table, because it can be the replacement.
		isReplacement := step.effect.reusesName || step.effect.kind == effectRule && slices.ContainsFunc(core, func(earlier Step) bool {
			return earlier.effect.removesConstraint && earlier.sharesTable(step)
		})
		// The constraints that the core drops can outlast its renames, if the replacement needs the new names.
		if isReplacement && len(step.Builds) > 0 && slices.ContainsFunc(core, step.usesObjectOf) && canDelayRemovals(core, steps[index:]) {
			before = append(before, combineSteps(slices.DeleteFunc(slices.Clone(core), Step.isRemoval)))
			core = slices.DeleteFunc(core, func(earlier Step) bool { return !earlier.isRemoval() })
		}
		supplierIndex := slices.IndexFunc(core, func(earlier Step) bool { return step.canDependOn(earlier, hasUpsert) })
		isIndependent := !isReplacement && supplierIndex < 0 && !slices.ContainsFunc(slices.Concat(core, after), step.usesObjectOf) && !slices.ContainsFunc(core, step.mustFollow)
		isUsedLater := slices.ContainsFunc(steps[index+1:], func(later Step) bool {
			return len(later.Builds) == 0 && later.effect.kind != effectComment && later.usesObjectOf(step)
		})
		// The old body of a function can depend on a table's columns, as by returning its row type.
		precedesReplacement := len(step.effect.extendedTables) > 0 && len(step.Builds) == 0 && slices.ContainsFunc(steps[index+1:], Step.replacesFunction)
		switch {
		case precedesReplacement:
			core = append(core, step)
		case len(core) == 0 && !step.effect.startsCore(), isIndependent && (step.effect.kind == effectAddition || step.effect.kind == effectRule):
			before = append(before, step)
		case step.effect.kind == effectComment && len(after) > 0, len(step.Builds) > 0 && !hasFewerRules && !isReplacement && !isUsedLater:
			after = append(after, step)
		case len(step.Builds) > 0 && supplierIndex >= 0:
			return nil, &DivisionError{core[supplierIndex].Line, step.Line, "the constraint would have to apply first, and so could fail customers' valid writes"}
		default:
			core = append(core, step)
		}
	}
	if len(core) > 0 {
		before = append(before, combineSteps(core))
	}
	return append(before, after...), nil
}

// mustFollow reports whether s, which names no object of earlier, can still have another effect before it.
func (s Step) mustFollow(earlier Step) bool {
	// No expression reads a constraint or a column's default.
	canChangeValue := earlier.effect.kind != effectDefault && (earlier.effect.kind != effectRemoval || !earlier.effect.removesConstraint)
	return s.effect.storesValue && canChangeValue || s.effect.altersExistingTable && earlier.effect.kind == effectBehavior
}

// definesUpsert reports whether s defines a function with ON CONFLICT.
func (s Step) definesUpsert() bool {
	return slices.ContainsFunc(s.Commit.Statements, func(sql string) bool {
		tree, _ := parseStatement(sql) // Plan has parsed it.
		body, _ := syntax.GetDoBlock(&pg.DoStmt{Args: tree.GetCreateFunctionStmt().GetOptions()})
		found, _ := ListIdentifiers(sql + ";" + body)
		return tree.GetCreateFunctionStmt() != nil && slices.Contains(found.All, "conflict")
	})
}

func (s Step) replacesFunction() bool {
	return s.effect.kind == effectBehavior && slices.ContainsFunc(s.Commit.Statements, func(sql string) bool {
		tree, _ := parseStatement(sql) // Plan has parsed it.
		return tree.GetCreateFunctionStmt() != nil
	})
}

func (s Step) isRemoval() bool { return s.effect.kind == effectRemoval }

// canDelayRemovals reports whether core has renames and removals, and neither it nor later changes what a write does in another way.
func canDelayRemovals(core, later []Step) bool {
	return slices.ContainsFunc(core, Step.isRemoval) && slices.ContainsFunc(core, func(step Step) bool { return step.effect.isRename }) &&
		!slices.ContainsFunc(core, func(step Step) bool {
			return step.effect.kind >= effectDefault && !step.effect.isRename || len(step.Builds) > 0
		}) &&
		!slices.ContainsFunc(later, func(step Step) bool { return step.effect.kind >= effectDefault })
}

// canDependOn reports whether a write could satisfy the rule of s only through the default or the code of earlier, which can write
// any table. If hasUpsert, that code rather depends on a unique index.
func (s Step) canDependOn(earlier Step, hasUpsert bool) bool {
	isArbiter := hasUpsert && len(s.Builds) > 0 && s.Builds[0].Kind == BuildIndex
	hasCode := earlier.effect.kind == effectBehavior && !earlier.effect.isRename && !isArbiter
	// The rows that got the old default satisfy a replacement, or its validation fails.
	hasDefault := !s.effect.reusesName && slices.ContainsFunc(earlier.effect.defaults, func(change defaultChange) bool {
		return !change.isDrop && slices.Contains(s.effect.usedNames, change.column.name)
	})
	isRenamed := earlier.effect.kind == effectBehavior && earlier.effect.isRename && !s.effect.reusesName
	return s.effect.kind == effectRule && (hasCode || (hasDefault || isRenamed) && earlier.sharesTable(s))
}

// usesObjectOf reports whether s names an object that other creates. A foreign key also uses a key of its referenced table.
func (s Step) usesObjectOf(other Step) bool {
	return slices.ContainsFunc(other.effect.createdNames, func(name string) bool { return slices.Contains(s.effect.usedNames, name) }) ||
		len(other.Builds) > 0 && other.Builds[0].Kind == BuildIndex && len(s.ListTables()) > 1 && s.sharesTable(other)
}

// sharesTable compares the names without their schemas.
func (s Step) sharesTable(other Step) bool {
	return slices.ContainsFunc(s.ListTables(), func(left string) bool {
		return slices.ContainsFunc(other.ListTables(), func(right string) bool { return strings.HasSuffix(left, right) || strings.HasSuffix(right, left) })
	})
}

// combineSteps runs the builds of steps, and then their commits in one transaction.
func combineSteps(steps []Step) Step {
	combined := steps[0]
	dependencies := combined.Dependencies[0]
	for _, step := range steps[1:] {
		combined.LastLine = max(combined.LastLine, step.Line, step.LastLine)
		combined.effect.kind = max(combined.effect.kind, step.effect.kind)
		combined.effect.extendedTables = slices.Concat(combined.effect.extendedTables, step.effect.extendedTables)
		combined.effect.createdNames = slices.Concat(combined.effect.createdNames, step.effect.createdNames)
		combined.Builds = slices.Concat(combined.Builds, step.Builds)
		commit := &combined.Commit
		commit.Statements = slices.Concat(commit.Statements, step.Commit.Statements)
		commit.Table = cmp.Or(commit.Table, step.Commit.Table)
		for _, table := range step.Commit.ListTables() {
			if !slices.Contains(commit.ListTables(), table) {
				commit.ReferencedTables = append(slices.Clone(commit.ReferencedTables), table)
			}
		}
		if commit.ReferenceLockMode != lockAccessExclusive {
			commit.ReferenceLockMode = cmp.Or(step.Commit.ReferenceLockMode, lockShareRowExclusive)
		}
		dependencies.Names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(dependencies.Names, step.Dependencies[0].Names))))
		dependencies.CompleteNames = slices.Concat(dependencies.CompleteNames, step.Dependencies[0].CompleteNames)
	}
	combined.Dependencies = []Dependencies{dependencies}
	switch last := steps[len(steps)-1].Description; len(steps) {
	case 1:
	case 2:
		combined.Description += ", and " + last
	default:
		combined.Description += fmt.Sprintf(", make %d more changes, and %s", len(steps)-2, last)
	}
	return combined
}
