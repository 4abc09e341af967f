package execution

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/updatequeue"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// StepKind says which part of a proposal file a Step is.
type StepKind string

// The kinds of step, in the order of execution.
const (
	StepStatement StepKind = "statement"
	StepCheck     StepKind = "check"
	StepEffect    StepKind = "effect"
)

// Step is one statement of the change, one check or one effect query.
type Step struct {
	Kind StepKind `json:"kind"`
	// Index is the position among the file's steps of this kind.
	Index int `json:"index"`
}

// Program is a proposal file that is bound to one version of the schema.
type Program struct {
	File    *proposal.File
	Catalog *catalog.Catalog
	// Overwrites needs a call of Prepare before the first statement runs.
	Overwrites overwrite.Rule
	// OldestRunningXID, unless it is empty, is an xid8 such that the first rehearsal saw the writes of all earlier transactions.
	OldestRunningXID string
	// CapturesEachRow forbids the capture by statement, which lacks the age of each row version.
	CapturesEachRow bool
	// AddsRowLocks is true if the execution can follow or take row locks that the file does not, which xmax would show.
	AddsRowLocks bool
	// Dependencies is nil if no analysis of the current schema exists.
	Dependencies *Dependencies
	SetvalMode   analyzer.SetvalMode
	// ChangesMeaning is that of the footprint. It is set only in a rehearsal.
	ChangesMeaning bool
	// CascadeWriters is the result of analyzer.Analysis.ListCascadeWriters. Only typed capture uses it.
	CascadeWriters map[uint32]int
	// Queue is nil unless SetQueue was called.
	Queue *updatequeue.Queue

	steps map[Step]boundStep
	// smallImageTables and expectedTables are set by UseSmallImages.
	smallImageTables []string
	expectedTables   []model.TableResult
	omittedColumns   OmittedColumns
	// maxWriteBytes is 0 until OmitWideValues.
	maxWriteBytes int
}

// boundStep is a step's SQL, and what is needed to locate an error in the file.
type boundStep struct {
	sql         string
	line        int
	description string
	arguments   []any
	// copyTarget is set for the translation of a COPY.
	copyTarget *proposal.CopyTarget
	// rewrittenStep is set if sql is not the step as written.
	rewrittenStep *Step
	// imageTables lists the temporary tables that sql reads.
	imageTables []imageTable
}

// NewProgram binds file to tables. Every error is a *model.Refusal.
func NewProgram(file *proposal.File, tables *catalog.Catalog) (*Program, error) {
	file = file.QualifyImages(tables.IsAmbiguous)
	rule, err := overwrite.NewRule(file, tables)
	if err != nil {
		return nil, err
	}
	program := &Program{File: file, Catalog: tables, Overwrites: rule, steps: map[Step]boundStep{}}
	err = program.verifySkippedTriggers()
	if err != nil {
		return nil, err
	}
	for index, statement := range file.Statements {
		program.steps[Step{StepStatement, index}] = boundStep{sql: statement.SQL, line: statement.Line, description: "the change", copyTarget: findCopyTarget(file, statement.Line)}
	}
	for index, check := range file.Checks {
		program.steps[Step{StepCheck, index}] = boundStep{line: check.Line, description: "check " + check.Name}
	}
	for index, effect := range file.Effects {
		program.steps[Step{StepEffect, index}] = boundStep{line: effect.Line, description: "effect " + effect.Destination}
	}
	return program, program.bindQueries()
}

func (p *Program) bindQueries() (err error) {
	for _, step := range p.ListSteps()[len(p.File.Statements):] {
		bound := p.steps[step]
		bound.imageTables = nil
		bound.sql, err = p.formatQuery(step, func(table *catalog.Table, isOld bool) string {
			if p.isSmall(table.OID) || p.usesBaseColumns(table) || table.GrantedColumns != nil || !hasSeveralRelations(p.GetQuery(step)) {
				return p.FormatImage(table, isOld, 0)
			}
			image := imageTable{table, isOld}
			if !slices.Contains(bound.imageTables, image) {
				bound.imageTables = append(bound.imageTables, image)
			}
			return fmt.Sprintf("(SELECT * FROM pg_temp.%s)", image.getName())
		})
		if err != nil {
			return err
		}
		p.steps[step] = bound
	}
	return nil
}

// isSmall reports whether few writes are expected in the partition tree of a table.
func (p *Program) isSmall(tableOID uint32) bool {
	writeCount := CountWrites(p.expectedTables, p.Catalog.GetRoot(tableOID).QualifiedName)
	for _, leaf := range p.Catalog.ListLeaves(tableOID) {
		if leaf.OID != tableOID {
			writeCount += CountWrites(p.expectedTables, leaf.QualifiedName) // Inheritance children have their own counts.
		}
	}
	return writeCount <= maxSmallImageRows
}

// GetQuery returns a check or an effect query as the file has it.
func (p *Program) GetQuery(step Step) proposal.Query {
	if step.Kind == StepCheck {
		return p.File.Checks[step.Index].Query
	}
	return p.File.Effects[step.Index].Query
}

// BindQuery returns the SQL that executes a check or an effect query. Its
// pgland_old and pgland_new cover the writes after capture number afterNumber.
func (p *Program) BindQuery(step Step, afterNumber int64) (string, error) {
	return p.formatQuery(step, func(table *catalog.Table, isOld bool) string { return p.FormatImage(table, isOld, afterNumber) })
}

func (p *Program) formatQuery(step Step, formatImage func(table *catalog.Table, isOld bool) string) (string, error) {
	rewritten, err := p.GetQuery(step).Rewrite(func(reference proposal.ImageReference) (string, error) {
		name := reference.Table
		if reference.Schema != "" {
			name = reference.Schema + "." + name
		}
		table, err := p.Catalog.ResolveImageTable(name)
		if err != nil {
			return "", err
		}
		return formatImage(table, reference.IsOld), nil
	})
	if err != nil {
		return "", p.newImageRefusal(step, err)
	}
	if step.Kind == StepCheck {
		return WrapCheck(rewritten), nil
	}
	return WrapEffect(rewritten), nil
}

// WrapEffect gives an effect query the columns and the limit that a Transaction expects.
func WrapEffect(sql string) string {
	return fmt.Sprintf("SELECT effect.idempotency_key::pg_catalog.text, effect.payload::pg_catalog.jsonb FROM (%s\n) effect LIMIT %d", sql, MaxEffects+1)
}

// ListSteps returns every step in the order of execution.
func (p *Program) ListSteps() []Step {
	var steps []Step
	for _, kind := range []StepKind{StepStatement, StepCheck, StepEffect} {
		for step := (Step{Kind: kind}); p.steps[step].description != ""; step.Index++ {
			steps = append(steps, step)
		}
	}
	return steps
}

// Describe returns a step's name and line, for a message.
func (p *Program) Describe(step Step) (description string, line int) {
	return p.steps[step].description, p.steps[step].line
}
