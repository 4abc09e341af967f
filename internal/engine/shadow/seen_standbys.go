package shadow

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// standbyRecordInterval is the time for which a standby must stream from the primary to be recorded between landings.
const standbyRecordInterval = time.Second

// recordStandbys records the primary's standbys periodically, until ctx ends.
func (s *Stager) recordStandbys(ctx context.Context) {
	for ctx.Err() == nil {
		_, _ = s.Pool.Exec(ctx, `SELECT pgland_shadow.record_standbys(pgland_shadow.list_followers())`) // The next iteration tries again.
		_ = clock.Sleep(ctx, standbyRecordInterval)                                                     // The loop's condition reports the end of ctx.
	}
}

// findMissingStandby records followers, and returns "" unless the cluster has had more nodes than the nodeCount that answer.
func findMissingStandby(ctx context.Context, control *pgx.Conn, followers []follower, nodeCount int) (string, error) {
	var seenNodeCount int
	var seenNames []string
	err := control.QueryRow(ctx, `SELECT node_count, names FROM pgland_shadow.record_standbys($1)`, followers).Scan(&seenNodeCount, &seenNames)
	if err != nil || nodeCount >= seenNodeCount {
		return "", err
	}
	missingNames := slices.DeleteFunc(slices.Clone(seenNames), func(name string) bool {
		return slices.ContainsFunc(followers, func(candidate follower) bool { return candidate.Name == name })
	})
	if len(missingNames) == 0 {
		missingNames = seenNames
	}
	return fmt.Sprintf("only %d of the %d nodes that pgland has seen answer, and a logical replication slot on another would miss the change "+
		"(not streaming: %q; for a standby that is gone for good, an administrator can run `DELETE FROM pgland_shadow.seen_standbys WHERE name = %s`)",
		nodeCount, seenNodeCount, missingNames, syntax.QuoteLiteral(missingNames[0])), nil
}
