package shadow

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// script is the SQL that stages one unit of one job. A key is passed as the text
// of a record. Each lookup by key is a lateral subquery with OFFSET 0, which
// leaves the planner, who has no statistics here, only a nested loop.
type script struct {
	*unit
	// projected, if not nil, is part of the fills instead of the steps.
	projected *stagedStep
	// findLastKey, and the variants without and with a lower bound, read the live table.
	findLastKey string
	findNextKey [2]string
	fillRange   [2]string
	deferRange  [2]string
	// loadKeys and deferKeys take an array, findTotalChanges a snapshot, and loadLoggedKeys both and a result of listHotVersions.
	// listLoggedKeys takes a snapshot and the endID of beginRound.
	loadKeys         string
	deferKeys        string
	loadLoggedKeys   string
	listLoggedKeys   string
	listHotVersions  string
	findTotalChanges []totalChange
	// loadDerivedKeys adds the keys that the transaction's own repairs of earlier units affect.
	loadDerivedKeys string
	listKeys        string
	fillKeys        string
	rangeSteps      []boundStep
	repairSteps     []boundStep
	// The removals undo the staging of the loaded keys in the copies: of own rows, and of fragments.
	removeOwn   []string
	removeAdded []string
	// checkCopy follows the removals.
	checkCopy []boundStep
	// The stores stage the workspace. overwriteOwn needs no removeOwn before it.
	storeOwn     []string
	overwriteOwn []string
	storeAdded   []string
	compare      string
	// listWrites returns the table, operation and key hashes of all row writes.
	listWrites string
	// listUpdates and listRangeUpdates return the writes to which the overwrite rule applies, and listRows all.
	listUpdates      string
	listRangeUpdates string
	listRows         string
	// completions follow the last range.
	completions []string
}

// totalChange is a query that returns true if a change of the table named tableName can affect any key.
type totalChange struct {
	tableName string
	sql       string
}

type boundStep struct {
	*stagedStep
	sql string
	// deferSQL, if set, leaves the keys that violate the step to the next round.
	deferSQL string
}

// The operations in the result of listWrites.
const (
	operationInsert = iota
	operationUpdate
	operationDelete
)

func (p *plan) newScript(u *unit, jobID int64) *script {
	w := workspace{schema: temporarySchema, jobID: jobID}
	s := &script{unit: u, projected: u.findProjectedStep()}
	for _, step := range u.steps {
		if step != s.projected {
			s.rangeSteps = append(s.rangeSteps, p.bindStep(workspace{schema: w.schema, jobID: jobID, isRange: true}, u, step))
			s.repairSteps = append(s.repairSteps, p.bindStep(w, u, step))
		}
		if step.kind == kindExport {
			s.completions = append(s.completions, step.derived.listCompletions(w)...)
		}
	}
	p.addDefaultKeeping(s, w)
	for _, step := range u.copyGuards {
		s.checkCopy = append(s.checkCopy, p.bindStep(w, u, step))
	}
	if u.table != nil {
		p.buildReads(s, w)
	}
	if u.table != nil && u.table.isSwapped() {
		s.buildOwnStores(w)
	}
	for _, added := range u.listCopiedFragments() {
		s.removeAdded = append(s.removeAdded, added.formatCopyRemoval(w, u.formatRemoval(w, added.getOriginsName(w))))
		s.storeAdded = append(s.storeAdded, added.listStores(w, added.getName(w))...)
	}
	s.listUpdates = p.formatComparedWrites(u, false)
	s.listRangeUpdates = p.formatComparedWrites(u, true)
	s.listRows = u.formatRowWrites(w, func(*table) bool { return p.expected.storesRows })
	p.buildLoads(s, w)
	s.buildCounts(w)
	return s
}

