package scheduler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/model"
)

func TestObstacleToShadowTablesFollowsTheRefusalsOwnRemedy(t *testing.T) {
	t.Parallel()
	refusal := &model.Refusal{Message: "9 attempts failed", Hint: "Add an index.", Line: 3}
	obstacle := &model.Refusal{Message: "it has LIMIT", Hint: "Remove LIMIT."}
	addShadowObstacle(refusal, &rehearsal.Evidence{Shadow: &rehearsal.ShadowAssessment{Obstacle: obstacle}})
	assert.Equal(t, &model.Refusal{
		Message: "9 attempts failed. Shadow tables do not help: it has LIMIT", Hint: "Add an index. For shadow tables instead: Remove LIMIT.", Line: 3,
	}, refusal)
}
