package execution_test

import "testing"

func TestOverwriteRuleFollowsConstantFields(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createProfiles+`; CREATE TABLE templates AS SELECT '{"plan": "basic"}'::jsonb AS settings`)
	const (
		setSettings    = `UPDATE profiles SET settings = `
		tokenObject    = `jsonb_build_object('token', gen_random_uuid())`
		planRow        = `(SELECT 'basic' AS plan, gen_random_uuid() AS token) s`
		formattedText  = `format('{"plan": "basic", "token": "%s"}', gen_random_uuid())`
		selectSettings = `SELECT settings INTO d FROM profiles WHERE id = 1; `
	)
	formatAssignments := func(assignments string) string {
		return formatBlock(`d jsonb; e jsonb; t text; r record;`, assignments+`; `+setSettings+`d WHERE id = 1`)
	}
	f.verifySources(changeProfiles, "profiles.", []string{
		formatAssignments(`d := '{"plan": "basic"}'; d := d || ` + tokenObject),
		formatAssignments(`e := '{"plan": "basic"}'; d := e || ` + tokenObject),
		formatAssignments(`d := '{"plan": "basic"}'; e := ` + tokenObject + `; d := d || e`),
		formatAssignments(`e := ` + tokenObject + `; d := e || '{"plan": "basic"}'`),
		formatAssignments(`e := ` + tokenObject + `; d := jsonb_set(e, '{plan}', '"basic"')`),
		formatAssignments(`d := '{"plan": "basic"}'; FOR i IN 1..2 LOOP d := d || ` + tokenObject + `; END LOOP`),
		formatAssignments(`t := '{"plan": "basic"'; t := t || ', "token": "' || gen_random_uuid() || '"}'; d := t::jsonb`),
		formatAssignments(`SELECT * INTO r FROM ` + planRow + `; d := to_jsonb(r)`),
		formatBlock(`a text[];`, `a := ARRAY['x']; a := a || gen_random_uuid()::text; UPDATE profiles SET tags = a`),
		setSettings + `jsonb_set(` + tokenObject + `, '{plan}', '"basic"')`,
		setSettings + `(SELECT to_jsonb(s) FROM ` + planRow + `)`,
		setSettings + `(SELECT row_to_json(s.*) FROM ` + planRow + `)::jsonb`,
		setSettings + `(SELECT jsonb_agg(s) FROM ` + planRow + `)`,
		setSettings + `jsonb_strip_nulls(to_jsonb(s)) FROM ` + planRow,
		setSettings + `to_jsonb(v) FROM (VALUES ('basic', random())) v (plan, seed)`,
		setSettings + `v.d || ` + tokenObject + ` FROM (VALUES (1, '{"plan": "basic"}'::jsonb), (2, '{"plan": "pro"}')) v (id, d) WHERE v.id = profiles.id`,
		setSettings + `format('{"plan": "%s", "tier": "%s"}', lower('BASIC'), tier)::jsonb`,
		setSettings + formattedText + `::jsonb`,
		setSettings + `coalesce(` + formattedText + `::jsonb, '{}')`,
		setSettings + `CASE WHEN id = 1 THEN ` + formattedText + `::jsonb ELSE ` + tokenObject + ` END`,
		setSettings + `format('{"plan": "%2$s", "tier": "%1$s"}', tier, 'basic')::jsonb`,
		setSettings + `('{"plan": "basic", "tier": "' || tier || '"}')::jsonb`,
		setSettings + `concat('{"limits": {"seats": 5}, "seed": ', random(), '}')::jsonb`,
		setSettings + `replace('{"plan": "basic", "tier": "TIER"}', 'TIER', tier)::jsonb`,
		`UPDATE profiles SET tags = ('{x,' || tier || '}')::text[]`,
		`INSERT INTO profiles (id, settings) VALUES (1, ` + formattedText + `::jsonb) ON CONFLICT (id) DO UPDATE SET settings = excluded.settings`,
		formatDynamic(setSettings + formattedText + `::jsonb`),
		formatAssignments(`d := ` + tokenObject + `; d['plan'] := '"basic"'`),
		formatAssignments(`d := '{}'; d['plan'] := '"basic"'; d['token'] := to_jsonb(gen_random_uuid())`),
		formatBlock(`a text[];`, `a[1] := 'x'; a[2] := gen_random_uuid(); UPDATE profiles SET tags = a`),
		setSettings + `(SELECT jsonb_object_agg(k, v) FROM (VALUES ('plan', 'basic'), ('token', gen_random_uuid()::text)) s (k, v))`,
		setSettings + `(SELECT jsonb_object_agg(k, v) FROM (SELECT 'token', random()::text UNION ALL SELECT 'plan', 'basic') s (k, v))`,
		`UPDATE profiles SET tags = ARRAY(SELECT random()::text UNION SELECT 'x')`,
		`UPDATE profiles SET tags = (SELECT array_agg(v) FROM (VALUES (random()::text), ('x')) s (v))`,
		setSettings + `format('{"plan": "%s", "token": "%s"}', v.plan, gen_random_uuid())::jsonb FROM (VALUES ('basic')) v (plan)`,
		setSettings + formattedText + `::jsonb WHERE settings ? 'plan'`,
		setSettings + `to_jsonb(s) FROM ` + planRow + ` WHERE settings ? 'plan'`,
	}, []string{
		formatAssignments(selectSettings + `d := d || '{"is_beta": true}'; d := d || ` + tokenObject),
		formatAssignments(selectSettings + `IF d IS NULL THEN d := '{"plan": "basic"}'; END IF; d := d || ` + tokenObject),
		formatAssignments(selectSettings + `e := '{"is_beta": true}'; e := e || ` + tokenObject + `; d := d || e`),
		formatAssignments(selectSettings + `e := '{"version": 2}'; d := e || jsonb_build_object('plan', d -> 'plan')`),
		formatAssignments(`d := '{}'; FOR r IN SELECT * FROM profiles LOOP d := d || jsonb_build_object('tier', r.tier); END LOOP`),
		formatAssignments(`SELECT settings INTO e FROM templates; d := e || ` + tokenObject),
		setSettings + `settings || ` + formattedText + `::jsonb`,
		setSettings + `settings || (SELECT to_jsonb(s) FROM ` + planRow + `)`,
		setSettings + `jsonb_set(coalesce(settings, '{}'), '{audit}', ` + formattedText + `::jsonb)`,
		setSettings + `coalesce(settings, ` + formattedText + `::jsonb)`,
		setSettings + formattedText + `::jsonb WHERE settings <> '{}'`,
		setSettings + `to_jsonb(s) FROM ` + planRow + ` WHERE settings <> '{}'`,
		setSettings + `(SELECT to_jsonb(s) FROM (SELECT settings -> 'plan' AS plan, 2 AS version) s)`,
		setSettings + `(SELECT to_jsonb(s) FROM (SELECT tier, now() AS changed_at) s)`,
		setSettings + `format('{"plan": %s, "version": 2}', settings -> 'plan')::jsonb`,
		setSettings + `format('{"tier": "tier %s", "id": %s}', tier, id)::jsonb`,
		setSettings + `format('{"id": %s, "rank": %s}', id, CASE WHEN id < 0 THEN 0 ELSE id END)::jsonb`,
		setSettings + `settings || v.d || ` + tokenObject + ` FROM (VALUES (1, '{"plan": "basic"}'::jsonb)) v (id, d) WHERE v.id = profiles.id`,
		`UPDATE profiles SET tier = 'row ' || jsonb_build_object('id', id)::text`,
		`UPDATE profiles SET tags = ARRAY(SELECT unnest(tags) UNION SELECT 'x')`,
		setSettings + `(SELECT jsonb_object_agg(k, v) FROM (SELECT key, value FROM jsonb_each(settings) UNION ALL SELECT 'is_beta', 'true') s (k, v))`,
		`UPDATE profiles SET tier = 'row ' || ARRAY[id]::text`,
		formatAssignments(selectSettings + `d['is_beta'] := 'true'; d['token'] := to_jsonb(gen_random_uuid())`),
		formatAssignments(`d := '{}'; d['token'] := to_jsonb(gen_random_uuid())`),
		setSettings + `(SELECT jsonb_object_agg(k, v) FROM (VALUES ('tier', tier), ('token', gen_random_uuid()::text)) s (k, v))`,
		setSettings + `settings || (SELECT jsonb_object_agg(k, v) FROM (VALUES ('plan', 'basic'), ('token', random()::text)) s (k, v))`,
		formatDynamic(setSettings + `settings || ` + formattedText + `::jsonb`),
	})
}