func (p *plan) bindStep(w workspace, u *unit, step *stagedStep) boundStep {
	bound := boundStep{stagedStep: step, sql: p.routines.Rewrite(step.format(w), w.schema)}
	if step.formatOrigins != nil && len(u.inputs) > 0 {
		bound.deferSQL = u.formatDeferral(w, p.routines.Rewrite(step.formatOrigins(w), w.schema))
	}
	return bound
}

// formatDeferral returns a statement that logs the keys that query returns as text.
func (u *unit) formatDeferral(w workspace, query string) string {
	return fmt.Sprintf(`INSERT INTO pgland_shadow.deferred_%d SELECT DISTINCT pg_current_xact_id(), %d, origin FROM (%s) q (origin)`, w.jobID, u.number, query)
}

// listKeyFields returns the fields of the key in parameter $number.
func (t *table) listKeyFields(number int) []string {
	fields := make([]string, len(t.Key))
	for index, column := range t.Key {
		fields[index] = t.expand(`(SELECT ($%d::text::{keys}).%s)`, number, syntax.QuoteIdentifier(column))
	}
	return fields
}

func (p *plan) buildReads(s *script, w workspace) {
	t := s.table
	inLeaves := t.getScopeCondition()
	s.findLastKey = t.expand(`SELECT {t.origin} FROM {table} t WHERE %s ORDER BY %s DESC LIMIT 1`, inLeaves, strings.Join(t.listKeyColumns("t"), " DESC, "))
	// The first range has no lower bound.
	for index, lowerBound := range []string{`$1::text IS NULL`, t.formatKeyBound(">", t.listKeyFields(1))} {
		inRange := strings.Join([]string{inLeaves, lowerBound, t.formatKeyBound("<=", t.listKeyFields(2))}, " AND ")
		s.findNextKey[index] = t.expand(`SELECT {t.origin} FROM (SELECT {key} FROM {table} WHERE %s ORDER BY {key} OFFSET $3 LIMIT 1) t`, inRange)
		s.fillRange[index] = p.formatFill(s, w, t.expand(`SELECT * FROM {table} WHERE %s`, inRange))
		s.deferRange[index] = s.formatDeferral(w, t.expand(`SELECT {t.origin} FROM {table} t WHERE %s`, inRange))
	}
	s.fillKeys = p.formatFill(s, w, t.selectLoadedRows())
}

// formatRowWrites returns a query for the writes of a batch to the tables for which isSelected is true, or "". It has
// the table, the position, the old and the new row, whether the write is the row's first, and the origin.
func (u *unit) formatRowWrites(w workspace, isSelected func(*table) bool) string {
	var queries []string
	if u.isMirrored() && isSelected(u.table) {
		queries = append(queries, u.table.formatRepeatedWrites(u.table.formatOrigin("s"), "true"))
	}
	for _, added := range u.fragments {
		if !added.table.isLocal && isSelected(added.table) {
			queries = append(queries, fmt.Sprintf(`SELECT %d::oid, %d, NULL::text, pgland.format_record(ROW(%s))::text, true, %s FROM %s`,
				added.table.OID, added.lastPosition, joinColumns("", added.table.ListColumnNames()), originColumn, added.getName(w)))
		}
	}
	if len(queries) == 0 {
		return ""
	}
	return `SELECT * FROM (` + strings.Join(queries, " UNION ALL ") + `) q (table_oid, statement_position, old_row, new_row, is_original, ` + originColumn + `)`
}

// formatOwnWrites is formatRowWrites for the replaced rows s of t that meet condition, with lastColumn in place of the origin.
func (p *plan) formatOwnWrites(t *table, lastColumn, condition string) string {
	if p.mayWriteRowTwice(t) {
		return t.formatRepeatedWrites(lastColumn, condition)
	}
	return t.expand(`(SELECT %d::oid, s.pgland_statement, pgland.format_record(ROW(%s))::text, CASE WHEN NOT s.pgland_is_deleted THEN pgland.format_record(ROW(%s))::text END, true, %s
		FROM {replaced} s LEFT JOIN {work} t ON {s=t} WHERE %s)`, t.OID, joinColumns("s", t.ListColumnNames()), joinColumns("t", t.ListColumnNames()), lastColumn, condition)
}

