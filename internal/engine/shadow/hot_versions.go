package shadow

import (
	"fmt"

	"github.com/jackc/pgx/v5"
)

// The updates of a hot row are not logged, so every repair includes it. After a locking round that alone would make
// the fence run every step. So the fence omits a hot row that still has the version which that round's listing saw.

const isHotEntrySQL = `pgland_transaction_id = (SELECT pgland_shadow.get_hot_row_id())`

// formatLiveVersion returns a query for the version of the live row with the key of the row t.
func (t *table) formatLiveVersion() string {
	return "(" + t.formatRowSearch(`ROW(s.tableoid, s.ctid, s.xmin)::text`, "s", "t") + ")"
}

// formatIsOutdated returns the condition that the log's entry t needs a repair, given the versions in parameter $number.
func (t *table) formatIsOutdated(number int) string {
	return fmt.Sprintf(`CASE WHEN $%d::text IS NOT NULL AND %s THEN (%s = ANY ((SELECT $%[1]d::text::text[])::text[])) IS NOT TRUE ELSE true END`, number, isHotEntrySQL, t.formatLiveVersion())
}

func (t *table) formatHotVersions(w workspace) string {
	return fmt.Sprintf(`SELECT ARRAY(SELECT %s FROM %s t WHERE %s)::text`, t.formatLiveVersion(), getObjectName("log", w.jobID, t.OID), isHotEntrySQL)
}

// queueHotVersions adds those of each script that has a table to versions.
func (b *stagingBatch) queueHotVersions(versions map[*script]*string) {
	for _, s := range b.job.scripts {
		if s.listHotVersions == "" {
			continue
		}
		b.Queue(s.listHotVersions).QueryRow(func(row pgx.Row) error {
			versions[s] = new(string)
			return row.Scan(versions[s])
		})
	}
}
