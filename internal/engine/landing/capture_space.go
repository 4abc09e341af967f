package landing

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/model"
)

const (
	// minCheckedImageCount is the number of old and new rows from which a landing checks the free disk space.
	minCheckedImageCount = 20_000
	// minCheckedBytes is the size of the rehearsal's captured rows from which it does too.
	minCheckedBytes = 4_000_000

	// measureCaptureSpaceSQL estimates the size of $2 images of the rows of the tables $1, and returns it with the free space
	// for pgland.captured_rows. It adds $3 new rows for each table in the same tablespace, and returns the number of
	// images whose writes add such a row. The factor 2 covers the text format. The limits cover a table that is empty or bloated.
	measureCaptureSpaceSQL = `
		SELECT required_bytes, stored_image_count, identity, available_bytes
		FROM (SELECT sum((2 * image_count + new_row_count * is_in_default_tablespace::integer) * least(greatest(row_bytes, 100), 2000))::bigint AS required_bytes,
		             sum(least(image_count, 2 * new_row_count) * is_in_default_tablespace::integer)::bigint AS stored_image_count
		      FROM unnest($1::text[], $2::bigint[], $3::bigint[]) written (name, image_count, new_row_count), LATERAL (
		        SELECT max(relpages * current_setting('block_size')::bigint / reltuples) FILTER (WHERE reltuples > 0 AND relpages > 0) AS row_bytes,
		               bool_or(reltablespace = 0) IS NOT FALSE AS is_in_default_tablespace
		        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		        WHERE format('%I.%I', nspname, relname) = name) widths) estimate,
		  pgland_shadow.list_volumes(ARRAY['pgland.captured_rows'::regclass::oid]) WHERE holds_data`

	// spaceCheckInterval is also the delay of an attempt's first check, so a short attempt has none.
	spaceCheckInterval = 250 * time.Millisecond
	spaceCheckTimeout  = 2 * time.Second
	spaceHint          = "Free disk space, or change fewer rows at once."
	// measureCapturedBytesSQL returns the size of pgland.captured_rows, and the least free space for it and the tables $1.
	measureCapturedBytesSQL = `
		SELECT pg_total_relation_size('pgland.captured_rows'), identity, available_bytes
		FROM pgland_shadow.list_volumes('pgland.captured_rows'::regclass::oid || ARRAY(
		  SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		  WHERE reltablespace <> 0 AND format('%I.%I', nspname, relname) = ANY ($1)))
		WHERE holds_data ORDER BY available_bytes LIMIT 1`
)

// checkCaptureSpace returns a refusal if the rows that an attempt writes and captures could fill the
// database's default tablespace, which would fail customers' writes.
func (l *Landing) checkCaptureSpace(ctx context.Context) error {
	var tableNames []string
	var imageCounts, newRowCounts []int64
	var totalCount int64
	for _, table := range l.request.AuthorResult.Tables {
		imageCount := table.Inserted + 2*table.Updated + table.Deleted
		tableNames, imageCounts = append(tableNames, table.Table), append(imageCounts, imageCount)
		newRowCounts = append(newRowCounts, table.Inserted+table.Updated)
		totalCount += imageCount
	}
	// The tables' statistics omit TOAST values, which the rehearsal's rows include.
	rehearsedBytes := l.request.Evidence.CapturedBytes
	if totalCount < minCheckedImageCount && rehearsedBytes < minCheckedBytes {
		return nil
	}
	var requiredBytes, storedImageCount, availableBytes int64
	var volume string
	err := l.lander.Pool.QueryRow(ctx, measureCaptureSpaceSQL, tableNames, imageCounts, newRowCounts).Scan(&requiredBytes, &storedImageCount, &volume, &availableBytes)
	// An update's new row can account for the length of both its images.
	tableBytes := int64(float64(rehearsedBytes) * float64(storedImageCount) / float64(max(totalCount, 1)))
	requiredBytes = max(requiredBytes, rehearsedBytes+tableBytes)
	isMeasured := err == nil // As for staging, a node without the program stat is not checked.
	if !isMeasured || availableBytes >= requiredBytes {
		return nil
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported,
		Message: fmt.Sprintf("a landing in place needs about %.3g GB in the database's default tablespace to write and record its rows, but %s has %.3g GB free",
			float64(requiredBytes)/1e9, volume, float64(availableBytes)/1e9),
		Hint: spaceHint,
	}
}

// runWithSpaceLimit calls run, and cancels it with a refusal if the attempt could fill a volume.
// The primary's rows can be much larger than those from which checkCaptureSpace estimates.
func (l *Landing) runWithSpaceLimit(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(panics.Call(func() error { return l.watchCaptureSpace(ctx) })) }()
	err := run(ctx)
	if err != nil {
		panics.Resume(context.Cause(ctx))
	}
	refusal, isRefusal := errors.AsType[*model.Refusal](context.Cause(ctx))
	if err != nil && isRefusal {
		return refusal
	}
	return err
}

// watchCaptureSpace returns a refusal once the captured rows have grown by more than the
// space that is still free, or the error of ctx.
func (l *Landing) watchCaptureSpace(ctx context.Context) error {
	var tableNames []string
	for _, table := range l.request.AuthorResult.Tables {
		tableNames = append(tableNames, table.Table)
	}
	initialBytes := int64(math.MaxInt64)
	for {
		err := clock.Sleep(ctx, spaceCheckInterval)
		if err != nil {
			return err
		}
		var capturedBytes, availableBytes int64
		var volume string
		// A cancellation at the end of the attempt would close the pool's connection.
		queryContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), spaceCheckTimeout)
		err = l.lander.Pool.QueryRow(queryContext, measureCapturedBytesSQL, tableNames).Scan(&capturedBytes, &volume, &availableBytes)
		cancel()
		if err != nil {
			continue // As in checkCaptureSpace, an unknown free space ends no attempt.
		}
		initialBytes = min(initialBytes, capturedBytes)
		grownBytes := capturedBytes - initialBytes
		if grownBytes > max(availableBytes, minCheckedBytes) {
			return &model.Refusal{
				Reason: model.ReasonUnsupported,
				Message: fmt.Sprintf("the landing was rolled back before it filled the disk: its recorded rows took %.3g GB, and %s has %.3g GB free",
					float64(grownBytes)/1e9, volume, float64(availableBytes)/1e9),
				Hint: spaceHint,
			}
		}
	}
}