// mayWriteRowTwice takes a table that is modified.
func (p *plan) mayWriteRowTwice(t *table) bool {
	return len(t.ownWrites) > 1 || p.statementIndexes[t.ownWrites[0].position-1] == analyzer.InTrigger
}

// formatRepeatedWrites is formatOwnWrites for any number of writes to a row.
func (t *table) formatRepeatedWrites(lastColumn, condition string) string {
	// A row's version after a write is the one that the next write replaced.
	return t.expand(`(SELECT %d::oid, s.pgland_statement, pgland.format_record(ROW(%s))::text,
		  CASE WHEN NOT s.pgland_is_deleted THEN coalesce(lead(pgland.format_record(ROW(%[2]s))::text) OVER versions, pgland.format_record(ROW(%s))::text) END,
		  row_number() OVER versions = 1, %s
		FROM {replaced} s LEFT JOIN {work} t ON {s=t} WHERE %s
		WINDOW versions AS (PARTITION BY {s.key} ORDER BY s.pgland_statement, s.cmin::text::bigint) ORDER BY s.pgland_statement, s.cmin::text::bigint)`,
		t.OID, joinColumns("s", t.ListColumnNames()), joinColumns("t", t.ListColumnNames()), lastColumn, condition)
}

// listOwnLogQueries returns a query for the keys of the unseen entries t that meet condition in the log of u's table, if it has one.
func (u *unit) listOwnLogQueries(w workspace, condition string) []string {
	if u.table == nil {
		return nil
	}
	return []string{u.table.expand(`SELECT {t.origin} FROM %s t WHERE %s`, selectUnseen(getObjectName("log", w.jobID, u.table.OID), "true"), condition)}
}

func (p *plan) buildLoads(s *script, w workspace) {
	keys := s.getKeysName(w)
	inScope := "true"
	order := "1"
	isOutdated := ""
	logged := []string{`SELECT origin FROM ` + selectUnseen(fmt.Sprintf("pgland_shadow.deferred_%d", w.jobID), fmt.Sprint("unit = ", s.number)) + ` d`}
	if s.table != nil {
		inScope = s.table.getScopeCondition()
		order = s.table.expand(`{k.key}`)
		isOutdated = s.table.formatIsOutdated(3)
		s.listHotVersions = s.table.formatHotVersions(w)
	}
	var derived []string
	logs := p.listLogs()
	for _, read := range s.lookups {
		query := `(` + p.routines.Rewrite(read.formatKeys(w, read.selectUnseenChanges(w, logs)), w.schema) + `)`
		switch {
		case read.isTotal && read.derived != nil:
			s.findTotalChanges = append(s.findTotalChanges, totalChange{"a result of " + read.derived.owner.description, `SELECT EXISTS ` + query})
		case read.isTotal:
			s.findTotalChanges = append(s.findTotalChanges, totalChange{read.root.QualifiedName, `SELECT EXISTS ` + query})
		case read.derived != nil:
			ownChanges := fmt.Sprintf(`(SELECT * FROM %s WHERE pgland_transaction_id = pg_current_xact_id())`, read.derived.getChangesName(w))
			derived = addDistinct(derived, `(`+p.routines.Rewrite(read.formatKeys(w, ownChanges), w.schema)+`)`)
			fallthrough
		default:
			logged = addDistinct(logged, query)
		}
	}
	formatLoad := func(queries []string) string {
		return fmt.Sprintf(`INSERT INTO %s SELECT * FROM unnest(ARRAY(
			SELECT origin COLLATE "C" FROM (%s) q (origin) EXCEPT SELECT ROW(k.*)::text FROM %[1]s k LIMIT %[3]d)::%[1]s[]) WHERE %[4]s`,
			keys, strings.Join(queries, " UNION ALL "), maxLoggedKeys+1, inScope)
	}
	s.loadLoggedKeys = formatLoad(slices.Concat(logged, s.listOwnLogQueries(w, isOutdated), []string{`SELECT unnest($2::text[]) WHERE $3::text IS DISTINCT FROM ''`}))
	logged = append(logged, s.listOwnLogQueries(w, `pgland_transaction_id < (SELECT $2::text::xid8)`)...)
	s.listLoggedKeys = fmt.Sprintf(`SELECT ROW(k.*)::text FROM unnest(ARRAY(SELECT DISTINCT origin COLLATE "C" FROM (%s) q (origin) LIMIT %d)::%s[]) k
		WHERE $2::text IS NOT NULL AND %s ORDER BY %s`,
		strings.Join(logged, " UNION ALL "), maxLoggedKeys+1, keys, inScope, order)
	if len(derived) > 0 {
		s.loadDerivedKeys = formatLoad(derived)
	}
	s.loadKeys = fmt.Sprintf(`INSERT INTO %s SELECT * FROM unnest($1::text[]::%[1]s[])`, keys)
	s.deferKeys = s.formatDeferral(w, `SELECT unnest($1::text[])`)
}

