package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/branch/wal"
)

const (
	// A snapshot's volume is complete if its descriptor exists, and survives a
	// power loss if its durability marker exists.
	descriptorSuffix = ".json"
	durableSuffix    = ".durable"
)

// snapshot is a ready snapshot: an immutable, cleanly stopped data directory.
type snapshot struct {
	Boundary    wal.Boundary    `json:"boundary"`
	Fingerprint wal.Fingerprint `json:"fingerprint,omitzero"`
	// CompleteLSN is a position up to which no record ends after Boundary.
	CompleteLSN wal.LSN   `json:"complete_lsn"`
	Time        time.Time `json:"time"`
	BootID      string    `json:"boot_id"`
	StorageKind string    `json:"storage_kind"`

	path string
	// The remaining fields are guarded by snapshotSet.mutex.
	isDurable bool
	// referenceCount counts the set itself, and the clones and the sync in progress.
	referenceCount int
}

func (s *snapshot) getPosition() wal.Position { return wal.Position{LSN: s.CompleteLSN, Time: s.Time} }

// snapshotSet holds the snapshots of a Replica.
type snapshotSet struct {
	directory string
	storage   storage.Driver
	logger    *slog.Logger

	mutex sync.Mutex
	// snapshots is ordered from oldest to newest.
	snapshots []*snapshot
	// majorityLSN is the last argument of prune, and syncing the last target of syncSafe.
	majorityLSN wal.LSN
	syncing     *snapshot
}

func getBootID() string {
	self, _ := process.Identify(os.Getpid())
	return self.BootID
}

func loadSnapshots(directory string, driver storage.Driver, logger *slog.Logger) (*snapshotSet, error) {
	set := &snapshotSet{directory: directory, storage: driver, logger: logger}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			continue
		}
		loaded := &snapshot{path: filepath.Join(directory, entry.Name()), referenceCount: 1}
		content, err := os.ReadFile(loaded.path + descriptorSuffix)
		if err == nil {
			err = json.Unmarshal(content, loaded)
		}
		_, markerErr := os.Stat(loaded.path + durableSuffix)
		loaded.isDurable = markerErr == nil
		_, volumeErr := os.Stat(loaded.path)
		if err == nil && volumeErr == nil && loaded.StorageKind == driver.GetKind() && (loaded.isDurable || (loaded.BootID == getBootID() && driver.GetKind() != storage.Pages)) {
			set.snapshots = append(set.snapshots, loaded)
		} else {
			set.release(loaded)
		}
	}
	slices.SortFunc(set.snapshots, func(a, b *snapshot) int { return cmp.Compare(a.CompleteLSN, b.CompleteLSN) })
	return set, nil
}

