package replay

import (
	"context"
	"fmt"
	"strings"

	pgquery "github.com/pganalyze/pg_query_go/v6"
)

// translateStepStatement replaces the statements that make a plain index unique, because the replay's database lacks pgland's
// functions. REINDEX then verifies that the rows are unique.
func translateStepStatement(sql string) string {
	arguments, isFound := strings.CutPrefix(sql, "SELECT pgland.make_index_unique(")
	switch {
	case isFound:
		return `SELECT set_config('checker.index', index_name, false), set_config('checker.role', current_user, false) FROM (VALUES (` + arguments + `) arguments (index_name);
			RESET ROLE; UPDATE pg_index SET indisunique = true WHERE indexrelid = current_setting('checker.index')::regclass;
			DO $$ BEGIN EXECUTE 'REINDEX INDEX ' || current_setting('checker.index'); END $$; SELECT set_config('role', current_setting('checker.role'), false)`
	case strings.HasPrefix(sql, "LOCK TABLE "):
		return "" // It needs a transaction block.
	}
	return sql
}

// ApplySchemaStep executes the SQL of a migration's schema step at the position of its verdict.
// It fails if the rows there violate the step's constraint.
func (d *Database) ApplySchemaStep(ctx context.Context, landing Landing) error {
	statements, err := pgquery.SplitWithParser(landing.Source, true)
	if err == nil {
		err = d.flush(ctx)
	}
	if err == nil {
		_, err = d.session.Exec(ctx, `SELECT set_config('checker.now', $1, false), set_config('role', $2, false)`, landing.ExecutedAt, landing.Role)
	}
	if err != nil {
		return err
	}
	for _, sql := range append(statements, `RESET ROLE; RESET checker.now; RESET search_path; CALL checker.prepare_tables()`) {
		_, err = d.session.Exec(ctx, translateStepStatement(sql))
		if err != nil {
			return fmt.Errorf("execute %.200q: %w", sql, err)
		}
	}
	d.applyPool.Reset()
	d.tables, err = loadTables(ctx, d.session)
	if err != nil {
		return err
	}
	// loadTables omits the copies of open shadow jobs, whose changes ResolveSwaps would then ignore.
	for _, pairs := range d.copies {
		for _, pair := range pairs {
			d.tables[pair.copy.Name] = pair.copy
		}
	}
	return d.advanceSequences(ctx)
}