// buildCounts makes the queries for the tally also record their results as the job's progress, and the keys to rewrite.
func (s *script) buildCounts(w workspace) {
	var writes []string
	if s.isMirrored() {
		writes = append(writes, s.table.expand(`SELECT %d::oid, CASE WHEN pgland_is_deleted THEN %d ELSE %d END, array_agg(hashtextextended({t.origin}, 0))
			FROM {replaced} t GROUP BY pgland_is_deleted`, s.table.OID, operationDelete, operationUpdate))
	}
	for _, added := range s.fragments {
		if !added.table.isLocal {
			writes = append(writes, fmt.Sprintf(`SELECT %d::oid, %d, array_agg(hashtextextended(%s, 0)) FROM %s`, added.table.OID, operationInsert, originColumn, added.getName(w)))
		}
	}
	s.listWrites = strings.Join(writes, " UNION ALL ")
	if len(writes) > 0 && !w.isComparison() {
		s.listWrites = fmt.Sprintf(`INSERT INTO pgland_shadow.progress_%d (kind, unit, table_oid, operation, hashes)
			SELECT '%s', %d, * FROM (%s) q (table_oid, operation, hashes) WHERE hashes IS NOT NULL RETURNING table_oid, operation, hashes`,
			w.jobID, progressWrites, s.number, s.listWrites)
		enqueues := s.listKeyEnqueues(w)
		if len(enqueues) > 0 {
			s.listWrites = `WITH ` + strings.Join(enqueues, ", ") + ` ` + s.listWrites
		}
	}
	s.listKeys = fmt.Sprintf(`WITH listed AS (SELECT array_agg(origin), array_agg(hashtextextended(origin, 0)) AS hashes FROM (SELECT ROW(k.*)::text COLLATE "C" FROM %s k) q (origin)),
		recorded AS (INSERT INTO pgland_shadow.progress_%d (kind, unit, hashes) SELECT '%s', %d, hashes FROM listed WHERE hashes IS NOT NULL AND %t) TABLE listed`,
		s.getKeysName(w), w.jobID, progressKeys, s.number, len(writes) > 0)
}

// formatDeletion deletes the rows s of relation, which is not partitioned, that match some row k of keys.
func formatDeletion(relation, keys, condition string) string {
	return fmt.Sprintf(`DELETE FROM %s WHERE ctid = ANY (ARRAY(SELECT s.ctid FROM %s k, LATERAL (SELECT ctid FROM %[1]s s WHERE %[3]s OFFSET 0) s))`, relation, keys, condition)
}

