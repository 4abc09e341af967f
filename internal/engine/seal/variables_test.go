package seal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestReadsThroughVariablesConflictOnlyIfUsed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE TABLE items (id int PRIMARY KEY, size int, price int, next_id int);
		CREATE TABLE swapped (id int, price int, size int, next_id int);
		CREATE TABLE results (value text)`)
	const (
		selectItem  = `BEGIN SELECT * INTO item FROM items WHERE id = 1; `
		updateSize  = `UPDATE items SET size = 9`
		updatePrice = `UPDATE items SET price = 9`
	)
	for _, test := range []struct{ block, independent, conflicting string }{
		{`item record; ` + selectItem + `INSERT INTO results VALUES (item.size)`, updatePrice, updateSize},
		{`item items; ` + selectItem + `INSERT INTO results VALUES ("item" /**/ . SIZE)`, updatePrice, updateSize},
		{`item swapped; ` + selectItem + `INSERT INTO results VALUES (item.size)`, updatePrice + ` WHERE id > 1`, updatePrice},
		{`item record; ` + selectItem + `INSERT INTO results VALUES (item::text)`, updatePrice + ` WHERE id > 1`, updatePrice},
		{`item items; ` + selectItem + `INSERT INTO swapped SELECT item.*`, updatePrice + ` WHERE id > 1`, updatePrice},
		{`item record; other ALIAS FOR item; ` + selectItem + `INSERT INTO results VALUES (other.price)`, `SELECT`, updatePrice},
		{
			`item record; BEGIN UPDATE items SET next_id = 3 WHERE id = 1; SELECT * INTO item FROM items WHERE id = 1;
			INSERT INTO results SELECT size FROM items WHERE id = item.next_id`, `SELECT`, updateSize + ` WHERE id = 3`,
		},
		{
			`item record; BEGIN FOR item IN SELECT next_id FROM items WHERE id = 1 LOOP
			UPDATE items SET next_id = 3 WHERE id = 1; INSERT INTO results SELECT size FROM items WHERE id = item.next_id; END LOOP`,
			updateSize + ` WHERE id = 3`, updateSize + ` WHERE id = 2`,
		},
		{
			`item record; BEGIN FOR n IN 1..2 LOOP SELECT * INTO item FROM items WHERE id = 1;
			UPDATE items SET next_id = 3 WHERE id = 1; INSERT INTO results SELECT size FROM items WHERE id = item.next_id; END LOOP`,
			`SELECT`, updateSize + ` WHERE id = 3`,
		},
	} {
		for _, write := range []string{test.independent, test.conflicting} {
			f.commit(t, `DELETE FROM items; INSERT INTO items SELECT id, 1, 1, id + 1 FROM generate_series(1, 5) id`)
			conflicts := f.sealAfterWrite(t, `DO $$ DECLARE `+test.block+`; END $$`, write, beforeSeal)
			assert.Equal(t, write == test.conflicting, len(conflicts) > 0, "%s\n%s\n%v", test.block, write, conflicts)
		}
	}
}
