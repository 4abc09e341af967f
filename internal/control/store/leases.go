package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/model"
)

// Lease is the right to work on one proposal.
type Lease struct {
	ProposalID string
	Token      int64
}

// Job is a claimed proposal.
type Job struct {
	Lease
	Submitter string
	Role      string
	Source    string
	// MinLSN is a position that the next rehearsal's branch must include.
	MinLSN string
	// RehearsalCount is the number of saved rehearsals.
	RehearsalCount int
	// Age is the time since the landing was requested, or 0.
	Age time.Duration
	// SchemaVersion is the primary's at the claim. It grows with every schema change.
	SchemaVersion int64
	// AfterID is the proposal that the submitter asked to land first, or "".
	AfterID  string
	IsSeries bool
	// IsMigration is true for a file with schema steps, which is a series, and for its parts.
	IsMigration  bool
	IsSchemaStep bool
	// SeriesID and KeyRange are empty except for a [Part].
	SeriesID string
	KeyRange string
	// IsLaterPart is true for each part but the first. Its refusal leaves its series or migration half applied.
	IsLaterPart bool
	// OldestRunningXID is an xid8 from the submission, for a part that of its series, or empty.
	// All earlier transactions had ended by then.
	OldestRunningXID string
	// InterruptedRehearsalStart is when the announced rehearsal of the previous lease began, or nil if none was interrupted.
	InterruptedRehearsalStart *time.Time
	// Contention is that of the earlier leases.
	Contention
}

const returnJobs = `
	RETURNING id, lease_token, submitter, role_name, encrypted_source, min_lsn::text, rehearsal_count, coalesce(now() - land_requested_at, '0'),
	  pgland.count_schema_changes(), coalesce(CASE WHEN series_id IS NULL THEN after_id END, ''), strategy = 'series', is_migration, strategy = 'schema',
	  coalesce(series_id, ''), encrypted_range, coalesce(part_number > 1, false),
	  coalesce((SELECT s.oldest_running_xid::text FROM pgland.proposals s WHERE s.id = coalesce(proposals.series_id, proposals.id)), ''),
	  (SELECT previous.rehearsal_started_at FROM pgland.proposals previous WHERE previous.id = proposals.id AND previous.state = 'rehearsing'),
	  contended_duration, failed_attempt_count, source_hash, crash_count`

// A proposal can crash its server, as by using all memory, and the others that run there share its
// count. From suspectCrashCount on they therefore run one at a time, and at maxCrashCount one is refused.
const (
	suspectCrashCount = 4
	maxCrashCount     = 8
)

// countCrashSQL is true if the owner of a lease went silent without handing it over. $1 is the claiming server.
var countCrashSQL = `EXISTS (SELECT FROM pgland.servers WHERE id = lease_owner AND id <> $1 AND NOT ` + isRecent("'"+LeaderTimeout.String()+"'") + `)`

// formatIsolation is the SQL condition that a proposal is no suspect, or the first of those rows p that
// satisfy canRun. A running rehearsal precedes a queued one.
func formatIsolation(canRun string) string {
	return fmt.Sprintf(`(crash_count < %[1]d OR id = (
		SELECT id FROM pgland.proposals p WHERE %[2]s AND crash_count >= %[1]d ORDER BY state = 'queued', sequence_number LIMIT 1))`, suspectCrashCount, canRun)
}

// isOwnBuild is false once another build has replaced the database functions.
var isOwnBuild = `EXISTS (SELECT FROM pgland.function_set WHERE checksum = '` + install.FunctionChecksum + `')`

