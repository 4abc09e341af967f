package execution

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// ErrSchemaChanged means that the Program's catalog or dependencies are outdated.
var ErrSchemaChanged = errors.New("the schema changed")

// audit detects what a proposal did out of sight of the capture triggers.
type audit struct {
	protectedWriteCount int64
	violationCount      int64
	initialAccessCounts map[uint32]int64
	accessedTables      []uint32
	// unreportedStateHash is the first result of pgland.hash_unreported_state.
	unreportedStateHash *int64
}

// sessionState is what the audit compares before and after the proposal's code.
type sessionState struct {
	protectedWriteCount int64
	// violationCount counts the calls of pgland.raise_violation.
	violationCount         int64
	role                   string
	hasRunnerAuthorization bool
}

type tableAccess struct {
	OID      uint32
	Count    int64
	IsLocked bool
}

// listAuditedTables returns the tables whose accesses are of interest.
func (t *Transaction) listAuditedTables() (oids []uint32) {
	for _, table := range t.program.Catalog.Tables {
		if t.options.RecordsAccesses || !table.IsEnrolled {
			oids = append(oids, table.OID)
		}
	}
	return oids
}

func (t *Transaction) queueAuditBaseline(batch *pgx.Batch) {
	t.QueueOwnWrites(batch)
	// The counters also hold accesses of the session's earlier transactions.
	t.audit.initialAccessCounts = map[uint32]int64{}
	t.queueAccesses(batch, func(access tableAccess) error {
		t.audit.initialAccessCounts[access.OID] = access.Count
		return nil
	})
}

// QueueOwnWrites tells the audit that the writes to the schema pgland since the
// last QueueSteps were the caller's.
func (t *Transaction) QueueOwnWrites(batch *pgx.Batch) {
	t.queueState(batch, func(state sessionState) error {
		t.audit.protectedWriteCount = state.protectedWriteCount
		t.audit.violationCount = state.violationCount
		return nil
	})
}

// queueState reads the session's state for verify, and then checks the schema.
func (t *Transaction) queueState(batch *pgx.Batch, verify func(sessionState) error) {
	dependencies := cmp.Or(t.program.Dependencies, &Dependencies{})
	batch.Queue(`SELECT pgland.count_protected_writes(), pg_catalog.pg_stat_get_xact_numscans('pgland.violations'::pg_catalog.regclass),
		CASE WHEN pgland.has_runner_authorization() THEN '' ELSE current_user END, pgland.has_runner_authorization(), pgland.audit_schema($1, $2, $3)`,
		t.program.Catalog.SchemaVersion, dependencies.ObjectOIDs, dependencies.ObjectVersion,
	).QueryRow(func(row pgx.Row) error {
		var state sessionState
		var isSchemaCurrent bool
		err := row.Scan(&state.protectedWriteCount, &state.violationCount, &state.role, &state.hasRunnerAuthorization, &isSchemaCurrent)
		if err == nil {
			err = verify(state)
		}
		if err == nil && !isSchemaCurrent {
			return ErrSchemaChanged
		}
		return err
	})
}

// queueDependencyCheck detects a catalog or dependencies from a session with other
// settings, and dependencies that are older than the catalog.
func (t *Transaction) queueDependencyCheck(batch *pgx.Batch) {
	dependencies := cmp.Or(t.program.Dependencies, &Dependencies{})
	t.queueUnreportedChangeCheck(batch)
	t.queueDetachCheck(batch, dependencies.ObjectOIDs)
	hasVersion := dependencies.ObjectOIDs != nil || dependencies.SettingsDigest != ""
	batch.Queue(`SELECT pgland.get_object_version($1)`, dependencies.ObjectOIDs).QueryRow(func(row pgx.Row) error {
		var version int64
		err := row.Scan(&version)
		hasOtherSettings := slices.ContainsFunc([]string{t.program.Catalog.SettingsDigest, dependencies.SettingsDigest}, func(digest string) bool {
			return digest != "" && digest != t.session.settingsDigest
		})
		if err == nil && (hasOtherSettings || hasVersion && version != dependencies.ObjectVersion) {
			return ErrSchemaChanged
		}
		return err
	})
}

// QueueCountedWrites queues a query that writes rowCount rows of the schema
// pgland. Unlike QueueOwnWrites, it leaves any other write for the audit to find.
func (t *Transaction) QueueCountedWrites(batch *pgx.Batch, rowCount int, sql string, arguments ...any) {
	batch.Queue(sql, arguments...).Exec(func(pgconn.CommandTag) error {
		t.audit.protectedWriteCount += int64(rowCount)
		return nil
	})
}

func (t *Transaction) queueAudit(batch *pgx.Batch) {
	t.queueState(batch, func(state sessionState) error {
		switch {
		case state.violationCount != t.audit.violationCount:
			return &model.Refusal{
				Reason:  model.ReasonUnsupported,
				Message: "the proposal caught the error of an operation that no proposal may perform, such as a schema change, TRUNCATE or setval",
				Hint:    "Remove the EXCEPTION handler to see the operation.",
			}
		case state.hasRunnerAuthorization:
			return &model.Refusal{Reason: model.ReasonUnsupported, Message: "a proposal cannot change its session authorization", Hint: "Use RESET ROLE."}
		case state.protectedWriteCount != t.audit.protectedWriteCount:
			return &model.Refusal{Reason: model.ReasonUnsupported, Message: "a proposal cannot write roles, databases, large objects or the schema pgland"}
		case state.role != t.session.role:
			return &model.Refusal{Reason: model.ReasonUnsupported, Message: fmt.Sprintf("a proposal cannot change its role from %q to %q", t.session.role, state.role)}
		}
		return nil
	})
	t.queueUnreportedChangeCheck(batch)
	t.queueAccesses(batch, t.recordAccess)
}

func (t *Transaction) queueAccesses(batch *pgx.Batch, visit func(tableAccess) error) {
	oids := t.listAuditedTables()
	if len(oids) == 0 {
		return
	}
	batch.Queue(`SELECT * FROM pgland.list_table_accesses($1)`, oids).Query(func(rows pgx.Rows) error {
		var access tableAccess
		_, err := pgx.ForEachRow(rows, []any{&access.OID, &access.Count, &access.IsLocked}, func() error { return visit(access) })
		return err
	})
}

func (t *Transaction) recordAccess(access tableAccess) error {
	if !t.audit.isNewAccess(access) {
		return nil
	}
	table := t.program.Catalog.GetTable(access.OID)
	switch {
	case table == nil:
		return ErrSchemaChanged
	case table.Kind == catalog.KindForeign:
		return &model.Refusal{
			Reason: model.ReasonUnsupported, Table: table.QualifiedName,
			Message: fmt.Sprintf("%s is a foreign table, whose rows are outside the transaction", table.QualifiedName),
			Hint:    "Copy the rows into a local table first.",
		}
	case !table.IsEnrolled:
		return &model.Refusal{
			Reason: model.ReasonUnsupported, Table: table.QualifiedName,
			Message: fmt.Sprintf("table %s is not enrolled, so pgland cannot see or fence writes to it", table.QualifiedName),
			Hint:    "Run `pgland init` again, then submit the proposal again.",
		}
	}
	if !slices.Contains(t.audit.accessedTables, access.OID) {
		t.audit.accessedTables = append(t.audit.accessedTables, access.OID)
	}
	return nil
}
