package replay

import (
	"context"
	"fmt"

	pgquery "github.com/pganalyze/pg_query_go/v6"
)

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
		_, err = d.session.Exec(ctx, sql)
		if err != nil {
			return fmt.Errorf("execute %.200q: %w", sql, err)
		}
	}
	d.applyPool.Reset()
	d.tables, err = loadTables(ctx, d.session)
	if err != nil {
		return err
	}
	return d.advanceSequences(ctx)
}
