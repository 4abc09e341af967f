package shadow

import (
	"context"
	_ "embed" // The catalog queries are embedded files.
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/shadow/keyed"
	"github.com/pgland/pgland/internal/shadow/obstacle"
	"github.com/pgland/pgland/internal/shadow/routine"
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
	Obstacle         string                  `json:"obstacle"`
}

type leafFacts struct {
	// Condition is true for the rows that belong in the leaf.
	Condition string `json:"condition"`
	ByteCount int64  `json:"byte_count"`
	RowCount  int64  `json:"row_count"`
	// Obstacle says why the leaf cannot be swapped.
	Obstacle string `json:"obstacle"`
}

type columnFacts struct {
	// TypeName has no schema.
	TypeName  string `json:"type_name"`
	IsVirtual bool   `json:"is_virtual"`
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
}

// loadFacts returns an *obstacle.Error if t's definition keeps it from being staged.
func (p *plan) loadFacts(ctx context.Context, t *table) error {
	if len(t.Key) == 0 {
		return obstacle.New("Add a primary key.", "table %s has no key", t.QualifiedName)
	}
	err := t.checkProperties(ctx, p.connection, allowedProperties)
	if err != nil {
		return err
	}
	err = p.connection.QueryRow(ctx, factsQuery, t.OID, t.Key).Scan(&t.facts)
	if err != nil {
		return fmt.Errorf("inspect table %s: %w", t.QualifiedName, err)
	}
	if t.facts.Obstacle != "" {
		return obstacle.New(obstacle.UseRanges, "table %s cannot be copied: %s", t.QualifiedName, t.facts.Obstacle)
	}
	if t.getKeyIndex() == nil || slices.ContainsFunc(t.Key, func(column string) bool { return t.facts.Columns[column].Generation != "" }) {
		return obstacle.New("Add a plain primary key.", "the key of %s is generated, or has its own operator class or collation", t.QualifiedName)
	}
	return nil
}

// inspectWrites completes t, whose writes are known, with all that they execute besides statements.
func (p *plan) inspectWrites(ctx context.Context, t *table) error {
	err := p.inspectDefaults(ctx, t)
	if err != nil {
		return err
	}
	err = p.selectLeaves(ctx, t)
	if err != nil || !t.isSwapped() {
		return err
	}
	for _, leaf := range t.leaves {
		cause := t.facts.Leaves[leaf.OID].Obstacle
		if cause != "" {
			return obstacle.New(obstacle.UseRanges, "table %s cannot be swapped: %s", leaf.QualifiedName, cause)
		}
	}
	for _, inspect := range []func(context.Context, *table) error{p.inspectConstraints, p.inspectTriggers} {
		err = inspect(ctx, t)
		if err != nil {
			return err
		}
	}
	return nil
}

