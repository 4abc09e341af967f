package landing

import (
	"context"
	"fmt"

	"github.com/pgland/pgland/model"
)

const (
	// minCheckedImageCount is the number of old and new rows from which a landing checks the free disk space.
	minCheckedImageCount = 20_000
	// minCheckedBytes is the size of the rehearsal's captured rows from which it does too.
	minCheckedBytes = 4_000_000

	// measureCaptureSpaceSQL estimates the size of $2 images of the rows of the tables $1, and returns it with the free space
	// for pgland.captured_rows. The factor 2 covers the text format. The limits cover a table that is empty or bloated.
	measureCaptureSpaceSQL = `
		SELECT (SELECT 2 * sum(image_count * least(greatest(row_bytes, 100), 2000))::bigint
		        FROM unnest($1::text[], $2::bigint[]) written (name, image_count), LATERAL (
		          SELECT sum(relpages) * current_setting('block_size')::bigint / nullif(sum(reltuples), 0) AS row_bytes
		          FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		          WHERE format('%I.%I', nspname, relname) = name AND reltuples > 0 AND relpages > 0) widths),
		       identity, available_bytes
		FROM pgland_shadow.list_volumes(ARRAY['pgland.captured_rows'::regclass::oid]) WHERE holds_data`
)

// checkCaptureSpace returns a refusal if the rows that an attempt captures could fill the
// database's default tablespace, which would fail customers' writes.
func (l *Landing) checkCaptureSpace(ctx context.Context) error {
	var tableNames []string
	var imageCounts []int64
	var totalCount int64
	for _, table := range l.request.AuthorResult.Tables {
		imageCount := table.Inserted + 2*table.Updated + table.Deleted
		tableNames, imageCounts = append(tableNames, table.Table), append(imageCounts, imageCount)
		totalCount += imageCount
	}
	// The tables' statistics omit TOAST values, which the rehearsal's rows include.
	rehearsedBytes := l.request.Evidence.CapturedBytes
	if totalCount < minCheckedImageCount && rehearsedBytes < minCheckedBytes {
		return nil
	}
	var requiredBytes, availableBytes int64
	var volume string
	err := l.lander.Pool.QueryRow(ctx, measureCaptureSpaceSQL, tableNames, imageCounts).Scan(&requiredBytes, &volume, &availableBytes)
	requiredBytes = max(requiredBytes, rehearsedBytes)
	isMeasured := err == nil // As for staging, a node without the program stat is not checked.
	if !isMeasured || availableBytes >= requiredBytes {
		return nil
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported,
		Message: fmt.Sprintf("a landing in place needs about %.3g GB in the database's default tablespace to record its rows, but %s has %.3g GB free",
			float64(requiredBytes)/1e9, volume, float64(availableBytes)/1e9),
		Hint: "Free disk space, or change fewer rows at once.",
	}
}
