package shadow

import (
	"context"
	"slices"
	"sync"

	"github.com/pgland/pgland/internal/base/clock"
)

// tableClaims gives each table to one landing at a time. A swap would invalidate another's copy of it.
type tableClaims struct {
	mutex        sync.Mutex
	claimedNames []string
}

// tryClaim claims all of tableNames, or none.
func (c *tableClaims) tryClaim(tableNames []string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.ContainsFunc(tableNames, func(name string) bool { return slices.Contains(c.claimedNames, name) }) {
		return false
	}
	c.claimedNames = append(c.claimedNames, tableNames...)
	return true
}

func (c *tableClaims) releaseClaim(tableNames []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claimedNames = slices.DeleteFunc(c.claimedNames, func(name string) bool { return slices.Contains(tableNames, name) })
}

// ClaimTables waits until l has the claim of its tables, which needs no session. It calls beforeWait before each wait.
func (l *Landing) ClaimTables(ctx context.Context, beforeWait func()) error {
	for reported := ""; !l.hasClaim; {
		blocker := l.tryClaimTables(ctx)
		if blocker == "" {
			break
		}
		beforeWait()
		if blocker != reported {
			reported = blocker
			l.reportProgress(blocker)
		}
		err := clock.Sleep(ctx, maxBlockerPollInterval)
		if err != nil {
			return err
		}
	}
	l.hasClaim = true
	return nil
}

// tryClaimTables returns "" if it has taken the claim, and otherwise what l waits for.
func (l *Landing) tryClaimTables(ctx context.Context) string {
	tableNames := l.request.Evidence.Shadow.WrittenTables
	if !l.stager.claims.tryClaim(tableNames) {
		return "waiting for another shadow landing on the same table"
	}
	blocker := l.stager.describeUnpublishedSwap(ctx, tableNames)
	if blocker != "" {
		l.stager.claims.releaseClaim(tableNames)
	}
	return blocker
}
