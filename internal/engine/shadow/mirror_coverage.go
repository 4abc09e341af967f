package shadow

import (
	"fmt"
	"slices"
	"strings"
)

// The mirror follows only the writes to a swapped table's own rows. After any other write on which
// staged rows depend, those are outdated until the fence, and no older snapshot may read them.

// formatMirrorCoverageCheck returns a statement that makes the guard reject every older snapshot, if the logs have such a
// write that the snapshot $1 does not see. $2 and $3 are the job's ID and secret. It is "" if there can be none.
func (j *job) formatMirrorCoverageCheck() string {
	w := workspace{schema: temporarySchema, jobID: j.id}
	logs := j.listLogs()
	var conditions []string
	addCondition := func(changes string) { conditions = addDistinct(conditions, `EXISTS (SELECT FROM `+changes+` c)`) }
	for _, u := range j.units {
		inputs := slices.DeleteFunc(slices.Clone(j.writeInputs), func(input *derivedTable) bool { return !input.owner.dependsOn(u) })
		if !u.isMirrored() && len(u.listCopiedFragments())+len(inputs) == 0 {
			continue
		}
		for _, read := range u.lookups {
			if read.root != nil && read.joinColumns != nil {
				addCondition(read.selectUnseenChanges(w, logs))
			}
		}
		if u.table != nil && (!u.isMirrored() || slices.ContainsFunc(inputs, (*derivedTable).hasMovableValues)) {
			addCondition(selectUnseen(getObjectName("log", j.id, u.table.OID), "true"))
		}
	}
	if len(conditions) == 0 {
		return ""
	}
	return fmt.Sprintf(`SELECT pgland_shadow.reject_mirrored_snapshots($2, $3) WHERE %s`, strings.Join(conditions, " OR "))
}

// hasMovableValues is false if d has only the keys of deleted rows. The mirror stops if a write changes those.
func (d *derivedTable) hasMovableValues() bool {
	parent := d.getDeletedFrom()
	return parent == nil || slices.ContainsFunc(d.columns, func(name string) bool { return !slices.Contains(parent.Key, name) })
}

// queueMirrorCoverageCheck follows the last repair under the mirror.
func (b *stagingBatch) queueMirrorCoverageCheck(startSnapshot string) {
	sql := b.job.formatMirrorCoverageCheck()
	if sql != "" {
		b.Queue(sql, startSnapshot, b.job.id, b.job.secret)
	}
}