// add clones the stopped directory source as the newest snapshot.
func (s *snapshotSet) add(ctx context.Context, source string, added *snapshot) error {
	added.path = filepath.Join(s.directory, fmt.Sprintf("%016X-%s", uint64(added.Boundary.LSN), strings.ToLower(rand.Text()[:8])))
	added.BootID, added.StorageKind, added.referenceCount = getBootID(), s.storage.GetKind(), 1
	content, err := json.Marshal(added)
	if err == nil && (added.StorageKind == storage.Btrfs || added.StorageKind == storage.Reflink) {
		// The clone would write these pages anyway, but could hide an I/O error.
		err = storage.Flush(ctx, source)
	}
	if err == nil {
		err = s.storage.Clone(ctx, source, added.path)
	}
	if err == nil {
		err = os.WriteFile(added.path+descriptorSuffix, content, 0o600)
	}
	if err != nil {
		s.release(added)
		return fmt.Errorf("create a ready snapshot: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots = append(s.snapshots, added)
	return nil
}

// getNewest returns nil if the set is empty. The volume may be deleted at any time.
func (s *snapshotSet) getNewest() *snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findNewest(func(*snapshot) bool { return true })
}

func (s *snapshotSet) findNewest(matches func(*snapshot) bool) *snapshot {
	for _, candidate := range slices.Backward(s.snapshots) {
		if matches(candidate) {
			return candidate
		}
	}
	return nil
}

// cloneNewest clones the newest snapshot as target.
func (s *snapshotSet) cloneNewest(ctx context.Context, target string) (*snapshot, error) {
	s.mutex.Lock()
	newest := s.findNewest(func(*snapshot) bool { return true })
	if newest == nil {
		s.mutex.Unlock()
		return nil, errors.New("the host has no ready snapshot")
	}
	newest.referenceCount++
	s.mutex.Unlock()
	defer s.release(newest)
	return newest, s.storage.Clone(ctx, newest.path, target)
}

func (s *snapshotSet) release(released *snapshot) {
	s.mutex.Lock()
	released.referenceCount--
	isUnused := released.referenceCount == 0
	s.mutex.Unlock()
	if !isUnused {
		return
	}
	err := errors.Join(os.RemoveAll(released.path+durableSuffix), os.RemoveAll(released.path+descriptorSuffix))
	if err == nil && released.isDurable {
		err = storage.SyncPath(s.directory) // A marker must never outlast part of its volume.
	}
	if err = errors.Join(err, s.storage.Remove(released.path)); err != nil {
		s.logger.Error("cannot delete a snapshot", "path", released.path, "error", err)
	}
}

// retain removes each snapshot for which keep returns false.
func (s *snapshotSet) retain(keep func(*snapshot) bool) {
	var removed []*snapshot
	s.mutex.Lock()
	s.snapshots = slices.DeleteFunc(s.snapshots, func(candidate *snapshot) bool {
		if keep(candidate) {
			return false
		}
		removed = append(removed, candidate)
		return true
	})
	s.mutex.Unlock()
	for _, candidate := range removed {
		s.release(candidate)
	}
}

// findSafe returns the newest snapshot that no failover can abandon, or else the
// oldest. It requires the mutex, and a set that is not empty.
func (s *snapshotSet) findSafe() *snapshot {
	return cmp.Or(s.findNewest(func(candidate *snapshot) bool { return candidate.Boundary.LSN <= s.majorityLSN }), s.snapshots[0])
}

func (s *snapshotSet) findDurable() *snapshot {
	return s.findNewest(func(candidate *snapshot) bool { return candidate.isDurable })
}

// prune keeps the newest snapshot, the newest that no failover can abandon, and
// the newest that is or is becoming durable. majorityLSN is the position that a
// majority of the database nodes has flushed. prune returns the position from
// which the WAL is still needed. Only one goroutine may prune or retain.
func (s *snapshotSet) prune(majorityLSN wal.LSN) wal.LSN {
	s.mutex.Lock()
	s.majorityLSN = majorityLSN
	if len(s.snapshots) == 0 {
		s.mutex.Unlock()
		return 0
	}
	// Snapshots that are added from here on are newer than all of these.
	older, safe, durable, syncing := slices.Clone(s.snapshots[:len(s.snapshots)-1]), s.findSafe(), s.findDurable(), s.syncing
	s.mutex.Unlock()
	s.retain(func(candidate *snapshot) bool {
		return candidate == safe || candidate == durable || candidate == syncing || !slices.Contains(older, candidate)
	})
	return safe.Boundary.LSN
}

// syncSafe makes the safe snapshot durable, unless another one that is less than
// minInterval older is. Only one goroutine may call it.
func (s *snapshotSet) syncSafe(ctx context.Context, minInterval time.Duration) error {
	s.mutex.Lock()
	if len(s.snapshots) == 0 {
		s.mutex.Unlock()
		return nil
	}
	safe, durable := s.findSafe(), s.findDurable()
	if safe.isDurable || (durable != nil && safe.Time.Sub(durable.Time) < minInterval) {
		s.mutex.Unlock()
		return nil
	}
	s.syncing = safe
	safe.referenceCount++
	s.mutex.Unlock()
	defer s.release(safe)
	startedAt := time.Now()
	defer func() {
		s.logger.Debug("synced a snapshot", "lsn", safe.Boundary.LSN, "duration", time.Since(startedAt))
	}()
	return s.markDurable(ctx, safe)
}

func (s *snapshotSet) markDurable(ctx context.Context, target *snapshot) error {
	err := errors.Join(s.storage.Sync(ctx, target.path), storage.SyncPath(target.path+descriptorSuffix))
	if err == nil {
		err = errors.Join(os.WriteFile(target.path+durableSuffix, nil, 0o600), storage.SyncPath(s.directory))
	}
	if err != nil {
		return fmt.Errorf("sync a snapshot: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.isDurable = true
	return nil
}
