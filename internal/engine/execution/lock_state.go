package execution

// Code that no analysis has seen can use SKIP LOCKED, NOWAIT or lock_timeout in any execution, and can then omit
// rows that customers have locked. It can also read xmax. Such code runs with PostgreSQL's dumps of rewritten queries, which show those
// uses whichever text, view, rule or policy they came from. Whatever would hide a use from the dumps is refused too.
//
// A cached plan is not dumped again, but each execution of opaque code starts with DISCARD PLANS.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/analyzer"
)

// lockStateWords occur in the text of any code that can use lock state, or can compute SQL that does.
var lockStateWords = []string{"skip", "nowait", "xmax", analyzer.LockTimeoutSetting, "execute"}

// lockStateSources is the result of pgland.find_lock_state_sources.
type lockStateSources struct {
	function            string
	view                string
	settingFunctionOIDs []uint32
	// isInFile is the result of hasLockStateWord.
	isInFile bool
}

// queueLockStateSources loads the stored code through which opaque code can use lock state.
func (t *Transaction) queueLockStateSources(batch *pgx.Batch) {
	if t.lockStateSources != nil || t.program.File.IsLockIndependent {
		return
	}
	batch.Queue(`SELECT * FROM pgland.find_lock_state_sources($1)`, lockStateWords).QueryRow(func(row pgx.Row) error {
		sources := &lockStateSources{isInFile: t.program.hasLockStateWord()}
		err := row.Scan(&sources.function, &sources.view, &sources.settingFunctionOIDs)
		if err == nil {
			t.lockStateSources = sources
		}
		return err
	})
}

// needsQueryDumps reports whether the transaction can run unseen code, and some undeclared code can use lock state.
func (t *Transaction) needsQueryDumps() bool {
	// A rehearsal without an analysis applies a proposal that has had its own.
	if !t.program.isOpaque() || t.program.File.IsLockIndependent || t.options.IsRehearsal && t.program.Dependencies == nil {
		return false
	}
	sources := t.lockStateSources
	return sources == nil || sources.function != "" || sources.view != "" || sources.isInFile
}

// hasLockStateWord reports whether the SQL of p has one of lockStateWords, or can have code in another language.
func (p *Program) hasLockStateWord() bool {
	var text strings.Builder
	for _, statement := range p.File.Statements {
		text.WriteString(statement.SQL)
	}
	sql := strings.ToLower(text.String())
	return strings.Contains(sql, "language") || slices.ContainsFunc(lockStateWords, func(word string) bool { return strings.Contains(sql, word) })
}

// queueUserCode is queueStep for a statement that can invoke the user's code.
func (t *Transaction) queueUserCode(batch *pgx.Batch, bound boundStep, readRows func(pgx.Rows) error) {
	if !t.needsQueryDumps() {
		queueStep(batch, bound, readRows)
		return
	}
	sources := cmp.Or(t.lockStateSources, &lockStateSources{})
	batch.Queue(`SELECT pgland.set_plan_dumps($1, true, $2)`, t.Secret, sources.settingFunctionOIDs)
	queueStep(batch, bound, readRows)
	batch.Queue(`SELECT pgland.set_plan_dumps($1, false, $2)`, t.Secret, sources.settingFunctionOIDs).QueryRow(func(row pgx.Row) error {
		var settingFunction string
		err := row.Scan(&settingFunction)
		if err != nil {
			return err
		}
		cause, function := t.findLockStateUse(sources, settingFunction)
		if cause == "" {
			return nil
		}
		refusal := analyzer.NewLockStateRefusal(cause, function)
		refusal.Line = bound.line
		return refusal
	})
}

// findLockStateUse returns the arguments of [analyzer.NewLockStateRefusal], or an empty cause.
// settingFunction names one of sources.settingFunctionOIDs that was called, or is empty.
func (t *Transaction) findLockStateUse(sources *lockStateSources, settingFunction string) (cause, function string) {
	const hidesUses = ", which can hide SKIP LOCKED or NOWAIT in computed SQL"
	switch dumps := t.session.dumps; {
	case dumps.lockFeature != "":
		return "SQL that the proposal executed uses " + dumps.lockFeature, ""
	case dumps.readsXmax && t.program.AddsRowLocks:
		return "SQL that the rehearsal did not trace reads xmax, which shows every lock of a row", ""
	case settingFunction != "":
		return "the function " + settingFunction + " sets lock_timeout or client_min_messages" + hidesUses, settingFunction
	case dumps.canBeSuppressed:
		return "the proposal's code sets client_min_messages or a setting with a computed name" + hidesUses, sources.function
	case dumps.hasUnexpandedViews && sources.view != "":
		return "a CREATE TABLE AS, DECLARE, EXPLAIN or REFRESH can have read the view " + sources.view + ", which uses SKIP LOCKED or NOWAIT", ""
	case dumps.hasLargeStatement && t.options.IsRehearsal:
		return "a statement is too large to inspect during a landing" + hidesUses, sources.function
	}
	return "", ""
}

// isOpaque reports whether p can run SQL that no analysis of the current schema has seen.
func (p *Program) isOpaque() bool { return p.Dependencies == nil || p.Dependencies.IsOpaque }
