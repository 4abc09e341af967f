package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/landing"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/model"
)

func TestConflictOnAnUnlinkedTableKeepsAttemptsInPlace(t *testing.T) {
	t.Parallel()
	current := &strategySwitch{request: landing.Request{Evidence: &rehearsal.Evidence{
		Durations: []time.Duration{time.Second}, Shadow: &rehearsal.ShadowAssessment{UnlinkedTables: []string{"public.orders"}},
	}}}
	current.recordConflicts(model.Attempt{Conflicts: []model.Conflict{{Table: "public.customers"}}})
	assert.False(t, current.mustStayInPlace(time.Minute))
	current.recordConflicts(model.Attempt{Conflicts: []model.Conflict{{Table: "public.orders"}}})
	assert.False(t, current.mustStayInPlace(time.Millisecond))
	for range minInPlaceFailures {
		assert.True(t, current.mustStayInPlace(time.Minute))
		current.recordConflicts(model.Attempt{})
	}
	assert.False(t, current.mustStayInPlace(time.Minute))
}

func TestShadowObstacleDoesNotModifyTheCachedRehearsal(t *testing.T) {
	t.Parallel()
	cached := &rehearsal.Evidence{Durations: []time.Duration{time.Second}, Shadow: &rehearsal.ShadowAssessment{CopiedRowCount: 10}}
	job := &landingJob{term: &term{Scheduler: &Scheduler{Options: Options{Config: DefaultConfig()}}}}
	current := &strategySwitch{job: job, request: landing.Request{Evidence: cached}}
	obstacle := &model.Refusal{Reason: model.ReasonUnsupported, Message: "the disk is full"}
	assert.Equal(t, obstacle, current.returnToInPlace(t.Context(), obstacle))
	assert.Equal(t, obstacle, current.request.Evidence.Shadow.Obstacle)
	assert.Equal(t, &rehearsal.ShadowAssessment{CopiedRowCount: 10}, cached.Shadow)
}
