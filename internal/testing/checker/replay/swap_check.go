package replay

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
)

// checkSwap is CheckLanding for a landing that swapped tables. It also applies the swap.
func (d *Database) checkSwap(ctx context.Context, landing Landing, sections []section) (outcome Outcome, err error) {
	jobID := d.swappedJobID
	d.swappedJobID = ""
	isEqual := false
	if len(landing.Changes) == 0 {
		if outcome, isEqual, err = d.executeOntoCopies(ctx, landing, sections, d.copies[jobID]); err != nil {
			return outcome, err
		}
	}
	if !isEqual {
		changes, err := d.listSwapChanges(ctx, d.copies[jobID])
		if err != nil {
			return outcome, err
		}
		landing.Changes = append(landing.Changes, changes...)
		if outcome, err = d.CheckLanding(ctx, landing); err != nil {
			return outcome, err
		}
		outcome.SwappedCounts = map[WriteKind]int64{}
		for _, change := range changes {
			outcome.SwappedCounts[WriteKind{change.Operation, d.GetRoot(change.Table)}]++
		}
		if err := d.Apply(ctx, changes); err != nil {
			return outcome, err
		}
	}
	return outcome, d.dropCopies(ctx, jobID)
}

// executeOntoCopies re-executes the landing, and commits if that writes only the swapped
// tables and makes each equal to its copy. No row leaves the database, so this works
// for millions. A result that is not equal needs the comparison by rows, which allows
// for generated values and describes the difference.
func (d *Database) executeOntoCopies(ctx context.Context, landing Landing, sections []section, pairs []shadowCopy) (outcome Outcome, isEqual bool, err error) {
	transaction, err := d.session.Begin(ctx)
	if err != nil {
		return outcome, false, err
	}
	defer func() { _ = transaction.Rollback(ctx) }() // It fails after a commit.
	if _, err := transaction.Exec(ctx, `SELECT set_config('checker.now', $1, true), set_config('work_mem', '1GB', true)`, landing.ExecutedAt); err != nil {
		return outcome, false, err
	}
	outcome.SwappedCounts = map[WriteKind]int64{}
	condition, cleanup := `NOT EXISTS (SELECT FROM checker.images)`, ""
	for _, pair := range pairs {
		name, err := pair.fillTransitionTables(ctx, transaction, outcome.SwappedCounts)
		if err != nil || name == "" {
			return outcome, false, err
		}
		condition += fmt.Sprintf(` AND NOT EXISTS (SELECT FROM %s)`, pair.formatDifference())
		cleanup += fmt.Sprintf(`ALTER TABLE %s ENABLE ALWAYS TRIGGER checker_capture; TRUNCATE pgland_old.%s, pgland_new.%[2]s;`, pair.live.Name, name)
	}
	var result execution
	for _, change := range sections {
		if change.kind != "change" {
			continue
		}
		if err := executeChange(ctx, transaction, landing.Role, change); err != nil {
			return outcome, false, result.recordFailure("the change", err)
		}
	}
	if _, err := transaction.Exec(ctx, "SET CONSTRAINTS ALL IMMEDIATE; RESET SESSION AUTHORIZATION"); err != nil {
		return outcome, false, result.recordFailure("a deferred constraint", err)
	}
	if err := transaction.QueryRow(ctx, "SELECT "+condition+", set_config('session_authorization', $1, true)", landing.Role).Scan(&isEqual, nil); err != nil || !isEqual {
		return outcome, false, err
	}
	for _, query := range sections {
		if query.kind == "change" {
			continue
		}
		if err := result.runQuery(ctx, transaction, query); err != nil {
			return outcome, false, result.recordFailure(query.kind, err)
		}
	}
	outcome.Mismatch, outcome.Effects = result.failure, result.effects
	if _, err := transaction.Exec(ctx, "RESET SESSION AUTHORIZATION;"+cleanup); err != nil {
		return outcome, false, err
	}
	return outcome, true, transaction.Commit(ctx)
}

// formatDifference returns a FROM item and condition for the rows l and c that differ.
func (s shadowCopy) formatDifference() string {
	return fmt.Sprintf(`ONLY %s l FULL JOIN %s c USING (%s) WHERE l.ctid IS NULL OR c.ctid IS NULL OR NOT record_image_eq(ROW(%s), ROW(%s))`,
		s.live.Name, s.copy.Name, strings.Join(s.live.KeyColumns, ", "), s.live.formatColumns("l"), s.live.formatColumns("c"))
}

func (t *table) formatColumns(alias string) string {
	return alias + "." + strings.Join(t.Columns, ", "+alias+".")
}

// fillTransitionTables adds the swap's rows and counts, and turns off the capture of the
// live table. It returns the transition tables' name, or "" if they need other columns.
func (s shadowCopy) fillTransitionTables(ctx context.Context, transaction pgx.Tx, counts map[WriteKind]int64) (name string, err error) {
	if err := transaction.QueryRow(ctx, `SELECT coalesce((SELECT name FROM checker.transition_tables WHERE root = $1
		AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root::regclass AND attgenerated <> '')), '')`, s.live.Root).Scan(&name); err != nil || name == "" {
		return "", err
	}
	rows, _ := transaction.Query(ctx, fmt.Sprintf(`
		WITH d AS (SELECT %s AS operation, ROW(%s)::%s AS l, ROW(%s)::%[3]s AS c FROM %[5]s),
		  old_rows AS (INSERT INTO pgland_old.%[6]s (%[7]s) SELECT (l).* FROM d WHERE operation <> 'INSERT'),
		  new_rows AS (INSERT INTO pgland_new.%[6]s (%[7]s) SELECT (c).* FROM d WHERE operation <> 'DELETE')
		SELECT operation, count(*) FROM d GROUP BY 1`,
		operationSQL, s.live.formatColumns("l"), s.copy.Name, s.live.formatColumns("c"), s.formatDifference(), name, strings.Join(s.live.Columns, ", ")))
	var operation string
	var count int64
	if _, err := pgx.ForEachRow(rows, []any{&operation, &count}, func() error {
		counts[WriteKind{commitlog.Operation(operation), s.live.Root}] += count
		return nil
	}); err != nil {
		return "", err
	}
	_, err = transaction.Exec(ctx, fmt.Sprintf(`ANALYZE pgland_old.%s, pgland_new.%[1]s; ALTER TABLE %s DISABLE TRIGGER checker_capture`, name, s.live.Name))
	return name, err
}
