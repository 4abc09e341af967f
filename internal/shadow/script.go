package shadow

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// script is the SQL that stages one table of one job. A key is passed as the text
// of a record. Each lookup by key is a lateral subquery with OFFSET 0, which
// leaves the planner, who has no statistics here, only a nested loop.
type script struct {
	*table
	// projection, if not nil, is part of the fills instead of steps.
	projection *projection
	// findLastKey, findNextKey and the fillRange variants read the live table.
	findLastKey            string
	findNextKey, fillRange [2]string
	// findUnlinkedChanges takes a snapshot, loadKeys an array, and loadLoggedKeys both.
	loadLoggedKeys, loadKeys, listKeys, fillKeys string
	findUnlinkedChanges                          map[*catalog.Table]string
	// The removals undo the staging of the loaded keys: of the table's own rows, of
	// those in its targets, and of the addends of sums.
	removeOwn, removeDerived, removeTerms []string
	// The stores stage the workspace. overwriteOwn needs no removeOwn before it.
	storeOwn, overwriteOwn, storeAdded []string
	compare                            string
	// steps has the SQL of table.steps, followed by that of the targets' steps.
	steps []boundStep
	// listWrites returns the table, operation and key hashes of all row writes.
	listWrites string
}

type boundStep struct {
	stagedStep
	sql string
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
		return nil, err
	}
	s := &script{table: t, projection: projected}
	s.buildLookups(p.program.Catalog, jobID)
	var writes []string
	if !t.isConstant() {
		s.buildReads()
		s.buildRemoval(jobID)
	}
	if t.isSwapped() {
		s.buildStores(jobID)
	}
	if t.source == nil && !t.isConstant() {
		writes = append(writes, t.expand(`SELECT %d::oid, CASE WHEN pgland_is_deleted THEN %d ELSE %d END, array_agg(%s) FROM {replaced} GROUP BY pgland_is_deleted`,
			t.OID, operationDelete, operationUpdate, fmt.Sprintf(hashTemplate, t.expand(`ROW({key})::text`))))
	}
	if t.source == nil {
		for _, anchor := range slices.Concat([]*table{t}, t.targets) {
			for _, step := range anchor.steps {
				if projected != nil && step.isStatement() {
					continue
				}
				sql, err := p.bindStep(anchor, step, jobID)
				if err != nil {
					return nil, p.explain(err, &step.Step)
				}
				s.steps = append(s.steps, boundStep{step, sql})
			}
		}
	}
	for _, target := range t.targets {
		writes = append(writes, target.expand(`SELECT %d::oid, %d, array_agg(%s) FROM {added}`, target.OID, operationInsert, fmt.Sprintf(hashTemplate, decompose.SourceColumn)))
		s.storeAdded = append(s.storeAdded, target.listAddedStores(target.expand(`{added} t`), decompose.SourceColumn, jobID)...)
	}
	s.listWrites = strings.Join(writes, " UNION ALL ")
	return s, nil
}

// formatKeyParameter returns the fields of the key in parameter $number.
func (t *table) formatKeyParameter(number int) string {
	fields := make([]string, len(t.Key))
	for index, column := range t.Key {
		fields[index] = t.expand(`(SELECT ($%d::text::{keys}).%s)`, number, syntax.QuoteIdentifier(column))
	}
	return strings.Join(fields, ", ")
}

// getScopeCondition selects the live rows that are staged.
func (t *table) getScopeCondition() string {
	if len(t.leaves) < len(t.facts.Leaves) {
		return "(" + t.getLeafCondition() + ")"
	}
	return "true"
}

func (s *script) buildReads() {
	inLeaves := s.getScopeCondition()
	var descending []string
	for _, column := range s.Key {
		descending = append(descending, syntax.QuoteIdentifier(column)+" DESC")
	}
	s.findLastKey = s.expand(`SELECT ROW({key})::text FROM {table} WHERE %s ORDER BY %s LIMIT 1`, inLeaves, strings.Join(descending, ", "))
	// The first range has no lower bound.
	for index, lowerBound := range []string{`$1::text IS NULL`, s.expand(`({key}) > (%s)`, s.formatKeyParameter(1))} {
		inRange := s.expand(`%s AND %s AND ({key}) <= (%s)`, inLeaves, lowerBound, s.formatKeyParameter(2))
		s.findNextKey[index] = s.expand(`SELECT ROW({key})::text FROM (SELECT {key} FROM {table} WHERE %s ORDER BY {key} OFFSET $3 LIMIT 1) boundary`, inRange)
		s.fillRange[index] = s.buildFill(s.expand(`SELECT * FROM {table} WHERE %s`, inRange))
	}
	s.loadKeys = s.expand(`INSERT INTO {keys} SELECT * FROM unnest($1::text[]::{keys}[])`)
	s.listKeys = s.expand(`SELECT array_agg(key), array_agg(%s) FROM (SELECT ROW({key})::text AS key FROM {keys}) listed`, fmt.Sprintf(hashTemplate, "key"))
	s.fillKeys = s.buildFill(s.expand(`SELECT t.* FROM {keys} k, LATERAL (SELECT * FROM {table} t WHERE ({t.key}) = ({k.key}) OFFSET 0) t`))
}

