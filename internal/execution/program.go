package execution

import (
	"fmt"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal"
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
	File        *proposal.File
	Catalog     *catalog.Catalog
	BlindWrites []BlindWrite

	steps map[Step]boundStep
	// smallImageTables is set by UseSmallImages.
	smallImageTables []string
}

// boundStep is a step's SQL, and what is needed to locate an error in the file.
type boundStep struct {
	sql         string
	line        int
	description string
	arguments   []any
}

// NewProgram binds file to tables. Every error is a *model.Refusal.
func NewProgram(file *proposal.File, tables *catalog.Catalog, blindWrites []BlindWrite) (*Program, error) {
	file = file.QualifyImages(tables.IsAmbiguous)
	program := &Program{File: file, Catalog: tables, BlindWrites: blindWrites, steps: map[Step]boundStep{}}
	for index, statement := range file.Statements {
		program.steps[Step{StepStatement, index}] = boundStep{sql: statement.SQL, line: statement.Line, description: "the change"}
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
		if bound.sql, err = p.BindQuery(step, 0); err != nil {
			return err
		}
		p.steps[step] = bound
	}
	return nil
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
	query := p.GetQuery(step)
	rewritten, err := query.Rewrite(func(reference proposal.ImageReference) (string, error) {
		name := reference.Table
		if reference.Schema != "" {
			name = reference.Schema + "." + name
		}
		table, err := p.Catalog.ResolveImageTable(name)
		if err != nil {
			return "", err
		}
		return p.FormatImage(table, reference.IsOld, afterNumber), nil
	})
	if err != nil {
		return "", p.newImageRefusal(step, err)
	}
	if step.Kind == StepCheck {
		return WrapCheck(rewritten), nil
	}
	return fmt.Sprintf("SELECT effect.idempotency_key::pg_catalog.text, effect.payload::pg_catalog.jsonb FROM (%s\n) effect LIMIT %d", rewritten, MaxEffects+1), nil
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
