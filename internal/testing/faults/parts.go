package faults

// Series and migrations land in several transactions. They have their own table, so each has one right result.

import (
	"context"
	"fmt"
	"time"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

const (
	cardCount     = 2000
	partsInterval = 2 * time.Second
	// maxMigrationCount stays below PostgreSQL's limit on columns, and bounds the indexes that each series updates.
	maxMigrationCount = 50

	createCardsFormat = `CREATE TABLE fault_cards (id integer PRIMARY KEY, points integer NOT NULL DEFAULT 0); INSERT INTO fault_cards SELECT generate_series(1, %d)`
	seriesSource      = "-- pgland:batch fault_cards\nUPDATE fault_cards SET points = points + 1"
	migrationFormat   = `-- pgland:migration
ALTER TABLE fault_cards ADD level_%[1]d integer;
UPDATE fault_cards SET level_%[1]d = coalesce(level_%[1]d, 0) + id WHERE id <= 100;
CREATE INDEX ON fault_cards (level_%[1]d);`
	isMigratedFormat = `SELECT count(level_%[1]d) = 100 AND bool_and(level_%[1]d = id) AND (
		SELECT count(*) = 1 AND bool_and(indisvalid) FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
		WHERE indrelid = 'fault_cards'::regclass AND attname = 'level_%[1]d') FROM fault_cards`
)

// runParts alternates series and migrations until authorsCtx ends.
func (t *Traffic) runParts(ctx, authorsCtx context.Context) {
	for number := 1; clock.Sleep(authorsCtx, partsInterval) == nil; number++ {
		_, err := t.landParts(ctx, "series", seriesSource, func(id string) {
			t.checker.RecordSeries(checker.ExpectedSeries{ID: id, Table: "public.fault_cards", KeyColumn: "id", KeyCount: cardCount})
		})
		if err == nil && number <= maxMigrationCount && authorsCtx.Err() == nil {
			var hasLanded bool
			if hasLanded, err = t.landParts(ctx, "migration", fmt.Sprintf(migrationFormat, number), func(string) {}); hasLanded {
				t.landedMigrationNumbers = append(t.landedMigrationNumbers, number)
			}
		}
		if err != nil {
			return // landParts has recorded the problem.
		}
	}
}

// landParts calls onSubmitted before it requests the landing.
func (t *Traffic) landParts(ctx context.Context, kind, source string, onSubmitted func(id string)) (hasLanded bool, err error) {
	record := func(response *model.Proposal) { t.checker.RecordProposal(source, response) }
	startedAt := time.Now()
	response, err := t.api.Submit(ctx, client.Submission{Source: source})
	if err == nil {
		record(response)
		onSubmitted(response.ID)
		response, err = t.api.Land(ctx, response.ID, record)
		record(response)
	}
	t.countOutcome(workload.Proposal{Name: kind, Kind: kind, Class: workload.ClassMedium, Expected: workload.ExpectLanded}, response, time.Since(startedAt), err)
	return err == nil && response.State == model.StateLanded, err
}

// verifyMigrations returns a problem for each landed migration whose values or index are missing or repeated.
func (t *Traffic) verifyMigrations(ctx context.Context) (problems []string) {
	for _, number := range t.landedMigrationNumbers {
		var isMigrated bool
		if err := t.queryValue(ctx, fmt.Sprintf(isMigratedFormat, number), &isMigrated); err != nil || !isMigrated {
			problems = append(problems, fmt.Sprintf("the column level_%d of fault_cards lacks the result of its landed migration (error: %v)", number, err))
		}
	}
	return problems
}

// queryValue scans the only value of sql on the primary into target.
func (t *Traffic) queryValue(ctx context.Context, sql string, target any) error {
	connection, err := workload.Connect(ctx, t.options.Checker.AdminURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return connection.QueryRow(ctx, sql).Scan(target)
}

// createCards creates the table of runParts as the owner at appURL.
func createCards(ctx context.Context, appURL string) error {
	connection, err := workload.Connect(ctx, appURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, fmt.Sprintf(createCardsFormat, cardCount))
	return err
}
