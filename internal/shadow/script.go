package shadow

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/shadow/keyed"
)

// script is the SQL that stages one table of one job. A key is passed as the text
// of a record. Each lookup by key is a lateral subquery with OFFSET 0, which
// leaves the planner, who has no statistics here, only a nested loop.
type script struct {
	*table
	// projection, if not nil, is part of the fills instead of steps.
	projection *projection
	// findLastKey, and the variants without and with a lower bound, read the live table.
	findLastKey string
	findNextKey [2]string
	fillRange   [2]string
	// findUnlinkedChanges takes a snapshot, loadKeys an array, and loadLoggedKeys both.
	findUnlinkedChanges map[*catalog.Table]string
	loadKeys            string
	loadLoggedKeys      string
	listKeys            string
	fillKeys            string
	// The removals undo the staging of the loaded keys: of the table's own rows, of
	// those in its targets, and of the addends of sums.
	removeOwn     []string
	removeDerived []string
	removeTerms   []string
	// The stores stage the workspace. overwriteOwn needs no removeOwn before it.
	storeOwn     []string
	overwriteOwn []string
	storeAdded   []string
	deletions    deletionScript
	compare      string
	// steps has the SQL of table.steps, of table.rules and of the targets' steps.
	steps []boundStep
	// listWrites returns the table, operation and key hashes of all row writes.
	listWrites string
}

type boundStep struct {
	stagedStep
	sql          string
	isForRepairs bool
}

// The operations in the result of listWrites.
const (
	operationInsert = iota
	operationUpdate
	operationDelete
)

const hashTemplate = `hashtextextended(%s COLLATE "C", 0)`

func getObjectName(kind string, jobID int64, oid uint32) string {
	return fmt.Sprintf("pgland_shadow.%s_%d_%d", kind, jobID, oid)
}

func (p *plan) newScript(t *table, jobID int64) (*script, error) {
	projected, err := p.findProjection(t)
	if err != nil {
		return nil, p.explain(err, nil)
	}
	s := &script{table: t, projection: projected, deletions: t.buildDeletionScript(jobID)}
	s.buildLookups(jobID)
	if !t.isConstant() {
		s.buildReads()
		s.buildRemoval(jobID)
	}
	if t.isSwapped() {
		s.buildStores(jobID)
	}
	var writes []string
	if t.isModified() {
		writes = append(writes, t.expand(`SELECT %d::oid, CASE WHEN pgland_is_deleted THEN %d ELSE %d END, array_agg(%s) FROM {replaced} GROUP BY pgland_is_deleted`,
			t.OID, operationDelete, operationUpdate, fmt.Sprintf(hashTemplate, t.expand(`ROW({key})::text`))))
	}
	for _, target := range t.targets {
		writes = append(writes, target.expand(`SELECT %d::oid, %d, array_agg(%s) FROM {added}`, target.OID, operationInsert, fmt.Sprintf(hashTemplate, keyed.SourceColumn)))
		s.storeAdded = append(s.storeAdded, target.listAddedStores(target.expand(`{added} t`), keyed.SourceColumn, jobID)...)
	}
	s.listWrites = strings.Join(writes, " UNION ALL ")
	if t.source != nil {
		return s, nil
	}
	return s, p.buildSteps(s, jobID)
}

// buildSteps puts the rules before the proposal's queries, as constraints are checked before those.
func (p *plan) buildSteps(s *script, jobID int64) error {
	for _, own := range s.rules {
		step := stagedStep{Step: s.table.steps[0].Step, violation: own.violation}
		s.steps = append(s.steps, boundStep{step, own.formatQuery(jobID), own.isForRepairs})
	}
	for _, anchor := range slices.Concat([]*table{s.table}, s.targets) {
		for _, step := range anchor.steps {
			if s.projection != nil && step.isStatement() {
				continue
			}
			sql, err := p.formatStep(anchor, step, jobID)
			if err != nil {
				return p.explain(err, &step.Step)
			}
			s.steps = append(s.steps, boundStep{stagedStep: step, sql: sql})
		}
	}
	return nil
}