func (s *script) buildLookups(tables *catalog.Catalog, jobID int64) {
	logged := []string{selectLogged(s.leaves, s.Key, jobID), s.expand(`SELECT * FROM unnest($2::text[]::{keys}[])`)}
	s.findUnlinkedChanges = map[*catalog.Table]string{}
	for _, lookup := range s.lookups {
		var columns, conditions []string
		for _, link := range lookup.Links {
			if !slices.Contains(columns, link.Column) {
				columns = append(columns, link.Column)
			}
			conditions = append(conditions, decompose.JoinColumns("t", []string{link.AnchorColumn})+" = "+decompose.JoinColumns("l", []string{link.Column}))
		}
		changes := selectLogged(tables.ListLeaves(lookup.Table.OID), columns, jobID)
		if changes != "" && len(columns) == 0 {
			s.findUnlinkedChanges[lookup.Table] = `SELECT EXISTS (` + changes + `)`
		} else if changes != "" {
			logged = append(logged, s.expand(`SELECT t.* FROM (SELECT DISTINCT * FROM (%s) l) l, LATERAL (SELECT {key} FROM {table} t WHERE %s AND %s OFFSET 0) t`,
				changes, strings.Join(conditions, " AND "), s.getScopeCondition()))
		}
	}
	if !s.isConstant() {
		s.loadLoggedKeys = s.expand(`INSERT INTO {keys} SELECT DISTINCT * FROM (%s) logged LIMIT %d`, strings.Join(logged, " UNION ALL "), maxLoggedKeys+1)
	}
}

// selectLogged returns the log entries of transactions that snapshot $1 does not see.
func selectLogged(leaves []*catalog.Table, columns []string, jobID int64) string {
	var queries []string
	for _, leaf := range leaves {
		for _, condition := range []string{`>= (SELECT pg_snapshot_xmax($1::text::pg_snapshot))`, `= ANY (ARRAY(SELECT pg_snapshot_xip($1::text::pg_snapshot)))`} {
			queries = append(queries, fmt.Sprintf(`SELECT %s FROM %s WHERE pgland_transaction_id %s`,
				decompose.JoinColumns("", columns), getObjectName("log", jobID, leaf.OID), condition))
		}
	}
	return strings.Join(queries, " UNION ALL ")
}

// buildDeletion deletes the rows s of relation that match some row k of keys.
func buildDeletion(relation, keys, condition string) string {
	return fmt.Sprintf(`DELETE FROM %s WHERE ctid = ANY (ARRAY(SELECT s.ctid FROM %s k, LATERAL (SELECT ctid FROM %[1]s s WHERE %[3]s OFFSET 0) s))`, relation, keys, condition)
}

// getOriginCondition is true if row s of the terms or the origins comes from key k.
func (t *table) getOriginCondition() string {
	return t.expand(`s.source = ROW({k.key})::text COLLATE "C"`)
}

