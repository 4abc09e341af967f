package recording

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/generate/recording/proxy"
	"github.com/pgland/pgland/internal/generate/recording/record"
	"github.com/pgland/pgland/model"
)

const (
	// retryTimeout is the longest outage of the primary that a branch survives during a commit.
	retryTimeout   = 2 * time.Minute
	retryDelay     = 200 * time.Millisecond
	attemptTimeout = 10 * time.Second
)

var (
	// ErrNotFound means that the principal has no branch with this name and its role.
	ErrNotFound = errors.New("you have no such branch")
	// ErrTooManyBranches means that a branch must be dropped first.
	ErrTooManyBranches = errors.New("too many branches are open")
	// ErrIncompleteRecord means that the primary has lost statements that a majority had.
	ErrIncompleteRecord = errors.New("the record is incomplete")
	// ErrNoBranchHost means that the record of a closed branch could not be replayed.
	ErrNoBranchHost = errors.New("no branch host can replay the record")
)

// store keeps branches and their records on the primary.
type store struct{ pool *primary.Pool }

// retry calls attempt until it succeeds, the branch is dropped, or retryTimeout has passed.
func retry(ctx context.Context, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(retryTimeout); ; {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil || errors.Is(err, errDropped) || time.Now().After(deadline) {
			return err
		}
		if clock.Sleep(ctx, retryDelay) != nil {
			return context.Cause(ctx)
		}
	}
}

// writeDurably scans the row of sql, and returns nil once a majority has its writes.
func (s store) writeDurably(ctx context.Context, destination any, sql string, arguments ...any) error {
	connection, err := s.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer connection.Release()
	batch := &pgx.Batch{}
	batch.Queue(`SELECT set_config('synchronous_commit', 'off', true)`)
	batch.Queue(sql, arguments...).QueryRow(func(row pgx.Row) error { return row.Scan(destination) })
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	return s.pool.Confirm(ctx, connection.Conn())
}

// insert returns the primary's position if it has inserted the row, and 0 if the
// name exists or a limit is reached.
func (s store) insert(ctx context.Context, id string, owner Owner, name, serverName string, limits Config) (minLSN pglogrepl.LSN, err error) {
	err = s.writeDurably(ctx, &minLSN, `
		WITH inserted AS (
		  INSERT INTO pgland.recorded_branches (id, principal, role_name, name, server_name)
		  SELECT $1, $2, $3, $4, $5
		  WHERE (SELECT count(*) < $6 AND count(*) FILTER (WHERE principal = $2) < $7
		         FROM pgland.recorded_branches WHERE state <> 'closed' AND heartbeat_at > now() - $8::interval)
		  ON CONFLICT (principal, role_name, name) DO NOTHING RETURNING id)
		SELECT CASE WHEN EXISTS (SELECT FROM inserted) THEN pg_current_wal_insert_lsn() ELSE '0/0' END`,
		id, owner.Principal, owner.Role, name, serverName, limits.MaxBranches, limits.MaxBranchesPerPrincipal, heartbeatTimeout)
	return minLSN, err
}

// setState also replaces the branch's handle, which is nil unless the branch is open.
func (s store) setState(ctx context.Context, id string, state model.RecordedBranch, handle *branch.Handle) error {
	var encryptedHandle json.RawMessage
	if handle != nil {
		cipher, err := s.pool.GetCipher(ctx)
		if err != nil {
			return err
		}
		plaintext, err := json.Marshal(handle)
		if err != nil {
			return err
		}
		encryptedHandle = cipher.EncryptJSON(plaintext)
	}
	return s.writeDurably(ctx, nil, `
		WITH updated AS (
		  UPDATE pgland.recorded_branches SET state = $2, detail = $3, url = $4, branch_point = coalesce($5, branch_point), encrypted_handle = $6 WHERE id = $1)
		SELECT true`, id, state.State, state.Detail, state.URL, state.BranchPoint, encryptedHandle)
}

// renew returns those of ids that exist and whose principal may still use a branch.
func (s store) renew(ctx context.Context, ids []string) (liveIDs []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	batch := &pgx.Batch{}
	batch.Queue(`SELECT set_config('synchronous_commit', 'off', true)`)
	batch.Queue(`
		WITH renewed AS (
		  UPDATE pgland.recorded_branches b SET heartbeat_at = now()
		  WHERE id = ANY ($1) AND EXISTS (
		    SELECT FROM pgland.tokens t
		    WHERE (t.principal, t.role_name) = (b.principal, b.role_name) AND 'submit' = ANY (scopes)
		      AND revoked_at IS NULL AND (expires_at > now()) IS NOT FALSE)
		  RETURNING id)
		SELECT ARRAY(TABLE renewed)`, ids).QueryRow(func(row pgx.Row) error { return row.Scan(&liveIDs) })
	err = s.pool.SendBatch(ctx, batch).Close()
	return liveIDs, err
}

// branchStore is the [proxy.Primary] of one branch.
type branchStore struct {
	store
	id string
}

// ReserveKeys retries. An attempt that fails can leave a gap in the sequence.
func (s branchStore) ReserveKeys(ctx context.Context, request proxy.KeyRequest) (keys *record.KeyRange, err error) {
	err = retry(ctx, func(ctx context.Context) error {
		return s.writeDurably(ctx, &keys, `SELECT pgland.reserve_keys($1, $2, $3, $4)`, request.SequenceOID, request.Position, request.Count, s.id)
	})
	if keys != nil {
		keys.Column = request.Column
	}
	return keys, err
}

