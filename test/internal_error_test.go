package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/devcluster/devclustertest"
	"github.com/pgland/pgland/model"
)

func TestRepeatedFailureOfABranchIsAnInternalError(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Up(t, devclustertest.NewOptions(t))
	api, err := cluster.NewClient()
	require.NoError(t, err)
	defer api.Close()

	refused, err := api.Run(t.Context(), client.Submission{Source: `DO $$ BEGIN RAISE data_corrupted; END $$`}, nil)
	require.NoError(t, err)
	assert.Equal(t, model.ReasonInternalError, refused.Reason)
}
