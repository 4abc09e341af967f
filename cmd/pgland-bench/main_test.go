package main

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/bench"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/internal/testing/workload"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func runCommand(t *testing.T, arguments ...string) ([]byte, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(t.Context())
	return output.Bytes(), err
}

func TestDatasetLoadMergeAndGenerate(t *testing.T) {
	t.Parallel()
	database, directory := "--database-url="+pgtest.NewDatabase(t).URL, t.TempDir()
	logPath, resultPath := filepath.Join(directory, "log.jsonl"), filepath.Join(directory, "result.json")
	_, err := runCommand(t, "load", database)
	require.ErrorIs(t, err, workload.ErrNoDataset)
	_, err = runCommand(t, "dataset", database, "--size=3MB")
	require.NoError(t, err)

	output, err := runCommand(t, "load", database, "--rate=500", "--duration=1s", "--json", "--log", logPath)
	require.NoError(t, err)
	var result, merged workload.LoadResult
	require.NoError(t, json.Unmarshal(output, &result))
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	assert.Positive(t, result.AcknowledgedCount)
	assert.EqualValues(t, result.AcknowledgedCount+result.FailedCount+result.UnknownCount, bytes.Count(log, []byte("\n")))
	_, err = runCommand(t, "load", database, "--log", logPath)
	assert.ErrorIs(t, err, os.ErrExist)

	require.NoError(t, os.WriteFile(resultPath, output, 0o600))
	output, err = runCommand(t, "merge", resultPath, resultPath, "--json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(output, &merged))
	assert.Equal(t, 2*result.Latency.GetCount(), merged.Latency.GetCount())

	_, err = runCommand(t, "generate", database, directory, "--count=3", "--kinds=refund")
	require.NoError(t, err)
	assert.FileExists(t, filepath.Join(directory, "seed1-3-refund.sql"))
}

func TestFlagsReplaceOnlyTheirOwnValues(t *testing.T) {
	t.Parallel()
	flags := newRunCommand().Flags()
	require.NoError(t, flags.Parse([]string{"--rate=42000", "--kinds=credit,refund", "--duration=90s", "--bursts=0"}))
	expected, err := bench.GetScenario("day")
	require.NoError(t, err)
	actual := expected
	require.NoError(t, overrideScenario(flags, &actual))
	expected.Rate, expected.Kinds, expected.Duration, expected.BurstCount = 42_000, []string{"credit", "refund"}, 90*time.Second, 0
	assert.Equal(t, expected, actual)
}

func TestBadArgumentsNameTheirCause(t *testing.T) {
	t.Parallel()
	for expected, arguments := range map[string][]string{
		`--size "1KB" must be`:      {"dataset", "--size=1KB"},
		`--size "large" must be`:    {"run", "smoke", "--size=large"},
		"--duration 0s must be":     {"load", "--duration=0"},
		`unknown scenario "smoek"`:  {"run", "smoek"},
		"submitter count 0 must be": {"run", "mixed", "--submitters=0"},
		`unknown part "brust"`:      {"scorecard", "--parts=single,brust"},
		"the rate -1 must be":       {"scorecard", "--small", "--rate=-1"},
		"parse main.go":             {"merge", "main.go"},
	} {
		_, err := runCommand(t, arguments...)
		assert.ErrorContains(t, err, expected)
	}
}
