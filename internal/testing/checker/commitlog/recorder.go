// Package commitlog yields every transaction that a cluster committed between
// two moments, in commit order, even if the primary changed in between.
//
// A logical slot does not survive a failover, but the WAL does. So a [Recorder]
// creates a slot, keeps a copy of its state file and drops it. It then archives
// the WAL segments of whichever node is the primary. At the end it copies the
// final primary, adds the slot and the segments to the copy, and decodes there.
//
// Invariants:
//  1. The log follows the final primary's timeline history. A transaction that a
//     failover discarded is not in it.
//  2. The log starts exactly at the state of [Log.Initial] and ends exactly at
//     that of [Log.Final].
//  3. A missing segment is an error, never a shorter log.
package commitlog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/jackc/pglogrepl"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

// Recorder collects what is needed to decode the log later.
type Recorder struct {
	nodes     []nodes.Node
	directory string
	binaries  postgres.Binaries
	slotName  string
	slotState []byte
	timeZone  string
	initial   *Copy
	archive   *archive
	// releaseCatalog ends the hold on old catalog rows.
	releaseCatalog func()
}

// StartRecorder copies the primary into directory and starts to archive its WAL.
// The nodes' URLs must be a superuser's. The caller must call Stop.
func StartRecorder(ctx context.Context, list []nodes.Node, directory string) (*Recorder, error) {
	binaries, err := postgres.FindBinaries()
	if err != nil {
		return nil, err
	}
	recorder := &Recorder{nodes: list, directory: directory, binaries: binaries, slotName: "checker_" + strings.ToLower(rand.Text())}
	primary, err := nodes.FindPrimary(ctx, list)
	if err != nil {
		return nil, err
	}
	if recorder.archive, err = startArchive(ctx, list, primary, filepath.Join(directory, "wal")); err != nil {
		return nil, err
	}
	if err = recorder.saveSlot(ctx, primary); err == nil {
		recorder.initial, err = recorder.copyNode(ctx, primary, "initial")
	}
	if err != nil {
		recorder.Stop()
		return nil, err
	}
	return recorder, nil
}

// saveSlot drops the slot at once, so that it holds back neither WAL nor vacuum.
func (r *Recorder) saveSlot(ctx context.Context, primary nodes.Node) error {
	connection, err := primary.Connect(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	var oldestID uint64
	if err := connection.QueryRow(ctx, `SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint`).Scan(&oldestID); err != nil {
		return err
	}
	if r.releaseCatalog, err = holdCatalog(ctx, r.nodes, primary, oldestID); err != nil {
		return err
	}
	err = connection.QueryRow(ctx, `
		SELECT pg_read_binary_file('pg_replslot/' || slot_name || '/state'), current_setting('TimeZone'), pg_drop_replication_slot(slot_name)
		FROM pg_create_logical_replication_slot($1, 'test_decoding')`, r.slotName).Scan(&r.slotState, &r.timeZone, nil)
	if err != nil {
		return fmt.Errorf("create a test_decoding slot on %s: %w", primary.Address, err)
	}
	return nil
}

// Stop ends the archiving. It can be called more than once.
func (r *Recorder) Stop() {
	r.archive.stop()
	if r.releaseCatalog != nil {
		r.releaseCatalog()
	}
}

// Log is the recorded history. The caller must call Close.
type Log struct {
	// Initial has the state before the first transaction, Final after the last.
	Initial, Final *Copy
	slotName       string
	startLSN       pglogrepl.LSN
}

// Finish copies the current primary, and starts a server on each of the two copies.
func (r *Recorder) Finish(ctx context.Context) (*Log, error) {
	primary, err := nodes.FindPrimary(ctx, r.nodes)
	if err != nil {
		return nil, err
	}
	final, err := r.copyNode(ctx, primary, "final")
	if err != nil {
		return nil, err
	}
	if err := r.archive.moveInto(ctx, primary, filepath.Join(final.instance.DataDirectory, "pg_wal")); err != nil {
		return nil, err
	}
	slotDirectory := filepath.Join(final.instance.DataDirectory, "pg_replslot", r.slotName)
	if err := errors.Join(os.Mkdir(slotDirectory, 0o700), os.WriteFile(filepath.Join(slotDirectory, "state"), r.slotState, 0o600),
		postgres.GetAccount().TakeOwnership(final.instance.DataDirectory)); err != nil {
		return nil, fmt.Errorf("add the slot to the final copy: %w", err)
	}
	log := &Log{Initial: r.initial, Final: final, slotName: r.slotName}
	finalErr := make(chan error)
	go func() {
		_, err := final.start(ctx, postgres.Settings{"wal_level": "logical", "autovacuum": "off", "timezone": r.timeZone,
			"logical_decoding_work_mem": "512MB"})
		finalErr <- err
	}()
	log.startLSN, err = r.initial.start(ctx, postgres.Settings{"wal_level": "minimal", "max_wal_senders": "0",
		"autovacuum_naptime": "2s", "autovacuum_vacuum_cost_delay": "0", "timezone": r.timeZone})
	if err = errors.Join(err, <-finalErr); err != nil {
		return nil, errors.Join(err, log.Close(ctx))
	}
	return log, nil
}

// Close stops the servers of both copies.
func (l *Log) Close(ctx context.Context) error {
	ctx = context.WithoutCancel(ctx)
	return errors.Join(l.Initial.stop(ctx), l.Final.stop(ctx))
}
