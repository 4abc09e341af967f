package shadow

import (
	"fmt"
	"slices"
)

// A repair draws new identifiers for the rows that its keys insert. If the landing has inserted such a row in
// place already, its fence would have to replace it. So a row that is otherwise unchanged keeps its generated defaults.

// canKeepDefaults is true if only defaults generate values in f, no order binds those, and no statement reads them.
func (p *plan) canKeepDefaults(f *fragment) bool {
	t := f.table
	if f.stored == nil || f.owner.table == nil || f.owner.generatesUnderRowLock || t.isOrdered || p.resolvesConflicts {
		return false
	}
	hasOnlyDefaults := len(t.generatedColumns) > 0 && !slices.ContainsFunc(t.generatedColumns, func(name string) bool { return !t.isAlwaysGenerated(name) })
	// The last statement's guards and the queries have the last two positions.
	isLastWrite := f.firstPosition == p.getPosition()-2
	mayReturnRows := slices.ContainsFunc(f.owner.fragments, func(other *fragment) bool { return other.table.isLocal && len(other.table.generatedColumns) > 0 })
	return hasOnlyDefaults && isLastWrite && !mayReturnRows && !f.hasTriggerRows && len(f.triggers) == 0
}

// formatDefaultKeeping returns a statement that gives the only row of each origin the defaults of an equal row in f.stored.
func (f *fragment) formatDefaultKeeping(w workspace) string {
	t := f.table
	compared := slices.DeleteFunc(t.listStoredColumns(), t.isAlwaysGenerated)
	return fmt.Sprintf(`UPDATE %s t SET (%s) = (
		  SELECT %s FROM %s s WHERE s.%s = t.%[5]s AND pg_catalog.record_image_eq(ROW(%s), ROW(%s)) UNION ALL SELECT %s LIMIT 1)
		WHERE (%[5]s IN (SELECT %[5]s FROM %[1]s GROUP BY 1 HAVING count(*) > 1)) IS NOT TRUE`,
		f.getName(w), joinColumns("", t.generatedColumns), joinColumns("s", t.generatedColumns), f.stored.getRowsName(w), originColumn,
		joinColumns("s", compared), joinColumns("t", compared), joinColumns("t", t.generatedColumns))
}

// addDefaultKeeping inserts those statements after the last write among the repair steps of s.
func (p *plan) addDefaultKeeping(s *script, w workspace) {
	for index, step := range slices.Backward(s.repairSteps) {
		if step.kind != kindWrite {
			continue
		}
		for _, added := range s.fragments {
			if p.canKeepDefaults(added) {
				s.repairSteps = slices.Insert(s.repairSteps, index+1, boundStep{stagedStep: &stagedStep{Step: step.Step}, sql: added.formatDefaultKeeping(w)})
			}
		}
		return
	}
}
