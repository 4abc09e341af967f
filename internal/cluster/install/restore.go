package install

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// ErrRestored means that the database is a copy or an earlier state of the one in
// which pgland ran. Its open proposals may have landed there, and its pending effects
// may have been sent.
var ErrRestored = errors.New("this database was restored, upgraded or copied, or has lost commits: run `pgland init`")

// listJobGrantsSQL lets a server vacuum the tables of shadow jobs, which their cleanup needs. A restore can omit that privilege.
const listJobGrantsSQL = `SELECT format('GRANT MAINTAIN ON %s TO pgland', oid::regclass) FROM pg_class
	WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind = 'r' AND NOT pgland.is_installed_object(relnamespace, relname)`

// restorePublicationSQL reverts pgland.handle_unsupported_event.
const restorePublicationSQL = `ALTER PUBLICATION pgland_keyed SET (publish = 'insert, update, delete, truncate')`

// Adoption counts what Install changed in a restored database.
type Adoption struct {
	// Cause is the evidence of the restore.
	Cause                  string `json:"cause"`
	CancelledProposalCount int64  `json:"cancelled_proposal_count"`
	InDoubtEffectCount     int64  `json:"in_doubt_effect_count"`
}

// CheckReady is CheckVersion, and also returns ErrRestored. A server must not
// work on a database for which it fails.
func CheckReady(ctx context.Context, querier catalog.Querier) error {
	if err := CheckVersion(ctx, querier); err != nil {
		return err
	}
	cause, err := findRestoreCause(ctx, querier)
	if cause != "" {
		return fmt.Errorf("%w (%s)", ErrRestored, cause)
	}
	return err
}

func findRestoreCause(ctx context.Context, querier catalog.Querier) (cause string, err error) {
	err = querier.QueryRow(ctx, `SELECT coalesce(pgland.find_restore_cause(), '')`).Scan(&cause)
	return cause, err
}

// adoptRestoredDatabase makes a restored database usable. It returns nil for any
// other database. The original may have landed the open proposals and sent the
// pending or failed effects after the backup, so neither continues without an operator.
func adoptRestoredDatabase(ctx context.Context, transaction pgx.Tx, isDeclared bool) (*Adoption, error) {
	cause, err := findRestoreCause(ctx, transaction)
	if cause == "" && isDeclared {
		cause = "the operator declared it restored"
	}
	if err != nil || cause == "" {
		return nil, err
	}
	refusal := model.Refusal{
		Reason:  model.ReasonCancelled,
		Message: "the database was restored, upgraded or copied while the proposal was open",
		Hint:    "The original database may have landed it and sent its effects, and the landed parts of a series remain. Submit only what is missing.",
	}
	if _, err := transaction.Exec(ctx, `SELECT pgland.rebind_policy_tables()`); err != nil {
		return nil, fmt.Errorf("bind the requirements and windows to the restored tables: %w", err)
	}
	adoption := Adoption{Cause: cause}
	err = transaction.QueryRow(ctx, `
		WITH proposals AS (
		  UPDATE pgland.proposals SET state = 'refused', progress = '', lease_owner = NULL, version = version + 1
		  WHERE state NOT IN ('landed', 'refused') RETURNING id),
		verdicts AS (INSERT INTO pgland.verdicts (proposal_id, state, refusal) SELECT id, 'refused', $1 FROM proposals),
		effects AS (
		  UPDATE pgland.effects SET state = 'in_doubt', claim_token = NULL, last_error = 'the database was restored, and the original may have sent this effect'
		  WHERE state IN ('pending', 'submitting', 'failed') RETURNING 1),
		leader AS (DELETE FROM pgland.leader),
		servers AS (DELETE FROM pgland.servers),
		branch_hosts AS (DELETE FROM pgland.branch_hosts)
		SELECT (SELECT count(*) FROM proposals), (SELECT count(*) FROM effects) FROM pgland.reset_origin()`, refusal,
	).Scan(&adoption.CancelledProposalCount, &adoption.InDoubtEffectCount)
	if err != nil {
		return nil, fmt.Errorf("adopt the restored database: %w", err)
	}
	if err := advanceCounters(ctx, transaction); err != nil {
		return nil, fmt.Errorf("advance the counters of the restored database: %w", err)
	}
	if err := executeGenerated(ctx, transaction, listJobGrantsSQL); err != nil {
		return nil, fmt.Errorf("grant the privileges on restored shadow jobs: %w", err)
	}
	if _, err := transaction.Exec(ctx, `SELECT pgland.rebind_declarations()`); err != nil {
		return nil, fmt.Errorf("bind the declarations to the restored objects: %w", err)
	}
	if _, err := transaction.Exec(ctx, restoreUpgradedMarkersSQL+`; `+restorePublicationSQL); err != nil {
		return nil, fmt.Errorf("repair the markers and the publication after a major upgrade: %w", err)
	}
	return &adoption, nil
}

// advanceCounters repairs a restore into the existing database, which keeps the later rows of pgland's
// tables, sets their identity sequences back, and adds an earlier row to pgland_shadow.counter.
func advanceCounters(ctx context.Context, transaction pgx.Tx) error {
	_, err := transaction.Exec(ctx, `DELETE FROM pgland_shadow.counter WHERE last_job_id < (SELECT max(last_job_id) FROM pgland_shadow.counter)`)
	if err != nil {
		return err
	}
	return executeGenerated(ctx, transaction, `
		SELECT format('SELECT setval(%1$L, max(%2$I)) FROM %3$s HAVING max(%2$I) > coalesce(pg_sequence_last_value(%1$L), 0)',
		  pg_get_serial_sequence(c.oid::regclass::text, attname), attname, c.oid::regclass)
		FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
		WHERE relnamespace = 'pgland'::regnamespace AND relkind = 'r' AND attidentity <> '' AND NOT attisdropped`)
}
