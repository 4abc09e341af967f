package checker

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

const (
	// positionPeriod is the number of samples of lock waits for each one of positions.
	positionPeriod = 3
	sampleTimeout  = 2 * time.Second
	// unknownPosition stands for a node that may have had any commit.
	unknownPosition = pglogrepl.LSN(math.MaxUint64)
)

// positionLog samples how much WAL one node has flushed.
type positionLog struct {
	node     nodes.Node
	interval time.Duration
	// samples can be read once run has returned.
	samples []positionSample
}

type positionSample struct {
	sentAt   time.Time
	position pglogrepl.LSN
}

func (l *positionLog) run(ctx context.Context) {
	l.node.Poll(ctx, l.interval, sampleTimeout, func(ctx context.Context, connection *pgx.Conn) error {
		sample := positionSample{sentAt: time.Now()}
		// A standby that has not started to stream can have more WAL than it replayed.
		err := connection.QueryRow(ctx, `
			SELECT CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn()
			            WHEN pg_last_wal_receive_lsn() IS NULL THEN 'FFFFFFFF/FFFFFFFF'
			            ELSE greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) END::text`).Scan(&sample.position)
		if err == nil {
			l.samples = append(l.samples, sample)
		}
		return err
	}, func() { l.samples = append(l.samples, positionSample{time.Now(), unknownPosition}) })
}

// getUpperBound returns a position that the node had not passed at moment.
func (l *positionLog) getUpperBound(moment time.Time) pglogrepl.LSN {
	index, _ := slices.BinarySearchFunc(l.samples, moment, func(s positionSample, t time.Time) int { return s.sentAt.Compare(t) })
	if index == len(l.samples) {
		return unknownPosition
	}
	return l.samples[index].position
}

// lackedMajority reports whether the samples prove that a commit was not on a
// majority of the nodes at moment.
func (c *Checker) lackedMajority(commit pglogrepl.LSN, moment time.Time) bool {
	possibleCount := 0
	for _, positions := range c.positions {
		if positions.getUpperBound(moment) >= commit {
			possibleCount++
		}
	}
	return possibleCount <= len(c.positions)/2
}
