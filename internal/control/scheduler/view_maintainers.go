package scheduler

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
)

const (
	// At most maxViewMaintainerCount proposals have their views kept, in maxMaintainedBytes together.
	// Each holds one branch, and two while it moves.
	maxViewMaintainerCount = 16
	maxMaintainedBytes     = 512 << 20
	maxOfferedBytes        = maxMaintainedBytes / 4
	// maxExtraOfferCount is the number of offers that are answered while no further views can be kept.
	maxExtraOfferCount = 4
	// scanSessionCount is the number of sessions that read changed rows on a branch.
	scanSessionCount = 4
	// Views are kept for retentionFactor times the duration of their scans, so a repetition
	// adds little to the time that the proposal has waited, and for at least minRetention.
	retentionFactor = 100
	minRetention    = 10 * time.Minute
	// At first they are also kept on the primary: for the duration of their scans, and at least minObservedDuration.
	minObservedDuration = 10 * time.Second
)

// viewMaintainerRegistry has, by run ID, the views that the leader keeps current for open proposals.
type viewMaintainerRegistry struct {
	mutex   sync.Mutex
	entries map[string]*viewMaintainerEntry
}

type viewMaintainerEntry struct {
	store.ViewOfferID
	// cancel ends viewMaintainer, or its start.
	cancel context.CancelFunc
	// The remaining fields are set when the offer is accepted.
	viewMaintainer *landing.ViewMaintainer
	scanDuration   time.Duration
	expiresAt      time.Time
}

// findViewMaintainer returns nil unless the views of the rehearsal runID are kept.
func (r *viewMaintainerRegistry) findViewMaintainer(runID string) *landing.ViewMaintainer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry := r.entries[runID]
	if entry == nil || entry.viewMaintainer == nil || entry.viewMaintainer.Err() != nil {
		return nil
	}
	return entry.viewMaintainer
}

// hasLostViews reports whether the rehearsal of request has kept views that no longer exist.
func hasLostViews(request *landing.Request) bool {
	return request.ViewMaintainer == nil && slices.ContainsFunc(request.Evidence.Rewrites, func(rewrite rehearsal.Rewrite) bool { return rewrite.IsViewKept })
}

// refreshViewMaintainers accepts new offers, and discards the views of ended proposals and those beyond the limits.
func (t *term) refreshViewMaintainers(ctx context.Context) error {
	registry := &t.viewMaintainers
	registry.mutex.Lock()
	entries := slices.Collect(maps.Values(registry.entries))
	registry.mutex.Unlock()
	offerIDs, err := t.Store.ListViewOffers(ctx)
	if err != nil {
		return err
	}
	for _, id := range offerIDs {
		t.startViewMaintainer(ctx, id)
	}
	if len(entries) == 0 {
		return nil
	}
	var proposalIDs []string
	for _, entry := range entries {
		proposalIDs = append(proposalIDs, entry.ProposalID)
	}
	openIDs, err := t.Store.SelectOpenProposals(ctx, proposalIDs)
	if err == nil {
		t.evictViewMaintainers(entries, openIDs)
	}
	return err
}

// evictViewMaintainers keeps the longest scans among those of entries whose proposals are in openIDs.
func (t *term) evictViewMaintainers(entries []*viewMaintainerEntry, openIDs []string) {
	t.viewMaintainers.mutex.Lock()
	defer t.viewMaintainers.mutex.Unlock()
	slices.SortFunc(entries, func(left, right *viewMaintainerEntry) int { return cmp.Compare(right.scanDuration, left.scanDuration) })
	var usage viewMaintainerUsage
	for _, entry := range entries {
		var cause error
		isOpen := slices.Contains(openIDs, entry.ProposalID)
		if isOpen && entry.viewMaintainer != nil {
			cause = entry.viewMaintainer.Err()
			if cause == nil {
				cause = usage.addViewMaintainer(entry.viewMaintainer.CountBytes(), time.Until(entry.expiresAt))
			}
		}
		if cause != nil {
			t.Logger.Warn("the results of a rehearsal's scans are no longer kept", "proposal", entry.ProposalID, "cause", cause)
		}
		if cause != nil || !isOpen {
			t.viewMaintainers.removeEntry(entry)
		}
	}
}

// removeEntry needs the mutex.
func (r *viewMaintainerRegistry) removeEntry(entry *viewMaintainerEntry) {
	entry.cancel()
	delete(r.entries, entry.RunID)
}

// viewMaintainerUsage sums the resources of view maintainers.
type viewMaintainerUsage struct{ viewMaintainerCount, byteCount int }

// addViewMaintainer counts one more view maintainer, or returns the limit that it would exceed.
func (u *viewMaintainerUsage) addViewMaintainer(byteCount int, remainingRetention time.Duration) error {
	switch {
	case remainingRetention <= 0:
		return errors.New("the proposal has waited far longer than its scans take")
	case u.viewMaintainerCount == maxViewMaintainerCount:
		return errors.New("too many proposals with longer scans are waiting")
	case u.byteCount+byteCount > maxMaintainedBytes:
		return errors.New("proposals with longer scans use the memory")
	}
	u.viewMaintainerCount++
	u.byteCount += byteCount
	return nil
}

