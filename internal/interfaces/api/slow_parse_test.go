package api_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/interfaces/api"
	"github.com/pgland/pgland/internal/sql/proposal"
)

func TestParsingDoesNotUseTheDatabaseTimeout(t *testing.T) {
	t.Parallel()
	source := "SELECT " + strings.Repeat("a+b,", 200_000) + "1"
	startedAt := time.Now()
	_, err := proposal.Parse([]byte(source))
	require.NoError(t, err)
	parseDuration := time.Since(startedAt)

	f := newFixture(t, func(config *api.Config) { config.DatabaseTimeout = duration.Duration(parseDuration / 4) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = f.client.Submit(ctx, client.Submission{Source: source})
	require.NoError(t, err)
}
