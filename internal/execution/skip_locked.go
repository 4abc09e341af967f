package execution

// Code that no analysis has seen can use SKIP LOCKED in any execution, and then omits rows
// that customers have locked. PostgreSQL's dump of each rewritten query has the wait policy of
// each row lock, whichever text, view, rule or policy it came from. That of a plan would also have
// the values of its parameters.
//
// A cached plan is not dumped again. The session has dumped it before, or it belongs to
// code in which an analysis found no SKIP LOCKED, so the session remembers a match.

import (
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/footprint/trace"
	"github.com/pgland/pgland/model"
)

// maxDumpBytes is the size of a dump that takes about 3 ms, in which no signal is handled.
const maxDumpBytes = 128 << 10

// noWaitField is LockWaitError in the text of a node tree.
const noWaitField = " :waitPolicy 2 "

func (s *Session) handleNotice(connection *pgconn.PgConn, notice *pgconn.Notice) {
	// RAISE cannot set a notice's source file.
	if notice.File != "print.c" {
		trace.HandleNotice(connection, notice)
		return
	}
	s.hasDumpedLargeStatement = s.hasDumpedLargeStatement || len(notice.Detail) > maxDumpBytes
	if strings.Contains(notice.Detail, ":waitPolicy") {
		dump := strings.ReplaceAll(notice.Detail, "\n", " ") // Its lines are broken at spaces.
		s.hasPlannedSkipLocked = s.hasPlannedSkipLocked || strings.Contains(dump, footprint.SkipLockedField)
		s.hasPlannedNoWait = s.hasPlannedNoWait || strings.Contains(dump, noWaitField)
	}
}

// queueUserCode is queueStep for a statement that can invoke the user's code.
func (t *Transaction) queueUserCode(batch *pgx.Batch, bound boundStep, readRows func(pgx.Rows) error) {
	if !t.program.isOpaque() || t.program.Dependencies != nil && t.program.Dependencies.HasLargeStatement {
		queueStep(batch, bound, readRows)
		return
	}
	const setDumpsSQL = `SELECT pgland.set_plan_dumps($1, $2)`
	batch.Queue(setDumpsSQL, t.Secret, true)
	queueStep(batch, bound, readRows)
	batch.Queue(setDumpsSQL, t.Secret, false).Exec(func(pgconn.CommandTag) error {
		if t.session.hasPlannedSkipLocked {
			return &model.Refusal{Reason: model.ReasonSQLError, Line: bound.line, Message: footprint.DescribeSkipLocked("a table")}
		}
		if t.session.hasPlannedNoWait && t.program.Dependencies != nil && t.program.Dependencies.CatchesUnseenLockErrors {
			return &model.Refusal{Reason: model.ReasonSQLError, Line: bound.line, Message: footprint.DescribeIgnoredLockError()}
		}
		return nil
	})
}

// isOpaque reports whether p can run SQL that no analysis of the current schema has seen.
func (p *Program) isOpaque() bool { return p.Dependencies == nil || p.Dependencies.IsOpaque }