// AppendEntries retries, and each attempt is idempotent.
func (s branchStore) AppendEntries(ctx context.Context, entries []*record.Entry) error {
	return retry(ctx, func(ctx context.Context) error {
		contents, err := s.encryptEntries(ctx, entries)
		if err != nil {
			return err
		}
		var exists bool
		err = s.writeDurably(ctx, &exists, `
			WITH branch AS (
			  UPDATE pgland.recorded_branches SET statement_count = greatest(statement_count, $3) WHERE id = $1 RETURNING id
			), inserted AS (
			  INSERT INTO pgland.recorded_statements
			  SELECT id, key::integer, value FROM branch, jsonb_each($2) ON CONFLICT DO NOTHING)
			SELECT EXISTS (TABLE branch)`, s.id, contents, entries[len(entries)-1].Number)
		if err == nil && !exists {
			return errDropped
		}
		return err
	})
}

// encryptEntries returns the documents for entries, by statement number.
func (s store) encryptEntries(ctx context.Context, entries []*record.Entry) (map[int]json.RawMessage, error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	contents := map[int]json.RawMessage{}
	for _, entry := range entries {
		plaintext, err := json.Marshal(entry)
		if err != nil {
			return nil, err
		}
		contents[entry.Number] = cipher.EncryptJSON(plaintext)
	}
	return contents, nil
}

// list returns all of owner's branches if name is empty.
func (s store) list(ctx context.Context, owner Owner, name string) ([]model.RecordedBranch, error) {
	rows, _ := s.pool.Query(ctx, `
		SELECT name, CASE WHEN is_lost THEN 'closed' ELSE state END, CASE WHEN is_lost THEN 'its server does not answer' ELSE detail END,
		       role_name::text, CASE WHEN is_lost THEN '' ELSE url END, server_name, branch_point, statement_count, created_at, pgland.derive_secret(id)
		FROM pgland.recorded_branches, LATERAL (SELECT state <> 'closed' AND heartbeat_at < now() - $4::interval AS is_lost) liveness
		WHERE principal = $1 AND role_name = $2 AND $3 IN ('', name) ORDER BY created_at DESC LIMIT 1000`,
		owner.Principal, owner.Role, name, heartbeatTimeout)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (model.RecordedBranch, error) {
		found, err := pgx.RowToStructByPos[struct {
			model.RecordedBranch
			Password string
		}](row)
		if location, parseError := url.Parse(found.URL); parseError == nil && found.URL != "" {
			location.User = url.UserPassword(found.Role, found.Password)
			found.URL = location.String()
		}
		return found.RecordedBranch, err
	})
}

// derivePassword returns a branch's password. It is not stored, because a dump would contain it.
func (s store) derivePassword(ctx context.Context, id string) (password string, err error) {
	err = retry(ctx, func(ctx context.Context) error {
		return s.pool.QueryRow(ctx, `SELECT pgland.derive_secret($1)`, id).Scan(&password)
	})
	return password, err
}

// readRecord returns a branch's entries, and its handle unless it has closed.
func (s store) readRecord(ctx context.Context, owner Owner, name string) (entries []*record.Entry, handle *branch.Handle, err error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return nil, nil, err
	}
	var expectedCount int
	var contents [][]byte
	var encryptedHandle []byte
	err = s.pool.QueryRow(ctx, `
		SELECT statement_count, ARRAY(SELECT content FROM pgland.recorded_statements WHERE branch_id = id ORDER BY statement_number), encrypted_handle
		FROM pgland.recorded_branches WHERE principal = $1 AND role_name = $2 AND name = $3`,
		owner.Principal, owner.Role, name).Scan(&expectedCount, &contents, &encryptedHandle)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil, nil, ErrNotFound
	case err == nil && len(contents) != expectedCount:
		return nil, nil, fmt.Errorf("%w: it has %d of %d statements", ErrIncompleteRecord, len(contents), expectedCount)
	case err == nil && encryptedHandle != nil:
		handle, err = encryption.DecryptDocument[branch.Handle](cipher, encryptedHandle)
	}
	for _, content := range contents {
		entry, err := encryption.DecryptDocument[record.Entry](cipher, content)
		if err != nil {
			return nil, nil, err
		}
		entries = append(entries, entry)
	}
	return entries, handle, err
}

// delete returns the ID of the deleted branch, or "".
func (s store) delete(ctx context.Context, owner Owner, name string) (id string, err error) {
	batch := &pgx.Batch{}
	batch.Queue(`
		WITH deleted AS (DELETE FROM pgland.recorded_branches WHERE principal = $1 AND role_name = $2 AND name = $3 RETURNING id)
		SELECT coalesce((TABLE deleted), '')`, owner.Principal, owner.Role, name).QueryRow(func(row pgx.Row) error { return row.Scan(&id) })
	err = s.pool.ConfirmAwaitedWrite(ctx, batch)
	return id, err
}

func (s store) deleteExpired(ctx context.Context, retention time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	_, err := s.pool.Exec(ctx, `DELETE FROM pgland.recorded_branches WHERE heartbeat_at < now() - $1::interval`, retention)
	return err
}
