package shadow

import (
	"context"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
)

// errOverload ends a job beside which customers have fallen behind at every pace.
var errOverload = &restartError{cause: "customers fell behind while its triggers were attached"}

// startOverloadWatch abandons the job at an overload, so that the cleanup removes its triggers whatever
// the landing is waiting for. It follows the assignment of j.id, and watches until j is closed.
func (j *job) startOverloadWatch() {
	j.overload = j.stager.Load.NewOverloadDetector()
	ctx, cancel := context.WithCancel(j.stager.lifetime)
	var task panics.WaitGroup
	task.Go(func() {
		for j.overload.WaitForOverload(ctx) == nil {
			j.hasOverloaded.Store(true)
			j.stopStaging(errOverload)
			j.abandon(ctx)
			_ = clock.Sleep(ctx, cleanupInterval) // The loop's condition reports the end of ctx.
		}
	})
	j.stopOverloadWatch = func() {
		cancel()
		task.Wait()
	}
}

// waitAfterOverload precedes a start. If the last one ended with errOverload, it lets customers catch up.
func (l *Landing) waitAfterOverload(ctx context.Context) error {
	overload := l.lastOverload
	if overload == nil {
		return nil
	}
	l.lastOverload = nil
	l.reportProgress("waiting: " + errOverload.cause + ", so it has removed them")
	return overload.WaitForDrain(ctx)
}
