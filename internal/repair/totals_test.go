package repair

import "testing"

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