func (s *script) buildRemoval(jobID int64) {
	keys, isOwnKey := s.expand(`{keys}`), s.expand(`({s.key}) = ({k.key})`)
	if s.source != nil {
		// If a customer has taken the key of an added row, storing must fail.
		isOwnKey += s.expand(` AND NOT EXISTS (SELECT FROM %s WHERE added_key = ROW({k.key})::text COLLATE "C" OFFSET 0)`, getObjectName("origins", jobID, s.OID))
	}
	for _, leaf := range s.leaves {
		if s.isSwapped() {
			s.removeOwn = append(s.removeOwn, buildDeletion(getObjectName("copy", jobID, leaf.OID), s.selectKeysOfLeaf(keys, leaf), isOwnKey))
		}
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
			INSERT INTO pgland_shadow.totals_%d SELECT term, -sum(value), -count(*) FROM removed GROUP BY term`,
			buildDeletion(fmt.Sprintf("pgland_shadow.terms_%d", jobID), keys, s.getOriginCondition()+` AND term IN (`+strings.Join(terms, ", ")+`)`), jobID))
	}
	for _, target := range s.targets {
		s.removeDerived = append(s.removeDerived, s.buildAddedRemoval(target, keys, jobID))
	}
}

// buildAddedRemoval returns a query that removes what the keys of t added to target.
func (t *table) buildAddedRemoval(target *table, keys string, jobID int64) string {
	parts := []string{target.expand(`origins AS (%s RETURNING added_key), removed AS MATERIALIZED (SELECT (added_key::{keys}).* FROM origins)`,
		buildDeletion(getObjectName("origins", jobID, target.OID), keys, t.getOriginCondition()))}
	for index, leaf := range target.leaves {
		parts = append(parts, fmt.Sprintf(`leaf_%d AS (%s)`, index,
			buildDeletion(getObjectName("copy", jobID, leaf.OID), target.selectKeysOfLeaf("removed", leaf), target.expand(`({s.key}) = ({k.key})`))))
	}
	return `WITH ` + strings.Join(parts, ", ") + ` SELECT 0`
}

// selectKeysOfLeaf relies on the key containing the partition key.
func (t *table) selectKeysOfLeaf(keys string, leaf *catalog.Table) string {
	return fmt.Sprintf(`(SELECT * FROM %s listed WHERE %s)`, keys, t.facts.Leaves[leaf.OID].Condition)
}

// formatCopiedColumns returns the columns that a copy stores, qualified by alias unless it is empty.
func (t *table) formatCopiedColumns(alias string) string {
	return decompose.JoinColumns(alias, slices.DeleteFunc(t.ListColumnNames(), func(name string) bool { return slices.Contains(t.facts.VirtualColumns, name) }))
}

// buildStore inserts into the copy of leaf its share of rows, a FROM item.
func (t *table) buildStore(rows string, jobID int64, leaf *catalog.Table) string {
	return fmt.Sprintf(`INSERT INTO %s (%s) SELECT %[2]s FROM %s WHERE %s`,
		getObjectName("copy", jobID, leaf.OID), t.formatCopiedColumns(""), rows, t.facts.Leaves[leaf.OID].Condition)
}

func (s *script) buildStores(jobID int64) {
	deletedKeys := s.expand(`(SELECT * FROM {keys} WHERE (({key}) IN (SELECT {key} FROM {work})) IS NOT TRUE)`)
	for _, leaf := range s.leaves {
		store := s.buildStore(s.expand(`{work}`), jobID, leaf)
		if s.storeOwn = append(s.storeOwn, store); s.source == nil {
			// The mirror has usually stored the same row.
			changed := s.expand(`(SELECT * FROM {work} t WHERE NOT EXISTS (SELECT FROM %s s WHERE ({s.key}) = ({t.key}) AND record_image_eq(ROW(%s), ROW(%s)) OFFSET 0)) changed`,
				getObjectName("copy", jobID, leaf.OID), s.formatCopiedColumns("s"), s.formatCopiedColumns("t"))
			s.overwriteOwn = append(s.overwriteOwn, s.buildStore(changed, jobID, leaf)+s.buildConflictClause(),
				buildDeletion(getObjectName("copy", jobID, leaf.OID), s.selectKeysOfLeaf(deletedKeys, leaf), s.expand(`({s.key}) = ({k.key})`)))
		}
	}
	if s.source == nil {
		s.compare = s.buildComparison(jobID)
	}
}

// listAddedStores stages rows, a FROM item, as caused by the key in the expression source.
func (t *table) listAddedStores(rows, source string, jobID int64) (statements []string) {
	for _, leaf := range t.leaves {
		statements = append(statements, t.buildStore(rows, jobID, leaf))
	}
	return append(statements, t.expand(`INSERT INTO %s SELECT %s, ROW({key})::text FROM %s`, getObjectName("origins", jobID, t.OID), source, rows))
}

func (p *plan) newBinding(anchor *table) decompose.Binding {
	return decompose.Binding{Now: p.now, GetRelation: func(root *catalog.Table, image decompose.Image) string {
		if root.OID != anchor.OID {
			return p.findTable(root.OID).getName(relationAdded)
		}
		return anchor.getName([]string{decompose.ImageCurrent: relationWork, decompose.ImageOld: relationOld, decompose.ImageNew: relationNew}[image])
	}}
}

func (p *plan) retargetStep(anchor *table, step stagedStep) (string, error) {
	binding := p.newBinding(anchor)
	binding.AddsSource = !step.isCheck() && !anchor.isConstant()
	return step.Retarget(binding)
}

// bindStep returns a step's SQL for the workspace.
func (p *plan) bindStep(anchor *table, step stagedStep, jobID int64) (string, error) {
	sql, err := p.retargetStep(anchor, step)
	rows, source := "("+sql+") q", "q."+decompose.SourceColumn
	if anchor.source != nil {
		rows += anchor.expand(` JOIN {added} t ON ROW({t.key})::text = %s`, source)
		source = "t." + decompose.SourceColumn
	}
	switch {
	case step.term > 0:
		value := "q." + decompose.TermColumn
		addend := value
		if p.getTerm(step.term).Function == "count" {
			addend = "1"
		}
		if p.findings != nil {
			return fmt.Sprintf(`SELECT format('(%d, %%L, %%s)', sum(%s::numeric), count(*)) FROM %s WHERE num_nonnulls(%s) = 1`, step.term, addend, rows, value), err
		}
		sql = fmt.Sprintf(`WITH stored AS (INSERT INTO pgland_shadow.terms_%d SELECT %s, %d, %s FROM %s WHERE num_nonnulls(%s) = 1 RETURNING value)
			INSERT INTO pgland_shadow.totals_%[1]d SELECT %[3]d, sum(value), count(*) FROM stored HAVING count(*) > 0`, jobID, source, step.term, addend, rows, value)
	case step.isCheck():
		sql = execution.WrapCheck(sql)
	case step.Kind == execution.StepEffect:
		sql = fmt.Sprintf(`SELECT q.idempotency_key::text, q.payload::jsonb::text, %s FROM %s`, source, rows)
	}
	return sql, err
}
