package shadow_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/model"
)

// startInPlaceLander returns a Lander with a change feed.
func (f *fixture) startInPlaceLander() *landing.Lander {
	index := seal.NewIndex(seal.Options{})
	feed := changefeed.New(f.pool, index, changefeed.Config{}, f.logger, nil)
	index.SetFeed(feed)
	var feedTask sync.WaitGroup
	feedTask.Go(func() { _ = feed.Run(f.t.Context()) })
	_, err := feed.WaitForCoverage(f.t.Context())
	require.NoError(f.t, err)
	lander := landing.NewLander(landing.Options{
		Fences: fence.NewRunner(fence.Options{Limits: fence.Limits{FenceTimeout: 5 * time.Second, FenceShare: 1, TransactionTimeout: time.Minute}, Database: f.pool}),
		Pool:   f.pool, Index: index, Clock: &landing.TransactionClock{}, ValidateEffect: acceptEffect,
	})
	f.t.Cleanup(func() {
		feedTask.Wait()
		lander.Close()
		lander.Fences.Close()
	})
	return lander
}

// landInPlace makes every step look as if it took stepDuration.
func (f *fixture) landInPlace(lander *landing.Lander, request landing.Request, stepDuration time.Duration) landing.Outcome {
	request.Evidence.Durations = slices.Repeat([]time.Duration{stepDuration}, len(request.Evidence.Durations))
	for current := lander.NewLanding(request); ; {
		outcome, err := current.Attempt(f.t.Context())
		if _, isContention := errors.AsType[*landing.ContentionError](err); !isContention {
			require.NoError(f.t, err)
			return outcome
		}
	}
}

// The history alternates customers' writes and changes. Each change is rehearsed
// before the writes that precede its landing.
func TestOneHistoryGivesTheSameRowsUnderEveryStrategy(t *testing.T) {
	t.Parallel()
	const serial = model.Strategy("serial")
	// The change that adds ledger rows is last, because others depend on generated IDs.
	order := []string{"update", "audit trigger", "join", "one partition", "merge", "delete", "values", "update, insert"}
	var mutex sync.Mutex
	states := map[model.Strategy][]string{}
	t.Run("strategy", func(t *testing.T) {
		for _, strategy := range []model.Strategy{serial, model.StrategyDirect, model.StrategyOptimistic, model.StrategyShadow} {
			t.Run(string(strategy), func(t *testing.T) {
				t.Parallel()
				database := installtest.NewDatabase(t, schemaSQL)
				f, random := startLeader(t, database, database.ServiceURL), rand.New(rand.NewPCG(11, 11))
				lander := f.startInPlaceLander()
				for phase, name := range order {
					source, writes := "-- pgland:drift 100%\n"+changes[name], buildHistory(random, phase, 80)
					if strategy == serial {
						f.write(writes)
						f.write(source)
					} else if request := f.submit(source); strategy == model.StrategyShadow {
						current := f.stage(request)
						f.write(writes)
						f.requireLanded(current)
					} else {
						f.write(writes)
						stepDuration := map[model.Strategy]time.Duration{model.StrategyOptimistic: 11 * time.Second}[strategy]
						require.Equal(t, strategy, f.landInPlace(lander, request, stepDuration).Strategy)
					}
					state := f.queryText(dumpRowsSQL)
					mutex.Lock()
					states[strategy] = append(states[strategy], state)
					mutex.Unlock()
				}
			})
		}
	})
	require.Len(t, states, 4)
	for strategy, sequence := range states {
		assert.Equal(t, states[serial], sequence, strategy)
	}
}