// ClaimRehearsals leases up to limit proposals that need a rehearsal and have no
// live worker. activeIDs are those on which this server is working. A submitter's
// repeated rehearsals come first, because their landings are waiting.
func (s *Store) ClaimRehearsals(ctx context.Context, serverID string, activeIDs []string, limit int, timeout time.Duration) ([]Job, error) {
	canRun := `state IN ('queued', 'rehearsing') AND ` + canRehearse
	isClaimable := canRun + ` AND ` + formatIsolation(canRun) + ` AND NOT ` + formatOwnerAlive("$1", "$5", "$6") +
		` AND NOT ` + formatHostAlive("$7", "$6")
	now := time.Now()
	return s.claim(ctx, newWrite(), `
		UPDATE pgland.proposals
		SET state = 'rehearsing', lease_owner = $1, lease_token = lease_token + 1, version = version + 1, rehearsal_started_at = NULL, rehearsal_host_seed = NULL,
		    crash_count = crash_count + (`+countCrashSQL+`)::int,
		    deadline = CASE state WHEN 'queued' THEN now() + $4 ELSE deadline END
		WHERE `+isOwnBuild+` AND id = ANY (ARRAY(`+formatFairSelection(isClaimable, "rehearsal_count DESC, sequence_number")+`))`,
		serverID, activeIDs, limit, timeout, s.heartbeats.getTakeoverTimeout(now), s.heartbeats.getUninterruptedDuration(now), hostTimeout)
}

// DiscountCrash reverts the count of a crash for each of leases that another server has
// taken over. Their owner calls it when it is back, because it was only paused or cut off.
func (s *Store) DiscountCrash(ctx context.Context, leases []Lease) error {
	batch := newWrite()
	for _, lease := range leases {
		batch.Queue(`UPDATE pgland.proposals SET crash_count = crash_count - 1 WHERE id = $1 AND lease_token > $2 AND crash_count > 0`, lease.ProposalID, lease.Token)
	}
	return s.sendWrite(ctx, s.pool, batch)
}

// ReleaseLeases lets any server claim the proposals of leases, unless a branch host runs them.
func (s *Store) ReleaseLeases(ctx context.Context, leases []Lease) error {
	batch := newWrite()
	for _, lease := range leases {
		batch.Queue(`UPDATE pgland.proposals SET lease_owner = NULL WHERE id = $1 AND lease_token = $2 AND state = 'rehearsing' AND rehearsal_host_seed IS NULL`,
			lease.ProposalID, lease.Token)
	}
	return s.sendWrite(ctx, s.pool, batch)
}

// GetAuthorPosition returns a position of the log that includes every reported
// landing of submitter, and the current schema version.
// now is the primary's time.
func (s *Store) GetAuthorPosition(ctx context.Context, submitter string) (lsn string, schemaVersion int64, now time.Time, err error) {
	err = s.pool.QueryRow(ctx, `
		SELECT coalesce(max(landed_lsn), '0/0')::text, pgland.count_schema_changes(), now() FROM pgland.proposals WHERE submitter = $1`,
		submitter).Scan(&lsn, &schemaVersion, &now)
	return lsn, schemaVersion, now, err
}

// ClearOldestRunningXID empties [Job.OldestRunningXID] of a proposal whose first rehearsal may miss writes from before its submission.
func (s *Store) ClearOldestRunningXID(ctx context.Context, proposalID string) error {
	_, err := s.pool.Exec(ctx, `UPDATE pgland.proposals SET oldest_running_xid = NULL WHERE id = $1 AND oldest_running_xid IS NOT NULL`, proposalID)
	return err
}

// ClaimLandings leases to the leader up to limit proposals that are to be
// landed, each submitter's oldest request first, whoever holds them.
func (s *Store) ClaimLandings(ctx context.Context, serverID string, activeIDs []string, limit int) ([]Job, error) {
	batch := newKeyedWrite()
	batch.Queue(`SELECT pgland.advance_successors($1)`, LandingTimeout)
	isClaimable := `state IN ('sealing', 'landing') AND ` + formatIsolation(`state IN ('sealing', 'landing') AND (staged_for > now()) IS NOT TRUE
		AND NOT EXISTS (SELECT FROM pgland.paused_proposals WHERE proposal_id = p.id)`)
	return s.claim(ctx, batch, `
		UPDATE pgland.proposals SET lease_owner = $1, lease_token = lease_token + 1,
		    crash_count = crash_count + (strategy <> 'series' AND `+countCrashSQL+`)::int
		WHERE `+isOwnBuild+` AND EXISTS (SELECT FROM pgland.leader WHERE server_id = $1) AND id = ANY (ARRAY(`+formatFairSelection(isClaimable, "land_requested_at, sequence_number")+`))`,
		serverID, activeIDs, limit)
}

type claimedRow struct {
	Job
	SourceHash string
	CrashCount int
}