// inspectConstraints requires that CHECK constraints, domains and generated columns depend on their row alone.
func (p *plan) inspectConstraints(ctx context.Context, t *table) error {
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

func (p *plan) inspectDefaults(ctx context.Context, t *table) error {
	if t.source == nil {
		return nil
	}
	if !t.facts.CanInsert || slices.ContainsFunc(t.facts.Indexes, func(index indexFacts) bool { return index.IsExclusion }) {
		return obstacle.New(obstacle.UseRanges, "it inserts into %s, which has an exclusion constraint or only column privileges", t.QualifiedName)
	}
	for _, name := range t.listDefaultedColumns() {
		column := t.facts.Columns[name]
		if column.UnusableSequence != "" {
			return obstacle.New("Grant the role USAGE on that sequence.", "the role cannot use sequence %s", column.UnusableSequence)
		}
		traits, err := p.routines.InspectExpression(ctx, column.Default)
		if err != nil {
			return err
		}
		if traits.ReadsUser && slices.ContainsFunc(t.source.triggers, func(trigger *routine.Trigger) bool { return trigger.IsDefiner }) {
			return obstacle.New(obstacle.UseRanges, "the default of %s.%s reads the current user, which a trigger changes", t.QualifiedName, name)
		}
		p.addTraits(traits, t.source.isSwapped() && column.SequenceOID == 0)
		if traits.GeneratesValues {
			t.generatedDefaults = append(t.generatedDefaults, name)
		}
		if traits.UsesSequences {
			t.sequenceOIDs = append(t.sequenceOIDs, column.SequenceOID)
		}
	}
	return nil
}

// listDefaultedColumns returns the columns of t, a target, whose default some INSERT may use.
func (t *table) listDefaultedColumns() []string {
	return slices.DeleteFunc(t.ListColumnNames(), func(name string) bool {
		omitsColumn := func(step stagedStep) bool {
			return step.InsertTarget == t.Table && !slices.Contains(step.InsertColumns, name)
		}
		return t.facts.Columns[name].Default == "" || (!t.isTriggerTarget && !slices.ContainsFunc(t.source.steps, omitsColumn))
	})
}

// selectLeaves keeps the partitions that PostgreSQL's planner cannot rule out, or for a
// target those that the rehearsal wrote. Planning also checks the role's privileges.
func (p *plan) selectLeaves(ctx context.Context, t *table) error {
	t.leaves = p.program.Catalog.ListLeaves(t.OID)
	if len(t.leaves) == 0 {
		return obstacle.New("Create a partition.", "table %s has no partition", t.QualifiedName)
	}
	// A generated value can select another partition in each execution.
	needsAll := t.source != nil && slices.ContainsFunc(t.facts.PartitionColumns, t.mayBeGenerated)
	scannedNames := map[[2]string]bool{}
	for _, step := range t.steps {
		if !step.isStatement() || step.dependency != nil {
			needsAll = needsAll || step.dependency != nil || slices.Contains(step.Images, keyed.ImageCurrent)
			continue
		}
		var explained []struct{ Plan planNode }
		err := p.connection.QueryRow(ctx, `EXPLAIN (VERBOSE, FORMAT JSON) `+p.routines.ReplaceClock(step.boundSQL)).Scan(&explained)
		if err != nil {
			return p.program.TranslateError(step.Step, err)
		}
		explained[0].Plan.collectScans(scannedNames)
		// The planner has pruned with the time of another transaction.
		needsAll = needsAll || p.routines.ReplaceClock(step.boundSQL) != p.routines.Rewrite(step.boundSQL, temporarySchema)
	}
	selected := slices.DeleteFunc(slices.Clone(t.leaves), func(leaf *catalog.Table) bool {
		return !scannedNames[[2]string{leaf.Schema, leaf.Name}] && (t.source == nil || !slices.Contains(p.expected.accessedOIDs, leaf.OID))
	})
	if !needsAll && len(selected) > 0 {
		t.leaves = selected
	}
	return nil
}

type planNode struct {
	Schema   string     `json:"Schema"`
	Relation string     `json:"Relation Name"`
	Children []planNode `json:"Plans"`
}

func (n planNode) collectScans(scannedNames map[[2]string]bool) {
	scannedNames[[2]string{n.Schema, n.Relation}] = true
	for _, child := range n.Children {
		child.collectScans(scannedNames)
	}
}

// inspectTriggers requires that every leaf fires the same triggers.
func (p *plan) inspectTriggers(ctx context.Context, t *table) error {
	const remedy = "Add a condition on the partition key."
	var expected []string
	for index, leaf := range t.leaves {
		var err error
		t.triggers, err = p.routines.InspectTriggers(ctx, p.program.Catalog, leaf, t.facts.Triggers, t.writes)
		if err != nil {
			return err
		}
		definitions, err := t.listTriggerDefinitions()
		if err != nil {
			return err
		}
		if index > 0 && !slices.Equal(definitions, expected) {
			return obstacle.New(remedy, "the triggers of the partitions of %s differ, or read the partition's name", t.QualifiedName)
		}
		// The workspace has the root's layout, which a trigger sees in NEW::text or NEW.*.
		if len(t.triggers) > 0 && !slices.Equal(leaf.ListColumnNames(), t.ListColumnNames()) {
			return obstacle.New(remedy, "partition %s has triggers, and another column order than %s", leaf.QualifiedName, t.QualifiedName)
		}
		expected = definitions
	}
	for _, trigger := range t.triggers {
		p.addTraits(trigger.Traits, true)
		t.traits.Add(trigger.Traits)
		for _, root := range trigger.InsertTargets {
			err := p.addTarget(t, root, t.firstWriteIndex)
			if err != nil {
				return err
			}
			p.getTable(root).isTriggerTarget = true
		}
	}
	return nil
}
