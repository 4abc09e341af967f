package migration

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/proposal"
)

// beginGuard gives the open transaction the guards of an execution. It cannot commit before queueGuardEnd.
func (s *session) beginGuard(ctx context.Context) error {
	_, err := s.GetConnection().Exec(ctx, `SELECT pgland.begin_schema_guard($1::pg_catalog.text, $2::pg_catalog.text[])`, s.secret, proposal.ListIrreversiblePatterns())
	if err != nil {
		return err
	}
	return s.VerifyWritable()
}

// guardBaseline has the results of pgland.describe_schema_session and pgland.describe_schema_settings. It is empty without a guard.
type guardBaseline struct{ session, settings string }

// readGuardBaseline follows beginGuard, and precedes the statements that can run the application's code.
func (s *session) readGuardBaseline(ctx context.Context) (baseline guardBaseline, err error) {
	err = s.GetConnection().QueryRow(ctx, `SELECT pgland.describe_schema_session(), pgland.describe_schema_settings()`).Scan(&baseline.session, &baseline.settings)
	return baseline, err
}

// queueSettingsCheck fails if the application's code has changed what a later statement means.
func (b guardBaseline) queueSettingsCheck(batch *pgx.Batch) {
	if b.settings != "" {
		batch.Queue(`SELECT pgland.require_schema_settings($1::pg_catalog.text)`, b.settings)
	}
}

// queueGuardEnd fails if the application's code has changed anything since baseline.
func (s *session) queueGuardEnd(batch *pgx.Batch, baseline guardBaseline) {
	baseline.queueSettingsCheck(batch)
	batch.Queue(`SELECT pgland.end_schema_guard($1::pg_catalog.text, $2::pg_catalog.jsonb)`, s.secret, baseline.session)
}

// runGuarded calls work with the guards of an execution, in the open transaction.
func (s *session) runGuarded(ctx context.Context, work func() error) error {
	err := s.beginGuard(ctx)
	if err != nil {
		return err
	}
	baseline, err := s.readGuardBaseline(ctx)
	if err == nil {
		err = work()
	}
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	s.queueGuardEnd(batch, baseline)
	return s.GetConnection().SendBatch(ctx, batch).Close()
}

// commitGuarded runs statements in a guarded transaction without a fence.
func (s *session) commitGuarded(ctx context.Context, statements ...string) error {
	defer s.Rollback(ctx)
	err := s.execute(ctx, "BEGIN")
	if err == nil {
		err = s.runGuarded(ctx, func() error { return s.execute(ctx, statements...) })
	}
	if err != nil {
		return err
	}
	return s.execute(ctx, "COMMIT")
}

// queryCatalog returns the rows of one of pgland's queries, whose names no function or operator of the application can hide.
func queryCatalog[T any](ctx context.Context, current *session, toRow pgx.RowToFunc[T], sql string, arguments ...any) (result []T, err error) {
	batch := &pgx.Batch{}
	batch.Queue(`SELECT pg_catalog.set_config('pgland.saved_search_path', pg_catalog.current_setting('search_path'), true),
		pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true)`)
	batch.Queue(sql, arguments...).Query(func(rows pgx.Rows) (err error) {
		result, err = pgx.CollectRows(rows, toRow)
		return err
	})
	batch.Queue(`SELECT set_config('search_path', current_setting('pgland.saved_search_path'), true)`)
	err = current.GetConnection().SendBatch(ctx, batch).Close()
	return result, err
}

// queryCatalogValue is queryCatalog for one value. That is the zero value if sql returns no row.
func queryCatalogValue[T any](ctx context.Context, current *session, sql string, arguments ...any) (value T, err error) {
	values, err := queryCatalog(ctx, current, pgx.RowTo[T], sql, arguments...)
	if len(values) > 0 {
		value = values[0]
	}
	return value, err
}

// resolveTables returns the OIDs of those of the quoted names that exist, under the file's search_path.
func (s *session) resolveTables(ctx context.Context, names ...string) (oids []uint32, err error) {
	err = s.GetConnection().QueryRow(ctx, `
		SELECT ARRAY(SELECT oid::pg_catalog.oid FROM pg_catalog.unnest($1::pg_catalog.text[]) name, pg_catalog.to_regclass(name) oid WHERE oid IS NOT NULL)`,
		slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "" })).Scan(&oids)
	return oids, err
}
