package series

// Rows that exchange their keys leave each list unchanged, and ordinary inserts and deletes change it. So a series stores up to where the
// change feed's commits were judged, and after an interruption it reads the primary's WAL from there for the transactions that can have moved a row.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/sql/catalog"
)

// feedPosition separates the commits whose moves were judged from the later ones. It is stored.
type feedPosition struct {
	SystemID int64
	// MinID, MaxID and RunningIDs are the parts of a pg_snapshot in which only the former are visible.
	MinID      int64
	MaxID      int64
	RunningIDs []int64
	// RestartLSN precedes every record of the latter.
	RestartLSN wal.LSN
	Leaves     []leafLayout
}

// widenID returns the 64-bit form of a transaction ID near p.
func (p *feedPosition) widenID(transactionID uint32) int64 {
	return p.MaxID + int64(int32(transactionID-uint32(p.MaxID)))
}

// isJudged takes the ID of a top-level transaction.
func (p *feedPosition) isJudged(transactionID uint32) bool {
	id := p.widenID(transactionID)
	return id < p.MinID || id < p.MaxID && !slices.Contains(p.RunningIDs, id)
}

// leafLayoutsSQL returns a [leafLayout] for each leaf of the table $1, whose identity has the columns $2. $3 is its Kind.
const leafLayoutsSQL = `
	SELECT $1::text, c.oid, (SELECT oid FROM pg_database WHERE datname = current_database()), relfilenode, $3::text, lengths, alignments, is_identity
	FROM (SELECT t.oid FROM pg_class t JOIN pg_namespace n ON n.oid = relnamespace, parse_ident($1) parts WHERE nspname = parts[1]::name AND relname = parts[2]::name) root,
	  pg_class c, LATERAL (
	    SELECT array_agg(attlen ORDER BY attnum), array_agg(CASE attalign WHEN 'c' THEN 1 WHEN 's' THEN 2 WHEN 'i' THEN 4 ELSE 8 END ORDER BY attnum),
	      array_agg(attname = ANY ($2::name[]) ORDER BY attnum)
	    FROM pg_attribute WHERE attrelid = c.oid AND attnum BETWEEN 1 AND (SELECT max(attnum) FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY ($2::name[]))
	  ) columns (lengths, alignments, is_identity)
	WHERE relkind = 'r' AND c.oid = ANY (ARRAY(
	  WITH RECURSIVE tree AS (SELECT root.oid UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = tree.oid) TABLE tree))
	ORDER BY c.oid`

// readFeedPosition returns the present position, which is valid once the feed has delivered the earlier commits. service is a session of the service role.
func readFeedPosition(ctx context.Context, service catalog.Querier, definitions []listDefinition) (*feedPosition, error) {
	position := &feedPosition{}
	var restartLSN uint64
	err := service.QueryRow(ctx, `
		SELECT (SELECT system_identifier FROM pg_control_system()), pg_snapshot_xmin(pg_current_snapshot())::text::bigint, pg_snapshot_xmax(pg_current_snapshot())::text::bigint,
		  ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::bigint), coalesce(max(restart_lsn) - '0/0', 0)::bigint
		FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, $1) AND active AND confirmed_flush_lsn IS NOT NULL`,
		install.FeedSlotPrefix).Scan(&position.SystemID, &position.MinID, &position.MaxID, &position.RunningIDs, &restartLSN)
	if err == nil && restartLSN == 0 {
		return nil, changefeed.ErrNotStreaming
	}
	position.RestartLSN = wal.LSN(restartLSN)
	for _, definition := range definitions {
		if err == nil && (definition.hasIdentity() || definition.Kind == listUpdates) {
			rows, _ := service.Query(ctx, leafLayoutsSQL, definition.Table, definition.Identity, definition.Kind)
			position.Leaves, err = pgx.AppendRows(position.Leaves, rows, pgx.RowToStructByPos[leafLayout])
		}
	}
	return position, err
}

// verifyMissedCommits follows compareLists, and returns a *model.Refusal if a commit after the stored position can have moved a row.
// present is the position after the interruption.
func (v *verification) verifyMissedCommits(ctx context.Context, service *primary.Pool, present *feedPosition) error {
	stored := v.lists.position
	if stored == nil || v.remaining.Upper == nil { // An earlier release has stored no position.
		return v.requireEqualLists()
	}
	counter, err := countLoggedWrites(ctx, service, v.guard.log.GetSeriesID(), stored, present)
	if errors.Is(err, wal.ErrUnreadable) {
		return cmp.Or(v.requireEqualLists(), v.requireUnwrittenRows(ctx, stored, err))
	} else if err != nil {
		return err
	}
	// The WAL has no record for each row of a table that was attached or rewritten.
	hasOtherFiles := !slices.EqualFunc(stored.Leaves, present.Leaves, func(left, right leafLayout) bool { return left.FileNode == right.FileNode })
	for _, definition := range v.lists.definitions {
		hasDifference := slices.Contains(v.differingTables, definition.Table)
		deletions := counter.deletionsByTable[definition.Table]
		if deletions == nil {
			deletions = &tableDeletions{}
		}
		var transactionIDs []int64
		for key, written := range counter.counts {
			// A parent map follows a row that is deleted and inserted again.
			hasReusedKey := written.reinsertCount > 0 && max(written.insertCount, written.deleteCount) > 1
			hasReplacement := definition.Kind == listKeys && (written.hasTruncation || hasReusedKey || deletions.hasReusedKey && min(written.insertCount, written.deleteCount) > 0)
			if key.table == definition.Table && (written.hasKeyUpdate || hasReplacement) {
				transactionIDs = append(transactionIDs, stored.widenID(key.transactionID))
			}
		}
		hasCommit, err := hasMissedCommit(ctx, service, v.guard.log.GetSeriesID(), transactionIDs)
		switch {
		case err != nil:
			return err
		case hasDifference && (hasCommit || hasOtherFiles || deletions.hasDelete && deletions.hasInsert):
			return v.newDifferenceRefusal(definition.Table)
		case hasCommit && definition.Kind == listUpdates:
			return newInterruptionRefusal(v.remaining, "someone has meanwhile updated rows of "+definition.Table+", which pgland cannot identify")
		case hasCommit:
			return newInterruptionRefusal(v.remaining, "someone has meanwhile changed a key of "+definition.Table+", or replaced its rows by others with the same keys")
		}
	}
	return nil
}