// startViewMaintainer answers a new offer in the background, unless too many are being
// answered. Its views replace those of the proposal's earlier rehearsals.
func (t *term) startViewMaintainer(ctx context.Context, id store.ViewOfferID) {
	registry := &t.viewMaintainers
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if registry.entries[id.RunID] != nil || len(registry.entries) >= maxViewMaintainerCount+maxExtraOfferCount {
		return
	}
	lifetime, cancel := context.WithCancel(ctx)
	entry := &viewMaintainerEntry{ViewOfferID: id, cancel: cancel}
	for _, earlier := range registry.entries {
		if earlier.ProposalID == id.ProposalID {
			registry.removeEntry(earlier)
		}
	}
	registry.entries[id.RunID] = entry
	t.tasks.Go(func() {
		startedAt := time.Now()
		err := panics.Call(func() error { return t.acceptOffer(lifetime, entry) })
		err = errors.Join(err, t.Store.AnswerViewOffer(ctx, id.RunID, err == nil))
		if err == nil {
			t.Logger.Info("the results of a rehearsal's scans are current", "proposal", id.ProposalID, "catch_up", time.Since(startedAt))
			return
		}
		t.Logger.Warn("the results of a rehearsal's scans could not be brought up to date", "proposal", id.ProposalID, "error", sqlstate.RemoveMessage(err))
		registry.mutex.Lock()
		defer registry.mutex.Unlock()
		registry.removeEntry(entry)
	})
}

// acceptOffer completes entry with a view maintainer that lasts as long as ctx.
func (t *term) acceptOffer(ctx context.Context, entry *viewMaintainerEntry) error {
	var offer viewOffer
	encoded, err := t.Store.GetViewOffer(ctx, entry.RunID)
	if err == nil {
		err = json.Unmarshal(encoded, &offer)
	}
	if err == nil {
		err = t.fences.WaitForSessionWatchdog(ctx)
	}
	if err != nil {
		return err
	}
	attached, err := t.Fleet.Attach(ctx, offer.Branch)
	if err != nil {
		return err
	}
	start, err := t.connectScanBranch(ctx, attached, offer.Role)
	if err != nil {
		return err
	}
	// Under the submitter's name, a view maintainer could wait for the branch of the rehearsal that waits for it.
	source := landing.ViewSource{Role: offer.Role, OpenBranch: t.newBranchOpener(entry.ProposalID, offer.Role), Dependencies: offer.Dependencies}
	viewMaintainer, err := t.lander.MaintainViews(ctx, source, start, offer.Views)
	if err != nil {
		return err
	}
	err = viewMaintainer.ObserveViews(max(minObservedDuration, offer.ScanDuration), slices.Collect(maps.Keys(offer.Views)))
	if err != nil {
		t.Logger.Warn("the results of a rehearsal's scans stay on a branch", "proposal", entry.ProposalID, "error", err)
	}
	t.viewMaintainers.mutex.Lock()
	defer t.viewMaintainers.mutex.Unlock()
	entry.viewMaintainer = viewMaintainer
	entry.scanDuration = offer.ScanDuration
	entry.expiresAt = time.Now().Add(max(minRetention, retentionFactor*offer.ScanDuration))
	return nil
}

// newBranchOpener returns a function that opens a branch with every commit so far.
func (s *Scheduler) newBranchOpener(principal, role string) func(context.Context) (*landing.ScanBranch, error) {
	// The fleet lowers MinLSN to the primary's position.
	request := branch.Request{Principal: principal, LoginRole: install.RunnerPrefix + role, MinLSN: ^pglogrepl.LSN(0), RollsBack: true}
	return func(ctx context.Context) (*landing.ScanBranch, error) {
		opened, err := s.Fleet.Open(ctx, request)
		if err != nil {
			return nil, err
		}
		return s.connectScanBranch(ctx, opened, role)
	}
}

// connectScanBranch takes over opened, and closes it after an error.
func (s *Scheduler) connectScanBranch(ctx context.Context, opened *branch.Branch, role string) (*landing.ScanBranch, error) {
	sessions := make([]*execution.Session, scanSessionCount)
	closeAll := func() {
		for _, session := range sessions {
			if session != nil {
				session.Close()
			}
		}
		go s.closeBranch(context.WithoutCancel(ctx), opened)
	}
	var logins panics.Group
	for index := range sessions {
		logins.Go(func() (err error) {
			sessions[index], err = execution.Connect(ctx, opened.ConnConfig, role, "pgland_scan")
			return err
		})
	}
	since, err := convertBranchPoint(opened.Point)
	err = errors.Join(err, logins.Wait())
	if err != nil {
		closeAll()
		return nil, err
	}
	var connections []*pgx.Conn
	var loginTableOIDs []uint32
	for _, session := range sessions {
		connections = append(connections, session.GetConnection())
		loginTableOIDs = append(loginTableOIDs, session.GetLoginTableOIDs()...)
	}
	return &landing.ScanBranch{Session: sessions[0], Reader: incremental.NewParallelReader(connections), Since: since, LoginTableOIDs: loginTableOIDs, Close: closeAll}, nil
}
