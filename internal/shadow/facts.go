package shadow

import (
	"context"
	_ "embed"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
)

//go:embed facts.sql
var factsQuery string

// keyTypeOIDs are the types whose equal values have equal text.
var keyTypeOIDs = []uint32{
	pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.ByteaOID,
	pgtype.BoolOID, pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
}

// tableFacts is what the catalog package does not describe about a root table.
type tableFacts struct {
	Leaves map[uint32]leafFacts `json:"leaves"`
	// ConstrainedColumns are under a unique index, an exclusion constraint or a foreign key.
	ConstrainedColumns []string `json:"constrained_columns"`
	// UniqueColumns has the plain columns of each unique index.
	UniqueColumns [][]string `json:"unique_columns"`
	// IndexedColumns are the first columns of indexes.
	IndexedColumns []string          `json:"indexed_columns"`
	VirtualColumns []string          `json:"virtual_columns"`
	HasExclusion   bool              `json:"has_exclusion"`
	CanInsert      bool              `json:"can_insert"`
	Defaults       map[string]string `json:"defaults"`
	// Sequences has the sequence of each column whose default is just a call of nextval.
	Sequences        map[string]uint32 `json:"sequences"`
	UnusableSequence string            `json:"unusable_sequence"`
	Obstacle         string            `json:"obstacle"`
}

type leafFacts struct {
	// Condition is true for the rows that belong in the leaf.
	Condition string       `json:"condition"`
	ByteCount int64        `json:"byte_count"`
	RowCount  int64        `json:"row_count"`
	Indexes   []indexFacts `json:"indexes"`
	// Obstacle says why the leaf cannot be swapped.
	Obstacle string `json:"obstacle"`
}

func (t *table) sumLeaves(getValue func(leafFacts) int64) (total int64) {
	for _, leaf := range t.leaves {
		total += getValue(t.facts.Leaves[leaf.OID])
	}
	return total
}

// inspectTable completes t, and returns a *decompose.Obstacle if it cannot be staged.
func (p *plan) inspectTable(ctx context.Context, connection *pgx.Conn, t *table) error {
	if t.isConstant() {
		return nil
	}
	if err := connection.QueryRow(ctx, factsQuery, t.OID).Scan(&t.facts); err != nil {
		return fmt.Errorf("inspect table %s: %w", t.QualifiedName, err)
	}
	if err := t.checkFacts(); err != nil {
		return err
	}
	if err := p.selectLeaves(ctx, connection, t); err != nil {
		return err
	}
	if err := p.addReferenceChecks(t); err != nil {
		return err
	}
	for _, leaf := range t.leaves {
		if obstacle := t.facts.Leaves[leaf.OID].Obstacle; t.isSwapped() && obstacle != "" {
			return decompose.NewObstacle(rewriteRanges, "table %s cannot be swapped: %s", leaf.QualifiedName, obstacle)
		}
	}
	if err := p.addTriggers(t); err != nil || t.source == nil {
		return err
	}
	for column, expression := range t.facts.Defaults {
		bound, traits, err := p.schema.BindExpression(expression, p.now)
		if err != nil {
			return err
		}
		t.facts.Defaults[column] = bound
		_, isSerial := t.facts.Sequences[column]
		p.addTraits(traits, t.source.isSwapped() && !isSerial)
		if traits.GeneratesValues && !slices.ContainsFunc(t.source.steps, func(step stagedStep) bool {
			return step.InsertTarget == t.Table && (len(step.InsertColumns) == 0 || slices.Contains(step.InsertColumns, column))
		}) {
			t.generatedDefaults = append(t.generatedDefaults, column)
		}
	}
	return nil
}

func (t *table) checkFacts() error {
	name := t.QualifiedName
	hasUnusableKey := len(t.Key) == 0 || slices.ContainsFunc(t.Key, func(key string) bool {
		column := t.Columns[t.FindColumn(key)]
		return !slices.Contains(keyTypeOIDs, column.TypeOID) || !column.IsDeterministic || column.IsGenerated
	})
	assignedIndex := slices.IndexFunc(t.writes.AssignedColumns, func(column string) bool { return slices.Contains(t.facts.ConstrainedColumns, column) })
	switch {
	case t.facts.Obstacle != "":
		return decompose.NewObstacle(rewriteRanges, "table %s cannot be copied: %s", name, t.facts.Obstacle)
	case hasUnusableKey:
		return decompose.NewObstacle("Add such a primary key.", "table %s has no key of integer, uuid, text or time columns", name)
	case assignedIndex >= 0:
		return decompose.NewObstacle(rewriteRanges, "it sets %s.%s, which is part of a unique, exclusion or foreign key constraint", name, t.writes.AssignedColumns[assignedIndex])
	case t.source != nil && (t.facts.HasExclusion || !t.facts.CanInsert):
		return decompose.NewObstacle(rewriteRanges, "it inserts into %s, which has an exclusion constraint or only column privileges", name)
	case t.source != nil && t.facts.UnusableSequence != "":
		return decompose.NewObstacle("Grant the role USAGE on that sequence.", "the role cannot use sequence %s", t.facts.UnusableSequence)
	}
	return nil
}