func TestOverwriteRuleCoversDeferredReplacements(t *testing.T) {
	const (
		insertSame   = `INSERT INTO members VALUES (2, 'ada', '[1,5)', 'basic'); `
		insertOther  = `INSERT INTO members VALUES (2, 'bob', '[5,9)', 'basic'); `
		insertCopy   = `INSERT INTO members SELECT 2, 'bob', '[5,9)', plan FROM members WHERE id = 1; `
		updateKey    = `UPDATE members SET email = 'ada', period = '[1,5)' WHERE id = 2; `
		changePlan   = `UPDATE members SET plan = plan || 'x'`
		deleteMember = `DELETE FROM members WHERE id = 1`
	)
	t.Parallel()
	for _, constraint := range []string{
		`UNIQUE (email)`, `UNIQUE NULLS NOT DISTINCT (email, team)`, `EXCLUDE (email WITH =)`, `EXCLUDE (lower(email) WITH =)`,
		`EXCLUDE USING gist (period WITH &&)`, `EXCLUDE USING gist (int8range(lower(period), upper(period)) WITH &&)`,
	} {
		t.Run(constraint, func(t *testing.T) {
			f := newOverwriteFixture(t)
			f.execute(t, `CREATE TABLE members (id int PRIMARY KEY, email text, period int4range, plan text, team text, `+constraint+` DEFERRABLE INITIALLY DEFERRED);
				INSERT INTO members VALUES (1, 'ada', '[1,5)', 'trial')`)
			// verifyCases also divides the statements into batches.
			f.verifyCases([]overwriteCase{{insertOther + updateKey + deleteMember, changePlan, "members.plan"}})
			f.verifySources(changePlan, "members.plan", []string{
				insertSame + deleteMember,
				deleteMember + `; ` + insertSame,
				insertCopy + `UPDATE members SET plan = 'basic' WHERE id = 2; ` + updateKey + deleteMember,
				formatDynamic(insertOther + updateKey + deleteMember),
			}, []string{
				insertOther + deleteMember,
				deleteMember + `; ` + insertOther,
				insertOther + `UPDATE members SET email = 'eve', period = '[9,12)' WHERE id = 2; ` + deleteMember,
				insertCopy + updateKey + deleteMember,
				insertSame + deleteMember + ` AND plan LIKE 'trial%'`,
			})
		})
	}
}
