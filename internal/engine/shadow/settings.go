package shadow

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
)

// A running session applies a reloaded configuration to each setting that it has not made itself. The fence
// compares only its own settings with the plan's, and so would miss a reload that was reverted before it.
const (
	listCustomSettingsSQL = `SELECT ARRAY(SELECT pg_catalog.jsonb_object_keys(pgland.get_custom_settings()))`
	// listSettingsSQL takes the names of the custom settings, which pg_settings omits. NO_RESET marks the transaction's own settings.
	listSettingsSQL = `SELECT ARRAY(SELECT name FROM pg_catalog.pg_settings WHERE context = 'user' AND 'NO_RESET' <> ALL (pg_catalog.pg_settings_get_flags(name))
		UNION ALL SELECT name FROM pg_catalog.unnest($1::text[]) name
		WHERE pg_catalog.current_setting(name, true) IS NOT NULL AND name NOT IN (SELECT pg_catalog.lower(s.name) FROM pg_catalog.pg_settings s))`
	pinSettingsSQL = `SELECT pg_catalog.set_config(name, coalesce(setting, pg_catalog.current_setting(name)), false)
		FROM pg_catalog.unnest($1::text[]) name LEFT JOIN pg_catalog.pg_settings USING (name)`
	listUndefinedSettingsSQL = `SELECT ARRAY(SELECT name FROM pg_catalog.unnest($1::text[]) name WHERE pg_catalog.current_setting(name, true) IS NULL)`
	// findAddedSettingSQL returns one of the settings $1 that a reload after $2 may have defined. PostgreSQL never forgets such a name.
	findAddedSettingSQL = `SELECT coalesce(pg_catalog.min(name), '') FROM pg_catalog.unnest($1::text[]) name
		WHERE pg_catalog.current_setting(name, true) IS NOT NULL AND pg_catalog.pg_conf_load_time() > $2`
	// selectSettingValuesSQL returns the values of the settings $1 as one text.
	selectSettingValuesSQL = `SELECT ARRAY(SELECT pg_catalog.current_setting(pg_catalog.unnest($1::text[]), true))::text`
	selectDigestsSQL       = `SELECT pg_catalog.current_setting('pgland.settings_digest'), pgland.compute_settings_digest(pg_catalog.current_setting('search_path'))`
)

// pinSettings makes a new worker keep its settings. It returns a *restartError unless those are the
// settings of its login and, once j has a plan, those of the plan.
func (j *job) pinSettings(ctx context.Context, worker *execution.Session, customNames []string) error {
	connection := worker.GetConnection()
	var names []string
	err := connection.QueryRow(ctx, listSettingsSQL, customNames).Scan(&names)
	if err == nil {
		err = pinAcceptedSettings(ctx, connection, names)
	}
	if err != nil {
		return err
	}
	var loginDigest string
	var pinnedDigest string
	err = connection.QueryRow(ctx, selectDigestsSQL).Scan(&loginDigest, &pinnedDigest)
	if err == nil && (pinnedDigest != loginDigest || (j.plan != nil && pinnedDigest != j.program.Catalog.SettingsDigest)) {
		return &restartError{cause: "the role's settings changed while the staging sessions logged in"}
	}
	return err
}

// pinAcceptedSettings skips each of names whose value SET rejects. A configuration file may, for example,
// name a tablespace that the role cannot use.
func pinAcceptedSettings(ctx context.Context, connection *pgx.Conn, names []string) error {
	_, err := connection.Exec(ctx, pinSettingsSQL, names)
	if err == nil || connection.IsClosed() || sqlstate.GetCode(err) == "" {
		return err
	}
	if len(names) <= 1 {
		return nil
	}
	middle := len(names) / 2
	return errors.Join(pinAcceptedSettings(ctx, connection, names[:middle]), pinAcceptedSettings(ctx, connection, names[middle:]))
}

// checkFunctionSettings rejects a read of a custom setting for which a function has a SET clause. Unless the
// file sets it, its value can be NULL in a session that has not called the function, and empty in one that has.
func (p *planner) checkFunctionSettings(context.Context) error {
	for _, name := range p.routines.ListSettingNames() {
		_, isSet := p.settings[name]
		if !isSet && p.routines.DefinesSetting(name) {
			return unsupported.New("Set it at the start of the file.", "it reads the setting %q, which the SET clause of a function defines", name)
		}
	}
	return nil
}

// listSessionSettings returns the settings that the plan reads, and that the proposal does not make itself.
func (j *job) listSessionSettings() []string {
	return slices.DeleteFunc(j.routines.ListSettingNames(), func(name string) bool {
		_, isSet := j.settings[name]
		return isSet
	})
}

// readSettingValues returns session's values of the settings of listSessionSettings.
func (j *job) readSettingValues(ctx context.Context, session *execution.Session) (values string, err error) {
	err = session.GetConnection().QueryRow(ctx, selectSettingValuesSQL, j.listSessionSettings()).Scan(&values)
	return values, err
}

// verifyLoginSettings returns a *restartError if an event trigger on login has given session other values
// of the plan's settings than the planning session had. The settings digest omits such a custom setting.
func (j *job) verifyLoginSettings(ctx context.Context, session *execution.Session) error {
	if !session.HasLoginTrigger() && !j.hasLoginTrigger {
		return nil
	}
	values, err := j.readSettingValues(ctx, session)
	if err == nil && values != j.settingValues {
		return &restartError{cause: "an event trigger on login gave a session another value of " + strings.Join(j.listSessionSettings(), " or ")}
	}
	return err
}

// queueAddedSettingCheck ends the job if a reload has defined a setting that its SQL read as NULL, which no session can pin.
func (b *stagingBatch) queueAddedSettingCheck() {
	if len(b.job.undefinedSettings) == 0 {
		return
	}
	b.Queue(findAddedSettingSQL, b.job.undefinedSettings, b.job.now).QueryRow(func(row pgx.Row) error {
		var name string
		err := row.Scan(&name)
		if err == nil && name != "" {
			return &restartError{cause: "a reload defined the setting " + name}
		}
		return err
	})
}