func (s *Store) claim(ctx context.Context, batch *pgx.Batch, update string, arguments ...any) (jobs []Job, err error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	var rows []claimedRow
	batch.Queue(`SELECT set_config('jit', 'off', true)`) // The estimated cost grows with the backlog.
	batch.Queue(update+returnJobs, arguments...).Query(collectInto(&rows, pgx.RowToStructByPos[claimedRow]))
	if err := s.sendWrite(ctx, s.pool, batch); err != nil {
		return nil, err
	}
	for _, row := range rows {
		// An approval covers source_hash, so no other file may run.
		err := errors.Join(cipher.DecryptText(&row.Source), cipher.DecryptText(&row.KeyRange))
		var refusal *model.Refusal
		switch {
		case err != nil || computeSourceHash(row.Source) != row.SourceHash:
			refusal = &model.Refusal{Reason: model.ReasonUnsupported, Message: "the stored file is not the one that was submitted", Hint: "Submit it again."}
		case row.CrashCount >= maxCrashCount:
			refusal = &model.Refusal{
				Reason: model.ReasonInternalError, Message: fmt.Sprintf("%d servers stopped responding while they worked on this proposal", row.CrashCount),
				Hint: "Check their logs and their memory before you submit it again.",
			}
		default:
			jobs = append(jobs, row.Job)
			continue
		}
		s.logger.Error(refusal.Message, "proposal", row.ProposalID, "error", errors.Join(err, s.Update(ctx, row.Lease, Update{Refusal: refusal})))
	}
	return jobs, nil
}

// Rehearsal is a rehearsal's report with the evidence that a landing needs.
type Rehearsal struct {
	Report   model.Rehearsal
	Evidence json.RawMessage
	// EvidenceFormat is the version of the format of Evidence.
	EvidenceFormat int
	// RowLog has the encrypted chunks of the written rows. GetRehearsal omits it.
	RowLog [][]byte
	// TableOIDs has the OID that each accessed table's name had on the branch. GetRehearsal omits it.
	TableOIDs map[string]uint32
	// ObjectOIDs has the relations and functions that the proposal is known to use. GetRehearsal omits it.
	ObjectOIDs []uint32
	// HasUnknownRelations is true if a landing can use others. GetRehearsal omits it.
	HasUnknownRelations bool
}

// Update is one atomic change of a leased proposal. Zero fields change nothing,
// except that Progress is always replaced.
type Update struct {
	Progress  string
	Strategy  model.Strategy
	Attempts  []model.Attempt
	Rehearsal *Rehearsal
	// State is the next state. StateRehearsed becomes StateSealing if the landing
	// is requested and approved. Any state but StateLanding ends the lease.
	State model.State
	// RehearsedTimeout is how long the proposal may stay in StateRehearsed.
	RehearsedTimeout time.Duration
	// Refusal, with an optional Result, ends the proposal instead.
	Refusal *model.Refusal
	Result  *model.Result
	// LandedPartCount, unless it is nil, is the number of landed parts that the Refusal of a series reports.
	// If another part has committed, Update changes nothing and returns ErrLeaseLost, and the series is claimed again.
	LandedPartCount *int
	// ReadAccess is that of the branch on which Refusal or Rehearsal arose. If it is nil, Update stores the primary's.
	ReadAccess *ReadAccess
}