func (v *verification) requireEqualLists() error {
	if len(v.differingTables) > 0 {
		return v.newDifferenceRefusal(v.differingTables[0])
	}
	return nil
}

func (v *verification) newDifferenceRefusal(table string) error {
	return newInterruptionRefusal(v.remaining, "someone has meanwhile added or removed remaining keys of "+table+" in a way that can be a move")
}

// countLoggedWrites reads the WAL from stored up to the flush position. It omits the landed parts of the series.
func countLoggedWrites(ctx context.Context, service *primary.Pool, seriesID string, stored, present *feedPosition) (*writeCounter, error) {
	if stored.SystemID != present.SystemID {
		return nil, fmt.Errorf("%w: it is that of another cluster", wal.ErrUnreadable)
	}
	config, err := service.GetConnConfig()
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["application_name"] = "pgland_series_wal"
	var partIDs []int64
	err = service.QueryRow(ctx, `SELECT ARRAY(SELECT transaction_id::text::bigint FROM pgland.proposals JOIN pgland.verdicts ON proposal_id = id
		WHERE series_id = $1 AND transaction_id::text::bigint >= $2)`, seriesID, stored.MinID).Scan(&partIDs)
	if err != nil {
		return nil, err
	}
	counter := newWriteCounter(slices.Concat(stored.Leaves, present.Leaves), func(transactionID uint32) bool {
		return stored.isJudged(transactionID) || slices.Contains(partIDs, stored.widenID(transactionID))
	})
	return counter, wal.ScanRecords(ctx, &config.Config, stored.RestartLSN, counter.addRecord)
}

// hasMissedCommit reports whether one of transactionIDs has committed, and is no part of the series. The feed delivers one that is still open.
func hasMissedCommit(ctx context.Context, service catalog.Querier, seriesID string, transactionIDs []int64) (hasCommit bool, err error) {
	if len(transactionIDs) == 0 {
		return false, nil
	}
	var committedIDs []string
	err = service.QueryRow(ctx, `SELECT ARRAY(SELECT id::text FROM unnest($1::bigint[]) id WHERE coalesce(pg_xact_status(id::text::xid8), 'committed') = 'committed')`,
		transactionIDs).Scan(&committedIDs)
	if err != nil {
		return false, err
	}
	// Only this later snapshot is certain to have the verdicts of committedIDs.
	err = service.QueryRow(ctx, `SELECT EXISTS (SELECT unnest($1::text[]) EXCEPT
		SELECT transaction_id::text FROM pgland.proposals JOIN pgland.verdicts ON proposal_id = id WHERE series_id = $2)`, committedIDs, seriesID).Scan(&hasCommit)
	return hasCommit, err
}

// requireUnwrittenRows replaces the WAL, which is unreadable for cause. A move that leaves a list of keys unchanged writes a remaining row.
func (v *verification) requireUnwrittenRows(ctx context.Context, stored *feedPosition, cause error) error {
	for _, definition := range v.lists.definitions {
		remaining := KeyRange{Key: Key{Columns: definition.KeyColumns}, Lower: v.remaining.Lower, Upper: v.remaining.Upper}
		mayBeWritten := definition.Kind == listParents
		var err error
		if definition.Kind == listUpdates {
			remaining = KeyRange{}
		}
		if definition.Kind == listKeys || definition.Kind == listUpdates {
			err = readWithScript(ctx, v.connection, definition.Script, func() error {
				return v.connection.QueryRow(ctx, fmt.Sprintf(`SELECT EXISTS (SELECT FROM %s WHERE %s AND pg_catalog.age(xmin)
					OPERATOR(pg_catalog.<=) (SELECT pg_catalog.age(pg_catalog.xid($1::bigint::pg_catalog.text::pg_catalog.xid8))))`,
					definition.Table, remaining.formatCondition("")), stored.MinID).Scan(&mayBeWritten)
			})
		}
		if code := sqlstate.GetCode(err); err != nil && (code == "" || sqlstate.IsTransient(code)) {
			return err
		}
		if err != nil || mayBeWritten { // Reading xmin needs a privilege on the whole table.
			refusal := newInterruptionRefusal(v.remaining, fmt.Sprintf("pgland cannot examine the writes to %s since then (%v)", definition.Table, cause))
			refusal.Hint += " A wal_keep_size that covers the interruption, on every node, lets a series continue."
			return refusal
		}
	}
	return nil
}
