package replay

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
)

// deleteImagesSQL deletes one row of a table for each JSON image in $1.
const deleteImagesSQL = `DELETE FROM ONLY %[1]s WHERE ctid = ANY (ARRAY(
	SELECT version FROM (SELECT ctid AS version, to_jsonb(t.*)::text AS image, row_number() OVER (PARTITION BY to_jsonb(t.*)::text) AS number FROM ONLY %[1]s t) stored
	JOIN (SELECT to_jsonb(jsonb_populate_record(NULL::%[1]s, image::jsonb))::text AS image, count(*) FROM unnest($1::text[]) image GROUP BY 1) deleted USING (image)
	WHERE number <= count))`

// inferDeletedRows sets InferredImage in each delete of landing.Changes from a table without a key, to a row that a re-execution deletes.
// [Database.ListDifferingTables] verifies that choice against the final state.
func (d *Database) inferDeletedRows(ctx context.Context, landing Landing, changeSections []section) error {
	deletes := map[string][]*commitlog.Change{}
	for index, change := range landing.Changes {
		definition := d.tables[change.Table]
		if change.Operation == commitlog.Delete && definition != nil && len(definition.KeyColumns) == 0 && definition.Root == change.Table {
			deletes[change.Table] = append(deletes[change.Table], &landing.Changes[index])
		}
	}
	if len(deletes) == 0 {
		return nil
	}
	executed, err := d.execute(ctx, landing, nil, changeSections, nil)
	if err != nil {
		return err
	}
	for name, changes := range deletes {
		oldRows := executed.images[imageSet{table: name}]
		if len(oldRows) != len(changes) {
			return fmt.Errorf("the landing deleted %d rows of %s, which has no key, and its re-execution removes %d", len(changes), name, len(oldRows))
		}
		for index, change := range changes {
			encoded, err := json.Marshal(oldRows[index])
			if err != nil {
				return err
			}
			change.InferredImage = string(encoded)
		}
	}
	return nil
}