// selectLeaves keeps the partitions that PostgreSQL's planner cannot rule out.
// Planning also checks the role's privileges on the real table.
func (p *plan) selectLeaves(ctx context.Context, connection *pgx.Conn, t *table) error {
	t.leaves = p.program.Catalog.ListLeaves(t.OID)
	needsAll, scanned := t.source != nil, map[string]bool{}
	batch := &pgx.Batch{}
	p.queueClock(batch)
	for _, step := range t.steps {
		if !step.isStatement() {
			needsAll = needsAll || slices.Contains(step.Images, decompose.ImageCurrent)
			continue
		}
		sql, err := step.Retarget(decompose.Binding{Now: p.now})
		if err != nil {
			return err
		}
		batch.Queue(`EXPLAIN (VERBOSE, FORMAT JSON) ` + sql).Query(func(rows pgx.Rows) error {
			explained, err := pgx.CollectOneRow(rows, pgx.RowTo[[]struct{ Plan planNode }])
			if err == nil {
				explained[0].Plan.collectScans(scanned)
				for _, source := range explained[0].Plan.Children {
					p.estimatedWriteCount += int64(source.RowCount)
				}
			}
			return p.program.TranslateError(step.Step, err)
		})
	}
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	selected := slices.DeleteFunc(slices.Clone(t.leaves), func(leaf *catalog.Table) bool { return !scanned[leaf.Schema+"\x00"+leaf.Name] })
	if !needsAll && len(selected) > 0 {
		t.leaves = selected
	}
	if len(t.leaves) == 0 {
		return decompose.NewObstacle("Create a partition.", "table %s has no partition", t.QualifiedName)
	}
	return nil
}

type planNode struct {
	Schema   string     `json:"Schema"`
	Relation string     `json:"Relation Name"`
	RowCount float64    `json:"Plan Rows"`
	Children []planNode `json:"Plans"`
}

func (n planNode) collectScans(scanned map[string]bool) {
	scanned[n.Schema+"\x00"+n.Relation] = true
	for _, child := range n.Children {
		child.collectScans(scanned)
	}
}

// addTriggers requires that every leaf fires the same triggers.
func (p *plan) addTriggers(t *table) error {
	var expected []string
	for index, leaf := range t.leaves {
		triggers, err := p.schema.AnalyzeTriggers(leaf, t.writes)
		if err != nil {
			return err
		}
		var definitions []string
		for _, trigger := range triggers {
			definition, err := trigger.BuildDefinition("trigger", "schema", "table")
			if err != nil {
				return err
			}
			definitions = append(definitions, definition)
		}
		if index > 0 && !slices.Equal(definitions, expected) {
			return decompose.NewObstacle("Add a condition on the partition key.", "the partitions of %s have different triggers", t.QualifiedName)
		}
		// The workspace has the root's layout, which a trigger sees in NEW::text or NEW.*.
		if len(triggers) > 0 && !slices.Equal(leaf.ListColumnNames(), t.ListColumnNames()) {
			return decompose.NewObstacle("Add a condition on the partition key.", "partition %s has triggers, and another column order than %s", leaf.QualifiedName, t.QualifiedName)
		}
		expected, t.triggers = definitions, triggers
	}
	for _, trigger := range t.triggers {
		p.addTraits(trigger.Traits, true)
		for _, root := range trigger.InsertTargets {
			if known := p.findTable(root.OID); known != nil && known.source == nil && known.leaves != nil {
				return decompose.NewObstacle(rewriteSeparate, "a trigger inserts into %s, which is also staged", root.QualifiedName)
			}
			if err := p.addTarget(t, root); err != nil {
				return err
			}
			p.getTable(root).isNamedByTrigger = true
		}
	}
	return nil
}
