package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The insert follows an update, so its values also follow that of a customer who commits earlier.
func TestStagedIdentityValuesKeepTheirOrderBesideACustomersInsert(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, item_id int);`})
	current := f.stage(f.submit(incrementSQL + `INSERT INTO entries (item_id) SELECT id FROM items ORDER BY note DESC`))
	f.write(`INSERT INTO entries (item_id) VALUES (0)`)
	f.requireLanded(current)
	assert.Equal(t, f.queryText(`SELECT md5((0 || array_agg(id ORDER BY note DESC))::text) FROM items`),
		f.queryText(`SELECT md5(array_agg(item_id ORDER BY id)::text) FROM entries`))
}