// listKeyFields returns the fields of the key in parameter $number.
func (t *table) listKeyFields(number int) []string {
	fields := make([]string, len(t.Key))
	for index, column := range t.Key {
		fields[index] = t.expand(`(SELECT ($%d::text::{keys}).%s)`, number, syntax.QuoteIdentifier(column))
	}
	return fields
}

func (s *script) buildReads() {
	inLeaves := s.getScopeCondition()
	s.findLastKey = s.expand(`SELECT ROW({key})::text FROM {table} t WHERE %s ORDER BY %s DESC LIMIT 1`, inLeaves, strings.Join(s.listKeyColumns("t"), " DESC, "))
	// The first range has no lower bound.
	for index, lowerBound := range []string{`$1::text IS NULL`, s.formatKeyBound(">", s.listKeyFields(1))} {
		inRange := strings.Join([]string{inLeaves, lowerBound, s.formatKeyBound("<=", s.listKeyFields(2))}, " AND ")
		s.findNextKey[index] = s.expand(`SELECT ROW({key})::text FROM (SELECT {key} FROM {table} WHERE %s ORDER BY {key} OFFSET $3 LIMIT 1) boundary`, inRange)
		s.fillRange[index] = s.buildFill(s.expand(`SELECT * FROM {table} WHERE %s`, inRange))
	}
	s.loadKeys = s.expand(`INSERT INTO {keys} SELECT * FROM unnest($1::text[]::{keys}[])`)
	s.listKeys = s.expand(`SELECT array_agg(key), array_agg(%s) FROM (SELECT ROW({key})::text AS key FROM {keys}) listed`, fmt.Sprintf(hashTemplate, "key"))
	s.fillKeys = s.buildFill(s.selectLoadedRows())
}

// buildDeletion deletes the rows s of relation, which is not partitioned, that match some row k of keys.
func buildDeletion(relation, keys, condition string) string {
	return fmt.Sprintf(`DELETE FROM %s WHERE ctid = ANY (ARRAY(SELECT s.ctid FROM %s k, LATERAL (SELECT ctid FROM %[1]s s WHERE %[3]s OFFSET 0) s))`, relation, keys, condition)
}

// buildCopyDeletion deletes from t's copy the rows of keys, a FROM item.
func (t *table) buildCopyDeletion(keys string, jobID int64) string {
	if t.Kind == catalog.KindPartitioned {
		return t.expand(`DELETE FROM %s s USING %s k WHERE {s=k}`, getObjectName("copy", jobID, t.OID), keys)
	}
	return buildDeletion(getObjectName("copy", jobID, t.OID), keys, t.expand(`{s=k}`))
}

// getOriginCondition is true if row s of the terms or the origins comes from key k.
func (t *table) getOriginCondition() string {
	return t.expand(`s.source = ROW({k.key})::text COLLATE "C"`)
}

func (s *script) buildRemoval(jobID int64) {
	keys := s.expand(`{keys}`)
	ownKeys := keys
	if s.source != nil {
		// If a customer has taken the key of an added row, storing must fail.
		ownKeys = s.expand(`(SELECT * FROM {keys} k WHERE NOT EXISTS (SELECT FROM %s WHERE added_key = ROW({k.key})::text COLLATE "C" OFFSET 0))`,
			getObjectName("origins", jobID, s.OID))
	}
	if s.isSwapped() {
		s.removeOwn = []string{s.buildCopyDeletion(ownKeys, jobID)}
	}
	var terms []string
	for _, anchor := range slices.Concat([]*table{s.table}, s.targets) {
		for _, step := range anchor.steps {
			if step.term > 0 && s.source == nil {
				terms = append(terms, fmt.Sprint(step.term))
			}
		}
	}
	if len(terms) > 0 {
		s.removeTerms = append(s.removeTerms, fmt.Sprintf(`WITH removed AS (%s RETURNING term, value)
			INSERT INTO pgland_shadow.totals_%d SELECT term, -sum(value), -count(*) FROM removed GROUP BY term, scale(value)`,
			buildDeletion(fmt.Sprintf("pgland_shadow.terms_%d", jobID), keys, s.getOriginCondition()+` AND term IN (`+strings.Join(terms, ", ")+`)`), jobID))
	}
	for _, target := range s.targets {
		s.removeDerived = append(s.removeDerived, s.buildAddedRemoval(target, keys, jobID))
	}
}

