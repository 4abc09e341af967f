package shadow

import (
	"context"
	_ "embed" // The catalog queries are embedded files.
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/relational"
)

//go:embed facts.sql
var factsQuery string

// tableFacts is what the catalog package does not describe about a root table and its partitions.
type tableFacts struct {
	Leaves           map[uint32]leafFacts    `json:"leaves"`
	Columns          map[string]columnFacts  `json:"columns"`
	Indexes          []indexFacts            `json:"indexes"`
	Constraints      []constraintFacts       `json:"constraints"`
	ForeignKeys      []foreignKey            `json:"foreign_keys"`
	Triggers         []routine.TriggerRecord `json:"triggers"`
	PartitionColumns []string                `json:"partition_columns"`
	CanInsert        bool                    `json:"can_insert"`
	IsPublished      bool                    `json:"is_published"`
	Restriction      string                  `json:"restriction"`
	// UnstableKeyType names a type in the key whose text can mean another value under other settings, or after a rename.
	UnstableKeyType string `json:"unstable_key_type"`
}

type leafFacts struct {
	// Condition is true for the rows that belong in the leaf.
	Condition string `json:"condition"`
	ByteCount int64  `json:"byte_count"`
	RowCount  int64  `json:"row_count"`
	// Restriction says why the leaf cannot be swapped.
	Restriction string `json:"restriction"`
}

type columnFacts struct {
	// TypeName has no schema.
	TypeName  string `json:"type_name"`
	IsVirtual bool   `json:"is_virtual"`
	// TimestampType is the base type with its precision, or "" unless that is timestamp or timestamptz.
	TimestampType  string `json:"timestamp_type"`
	IsTextOrNumber bool   `json:"is_text_or_number"`
	IsJSON         bool   `json:"is_json"`
	// ForbidsToast is true after SET STORAGE PLAIN, which leaves existing values out of line.
	ForbidsToast bool `json:"forbids_toast"`
	// Generation is the expression of a generated column, and Inputs has the columns in it.
	Generation string   `json:"generation"`
	Inputs     []string `json:"inputs"`
	// Default is the expression of the column's default, identity or domain.
	Default string `json:"default"`
	// SequenceOID is 0 unless Default is just a call of nextval.
	SequenceOID      uint32 `json:"sequence_oid"`
	UnusableSequence string `json:"unusable_sequence"`
}

// constraintFacts describes an enforced CHECK constraint, or a NOT NULL constraint that is not valid.
type constraintFacts struct {
	Name          string `json:"name"`
	TableOID      uint32 `json:"table_oid"`
	NotNullColumn string `json:"not_null_column"`
	Condition     string `json:"condition"`
	// Scope is true for the rows that belong in the constraint's table.
	Scope   string `json:"scope"`
	IsValid bool   `json:"is_valid"`
	// ReadsTime is true if it reads a date, a time or a range.
	ReadsTime bool `json:"reads_time"`
}

// addTable inspects t, unless p has it. It returns an *unsupported.Error if t's definition keeps it from being staged.
func (p *planner) addTable(ctx context.Context, t *table) error {
	if slices.Contains(p.tables, t) {
		return nil
	}
	p.tables = append(p.tables, t)
	t.loggedTable = execution.DescribeLoggedTable(t.Table, t.Table)
	err := t.checkProperties(ctx, p.connection, allowedProperties)
	if err != nil {
		return err
	}
	err = p.connection.QueryRow(ctx, factsQuery, t.OID, t.Key).Scan(&t.facts)
	if err != nil {
		return fmt.Errorf("inspect table %s: %w", t.QualifiedName, err)
	}
	if len(p.program.Catalog.ListLeaves(t.OID)) == 0 {
		return unsupported.New("Create a partition.", "table %s has no partition", t.QualifiedName)
	}
	if t.facts.Restriction != "" {
		return unsupported.New(unsupported.UseRanges, "table %s cannot be copied: %s", t.QualifiedName, t.facts.Restriction)
	}
	return nil
}

// requireKey returns an *unsupported.Error unless t's own rows can be staged by key.
func (t *table) requireKey() error {
	if len(t.Key) == 0 {
		return unsupported.New("Add a primary key.", "table %s has no key", t.QualifiedName)
	}
	if t.getKeyIndex() == nil || slices.ContainsFunc(t.Key, func(column string) bool { return t.facts.Columns[column].Generation != "" }) {
		return unsupported.New("Add a plain primary key.", "the key of %s is generated, or has its own operator class or collation", t.QualifiedName)
	}
	if t.facts.UnstableKeyType != "" {
		return unsupported.New("Add a primary key of another type.", "the key of %s has the type %s, whose text depends on settings or names", t.QualifiedName, t.facts.UnstableKeyType)
	}
	return nil
}

