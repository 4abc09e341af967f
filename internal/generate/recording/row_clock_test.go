package recording_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

// No row matches on the branch, so the replay finds no difference.
const setCheckTimeSQL = `UPDATE jobs SET checked_at = now() WHERE id < 0;`

const jobsSQL = `SET ROLE app; CREATE TABLE jobs (id int PRIMARY KEY, checked_at timestamptz); CREATE TABLE history (content jsonb);`

func TestTriggerThatUsesAWholeRowCannotShareOneNow(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, jobsSQL+`CREATE FUNCTION has_changed(jobs, jobs) RETURNS boolean LANGUAGE sql RETURN $1 *<> $2`)
	const appendSQL = `INSERT INTO history VALUES (to_jsonb(NEW));`
	for name, test := range map[string]struct {
		condition, body string
		isAccepted      bool
	}{
		"a comparison in WHEN":                  {condition: `OLD.* IS DISTINCT FROM NEW.*`, body: appendSQL},
		"a comparison in the body":              {body: `IF NEW = OLD THEN RETURN NULL; END IF;` + appendSQL},
		"a comparison of constructors":          {body: `IF ROW(NEW.*) IS DISTINCT FROM ROW(OLD.*) THEN ` + appendSQL + ` END IF;`},
		"a comparison that skips":               {body: `IF NEW IS NOT DISTINCT FROM OLD THEN RETURN NULL; END IF;`},
		"a comparison that counts":              {body: `IF NEW IS DISTINCT FROM OLD THEN NEW.id := NEW.id + 1; END IF;`},
		"a comparison of documents":             {body: `IF to_jsonb(NEW) - 'id' <> to_jsonb(OLD) - 'id' THEN ` + appendSQL + ` END IF;`},
		"a variable":                            {body: `content := to_jsonb(OLD); IF (content->>'checked_at')::timestamptz < now() THEN ` + appendSQL + ` END IF;`},
		"a function":                            {body: `IF has_changed(NEW, OLD) THEN ` + appendSQL + ` END IF;`},
		"a row for each field":                  {body: `INSERT INTO history SELECT value FROM (SELECT * FROM jsonb_each(to_jsonb(NEW)) EXCEPT SELECT * FROM jsonb_each(to_jsonb(OLD))) s;`},
		"a set operation":                       {body: `INSERT INTO history SELECT to_jsonb(NEW) EXCEPT SELECT to_jsonb(OLD);`},
		"a set operation on stars":              {body: `IF EXISTS (SELECT NEW.* EXCEPT SELECT OLD.*) THEN ` + appendSQL + ` END IF;`},
		"a subquery":                            {body: `INSERT INTO history SELECT a FROM (SELECT to_jsonb(NEW) a, to_jsonb(OLD) b) s WHERE a <> b;`},
		"a field of a document":                 {body: `IF to_jsonb(NEW)->>'checked_at' <> to_jsonb(OLD)->>'checked_at' THEN ` + appendSQL + ` END IF;`},
		"a compared variable":                   {body: `content := to_jsonb(OLD); IF content <> '{}' THEN ` + appendSQL + ` END IF;`},
		"a copy through a variable":             {body: `content := to_jsonb(COALESCE(NEW, OLD)) - 'id'; INSERT INTO history VALUES (jsonb_build_object('row', content));`, isAccepted: true},
		"another field of a document":           {body: `IF to_jsonb(NEW)->>'id' = '1' THEN ` + appendSQL + ` END IF;`, isAccepted: true},
		"a modification time beside RETURN OLD": {body: `IF NEW IS NOT DISTINCT FROM OLD THEN RETURN OLD; END IF; NEW.checked_at := now();`, isAccepted: true},
		"a time under another condition":        {body: `IF NEW IS DISTINCT FROM OLD AND OLD.id = 1 THEN NEW.checked_at := now(); END IF;`},
		"a copy":                                {body: appendSQL + `PERFORM pg_notify('jobs', row_to_json(NEW)::text);`, isAccepted: true},
		"a modification time":                   {body: `IF NEW IS DISTINCT FROM OLD THEN NEW.checked_at := now(); END IF;`, isAccepted: true},
	} {
		when := ""
		if test.condition != "" {
			when = `WHEN (` + test.condition + `)`
		}
		f.Exec(t, `SET ROLE app;
			CREATE OR REPLACE FUNCTION handle_update() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE content jsonb; BEGIN `+test.body+` RETURN NEW; END $$;
			CREATE OR REPLACE TRIGGER handle_update BEFORE UPDATE ON jobs FOR EACH ROW `+when+` EXECUTE FUNCTION handle_update()`)
		f.run(name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(setCheckTimeSQL+setCheckTimeSQL), "ERROR")
			if test.isAccepted {
				b.propose(model.DraftOptions{})
			} else {
				b.requireRemedy(2, "one now()")
			}
		})
	}
	f.Exec(t, `SET ROLE app; ALTER TABLE jobs ADD updated_at timestamptz;
		CREATE OR REPLACE FUNCTION handle_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  IF NEW IS DISTINCT FROM OLD AND NEW.updated_at IS NOT DISTINCT FROM OLD.updated_at THEN NEW.updated_at := now(); END IF; RETURN NEW; END $$;
		CREATE OR REPLACE TRIGGER handle_update BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION handle_update()`)
	f.run("a modification time that the earlier statement supplies", func(_ *testing.T, b *testBranch) {
		b.runPsql(`UPDATE jobs SET checked_at = now(), updated_at = '2020-01-01' WHERE id < 0;` + setCheckTimeSQL)
		b.requireRemedy(2, "one now()")
	})
	f.Exec(t, `CREATE OR REPLACE TRIGGER handle_update BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`)
	f.run("suppress_redundant_updates_trigger", func(_ *testing.T, b *testBranch) {
		b.runPsql(setCheckTimeSQL + setCheckTimeSQL)
		b.requireRemedy(2, "one now()")
	})
}

