package proxy

// A landing is one transaction in one session. The record therefore holds what ends
// with each of the client's transactions: its settings and its deferred triggers.

import (
	"encoding/json"
	"slices"

	"github.com/pgland/pgland/internal/recording/record"
)

const (
	listSettingFunctionsSQL = `
		SELECT source FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace, coalesce(pg_get_function_sqlbody(p.oid), prosrc) source
		WHERE pgland.is_user_schema(nspname) AND strpos(lower(source), 'set') > 0`
	// buildCommitSQL fires the deferrable triggers, and restores their initial modes. The
	// timing of other deferred constraints changes no row.
	buildCommitSQL = `
		SELECT concat('SET CONSTRAINTS ' || string_agg(name, ', ') || E' IMMEDIATE;\n',
		              'SET CONSTRAINTS ' || string_agg(name, ', ') FILTER (WHERE condeferred) || E' DEFERRED;\n')
		FROM (SELECT DISTINCT format('%s.%I', connamespace::regnamespace, conname) AS name, condeferred FROM pg_constraint
		      WHERE connamespace <> to_regnamespace('pgland') AND contype = 't' AND condeferrable AND has_schema_privilege(connamespace, 'USAGE') ORDER BY 1) triggers`
)

// loadTransactionScope sets r.commitSQL and r.functionSettingNames.
func (r *Recorder) loadTransactionScope() error {
	rows, err := r.helper.query(buildCommitSQL)
	if err != nil {
		return err
	}
	r.commitSQL = *rows[0][0]
	if rows, err = r.helper.query(listSettingFunctionsSQL); err != nil {
		return err
	}
	var names []string
	for _, row := range rows {
		names = append(names, record.ListSettingNames(*row[0])...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		// The role may not read some settings of extensions.
		if _, err := r.selectChangedSettings(map[string]string{name: ""}); err == nil {
			r.functionSettingNames = append(r.functionSettingNames, name)
		} else if !isStatementError(err) {
			return err
		}
	}
	return nil
}

// readFinalSettings sets entry.FinalSettings, after the entry's statement has run.
func (s *session) readFinalSettings(entry *record.Entry) error {
	names, err := json.Marshal(s.settingNames)
	if err != nil {
		return err
	}
	row, err := s.server.queryRow("SELECT pgland.read_settings($1)", nil, nil, [][]byte{names})
	if err != nil {
		return err
	}
	var values map[string]string
	if err := json.Unmarshal([]byte(*row[0]), &values); err != nil {
		return err
	}
	entry.FinalSettings, err = s.recorder.selectChangedSettings(values)
	return err
}