// buildAddedRemoval returns a statement that removes what the keys of t added to target.
func (t *table) buildAddedRemoval(target *table, keys string, jobID int64) string {
	return target.expand(`WITH origins AS (%s RETURNING added_key), removed AS MATERIALIZED (SELECT (added_key::{keys}).* FROM origins) %s`,
		buildDeletion(getObjectName("origins", jobID, target.OID), keys, t.getOriginCondition()), target.buildCopyDeletion("removed", jobID))
}

// buildStore inserts rows, a FROM item, into t's copy.
func (t *table) buildStore(rows string, jobID int64) string {
	return fmt.Sprintf(`INSERT INTO %s (%s) SELECT %[2]s FROM %s`, getObjectName("copy", jobID, t.OID), t.formatCopiedColumns(""), rows)
}

func (s *script) buildStores(jobID int64) {
	s.storeOwn = []string{s.buildStore(s.expand(`{work}`), jobID)}
	if s.source != nil {
		return
	}
	// The mirror has usually stored the same row.
	changed := s.expand(`(SELECT * FROM {work} t WHERE NOT EXISTS (SELECT FROM %s s WHERE {s=t} AND record_image_eq(ROW(%s), ROW(%s)) OFFSET 0)) changed`,
		getObjectName("copy", jobID, s.OID), s.formatCopiedColumns("s"), s.formatCopiedColumns("t"))
	deletedKeys := s.expand(`(SELECT * FROM {keys} WHERE ((%s) IN (SELECT %[1]s FROM {work})) IS NOT TRUE)`, s.formatHashableKey())
	s.overwriteOwn = []string{s.buildCopyDeletion(deletedKeys, jobID), s.buildStore(changed, jobID) + s.buildConflictClause()}
	s.compare = s.buildMirrorComparison(jobID)
}

// listAddedStores stages rows, a FROM item, as caused by the key in the expression source.
func (t *table) listAddedStores(rows, source string, jobID int64) []string {
	return []string{
		t.buildStore(rows, jobID),
		t.expand(`INSERT INTO %s SELECT %s, ROW({key})::text FROM %s`, getObjectName("origins", jobID, t.OID), source, rows),
	}
}

func (t *table) newBinding() keyed.Binding {
	relations := map[keyed.Image]string{keyed.ImageCurrent: relationWork, keyed.ImageOld: relationOld, keyed.ImageNew: relationNew}
	return keyed.Binding{Schema: t.getSchema(), GetRelation: func(root *catalog.Table, image keyed.Image) string {
		if root.OID != t.OID {
			return getRelationName(relationAdded, root.OID)
		}
		return getRelationName(relations[image], t.OID)
	}}
}

func (p *plan) retargetStep(anchor *table, step stagedStep) (string, error) {
	binding := anchor.newBinding()
	binding.AddsSource = !step.isCheck() && !anchor.isConstant()
	sql, err := step.Retarget(binding)
	return p.routines.Rewrite(sql, temporarySchema), err
}

// formatStep returns a step's SQL for the workspace.
func (p *plan) formatStep(anchor *table, step stagedStep, jobID int64) (string, error) {
	if step.dependency != nil {
		return step.dependency.formatStep(anchor, "true", jobID), nil
	}
	sql, err := p.retargetStep(anchor, step)
	rows := "(" + sql + ") q"
	source := "q." + keyed.SourceColumn
	if anchor.source != nil {
		rows += anchor.expand(` JOIN {added} t ON ROW({t.key})::text COLLATE "C" = %s`, source)
		source = "t." + keyed.SourceColumn
	}
	switch {
	case step.term > 0:
		sql = p.formatTermStore(step.term, rows, source, jobID)
	case step.isCheck():
		sql = execution.WrapCheck(sql)
	case step.Kind == execution.StepEffect:
		sql = fmt.Sprintf(`SELECT q.idempotency_key::text, q.payload::jsonb::text, %s FROM %s`, source, rows)
	}
	return sql, err
}
