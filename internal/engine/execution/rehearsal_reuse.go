package execution

import "context"

// RecordRehearsal notes that the session has completed a rehearsal with dependencies, which were unknown at Begin.
func (s *Session) RecordRehearsal(dependencies *Dependencies) {
	s.recordUse(dependencies)
	s.hasCompleteRehearsal = true
}

// ResetAfterRehearsal is Reset for a session on a branch. It fails unless RecordRehearsal was called since the last reset.
func (s *Session) ResetAfterRehearsal(ctx context.Context) error {
	if !s.hasCompleteRehearsal {
		return ErrSessionNotReusable
	}
	s.hasCompleteRehearsal = false
	err := s.Reset(ctx)
	if err == nil {
		// The counters of pg_stat_get_xact_* keep earlier transactions' values until a flush, and would widen the next footprint.
		_, err = s.connection.Exec(ctx, `SELECT pg_catalog.pg_stat_force_next_flush()`)
	}
	return err
}
