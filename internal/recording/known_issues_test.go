package recording_test

import "testing"

func TestRolledBackInsertThroughAPlainViewIsOmitted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `SET ROLE app; CREATE TABLE trials (id int); CREATE VIEW trial_view AS TABLE trials`)
	b := f.createBranch(t)
	b.runPsql(`BEGIN; INSERT INTO trial_view VALUES (1) RETURNING id; ROLLBACK; INSERT INTO trials VALUES (2);`)
	b.requireProblem("returned rows and was rolled back")
	t.Skip("expected failure: propose needs --omit, because the definition of a view is not analysed")
}
