package shadow

import (
	"context"

	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/model"
)

// startSpaceMonitor returns a refusal if some node has no room for the copies.
// It first lets customers recover from a failover, which the job's triggers would slow down.
// The caller stops j.space.
func (j *job) startSpaceMonitor(ctx context.Context) error {
	err := j.stager.Load.WaitForRecovery(ctx, j.reportProgress)
	if err != nil {
		return err
	}
	j.space = j.stager.Load.WatchSpace(ctx, primaryload.SpaceRequest{
		TableOIDs: j.listSwappedOIDs(), CopyBytes: max(j.estimateCopyBytes(j.request.AuthorResult)-j.progress.copiedBytes, 0),
		MinFreeBytes: j.stager.Config.getMinFreeBytes(),
	}, j.stager.Logger)
	return j.space.GetRefusal()
}

// estimateCopyBytes scales each table's size by the rows that the rehearsal added and removed.
func (p *plan) estimateCopyBytes(rehearsed model.Result) (byteCount int64) {
	const minRowBytes = 100
	// The size of a table with fewer rows is mostly that of its empty indexes.
	const minRowCount = 500
	for _, t := range p.tables {
		size, rowCount := t.sumLeaves(func(leaf leafFacts) int64 { return leaf.ByteCount }), t.sumLeaves(func(leaf leafFacts) int64 { return leaf.RowCount })
		for _, counts := range rehearsed.Tables {
			if counts.Table == t.QualifiedName {
				size += (counts.Inserted - counts.Deleted) * max(size/max(rowCount, minRowCount), minRowBytes)
			}
		}
		if t.isSwapped() {
			byteCount += max(size, 0)
		}
	}
	return byteCount
}
