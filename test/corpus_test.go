package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/bench"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestCorpusRunReportsTheShareBySizeAndCause(t *testing.T) {
	t.Parallel()
	application, err := bench.LoadApplication("testdata/application")
	require.NoError(t, err)
	cluster := devclustertest.Up(t, devclustertest.NewOptions(t))

	report, err := bench.RunApplication(t.Context(), bench.NewTarget(cluster), application, bench.CorpusOptions{
		Options: bench.Options{WorkDirectory: pgtest.NewDirectory(t), MaxCustomerWait: maxCustomerWait}, Rate: 100, ProposalTimeout: 3 * time.Minute,
	})
	require.NoError(t, err)
	require.NoError(t, report.Checker.Err())
	assert.Equal(t, 2, report.Checker.LandedCount)
	assert.Positive(t, report.Customers.AcknowledgedCount)
	text := bench.CorpusReport{report}.FormatText()
	assert.Regexp(t, `small +1/1 .*\nmedium +1/1 .*\nunknown +0/2 .*\nall +2/4 .*invalid_file: 1, sql_error: 1`, text)
}

func TestCorpusProposalsAreValidFiles(t *testing.T) {
	t.Parallel()
	directories, err := filepath.Glob("../corpus/*")
	require.NoError(t, err)
	proposalCount := 0
	for _, directory := range directories {
		application, err := bench.LoadApplication(directory)
		require.NoError(t, err)
		proposalCount += len(application.Proposals)
		for _, file := range application.Proposals {
			_, err := proposal.Parse(file.Data)
			assert.NoError(t, err, "%s in %s", file.Name, directory)
		}
	}
	assert.GreaterOrEqual(t, proposalCount, 300)
}
