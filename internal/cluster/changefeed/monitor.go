package changefeed

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// maxMonitorInterval is the longest time between two checks of the slot.
const maxMonitorInterval = 500 * time.Millisecond

// postgresEpoch is the origin of the protocol's timestamps.
var postgresEpoch = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// monitorSlot enforces the WAL limit and acknowledges progress until either
// fails. It is independent of the Consumer, which may be blocked.
func (s *stream) monitorSlot(ctx context.Context) error {
	timeout := s.feed.config.ServerTimeout
	ticker := time.NewTicker(min(maxMonitorInterval, timeout/4))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
		}
		s.buffer.growIfUnread()
		// If the queries keep failing, no status is sent, so the server drops
		// the slot that nobody is checking.
		status, err := s.computeStatus(ctx, timeout/2)
		switch {
		case errors.Is(err, ErrLagLimit), errors.Is(err, ErrSlotLost), errors.Is(err, errReplaceable):
			return err
		case err != nil:
			s.feed.logger.Debug("replication slot check failed", "error", err)
		default:
			if err := s.sendStatus(status); err != nil {
				return fmt.Errorf("acknowledge the replication stream: %w", err)
			}
		}
	}
}

// standbyStatus is what the feed reports to the server.
type standbyStatus struct {
	lsn LSN
	// isSyncCandidate means that synchronous_standby_names matches the feed.
	isSyncCandidate bool
}

func (s *stream) computeStatus(ctx context.Context, timeout time.Duration) (standbyStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The sender runs on one server only, so a successful inspection shows that
	// the quorum before it was read from that server.
	quorum, err := s.feed.pool.GetQuorum(ctx)
	if err != nil {
		return standbyStatus{}, err
	}
	if err := s.inspectSlot(ctx, s.feed.pool); err != nil {
		return standbyStatus{}, err
	}
	if err := s.checkReplacement(ctx); err != nil {
		return standbyStatus{}, err
	}
	deliveredLSN := min(LSN(s.deliveredLSN.Load()), quorum.FlushLSN)
	s.feed.metrics.lagBytes.Set(float64(quorum.FlushLSN - deliveredLSN))
	return standbyStatus{lsn: min(deliveredLSN, quorum.GetAcknowledgeableLSN()), isSyncCandidate: quorum.HasWildcard()}, nil
}

// inspectSlot checks the slot against the WAL limit and refreshes
// recentTransactionID.
func (s *stream) inspectSlot(ctx context.Context, querier catalog.Querier) error {
	var retainedBytes int64
	var nextTransactionID uint64
	var kind slotKind
	err := querier.QueryRow(ctx, `
		SELECT (pg_current_wal_lsn() - restart_lsn)::bigint, pg_snapshot_xmax(pg_current_snapshot()), `+slotKindSQL+`
		FROM pg_replication_slots WHERE slot_name = $1 AND restart_lsn IS NOT NULL AND active_pid = $2 AND confirmed_flush_lsn <= $3`,
		s.name, s.senderPID, LSN(s.deliveredLSN.Load())).Scan(&retainedBytes, &nextTransactionID, &kind)
	if errors.Is(err, pgx.ErrNoRows) {
		return ErrSlotLost
	}
	if err != nil {
		return fmt.Errorf("inspect the replication slot: %w", err)
	}
	s.recentTransactionID.Store(nextTransactionID)
	s.feed.metrics.retainedWAL.Set(float64(retainedBytes))
	if s.limits.isOutdated(retainedBytes) {
		limits, err := s.feed.loadRetentionLimits(ctx, querier, retainedBytes)
		if err != nil {
			return err
		}
		s.limits = limits
	}
	switch {
	case retainedBytes > s.limits.maxRetainedBytes:
		err = fmt.Errorf("%w: it retained %d bytes, and the limit is %d", ErrLagLimit, retainedBytes, s.limits.maxRetainedBytes)
	case kind > s.limits.maxKind:
		err = fmt.Errorf("%w: the primary's settings or free space no longer permit its kind", ErrSlotLost)
	default:
		return nil
	}
	s.cancel(err)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	return errors.Join(err, dropSlot(ctx, querier, s.name))
}

// sendStatus writes a standby status update. pglogrepl's function for it needs
// exclusive use of the connection, which is being read concurrently.
func (s *stream) sendStatus(status standbyStatus) error {
	messages, err := appendStatusUpdate(nil, status.lsn, status.lsn)
	if err == nil && status.isSyncCandidate {
		// The first update has advanced the slot. The server never selects a WAL sender
		// with an invalid flush position as a synchronous standby.
		messages, err = appendStatusUpdate(messages, status.lsn, 0)
	}
	if err == nil {
		_, err = s.socket.Write(messages)
	}
	return err
}

func appendStatusUpdate(messages []byte, writeLSN, flushLSN LSN) ([]byte, error) {
	update := []byte{pglogrepl.StandbyStatusUpdateByteID}
	update = binary.BigEndian.AppendUint64(update, uint64(writeLSN))
	update = binary.BigEndian.AppendUint64(update, uint64(flushLSN))
	update = binary.BigEndian.AppendUint64(update, 0) // applied: unknown
	update = binary.BigEndian.AppendUint64(update, uint64(time.Since(postgresEpoch).Microseconds()))
	update = append(update, 0) // no reply requested
	return (&pgproto3.CopyData{Data: update}).Encode(messages)
}
