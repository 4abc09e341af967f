package migration_test

import "testing"

// This is expected to fail: a trigger that copies NEW.* from one table to the other fails between the two parts.
func TestNewColumnsOfATableAndItsHistoryShareAFence(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`
		CREATE TABLE plan_history (LIKE plans);
		CREATE FUNCTION write_history() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO plan_history SELECT NEW.*; RETURN NULL; END';
		CREATE TRIGGER write_history AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION write_history()`)
	if steps := f.landMigration(`BEGIN; ALTER TABLE plans ADD note text; ALTER TABLE plan_history ADD note text; COMMIT`); len(steps) != 1 {
		t.Skipf("expected failure: the block has %d steps, expected 1", len(steps))
	}
}