// recordOwnWrite adds to t the write of the statement bound, with the partitions and the triggers that it reaches.
func (p *planner) recordOwnWrite(ctx context.Context, t *table, bound *pg.Node, traits routine.Traits, write ownWrite) error {
	sql, err := relational.DeparseStatement(bound)
	if err != nil {
		return err
	}
	// A function's tables can change before their logs start, so its result must prune no partition.
	explained, err := p.explainStatement(ctx, sql, len(traits.TableNames) > 0)
	if err != nil {
		return err
	}
	// The planner has pruned with such a result all the same, or with the time of another transaction.
	t.needsAllLeaves = t.needsAllLeaves || traits.HasImmutableReader || p.routines.ReplaceClock(sql) != p.routines.Rewrite(sql, temporarySchema)
	t.scannedLeaves = addDistinct(t.scannedLeaves, slices.DeleteFunc(slices.Clone(p.program.Catalog.ListLeaves(t.OID)), explained.omitsTable)...)
	p.selectLeaves(t)
	writes := routine.Writes{Updates: len(write.columns) > 0, Deletes: write.deletes, AssignedColumns: write.columns}
	t.writes = routine.Writes{
		Updates: t.writes.Updates || writes.Updates, Deletes: t.writes.Deletes || writes.Deletes, AssignedColumns: slices.Concat(t.writes.AssignedColumns, write.columns),
	}
	triggers, err := p.inspectTriggers(ctx, t, t.leaves, writes)
	if err != nil {
		return err
	}
	for _, trigger := range triggers {
		if writes.Updates && len(trigger.AssignedColumns) > 0 {
			write.columns = slices.Concat(write.columns, trigger.AssignedColumns)
			write.nullColumns = slices.DeleteFunc(write.nullColumns, func(name string) bool { return slices.Contains(trigger.AssignedColumns, name) })
		}
	}
	t.ownWrites = append(t.ownWrites, write)
	return p.addTriggers(ctx, piece{table: t, relation: relationWork}, triggers)
}

// completeTables follows the last step. It decides which partitions are copied.
func (p *planner) completeTables(ctx context.Context) error {
	for _, t := range p.tables {
		p.selectLeaves(t)
	}
	err := p.chooseInPlaceTables(ctx)
	for index := 0; err == nil && index < len(p.tables); index++ {
		err = p.completeTable(ctx, p.tables[index])
	}
	return err
}

func (p *planner) completeTable(ctx context.Context, t *table) (err error) {
	if !t.isWritten() {
		return nil
	}
	t.triggers, err = p.inspectTriggers(ctx, t, t.leaves, t.writes)
	if err == nil && t.isSwapped() {
		p.getTableUnit(t)
		err = p.addPublicationGuards(ctx, t)
	}
	if err == nil && t.isSwapped() {
		err = t.requireSwappable()
	}
	if err != nil {
		return err
	}
	p.addTimeOrderGuards(t)
	return p.inspectConstraints(ctx, t)
}

func (t *table) requireSwappable() error {
	for _, leaf := range t.leaves {
		cause := t.facts.Leaves[leaf.OID].Restriction
		if cause != "" {
			return unsupported.New(unsupported.UseRanges, "table %s cannot be swapped: %s", leaf.QualifiedName, cause)
		}
	}
	return t.requireKey()
}

// inspectConstraints requires that CHECK constraints, domains and generated columns depend on their row alone.
func (p *planner) inspectConstraints(ctx context.Context, t *table) error {
	var expressions []string
	for _, constraint := range t.facts.Constraints {
		expressions = append(expressions, constraint.Condition)
	}
	for _, column := range t.facts.Columns {
		if column.Generation != "" {
			expressions = append(expressions, column.Generation)
		}
		err := p.routines.InspectType(ctx, column.TypeName)
		if err != nil {
			return err
		}
	}
	for _, expression := range expressions {
		err := p.routines.RequireConstantExpression(ctx, expression)
		if err != nil {
			return err
		}
	}
	return nil
}

// selectLeaves keeps the partitions that a statement can modify, and those into which the rehearsal has inserted.
func (p *plan) selectLeaves(t *table) {
	t.leaves = p.program.Catalog.ListLeaves(t.OID)
	isTarget := len(t.fragments) > 0
	selected := slices.DeleteFunc(slices.Clone(t.leaves), func(leaf *catalog.Table) bool {
		return !slices.Contains(t.scannedLeaves, leaf) && (!isTarget || !slices.Contains(p.expected.accessedOIDs, leaf.OID))
	})
	// A generated value can select another partition in each execution.
	needsAll := t.needsAllLeaves || (isTarget && (len(p.expected.accessedOIDs) == 0 || slices.ContainsFunc(t.facts.PartitionColumns, t.mayBeGenerated)))
	if !needsAll && len(selected) > 0 {
		t.leaves = selected
	}
}

type planNode struct {
	Schema       string     `json:"Schema"`
	Relation     string     `json:"Relation Name"`
	ArbiterNames []string   `json:"Conflict Arbiter Indexes"`
	Children     []planNode `json:"Plans"`
}

// explainStatement has PostgreSQL plan sql, which also checks the role's privileges.
// With isGeneric, only constants prune partitions, and STABLE expressions do not.
func (p *planner) explainStatement(ctx context.Context, sql string, isGeneric bool) (planNode, error) {
	var explained []struct{ Plan planNode }
	err := p.connection.QueryRow(ctx, fmt.Sprintf(`EXPLAIN (VERBOSE, FORMAT JSON, GENERIC_PLAN %t) %s`, isGeneric, p.routines.ReplaceClock(sql))).Scan(&explained)
	if err != nil {
		return planNode{}, p.program.TranslateError(p.step, err)
	}
	return explained[0].Plan, nil
}

func (n planNode) omitsTable(leaf *catalog.Table) bool {
	return (n.Schema != leaf.Schema || n.Relation != leaf.Name) && !slices.ContainsFunc(n.Children, func(child planNode) bool { return !child.omitsTable(leaf) })
}
