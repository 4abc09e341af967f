package scheduler

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/footprint"
)

const (
	// announcementDelay is the time after which a running rehearsal is watched. It
	// is far below the time that the index's history covers at full load.
	announcementDelay = 2 * time.Second
	// A rehearsal waits for the answer to its offer for minOfferTimeout plus the time that it has run.
	minOfferTimeout    = time.Minute
	answerPollInterval = 50 * time.Millisecond
)

// viewOffer has what the leader needs to keep a rehearsal's views current.
type viewOffer struct {
	Role string `json:"role"`
	// Branch has the state of Views, which is by the index of the step.
	Branch       branch.Handle             `json:"branch"`
	Views        map[int]*incremental.View `json:"views"`
	Dependencies *execution.Dependencies   `json:"dependencies"`
	ScanDuration time.Duration             `json:"scan_duration"`
}

// rehearsalAnnouncer tells the leader about a rehearsal that runs for longer than announcementDelay.
type rehearsalAnnouncer struct {
	*rehearser
	job    store.Job
	handle branch.Handle

	runID string
	timer *time.Timer
	// announce stores the announcement at its first call.
	announce func() error
}

func (a *rehearsalAnnouncer) start(ctx context.Context, preliminary *footprint.Footprint) {
	a.runID = rand.Text()
	startedAt := time.Now()
	a.announce = sync.OnceValue(func() error {
		tracked := *preliminary
		for _, table := range tracked.Tables {
			tracked.TrackedTables = append(tracked.TrackedTables, table.Leaves...)
		}
		encoded, err := json.Marshal(&tracked)
		if err != nil {
			return err
		}
		running := store.RunningRehearsal{BranchPoint: a.handle.Response.Point, Footprint: encoded}
		_, err = retryDuringOutage(ctx, func() (any, error) {
			return nil, a.Store.AnnounceRehearsal(ctx, a.job.Lease, a.runID, running, time.Since(startedAt))
		})
		return err
	})
	a.timer = time.AfterFunc(announcementDelay, func() {
		err := panics.Call(a.announce)
		if err != nil && ctx.Err() == nil {
			a.Logger.Warn("a long rehearsal will be sealed coarsely", "proposal", a.job.ProposalID, "error", sqlstate.RemoveMessage(err))
		}
	})
}

func (a *rehearsalAnnouncer) stop() {
	if a.timer != nil {
		a.timer.Stop()
	}
}

// offerViews passes the slow ones of scanned to the leader, and marks them in evidence once
// they are current there. After a failure, the landing scans them again.
func (a *rehearsalAnnouncer) offerViews(ctx context.Context, evidence *rehearsal.Evidence, scanned map[int]*incremental.View) {
	offer := viewOffer{Role: a.job.Role, Branch: a.handle, Views: landing.SelectKeptViews(evidence, scanned), Dependencies: evidence.Dependencies}
	if len(offer.Views) == 0 {
		return
	}
	byteCount := 0
	for index, view := range offer.Views {
		offer.ScanDuration += evidence.Rewrites[index].ScanDuration
		byteCount += view.CountBytes()
	}
	offerContext, cancel := context.WithTimeout(ctx, minOfferTimeout+evidence.Elapsed)
	defer cancel()
	err := fmt.Errorf("they take %d bytes, and the limit is %d", byteCount, maxOfferedBytes)
	if byteCount <= maxOfferedBytes {
		err = a.sendOffer(offerContext, offer)
	}
	if err != nil && ctx.Err() == nil {
		a.Logger.Warn("the results of a rehearsal's scans are not kept", "proposal", a.job.ProposalID, "error", sqlstate.RemoveMessage(err))
	}
	for index := range offer.Views {
		evidence.Rewrites[index].IsViewKept = err == nil
	}
}

// sendOffer returns nil once the leader has accepted offer.
func (a *rehearsalAnnouncer) sendOffer(ctx context.Context, offer viewOffer) error {
	encoded, err := json.Marshal(offer)
	if err == nil {
		err = a.announce()
	}
	if err == nil {
		err = a.Store.OfferViews(ctx, a.runID, encoded)
	}
	if err == nil {
		err = a.Store.Update(ctx, a.job.Lease, store.Update{Progress: "bringing the results of slow searches up to date"})
	}
	var isAccepted *bool
	for err == nil && isAccepted == nil {
		_ = clock.Sleep(ctx, answerPollInterval) // The query reports the end of ctx.
		isAccepted, err = a.Store.GetViewAnswer(ctx, a.runID)
	}
	if err == nil && !*isAccepted {
		return errors.New("the leader could not bring them up to date")
	}
	return err
}