func TestTimeIsFollowedThroughRowsOperatorsCastsAndAggregates(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, jobsSQL+`
		CREATE FUNCTION is_due(job_id int) RETURNS boolean STABLE LANGUAGE sql RETURN (SELECT checked_at < now() FROM jobs WHERE id = job_id);
		CREATE OPERATOR !!! (FUNCTION = is_due, RIGHTARG = int);
		CREATE FUNCTION count_due(total int, job_id int) RETURNS int STABLE LANGUAGE sql RETURN total + is_due(job_id)::int;
		CREATE AGGREGATE sum_due(int) (SFUNC = count_due, STYPE = int, INITCOND = '0');
		CREATE TYPE due_state AS (value boolean);
		CREATE FUNCTION get_state(int) RETURNS due_state STABLE LANGUAGE sql RETURN ROW(is_due($1))::due_state;
		CREATE CAST (int AS due_state) WITH FUNCTION get_state;
		CREATE FUNCTION delete_due() RETURNS void LANGUAGE plpgsql AS $$ DECLARE job record; BEGIN FOR job IN SELECT * FROM jobs LOOP
		  DELETE FROM history WHERE (to_jsonb(job)->>'checked_at')::timestamptz < now(); END LOOP; END $$`)
	f.Exec(t, `SET ROLE app; CREATE TABLE visits (visited_at timestamptz DEFAULT now());
		CREATE FUNCTION copy_visit() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE copied jsonb := to_jsonb(NEW); BEGIN INSERT INTO history VALUES (copied); RETURN NULL; END';
		CREATE TRIGGER copy_visit AFTER INSERT ON visits FOR EACH ROW EXECUTE FUNCTION copy_visit()`)
	f.run("a trigger's variable", func(_ *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO visits SELECT WHERE false; DELETE FROM history WHERE (content->>'visited_at')::timestamptz < now();`)
		b.requireRemedy(2, "one now()")
	})
	for name, statement := range map[string]string{
		"an alias":     `DELETE FROM jobs job WHERE (to_jsonb(job)->>'checked_at')::timestamptz < now();`,
		"a star":       `DELETE FROM jobs WHERE (to_jsonb(jobs.*)->>'checked_at')::timestamptz < now();`,
		"a subquery":   `DELETE FROM history USING (SELECT * FROM jobs) s WHERE (to_jsonb(s)->>'checked_at')::timestamptz < now();`,
		"a record":     `SELECT delete_due();`,
		"an operator":  `DELETE FROM jobs WHERE !!! id;`,
		"an aggregate": `DELETE FROM history WHERE (SELECT sum_due(id) FROM jobs) > 0;`,
		"a cast":       `DELETE FROM jobs WHERE (id::due_state).value;`,
	} {
		f.run(name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(setCheckTimeSQL+statement), "ERROR")
			b.requireRemedy(2, "one now()")
		})
	}
}
