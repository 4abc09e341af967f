package replica

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/model"
)

const (
	// walWaitTimeout is how long a request waits for its minimum LSN to arrive.
	walWaitTimeout = 5 * time.Second
	// The next spare is ready sooner than a clone replays more than this.
	maxTopUpBytesWithSpares = 1 << 20
)

// ErrNotReady means that the copy cannot serve a request at present.
var ErrNotReady = errors.New("the host is not ready")

// Clone is a writable server with the data of the primary at one position.
type Clone struct {
	*Server
	// Position is the end of the WAL that the server was given. Its Time is a
	// moment at which the data was current.
	Position wal.Position

	follower  *follower
	replayEnd wal.LSN
}

// GetPoint returns the record boundary up to which the Clone has the data. minLSN must not
// exceed Position, before which no further record ends. The point precedes minLSN only if
// that lies inside a record, as a flush position can. The Clone lacks that record.
func (c *Clone) GetPoint(minLSN wal.LSN) wal.Point {
	log := c.follower.log
	if log.Layout.AreEquivalent(c.replayEnd, minLSN) {
		return log.History.GetPoint(max(c.replayEnd, minLSN))
	}
	return log.History.GetPoint(c.replayEnd)
}

// IsObsolete reports whether replication has restarted. The same positions may
// then hold other WAL, so the Clone meets no later Requirement.
func (c *Clone) IsObsolete() bool { return c.follower.lifetime.Err() != nil }

