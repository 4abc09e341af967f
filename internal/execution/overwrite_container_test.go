package execution_test

import "testing"

func TestOverwriteRuleFindsFieldTestsByDeclaredType(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createProfiles+`; ALTER TABLE profiles ADD legacy json DEFAULT '{"plan": 1}', ADD seats int4range DEFAULT '[1,5)';
		UPDATE profiles SET settings = '{"plan": "trial"}', tags = '{x}'`)
	const (
		changeOtherFields = `UPDATE profiles SET settings['theme'] = to_jsonb(random()), tags[2] = random(),
			legacy = json_build_object('plan', 1, 'theme', random()), seats = int4range(1, upper(seats) + 1)`
		setTags = `UPDATE profiles SET tags = '{z}' WHERE `
	)
	formatGuard := func(variableType, selected, condition, assignment string) string {
		return formatBlock(`r `+variableType+`;`, `SELECT `+selected+` INTO r FROM profiles WHERE id = 1; IF `+condition+
			` THEN UPDATE profiles SET `+assignment+` WHERE id = 1; END IF`)
	}
	f.verifySources(changeOtherFields, "profiles.", []string{
		formatGuard(`profiles%ROWTYPE`, `*`, `r.settings ? 'plan'`, `settings = '{}'`),
		formatGuard(`public.profiles`, `*`, `r.settings @> '{"plan": "trial"}'`, `settings = '{}'`),
		formatGuard(`profiles%ROWTYPE`, `*`, `r.tags[1] = 'x'`, `tags = '{z}'`),
		formatGuard(`public.profiles.settings%TYPE`, `settings`, `r ? 'plan'`, `settings = '{}'`),
		formatGuard(`record`, `*`, `r.tags @> '{x}'`, `tags = '{z}'`),
		`UPDATE profiles SET legacy = '{}' WHERE legacy::jsonb ? 'plan'`,
		setTags + `tags @> '{x}'`,
		setTags + `'{x}' <@ tags`,
		setTags + `tags && '{x}'`,
		setTags + `'{x}' && tags`,
		setTags + `'x' = ANY (tags)`,
		setTags + `'y' <> ALL (tags)`,
		`UPDATE profiles SET tags = array_prepend('x', array_prepend(gen_random_uuid()::text, '{}'))`,
		`UPDATE profiles SET tags = array_prepend('x', ARRAY[gen_random_uuid()::text])`,
	}, []string{
		formatGuard(`profiles%ROWTYPE`, `*`, `r.settings ? 'plan'`, `settings = r.settings - 'plan'`),
		formatGuard(`profiles%ROWTYPE`, `*`, `r.settings ? 'plan'`, `settings['plan'] = '1'`),
		formatGuard(`profiles%ROWTYPE`, `*`, `r.seats @> 2`, `seats = 'empty'`),
		`UPDATE profiles SET seats = 'empty' WHERE seats && '[1,2)'`,
		setTags + `NOT tags <@ '{y}'`,
		`UPDATE profiles SET tags = array_remove(tags, 'x') WHERE 'x' = ANY (tags)`,
		`UPDATE profiles SET tags = array_prepend('y', tags) WHERE NOT tags @> '{y}'`,
		`UPDATE profiles SET tags = ARRAY(SELECT upper(tag) FROM unnest(tags) tag) WHERE tags && '{x}'`,
		`UPDATE profiles SET tags = array_prepend(tier, array_prepend(id::text, '{}'))`,
	})
}
