package incremental

import (
	"testing"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestTotalsOfSeveralLinkedGroupsEqualTheirRepairedForms(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"remainder":   `SELECT p.id, (SELECT sum(k.id) FROM keyless k WHERE k.a % 2 = p.a) FROM plain p`,
		"two columns": `SELECT p.id, (SELECT count(*) FROM keyless k WHERE k.a + k.b = p.id) FROM plain p`,
		"coalesce":    `SELECT p.id, (SELECT count(*) FROM keyless k WHERE coalesce(k.a, 1) = p.a) FROM plain p`,
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 12, func(int) string { return statement })
		})
	}
}

func TestTotalsIncludeEveryTimestampThatEqualsTheOuterTime(t *testing.T) {
	t.Parallel()
	connection := connectWithChangeLog(t, `
		CREATE TABLE payments (id int PRIMARY KEY, due_at timestamp, amount int);
		CREATE TABLE periods (id int PRIMARY KEY, starts_at timestamptz);
		INSERT INTO payments SELECT generate_series(1, 5), '2026-03-08 03:00', 1;
		INSERT INTO periods VALUES (1, '2026-03-08 07:00+00')`)
	pgtest.Execute(t, connection, `SET TimeZone = 'America/New_York'`)
	h := startHarness(t, connection, `SELECT id, (SELECT sum(amount) FROM payments WHERE due_at = starts_at) FROM periods`, 1)
	pgtest.Execute(t, connection, `UPDATE payments SET due_at = '2026-03-08 02:00' WHERE id = 1`)
	h.advance()
	h.requireOutcomeOfOriginal("")
}
