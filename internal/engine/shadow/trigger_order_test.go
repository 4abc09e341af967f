package shadow_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

// The rehearsed rows give the same result in either order, so the comparison finds none of these.
func TestTriggersThatDependOnTheOrderOfWritesAreDeclined(t *testing.T) {
	t.Parallel()
	const (
		schemaSQL = `CREATE TABLE quotas (id int PRIMARY KEY, used int, seats int CHECK (seats <= 500)); INSERT INTO quotas VALUES (0, 0, 100), (1, 0, 100);
			CREATE TABLE members (id int PRIMARY KEY, quota_id int); INSERT INTO members SELECT i, i % 2 FROM generate_series(1, 200) i;
			CREATE TABLE files (id int PRIMARY KEY, member_id int REFERENCES members ON DELETE CASCADE, is_kept boolean);
			INSERT INTO files SELECT id, id, false FROM members;`
		insertSQL = `INSERT INTO members SELECT i, i % 2 FROM generate_series(201, 400) i`
		updateSQL = `UPDATE members SET quota_id = 1 - quota_id`
		deleteSQL = `DELETE FROM members WHERE id > 50`
		countSQL  = `UPDATE quotas SET used = used + 1 WHERE id = NEW.quota_id;`
		clampSQL  = `UPDATE quotas SET used = 100;
			CREATE FUNCTION clamp_quota() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.used := greatest(NEW.used, 0); RETURN NEW; END';
			CREATE TRIGGER clamp_quota BEFORE UPDATE ON quotas FOR EACH ROW EXECUTE FUNCTION clamp_quota();`
		limitSQL = `IF (SELECT used > 150 FROM quotas WHERE id = NEW.quota_id) THEN RAISE 'over the quota'; END IF;`
	)
	formatTrigger := func(name, event, body string) string {
		return fmt.Sprintf(`CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s RETURN NEW; END $$;
			CREATE TRIGGER %[1]s %[3]s ON members FOR EACH ROW EXECUTE FUNCTION %[1]s();`, name, body, event)
	}
	formatMove := func(column string) string {
		return formatTrigger("move_member", "AFTER UPDATE",
			fmt.Sprintf(`UPDATE quotas SET %s = %[1]s - 1 WHERE id = OLD.quota_id; UPDATE quotas SET %[1]s = %[1]s + 1 WHERE id = NEW.quota_id;`, column))
	}
	for name, test := range map[string]struct{ triggers, change, expectedRestriction string }{
		"BEFORE trigger reads its counter": {formatTrigger("count_member", "BEFORE INSERT", limitSQL+countSQL), insertSQL, "reads public.quotas"},
		"AFTER trigger reads its counter":  {formatTrigger("count_member", "AFTER UPDATE", countSQL+limitSQL), updateSQL, "reads public.quotas"},
		"all reads precede the counter":    {formatTrigger("limit_member", "BEFORE INSERT", limitSQL) + formatTrigger("count_member", "AFTER INSERT", countSQL), insertSQL, ""},
		"read after a cascade": {
			formatTrigger("check_files", "AFTER DELETE", `IF EXISTS (SELECT FROM files WHERE member_id = OLD.id AND is_kept) THEN RAISE 'a file remains'; END IF;`),
			deleteSQL, "reads public.files",
		},
		"write before a cascade": {
			formatTrigger("detach_files", "BEFORE DELETE", `UPDATE files SET member_id = NULL WHERE id = OLD.id AND is_kept; RETURN OLD;`),
			deleteSQL, "unique or foreign key column",
		},
		"two updates under a constraint":   {formatMove("seats"), updateSQL, "several times"},
		"two updates under a trigger":      {formatMove("used") + clampSQL, updateSQL, "several times"},
		"two updates without a constraint": {formatMove("used"), updateSQL, ""},
	} {
		t.Run(name, func(t *testing.T) {
			restriction := startScenario(t, scenario{schema: schemaSQL + test.triggers}).rehearse(test.change).Evidence.Shadow.Restriction
			if test.expectedRestriction == "" {
				require.Nil(t, restriction)
				return
			}
			require.NotNil(t, restriction)
			require.Contains(t, restriction.Message, test.expectedRestriction)
		})
	}
}

func TestDuplicateInASortedTemporaryTableIsDeclined(t *testing.T) {
	f := newFixture(t, `CREATE TABLE visits (id int PRIMARY KEY, visitor_id int); INSERT INTO visits SELECT i, i FROM generate_series(1, 200) i;
		CREATE TABLE last_visits (visitor_id int PRIMARY KEY, visit_id int);`)
	request := f.submit(`CREATE TEMP TABLE sorted AS SELECT visitor_id + 0 AS visitor_id, id FROM visits ORDER BY id DESC;
		INSERT INTO last_visits TABLE sorted ON CONFLICT DO NOTHING`)
	f.write(`UPDATE visits SET visitor_id = 3 WHERE id = 2`)
	refusal, _ := f.requireRefused(f.newLanding(request), model.ReasonUnsupported)
	require.Contains(t, refusal.Message, "two rows that it inserts have the same values")
}
