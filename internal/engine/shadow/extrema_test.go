package shadow_test

import "testing"

func TestErrorInAnExcludedArgumentOfAnExtremumIsNotTheProposals(t *testing.T) {
	const change = `SELECT max(10000 / value) FROM items WHERE abs(abs(abs(value))) <> 0; ` + incrementSQL
	f := startScenario(t, scenario{schema: itemsSQL})
	current := f.stage(f.submit(change))
	f.write(`UPDATE items SET value = 0 WHERE id = 7`)
	f.write(`BEGIN;` + change + `; ROLLBACK`)
	f.requireDeclinationForError(current)
}
