package shadow

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
)

// A running session applies a reloaded configuration to each setting that it has not made itself. The fence
// compares only its own settings with the plan's, and so would miss a reload that was reverted before it.
const (
	listCustomSettingsSQL = `SELECT ARRAY(SELECT pg_catalog.jsonb_object_keys(pgland.get_custom_settings()))`
	// pinSettingsSQL takes the names of the custom settings, which pg_settings omits. NO_RESET marks the transaction's own settings.
	pinSettingsSQL = `SELECT pg_catalog.set_config(name, value, false) FROM (
		  SELECT name, setting FROM pg_catalog.pg_settings WHERE context = 'user' AND 'NO_RESET' <> ALL (pg_catalog.pg_settings_get_flags(name))
		  UNION ALL SELECT name, pg_catalog.current_setting(name, true) FROM pg_catalog.unnest($1::text[]) name
		  WHERE name NOT IN (SELECT pg_catalog.lower(s.name) FROM pg_catalog.pg_settings s)) settings (name, value)
		WHERE value IS NOT NULL`
	selectDigestsSQL = `SELECT pg_catalog.current_setting('pgland.settings_digest'), pgland.compute_settings_digest(pg_catalog.current_setting('search_path'))`
)

// pinSettings makes a new worker keep its settings. It returns a *restartError unless those are the
// settings of its login and, once j has a plan, those of the plan.
func (j *job) pinSettings(ctx context.Context, worker *execution.Session, customNames []string) error {
	var loginDigest string
	var pinnedDigest string
	batch := &pgx.Batch{}
	batch.Queue(pinSettingsSQL, customNames)
	batch.Queue(selectDigestsSQL).QueryRow(func(row pgx.Row) error { return row.Scan(&loginDigest, &pinnedDigest) })
	err := worker.GetConnection().SendBatch(ctx, batch).Close()
	if err == nil && (pinnedDigest != loginDigest || (j.plan != nil && pinnedDigest != j.program.Catalog.SettingsDigest)) {
		return &restartError{cause: "the role's settings changed while the staging sessions logged in"}
	}
	return err
}