// joinFollower returns the current follower, and a child of ctx that ends with it.
func (r *Replica) joinFollower(ctx context.Context) (*follower, context.Context, func(), error) {
	follower := r.follower.Load()
	if status := r.GetStatus(); follower == nil || status.State != model.BranchHostReady {
		return nil, nil, nil, fmt.Errorf("%w: %s", ErrNotReady, status.Detail)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(follower.lifetime, func() { cancel(fmt.Errorf("%w: replication is restarting", ErrNotReady)) })
	return follower, ctx, func() { stop(); cancel(nil) }, nil
}

// ServeWAL streams the Log to another host on connection, and closes it.
func (r *Replica) ServeWAL(ctx context.Context, connection net.Conn) error {
	follower, ctx, cancel, err := r.joinFollower(ctx)
	if err != nil {
		return errors.Join(err, connection.Close())
	}
	defer cancel()
	return wal.NewSender(follower.log, 0).Serve(ctx, connection)
}

// Requirement says which data can serve a request.
type Requirement struct {
	minLSN wal.LSN
	// end is the end of the Log at the time of the request. It is at least minLSN.
	end      wal.Position
	follower *follower
}

// AwaitWAL returns the Requirement for data that includes minLSN of the
// timeline timelineID, once the host has received that WAL.
func (r *Replica) AwaitWAL(ctx context.Context, timelineID uint32, minLSN wal.LSN) (Requirement, error) {
	follower, ctx, cancel, err := r.joinFollower(ctx)
	if err != nil {
		return Requirement{}, err
	}
	defer cancel()
	if history := follower.log.History; !history.PassesThrough(timelineID, minLSN) {
		return Requirement{}, fmt.Errorf("%w: it is on timeline %d, and the primary at %s on %d", ErrNotReady, history.GetCurrent().ID, minLSN, timelineID)
	}
	ctx, cancelWait := context.WithTimeoutCause(ctx, walWaitTimeout, fmt.Errorf("%w: the WAL at %s has not arrived", ErrNotReady, minLSN))
	defer cancelWait()
	end, err := follower.log.WaitFor(ctx, minLSN)
	return Requirement{minLSN: minLSN, end: end, follower: follower}, err
}

// Expired is closed when replication restarts. No Reservation is possible then.
func (q Requirement) Expired() <-chan struct{} { return q.follower.lifetime.Done() }

// IsMetAt reports whether the data at position, on the current history, is recent enough.
func (q Requirement) IsMetAt(position wal.Position) bool {
	return position.LSN >= q.end.LSN || (position.LSN >= q.minLSN && q.end.Time.Sub(position.Time) < hostapi.MaxDataAge)
}

// IsMetBy reports whether clone can serve the request.
func (q Requirement) IsMetBy(clone *Clone) bool {
	return clone.follower == q.follower && q.IsMetAt(clone.Position)
}

// GetTime returns the latest known moment at which the data of clone was current.
func (q Requirement) GetTime(clone *Clone) time.Time {
	if clone.Position.LSN >= q.end.LSN && q.end.Time.After(clone.Position.Time) {
		return q.end.Time
	}
	return clone.Position.Time
}

// AcceptsOldData reports whether the minimum LSN is so old that it has left the Log.
func (q Requirement) AcceptsOldData() bool { return q.minLSN < q.follower.log.GetStart() }

// Reservation is a decision on how to start a Clone. Its holder must call Start.
type Reservation struct {
	// Method is "spare", "snapshot" or "top_up".
	Method string
	// Position is a lower bound of the Clone's.
	Position wal.Position

	follower *follower
	spare    *spare
}

// Reserve returns the fastest way to a Clone that meets the Requirement. If
// there is none yet, it returns nil, and asks for a snapshot, after which
// Options.OnSupply is called. It does not block.
func (q Requirement) Reserve() *Reservation { return q.reserveClone(true) }

// ReserveWithoutSpare is Reserve for a Reservation that can be started several times.
func (q Requirement) ReserveWithoutSpare() *Reservation { return q.reserveClone(false) }

func (q Requirement) reserveClone(allowsSpare bool) *Reservation {
	f := q.follower
	newest := f.snapshots.getNewest()
	if newest == nil || f.lifetime.Err() != nil {
		return nil
	}
	end, _ := f.log.GetEnd()
	isMet := q.IsMetAt(newest.getPosition())
	// Only a clone in the page store starts sooner than a spare is promoted.
	if allowsSpare && (!isMet || f.options.Storage.GetKind() != storage.Pages) {
		if taken := f.takeSpare(); taken != nil {
			return &Reservation{Method: "spare", Position: end, follower: f, spare: taken}
		}
	}
	if isMet {
		return &Reservation{Method: "snapshot", Position: newest.getPosition(), follower: f}
	}
	backlog := end.LSN - newest.CompleteLSN
	limit := f.tuning.maxTopUpBytes
	if allowsSpare && f.options.SpareCount > 0 && f.options.Storage.GetKind() != storage.Copy {
		limit = min(limit, maxTopUpBytesWithSpares)
	}
	if backlog > min(limit, f.tuning.maxTopUpBytes/2) {
		f.requestSnapshot(max(q.minLSN, newest.CompleteLSN+1))
	}
	if backlog > limit {
		return nil
	}
	return &Reservation{Method: "top_up", Position: end, follower: f}
}

// ReserveSnapshot returns a Reservation of the newest snapshot, or nil if the
// host is not ready. Start need not be called on it.
func (r *Replica) ReserveSnapshot() *Reservation {
	follower, newest := r.follower.Load(), r.snapshots.getNewest()
	if follower == nil || newest == nil {
		return nil
	}
	return &Reservation{Method: "snapshot", Position: newest.getPosition(), follower: follower}
}

// Start returns the Clone, which the caller destroys. It fails when replication stops.
// It calls onVolume before the server accepts connections.
func (v *Reservation) Start(onVolume func(dataDirectory string)) (_ *Clone, err error) {
	ctx := v.follower.lifetime
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = fmt.Errorf("%w: replication is restarting", ErrNotReady)
		}
	}()
	if v.spare != nil {
		onVolume(v.spare.DataDirectory)
		return v.promoteStandby(ctx, v.spare.standby)
	}
	directory, origin, err := v.follower.cloneSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	onVolume(directory)
	if origin.CompleteLSN >= v.Position.LSN {
		return v.startSnapshot(ctx, directory, origin)
	}
	candidate, err := v.follower.startStandby(ctx, standbyOptions{directory: directory, origin: origin, limit: v.Position})
	if err != nil {
		return nil, err
	}
	return v.promoteStandby(ctx, candidate)
}

func (v *Reservation) promoteStandby(ctx context.Context, candidate *standby) (*Clone, error) {
	replayEnd, err := candidate.promote(ctx)
	if err != nil {
		candidate.destroy()
		return nil, fmt.Errorf("promote a standby (%s): %w", v.Method, err)
	}
	return &Clone{Server: candidate.Server, Position: candidate.limit, follower: v.follower, replayEnd: replayEnd}, nil
}

// startSnapshot needs no recovery, because origin was promoted before it stopped.
func (v *Reservation) startSnapshot(ctx context.Context, directory string, origin *snapshot) (*Clone, error) {
	server, err := v.follower.launcher.newServer(directory, directory, nil)
	if err != nil {
		v.follower.launcher.removeVolume(directory)
		return nil, err
	}
	if err = server.start(); err == nil {
		err = server.waitForStatus(ctx, "ready")
	}
	if err != nil {
		server.Destroy()
		return nil, fmt.Errorf("start a clone of a snapshot: %w", err)
	}
	return &Clone{Server: server, Position: origin.getPosition(), follower: v.follower, replayEnd: origin.Boundary.LSN}, nil
}
