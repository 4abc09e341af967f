package routine

import (
	"context"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// The bits of pg_trigger.tgtype.
const (
	timingBefore = 1 << 1
	eventInsert  = 1 << 2
	eventDelete  = 1 << 3
	eventUpdate  = 1 << 4
)

const simplifyTrigger = "Simplify the trigger. " + unsupported.UseRanges

// Writes describes what statements do to one table.
type Writes struct {
	Inserts         bool
	Updates         bool
	Deletes         bool
	AssignedColumns []string
}

// getEvents returns the bits of pg_trigger.tgtype for w.
func (w Writes) getEvents() (events int32) {
	for event, isSet := range map[int32]bool{eventInsert: w.Inserts, eventUpdate: w.Updates, eventDelete: w.Deletes} {
		if isSet {
			events |= event
		}
	}
	return events
}

// TriggerRecord describes a row of pg_trigger.
type TriggerRecord struct {
	TableOID    uint32 `json:"table_oid"`
	FunctionOID uint32 `json:"function_oid"`
	Definition  string `json:"definition"`
	Name        string `json:"name"`
	// IsFromRoot is false for a trigger that was created on a partition.
	IsFromRoot bool `json:"is_from_root"`
}

// Trigger is a row trigger whose SQL is known.
type Trigger struct {
	Name     string
	IsBefore bool
	Inserts  []Insert
	Queries  []Query
	Actions  []*Action
	// AssignedColumns are those of its row that it can change.
	AssignedColumns []string
	// CanSkipRow is true if it can keep its row from being written.
	CanSkipRow bool
	// TimestampColumns is not empty if all that it does is to set these columns to now().
	TimestampColumns []string
	// IsDefiner is true for SECURITY DEFINER. The copy runs as the proposal's role instead.
	IsDefiner bool
	// SearchPath is the value of the function's SET clause, or nil.
	SearchPath []string
	Traits

	inspector *Inspector
	tables    *catalog.Catalog
	leaf      *catalog.Table
	statement *pg.CreateTrigStmt
	writes    Writes
	// assignedFields are those of NEW and OLD that it can change for its own later statements, also if it fires after the write.
	assignedFields []string
	// hasStrictEquality is true if every user-defined cast and comparison returns NULL for a NULL argument.
	hasStrictEquality bool
	// source is empty for a built-in function, which is not copied.
	source string
	// creation is the CREATE TRIGGER command of a copy, with copyPlaceholder for its schema, name and relation.
	creation    string
	actionCount int
}

const copyPlaceholder = "pgland_copy_"

// InspectTriggers returns those of records that writes can fire on leaf. Their copies fire only for those writes.
func (i *Inspector) InspectTriggers(
	ctx context.Context, tables *catalog.Catalog, leaf *catalog.Table, records []TriggerRecord, writes Writes,
) ([]*Trigger, error) {
	var triggers []*Trigger
	for _, record := range records {
		if record.TableOID != leaf.OID && record.TableOID != leaf.RootOID {
			continue
		}
		statements, err := syntax.Parse(record.Definition)
		if err != nil {
			return nil, unsupported.New(simplifyTrigger, "a trigger of %s cannot be parsed", leaf.QualifiedName)
		}
		statement := statements[0].Node.GetCreateTrigStmt()
		// A leaf has its own copy of each row trigger of its root, and its own statement triggers do not fire.
		isEffective := (statement.Row && record.TableOID == leaf.OID) || (!statement.Row && record.TableOID == leaf.RootOID)
		if !isEffective || !canFire(statement, leaf, writes) {
			continue
		}
		if !statement.Row || statement.Isconstraint || len(statement.TransitionRels) > 0 {
			return nil, unsupported.New(unsupported.UseRanges, "it fires %s on %s, which is a statement or constraint trigger, or has a transition table",
				statement.Trigname, leaf.QualifiedName)
		}
		trigger := &Trigger{Name: statement.Trigname, IsBefore: statement.Timing == timingBefore, inspector: i, tables: tables, leaf: leaf, statement: statement, writes: writes}
		err = trigger.inspect(ctx, record.FunctionOID)
		if err == nil {
			err = trigger.prepareCreation(writes)
		}
		if err != nil {
			return nil, fmt.Errorf("it fires trigger %s on %s, and %w", statement.Trigname, leaf.QualifiedName, err)
		}
		triggers = append(triggers, trigger)
	}
	return triggers, nil
}

func canFire(statement *pg.CreateTrigStmt, leaf *catalog.Table, writes Writes) bool {
	isAssigned := len(statement.Columns) == 0 || slices.ContainsFunc(syntax.GetNames(statement.Columns), func(name string) bool {
		index := leaf.FindColumn(name)
		return slices.Contains(writes.AssignedColumns, name) || index < 0 || leaf.Columns[index].IsGenerated
	})
	return (writes.Inserts && statement.Events&eventInsert != 0) || (writes.Deletes && statement.Events&eventDelete != 0) ||
		(writes.Updates && statement.Events&eventUpdate != 0 && isAssigned)
}

func (t *Trigger) inspect(ctx context.Context, functionOID uint32) error {
	candidates, err := t.inspector.listCandidates(ctx, newOIDReference(functionOID))
	if err != nil {
		return err
	}
	if len(candidates) == 0 {
		return unsupported.New(simplifyTrigger, "its function was dropped")
	}
	walker := &treeWalker{Inspector: t.inspector}
	err = walker.inspectTree(ctx, t.statement.WhenClause)
	t.Traits = walker.found
	called := candidates[0]
	if called.IsBuiltIn && called.Name == "tsvector_update_trigger" {
		t.AssignedColumns = syntax.GetNames(t.statement.Args[:min(1, len(t.statement.Args))])
		return err
	}
	if err != nil {
		return err
	}
	translation := syntax.TranslateContribTrigger(called.Extension, syntax.GetNames(t.statement.Args))
	if called.Language == "c" && translation != "" {
		called = &function{Name: called.Name, Language: "plpgsql", Volatility: "v", Definition: translation, IsDefiner: called.IsDefiner, Settings: called.Settings}
	}
	return t.inspectFunction(ctx, called)
}

func (t *Trigger) inspectFunction(ctx context.Context, called *function) error {
	hasOtherSetting := slices.ContainsFunc(called.Settings, func(setting string) bool { return !strings.HasPrefix(setting, "search_path=") })
	if called.Language != "plpgsql" || called.Volatility != "v" || hasOtherSetting {
		return unsupported.New(simplifyTrigger, "its function is not volatile PL/pgSQL, or sets more than the search path")
	}
	body, err := parseBody(called)
	if err != nil {
		return err
	}
	for _, option := range body.statement.Options {
		for _, value := range option.GetDefElem().GetArg().GetVariableSetStmt().GetArgs() {
			t.SearchPath = append(t.SearchPath, value.GetAConst().GetSval().GetSval())
		}
	}
	walker := &treeWalker{Inspector: t.inspector, hasUnknownPath: called.hasOwnContext()}
	err = walker.inspectBody(ctx, called, t.addFragment)
	if err != nil {
		return err
	}
	// "$user" in a search path also means the current user.
	if slices.Contains(t.SearchPath, "$user") || (called.IsDefiner && (walker.found.ReadsUser || t.SearchPath == nil)) {
		return unsupported.New(simplifyTrigger, "its function depends on the current user, directly or through its search path")
	}
	implicitFunctions, err := t.inspector.listCandidates(ctx, reference{kind: "implicit"})
	if err != nil {
		return err
	}
	t.hasStrictEquality = !slices.ContainsFunc(implicitFunctions, func(candidate *function) bool { return !candidate.IsStrict })
	t.Add(walker.found)
	t.IsDefiner = called.IsDefiner
	t.source = body.source
	t.TimestampColumns = t.listTimestampColumns()
	t.assignedFields = t.listAssignedFields(body)
	if t.IsBefore {
		t.findAssignments(body)
	}
	if len(t.Queries)+t.actionCount > 0 && strings.Contains(strings.ToLower(t.source), "use_variable") {
		return unsupported.New(simplifyTrigger, "its function has #variable_conflict use_variable")
	}
	return t.extractActions(called, body)
}

// InheritsSearchPath is true if the names in the trigger's function are resolved under the search path of the statement that fires it.
func (t *Trigger) InheritsSearchPath() bool {
	return t.source != "" && t.SearchPath == nil && len(t.TimestampColumns) == 0
}

// findTable resolves a name in the trigger's function. It returns nil if there is no such table.
func (t *Trigger) findTable(schema, name string) *catalog.Table {
	if schema != "" || t.SearchPath == nil {
		return t.tables.FindTable(schema, name)
	}
	for _, candidate := range t.SearchPath {
		if candidate != "" && t.tables.FindTable(candidate, name) != nil {
			return t.tables.FindTable(candidate, name)
		}
	}
	return nil
}

func (t *Trigger) prepareCreation(writes Writes) (err error) {
	statement := proto.CloneOf(t.statement)
	statement.Trigname = copyPlaceholder + "name"
	// pgland fills a workspace with INSERT and clears it with DELETE, which must not fire the copy.
	statement.Events &= writes.getEvents()
	if statement.Events&eventUpdate == 0 {
		statement.Columns = nil
	}
	statement.Relation.Schemaname = copyPlaceholder + "schema"
	statement.Relation.Relname = copyPlaceholder + "relation"
	if t.source != "" {
		statement.Funcname = []*pg.Node{pg.MakeStrNode(statement.Relation.Schemaname), pg.MakeStrNode(statement.Trigname)}
	}
	t.creation, err = relational.DeparseStatement(&pg.Node{Node: &pg.Node_CreateTrigStmt{CreateTrigStmt: statement}})
	return err
}

// ListDefinitions returns the commands that create a copy of t, and of its function, as name on schema.relationName.
// getTarget returns the relation that replaces the target of an Insert, by its qualified name, or the table of an Action.
func (t *Trigger) ListDefinitions(name, schema, relationName string, getTarget func(name string) string) []string {
	creation := strings.NewReplacer(copyPlaceholder+"name", name, copyPlaceholder+"schema", schema, copyPlaceholder+"relation", relationName).Replace(t.creation)
	creation = t.inspector.Rewrite(creation, schema)
	if t.source == "" {
		return []string{creation}
	}
	var settings strings.Builder
	for index, schemaName := range t.SearchPath {
		settings.WriteString([]string{"SET search_path = ", ", "}[min(index, 1)] + syntax.QuoteLiteral(schemaName))
	}
	source := t.inspector.rewriteWords(t.declareTableVariables(), schema, func(tableSchema, tableName string) string {
		if t.findTable(tableSchema, tableName) == nil {
			return getTarget(tableName)
		}
		return getTarget(t.findTable(tableSchema, tableName).QualifiedName)
	})
	return []string{
		fmt.Sprintf(`CREATE FUNCTION %s.%s() RETURNS trigger LANGUAGE plpgsql %s AS %s`, schema, name, settings.String(), syntax.QuoteLiteral(source)),
		creation,
	}
}

// declareTableVariables returns t.source, in a block that gives TG_TABLE_NAME and the like
// the values that they have on t.leaf, if it reads them.
func (t *Trigger) declareTableVariables() string {
	words := scanWords(t.source)
	var declarations strings.Builder
	for _, variable := range []struct{ name, typeName, value string }{
		{"tg_name", "name", t.statement.Trigname},
		{"tg_relid", "oid", fmt.Sprint(t.leaf.OID)},
		{"tg_relname", "name", t.leaf.Name},
		{"tg_table_name", "name", t.leaf.Name},
		{"tg_table_schema", "name", t.leaf.Schema},
	} {
		if slices.ContainsFunc(words, func(next word) bool { return next.text == variable.name }) {
			fmt.Fprintf(&declarations, "%s pg_catalog.%s := %s; ", variable.name, variable.typeName, syntax.QuoteLiteral(variable.value))
		}
	}
	if declarations.Len() == 0 {
		return t.source
	}
	block := strings.TrimSuffix(t.source[:words[len(words)-1].end], ";")
	return "DECLARE " + declarations.String() + "BEGIN " + block + "; END"
}

// listTimestampColumns returns the columns that an unconditional BEFORE UPDATE trigger
// sets, if its whole body is "BEGIN NEW.column := now(); ... RETURN NEW; END".
func (t *Trigger) listTimestampColumns() []string {
	words := scanWords(t.source)
	consume := func(texts ...string) bool {
		isFound := hasPrefix(words, texts...)
		if isFound {
			words = words[len(texts):]
		}
		return isFound
	}
	if t.statement.Timing != timingBefore || t.statement.WhenClause != nil || len(t.statement.Columns) > 0 || !consume("begin") {
		return nil
	}
	now := t.inspector.clockReaders[reference{kind: "function", name: "now"}]
	var columns []string
	for consume("new", ".") && len(words) > 0 {
		columns = append(columns, words[0].text)
		isAssignment := consume("", ":=") || consume("", "=")
		readsClock := consume("current_timestamp", ";") || (now != nil && now.IsBuiltIn && consume("now", "(", ")", ";"))
		if !isAssignment || !readsClock {
			return nil
		}
	}
	if !consume("return", "new", ";", "end") {
		return nil
	}
	return columns
}
