package changefeed

// Invariants of a stream:
//
//  1. Every commit that ends in (start, deliveredLSN] has been passed to the
//     Consumer completely.
//  2. The replication connection and the marker connection lead to the same
//     server process, and the failure of either ends the stream. So their LSNs
//     belong to one history.
//  3. The position acknowledged to the server never exceeds what a majority has
//     flushed. If synchronous_standby_names contains "*", as it does under
//     Patroni while no standby is available, the server counts the feed as a
//     standby. The position is then also one that the required number of real
//     standbys has flushed, and an invalid position follows it at once.
//  4. The slot is dropped by this process past the WAL limit. When this process is
//     silent, the server drops a temporary slot, and limits a persistent one to
//     max_slot_wal_keep_size.

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/base/panics"
)

const readBufferSize = 256 << 10

// stream is one period of coverage.
type stream struct {
	*slot
	feed *Feed
	// ctx ends with the stream, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc

	hasCoverage  bool
	deliveredLSN atomic.Uint64
	// recentTransactionID is a 64-bit ID within 2^31 of every ID in the stream.
	recentTransactionID atomic.Uint64

	markers markerQueue
	limits  retentionLimits
	// buffer is nil unless the stream is paced.
	buffer *receiveBuffer
}

// runStream runs one stream and returns the error that ended it.
func (f *Feed) runStream(ctx context.Context) error {
	ctx, stopWatching, err := f.pool.WatchPrimary(ctx)
	if err != nil {
		return err
	}
	defer stopWatching()
	baseConfig, err := f.pool.GetConnConfig()
	if err != nil {
		return err
	}
	config := newSessionConfig(baseConfig)
	markerConn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer closeConn(ctx, markerConn)
	if err := checkPublications(ctx, markerConn); err != nil {
		return err
	}
	transcoder, err := loadTranscoder(ctx, markerConn)
	if err != nil {
		return err
	}

	slot, limits, err := f.openSlot(ctx, markerConn, config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = slot.socket.Close() })

	stream := &stream{slot: slot, feed: f, ctx: ctx, cancel: cancel, limits: limits, markers: markerQueue{requests: make(chan chan LSN), callerArrived: make(chan struct{}, 1)}}
	stream.deliveredLSN.Store(uint64(slot.start.LSN))
	decoder := newDecoder(f.consumer, &stream.recentTransactionID, f.metrics.changes)
	decoder.transcoder = transcoder
	frontend := pgproto3.NewFrontend(bufio.NewReaderSize(newPacedReader(stream, decoder), readBufferSize), slot.socket)
	if err := startReplication(frontend, slot); err != nil {
		return err
	}
	// This also proves that markerConn leads to the same server, and that the stream starts at slot.start.
	if err := stream.inspectSlot(ctx, markerConn); err != nil {
		return err
	}
	// Coverage starts with the first message, so that no Sync waits while the server reads the retained WAL.
	if _, err := markerConn.Exec(ctx, markerQuery); err != nil {
		return fmt.Errorf("write a marker: %w", err)
	}

	var goroutines sync.WaitGroup
	goroutines.Go(func() { cancel(f.recoverPanic(func() error { return stream.writeMarkers(ctx, markerConn) })) })
	goroutines.Go(func() { cancel(f.recoverPanic(func() error { return stream.monitorSlot(ctx) })) })
	cancel(f.recoverPanic(func() error { return stream.receiveMessages(frontend, decoder) }))

	cause := context.Cause(ctx)
	f.setState(nil, cause)
	if stream.hasCoverage {
		f.metrics.streaming.Set(0)
		f.metrics.gaps.Inc()
		f.consumer.EndCoverage(cause)
	}
	goroutines.Wait()
	return cause
}

func (s *stream) startCoverage() {
	s.hasCoverage = true
	s.feed.failedReuseCount = 0
	s.feed.logger.Info("change feed started", "slot", s.name, "timeline", s.start.Timeline, "lsn", s.start.LSN)
	s.feed.consumer.StartCoverage(s.start)
	s.feed.setState(s, nil)
	s.feed.metrics.streaming.Set(1)
}

// recoverPanic logs a panic in task and returns it as an error. That ends the
// coverage, so the Consumer discards whatever state the panic has left.
func (f *Feed) recoverPanic(task func() error) error {
	err := panics.Call(task)
	if recovered := panics.Find(err); recovered != nil {
		f.logger.Error("the change feed panicked", "error", recovered, "stack", recovered.Stack)
	}
	return err
}

func startReplication(frontend *pgproto3.Frontend, slot *slot) error {
	frontend.SendQuery(&pgproto3.Query{String: slot.formatStartCommand()})
	err := frontend.Flush()
	for err == nil {
		var message pgproto3.BackendMessage
		message, err = frontend.Receive()
		switch message := message.(type) {
		case *pgproto3.CopyBothResponse:
			return nil
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		}
	}
	return fmt.Errorf("start replication: %w", err)
}

// receiveMessages feeds the Consumer until the connection fails.
func (s *stream) receiveMessages(frontend *pgproto3.Frontend, decoder *decoder) error {
	for {
		message, err := frontend.Receive()
		if err != nil {
			return fmt.Errorf("read the replication stream: %w", err)
		}
		switch message := message.(type) {
		case *pgproto3.CopyData:
			if !s.hasCoverage && bytes.HasPrefix(message.Data, []byte{pglogrepl.XLogDataByteID}) {
				s.startCoverage()
			}
			completeLSN, err := decoder.decodeCopyData(message.Data)
			if err != nil {
				return err
			}
			if uint64(completeLSN) > s.deliveredLSN.Load() {
				s.deliveredLSN.Store(uint64(completeLSN))
				s.markers.releaseWaiters(completeLSN)
			}
		case *pgproto3.ErrorResponse:
			return fmt.Errorf("read the replication stream: %w", pgconn.ErrorResponseToPgError(message))
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return errors.New("the server ended the replication stream")
		}
	}
}
