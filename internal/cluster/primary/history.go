package primary

// How a restored database is kept out of use:
//
//  1. Each Confirm draws a number from a sequence before its marker commits. Every
//     later primary that has the confirmed commits has at least that number.
//  2. The highest confirmed number and timeline are kept in memory and in a file.
//     A confirmation at least once a second keeps them current on an idle server.
//  3. Each probe compares them with the node, and a node that fails is never
//     selected. So no statement reaches it, not even a heartbeat.
//  4. The verdict is stored on that node, where it stops the other servers too,
//     until `pgland init` adopts the database.
//  5. A process's first probe of a new primary reports its last probe of the previous one.
//     Without such reports the restart is unattended, and can have been a restore.
//  6. Each new primary skips the numbers up to its clock, so the other servers never
//     issue a lost number again. After a failover, the timeline history is evidence too, whatever the clocks are.

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

const (
	historyInterval = time.Second
	// numberQuery draws more than the 32 values that PostgreSQL logs in advance, so
	// a backup from before any confirmation has a lower number.
	// It returns no row on a process that has started since the probe of the time $1.
	numberQuery = `SELECT (SELECT max(nextval('pgland.confirmation_numbers')) FROM generate_series(1, 33)) + confirmation_offset
		FROM pgland.origin WHERE pg_postmaster_start_time() = $1`
	identityQuery     = `SELECT pgland.get_database_identity(), coalesce((SELECT first_confirmation FROM pgland.origin), 0)`
	checkHistoryQuery = `SELECT coalesce(pgland.check_history($1, $2, $3, $4, $5), ''), now()`
)

// history remembers what this server has confirmed in one database.
type history struct {
	// directory is empty if nothing is remembered across restarts.
	directory string
	// serverName is this server's name in pgland.servers.
	serverName  string
	hostsDigest string
	// raised has a capacity of 1.
	raised chan struct{}

	mutex    sync.Mutex
	identity string
	// firstNumber is pgland.origin.first_confirmation of the database that file belongs to.
	firstNumber int64
	mark        historyMark
	file        *os.File
	// ownNumber is the highest number that this process has confirmed, or 0.
	ownNumber int64
	// checkedAt is the database's clock at the last check without a restore cause, and primaryStartedAt is the start time of that node.
	checkedAt        time.Time
	primaryStartedAt time.Time
}

// Option configures [Connect].
type Option func(*Pool)

// WithHistory makes the Pool refuse a database that was restored or has lost
// confirmed commits, with an error that wraps install.ErrRestored. It keeps small
// files in directory, unless that is empty. The URL must log in as the service role.
func WithHistory(directory, serverName string) Option {
	return func(p *Pool) {
		p.history = &history{directory: directory, serverName: serverName, hostsDigest: computeHostsDigest(p.hosts), raised: make(chan struct{}, 1)}
		p.findRestoreCause = p.history.findRestoreCause
	}
}

// WithStoredEvidence makes the Pool refuse a node that is known to be restored, as by the evidence that a Pool
// with a history has stored there.
func WithStoredEvidence() Option {
	return func(p *Pool) { p.findRestoreCause = readRestoreCause }
}

// restoreCauseFinder examines a writable node whose process started at startedAt.
type restoreCauseFinder func(ctx context.Context, conn *pgx.Conn, startedAt time.Time) (cause string, err error)

// findRestoreCause returns "" if the writable node at conn may be used. That
// includes a database without this version of pgland, which the caller reports.
func (h *history) findRestoreCause(ctx context.Context, conn *pgx.Conn, startedAt time.Time) (cause string, err error) {
	var identity string
	var mark historyMark
	var checkedAt time.Time
	var firstNumber int64
	if err = conn.QueryRow(ctx, identityQuery).Scan(&identity, &firstNumber); err == nil {
		mark, err = h.getMark(identity, firstNumber)
	}
	if err == nil && h.hasConfirmedOnlyBefore(firstNumber) {
		return "`pgland init` has adopted it since this process started, which must restart", nil
	}
	if err == nil { // The mark is older than the node's answer, so a sound node is never below it.
		err = conn.QueryRow(ctx, checkHistoryQuery, mark.timeline, mark.number, h.getPreviousCheckTime(startedAt), h.serverName, LSN(mark.lsn)).Scan(&cause, &checkedAt)
	}
	if err == nil && cause == "" {
		h.mutex.Lock()
		h.checkedAt = checkedAt
		h.primaryStartedAt = startedAt
		h.mutex.Unlock()
	}
	return cause, ignoreMissingInstallation(err)
}

