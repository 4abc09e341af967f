package scheduler

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/jackc/pglogrepl"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

// maxCachedEvidenceBytes limits, by their JSON size, the decoded rehearsals
// that stay in memory. The others are read again when they land.
const maxCachedEvidenceBytes = 48 << 20

// watchRegistry keeps a watch on each open rehearsal's footprint, so that its
// seal is up to date whenever the landing is requested.
type watchRegistry struct {
	store *store.Store
	index *seal.Index

	mutex   sync.Mutex
	entries map[store.RehearsalID]*watchEntry
	// preliminaryWatches are those of running rehearsals, by run ID.
	preliminaryWatches map[string]*seal.Watch
	cachedBytes        int
}

type watchEntry struct {
	// mutex is held while the rehearsal is read, and guards the other fields.
	mutex sync.Mutex
	watch *seal.Watch
	// cached is nil if the rehearsal did not fit in maxCachedEvidenceBytes.
	cached      *watchedRehearsal
	cachedBytes int
	isClosed    bool
}

// watchedRehearsal is a stored rehearsal and its watch. It is immutable.
type watchedRehearsal struct {
	// hasOtherFormat means that another release stored evidence, which this one cannot use.
	hasOtherFormat bool
	report         model.Rehearsal
	evidence       rehearsal.Evidence
	watch          *seal.Watch
}

func newWatchRegistry(proposals *store.Store, index *seal.Index) *watchRegistry {
	return &watchRegistry{store: proposals, index: index, entries: map[store.RehearsalID]*watchEntry{}, preliminaryWatches: map[string]*seal.Watch{}}
}

// load returns a rehearsal, and starts its watch if there is none.
func (r *watchRegistry) load(ctx context.Context, id store.RehearsalID) (*watchedRehearsal, error) {
	r.mutex.Lock()
	entry := r.entries[id]
	if entry == nil {
		entry = &watchEntry{}
		r.entries[id] = entry
	}
	r.mutex.Unlock()
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.isClosed {
		return nil, fmt.Errorf("proposal %s has ended: %w", id.ProposalID, store.ErrLeaseLost)
	} else if entry.cached != nil {
		return entry.cached, nil
	}
	stored, err := r.store.GetRehearsal(ctx, id.ProposalID, id.Number)
	if err != nil {
		return nil, fmt.Errorf("read rehearsal %d of proposal %s: %w", id.Number, id.ProposalID, err)
	}
	loaded := &watchedRehearsal{report: stored.Report, hasOtherFormat: stored.EvidenceFormat != rehearsal.EvidenceFormat}
	var decodingError error
	loaded.evidence, decodingError = rehearsal.DecodeEvidence(stored.EvidenceFormat, stored.Evidence)
	since, err := convertBranchPoint(stored.Report.BranchPoint)
	if err := errors.Join(err, decodingError); err != nil {
		return nil, fmt.Errorf("decode rehearsal %d of proposal %s: %w", id.Number, id.ProposalID, err)
	}
	r.mutex.Lock()
	preliminary := r.preliminaryWatches[loaded.evidence.RunID]
	if r.cachedBytes+len(stored.Evidence) <= maxCachedEvidenceBytes {
		entry.cached, entry.cachedBytes = loaded, len(stored.Evidence)
		r.cachedBytes += entry.cachedBytes
	}
	r.mutex.Unlock()
	if entry.watch == nil {
		entry.watch = r.index.ContinueWatch(preliminary, loaded.evidence.Footprint, since)
	}
	loaded.watch = entry.watch
	return loaded, nil
}

func convertBranchPoint(point model.BranchPoint) (seal.Since, error) {
	lsn, err := pglogrepl.ParseLSN(point.LSN)
	return seal.Since{LSN: lsn, Timeline: point.Timeline, Time: point.Time}, err
}

// refresh starts the watches of new rehearsals and closes those of ended proposals.
func (r *watchRegistry) refresh(ctx context.Context) error {
	// In this order, a rehearsal that no longer runs has its final watch before its preliminary one ends.
	runIDs, err := r.store.ListRunningRehearsals(ctx)
	if err != nil {
		return err
	}
	if err := r.refreshStoredRehearsals(ctx); err != nil {
		return err
	}
	r.mutex.Lock()
	unlisted := maps.Clone(r.preliminaryWatches)
	r.mutex.Unlock()
	for _, runID := range runIDs {
		if unlisted[runID] == nil {
			err = errors.Join(err, r.watchRunningRehearsal(ctx, runID))
		}
		delete(unlisted, runID)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for runID, watch := range unlisted {
		watch.Close()
		delete(r.preliminaryWatches, runID)
	}
	return err
}

func (r *watchRegistry) refreshStoredRehearsals(ctx context.Context) error {
	// A watch that starts after this copy is not judged by a list that may predate it.
	r.mutex.Lock()
	unlisted := maps.Clone(r.entries)
	r.mutex.Unlock()
	ids, err := r.store.ListOpenRehearsals(ctx)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if entry := unlisted[id]; entry == nil || !entry.isStarted() {
			_, loadError := r.load(ctx, id)
			err = errors.Join(err, loadError)
		}
		delete(unlisted, id)
	}
	for id, entry := range unlisted {
		r.closeEntry(id, entry)
	}
	return err
}

func (e *watchEntry) isStarted() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.watch != nil
}

func (r *watchRegistry) closeEntry(id store.RehearsalID, entry *watchEntry) {
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.isClosed = true; entry.watch != nil {
		entry.watch.Close()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cachedBytes -= entry.cachedBytes
	delete(r.entries, id)
}

func (r *watchRegistry) watchRunningRehearsal(ctx context.Context, runID string) error {
	running, err := r.store.GetRunningRehearsal(ctx, runID)
	if err != nil {
		return fmt.Errorf("read the running rehearsal %s: %w", runID, err)
	}
	var preliminary footprint.Footprint
	since, err := convertBranchPoint(running.BranchPoint)
	if err := errors.Join(err, json.Unmarshal(running.Footprint, &preliminary)); err != nil {
		return fmt.Errorf("decode the running rehearsal %s: %w", runID, err)
	}
	watch := r.index.Watch(&preliminary, since)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.preliminaryWatches[runID] = watch
	return nil
}

func (r *watchRegistry) close() {
	for id, entry := range r.entries {
		r.closeEntry(id, entry)
	}
	for _, watch := range r.preliminaryWatches {
		watch.Close()
	}
}