// Update applies update if the lease is still held, and otherwise returns
// ErrLeaseLost. A rehearsal or a refusal still needs [Store.Confirm].
func (s *Store) Update(ctx context.Context, lease Lease, update Update) error {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return err
	}
	update.Refusal, err = s.removeUnreadableErrorText(ctx, lease.ProposalID, update)
	if err != nil {
		return err
	}
	encrypted, err := encryptUpdate(cipher, update)
	if err != nil {
		return err
	}
	rehearsal := cmp.Or(update.Rehearsal, &Rehearsal{})
	var isHeld bool
	batch := newWrite()
	batch.Queue(`
		WITH updated AS (
		  UPDATE pgland.proposals SET
		    version = version + 1, progress = $3, strategy = coalesce(nullif($4, ''), strategy),
		    rehearsal_count = rehearsal_count + ($6::jsonb IS NOT NULL)::int,
		    crash_count = CASE WHEN $6 IS NULL THEN crash_count ELSE 0 END,
		    state = coalesce(nullif($8, ''), state),
		    deadline = CASE $8 WHEN 'rehearsed' THEN now() + $9 ELSE deadline END,
		    min_lsn = CASE $8 WHEN 'queued' THEN pg_current_wal_insert_lsn() ELSE min_lsn END,
		    lease_owner = CASE WHEN $8 IN ('', 'landing') THEN lease_owner END
		  WHERE id = $1 AND lease_token = $2 AND lease_owner IS NOT NULL AND state IN `+openStates+`
		  RETURNING id, rehearsal_count),
		new_attempts AS (
		  INSERT INTO pgland.attempts (proposal_id, attempt) SELECT id, attempt FROM updated, jsonb_array_elements($5) attempt),
		new_rows AS (
		  INSERT INTO pgland.row_chunks SELECT id, 'rehearsal', number, chunk FROM updated, unnest($11::bytea[]) WITH ORDINALITY chunks (chunk, number)),
		new_rehearsal AS (
		  INSERT INTO pgland.rehearsals (proposal_id, number, report, evidence, evidence_format)
		  SELECT id, rehearsal_count, $6 || jsonb_build_object('table_oids', $12::jsonb), $7, $10
		  FROM updated WHERE $6 IS NOT NULL)
		SELECT EXISTS (SELECT FROM updated)`,
		lease.ProposalID, lease.Token, cipher.EncryptText(update.Progress), update.Strategy, encrypted.attempts, encrypted.report, encrypted.evidence,
		update.State, update.RehearsedTimeout, rehearsal.EvidenceFormat, rehearsal.RowLog, rehearsal.TableOIDs,
	).QueryRow(func(row pgx.Row) error { return row.Scan(&isHeld) })
	queueReadAccess(batch, lease, update)

	var signals []string
	switch {
	case update.Refusal != nil:
		queueRefusal(batch, `id = $3 AND lease_token = $4 AND lease_owner IS NOT NULL`, encrypted.refusal, encrypted.result, lease.ProposalID, lease.Token)
		if update.LandedPartCount != nil {
			batch.Queue(`SELECT pgland.require_landed_part_count($1, $2)`, lease.ProposalID, update.LandedPartCount)
		}
	case update.State == model.StateRehearsed:
		queueLandingStart(batch, lease.ProposalID)
		signals = []string{SignalLandingWork}
	case update.State == model.StateQueued:
		signals = []string{SignalRehearsalWork, lease.ProposalID}
	case update.Progress != "":
		signals = []string{lease.ProposalID}
	}
	err = s.sendWrite(ctx, s.pool, batch, signals...)
	if err == nil && !isHeld || sqlstate.GetCode(err) == sqlstate.LeaseLost {
		return ErrLeaseLost
	}
	return err
}

// GetRehearsal returns a proposal's rehearsal by number, counted from 1.
func (s *Store) GetRehearsal(ctx context.Context, id string, number int) (rehearsal Rehearsal, err error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return Rehearsal{}, err
	}
	var document, evidence []byte
	err = s.pool.QueryRow(ctx, `SELECT report, evidence, evidence_format FROM pgland.rehearsals WHERE proposal_id = $1 AND number = $2`, id, number).
		Scan(&document, &evidence, &rehearsal.EvidenceFormat)
	if err != nil {
		return Rehearsal{}, err
	}
	report, err := encryption.DecryptDocument[model.Rehearsal](cipher, document)
	if err != nil {
		return Rehearsal{}, err
	}
	rehearsal.Report = *report
	rehearsal.Evidence, err = cipher.DecryptJSON(evidence)
	return rehearsal, err
}

// RehearsalID identifies one rehearsal.
type RehearsalID struct {
	ProposalID string
	Number     int
}

// ListOpenRehearsals returns the first and the newest rehearsal of each open proposal, except a series.
func (s *Store) ListOpenRehearsals(ctx context.Context) ([]RehearsalID, error) {
	rows, _ := s.pool.Query(ctx, `
		SELECT DISTINCT id, unnest(ARRAY[1, rehearsal_count]) FROM pgland.proposals WHERE state IN `+openStates+` AND rehearsal_count > 0 AND strategy <> 'series'`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[RehearsalID])
}