// readRestoreCause is findRestoreCause for a process that confirms nothing.
func readRestoreCause(ctx context.Context, conn *pgx.Conn, _ time.Time) (cause string, err error) {
	err = conn.QueryRow(ctx, `SELECT coalesce(pgland.find_restore_cause(), '')`).Scan(&cause)
	return cause, ignoreMissingInstallation(err)
}

func ignoreMissingInstallation(err error) error {
	switch sqlstate.GetCode(err) {
	case pgerrcode.InvalidSchemaName, pgerrcode.UndefinedFunction, pgerrcode.UndefinedTable, pgerrcode.InsufficientPrivilege:
		return nil
	}
	return err
}

func (h *history) hasConfirmedOnlyBefore(firstNumber int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.ownNumber != 0 && h.ownNumber < firstNumber
}

// getPreviousCheckTime returns when this process last checked the primary before the one that
// started at startedAt. It returns nil if there was none, or if it has reported that time already.
func (h *history) getPreviousCheckTime(startedAt time.Time) *time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A confirmation covers a record of an unattended restart that the new primary could otherwise lack.
	isRecordConfirmed := h.ownNumber != 0 || h.mark.primaryStartMicroseconds == h.primaryStartedAt.UnixMicro()
	if !isRecordConfirmed || startedAt.Equal(h.primaryStartedAt) {
		return nil
	}
	return new(h.checkedAt)
}

// parseConfirmedTimeline returns the timeline that a cause from pgland.check_history names, or 0.
func parseConfirmedTimeline(restoreCause string) (timeline uint32) {
	_, _ = fmt.Sscanf(restoreCause, "it lacks commits that a server confirmed on timeline %d", &timeline)
	return timeline
}

func (h *history) getMark(identity string, firstNumber int64) (mark historyMark, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if identity == h.identity {
		mark = h.mark
		if firstNumber == h.firstNumber {
			return mark, nil
		}
	}
	if h.directory != "" {
		file, storedMark, err := openHistoryFile(h.directory, identity, firstNumber, h.hostsDigest)
		if err != nil {
			return historyMark{}, fmt.Errorf("open the history in state_directory: %w", err)
		}
		mark = selectHighestMark(mark, storedMark)
		_ = h.file.Close() // It can be nil.
		h.file = file
	}
	h.identity = identity
	h.firstNumber = firstNumber
	h.mark = mark
	return mark, nil
}

func (h *history) raiseMark(mark historyMark) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.ownNumber = max(h.ownNumber, mark.number)
	h.mark = selectHighestMark(h.mark, mark)
	select {
	case h.raised <- struct{}{}:
	default:
	}
}

// saveMark does not hold the mutex during the write, so a slow disk delays no Confirm.
func (h *history) saveMark(isSynced bool) error {
	h.mutex.Lock()
	file := h.file
	mark := h.mark
	h.mutex.Unlock()
	if file == nil {
		return nil
	}
	_, err := fmt.Fprintf(io.NewOffsetWriter(file, 0), markFormat, mark.timeline, mark.number, mark.lsn, mark.primaryStartMicroseconds)
	if err == nil && isSynced {
		err = file.Sync()
	}
	return err
}

// saveHistory writes each new mark until ctx ends, and syncs once per historyInterval.
func (p *Pool) saveHistory(ctx context.Context) {
	var syncedAt time.Time
	var wasFailing bool
	for isLast := false; !isLast; {
		select {
		case <-p.history.raised:
		case <-ctx.Done():
		}
		isLast = ctx.Err() != nil // The last save begins after ctx has ended, so it has the final mark.
		isSynced := isLast || time.Since(syncedAt) >= historyInterval
		if isSynced {
			syncedAt = time.Now()
		}
		err := p.history.saveMark(isSynced)
		if err != nil && !wasFailing {
			p.logger.Warn("cannot save the history in state_directory", "error", err)
		}
		wasFailing = err != nil
	}
	p.history.mutex.Lock()
	defer p.history.mutex.Unlock()
	_ = p.history.file.Close() // It can be nil.
}

// confirmPeriodically runs until ctx ends. A failure only leaves the mark older.
func (p *Pool) confirmPeriodically(ctx context.Context) {
	for ticks := time.Tick(historyInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if _, err := p.CheckQuorum(ctx); err != nil {
			continue
		}
		if conn, err := p.Acquire(ctx); err == nil {
			_ = p.Confirm(ctx, conn.Conn())
			conn.Release()
		}
	}
}