// formatRemoval deletes the rows of relation whose origin is among the loaded keys.
func (u *unit) formatRemoval(w workspace, relation string) string {
	return formatDeletion(relation, u.getKeysName(w), `s.`+originColumn+` = ROW(k.*)::text COLLATE "C"`)
}

// formatCopyDeletion deletes from t's copy the rows of keys, a FROM item.
func (t *table) formatCopyDeletion(w workspace, keys string) string {
	if t.Kind == catalog.KindPartitioned {
		return w.expand(t, `DELETE FROM {copy} s USING %s k WHERE {s=k}`, keys)
	}
	return formatDeletion(w.expand(t, `{copy}`), keys, t.expand(`{s=k}`))
}

// formatStore inserts rows, a FROM item, into t's copy.
func (t *table) formatStore(w workspace, rows string) string {
	return w.expand(t, `INSERT INTO {copy} (%s) SELECT %[1]s FROM %s`, t.formatCopiedColumns(""), rows)
}

// formatIsOwnRow returns the condition that the copy's row with the key of the row t is not a fragment's.
func (t *table) formatIsOwnRow(w workspace) string {
	conditions := []string{"true"}
	for _, added := range t.fragments {
		conditions = append(conditions, t.expand(`NOT EXISTS (SELECT FROM %s s WHERE {s=t} OFFSET 0)`, added.getOriginsName(w)))
	}
	return strings.Join(conditions, " AND ")
}

func (s *script) buildOwnStores(w workspace) {
	t := s.table
	// If a customer has taken the key of an added row, storing must fail.
	s.removeOwn = []string{t.formatCopyDeletion(w, t.expand(`(SELECT * FROM {keys} t WHERE %s)`, t.formatIsOwnRow(w)))}
	s.storeOwn = []string{t.formatStore(w, t.expand(`{work}`))}
	// An equal row needs a new xmin too: a polling consumer may have read a version in between. ON CONFLICT would search the index twice, and log a row lock.
	merge := w.expand(t, `MERGE INTO {copy} s USING {work} t ON {s=t}
		WHEN MATCHED THEN UPDATE SET (%s) = ROW(%s) WHEN NOT MATCHED THEN INSERT (%[1]s) VALUES (%[2]s)`, t.formatCopiedColumns(""), t.formatCopiedColumns("t"))
	deletedKeys := t.expand(`(SELECT * FROM {keys} WHERE ((%s) IN (SELECT %[1]s FROM {work})) IS NOT TRUE)`, t.formatHashableKey())
	s.overwriteOwn = []string{t.formatCopyDeletion(w, deletedKeys), merge}
	s.compare = s.buildMirrorComparison(w)
}

// listRepairStatements returns the statements that a repair in the landing's fence can execute. It omits checks.
func (s *script) listRepairStatements(hasMirror bool) []string {
	statements := slices.Concat(s.removeOwn, s.removeAdded, s.storeOwn, s.overwriteOwn, s.storeAdded,
		[]string{s.loadLoggedKeys, s.loadDerivedKeys, s.listKeys, s.fillKeys, s.listWrites, s.listUpdates, s.listRows})
	if hasMirror {
		statements = append(statements, s.compare)
	}
	for _, change := range s.findTotalChanges {
		statements = append(statements, change.sql)
	}
	for _, step := range slices.Concat(s.repairSteps, s.checkCopy) {
		if step.kind != kindCheck {
			statements = append(statements, step.sql)
		}
	}
	return statements
}

// listOtherStatements returns those that only the workers repeat.
func (s *script) listOtherStatements() []string {
	statements := slices.Concat(s.findNextKey[:], s.fillRange[:], []string{s.loadKeys, s.deferKeys, s.listLoggedKeys, s.listHotVersions, s.listRangeUpdates})
	for _, step := range s.repairSteps {
		statements = append(statements, step.deferSQL)
	}
	for _, step := range s.rangeSteps {
		if step.kind != kindCheck && s.table != nil {
			statements = append(statements, step.sql)
		}
	}
	return statements
}
