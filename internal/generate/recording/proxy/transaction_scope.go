package proxy

// A landing is one transaction in one session. The record therefore holds what ends
// with each of the client's transactions: its settings and its deferred triggers.

import (
	"slices"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

const (
	listSettingFunctionsSQL = `SELECT code FROM pgland.list_stored_code() code WHERE strpos(lower(code), 'set') > 0`
	// buildCommitSQL fires the deferrable triggers, and restores their initial modes.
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
	r.functionSettingNames = slices.Compact(names)
	return nil
}
