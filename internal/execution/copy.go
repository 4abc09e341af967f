package execution

import (
	"fmt"

	"github.com/pgland/pgland/model"
)

// checkCopyTargets refuses a COPY whose translation, an INSERT, would fire a rule.
// The file can change its search path, so tables of any schema count.
func (p *Program) checkCopyTargets() error {
	for _, target := range p.File.CopyTargets {
		for _, table := range p.Catalog.Tables {
			if table.HasInsertRule && table.Name == target.Table {
				return &model.Refusal{
					Reason: model.ReasonUnsupported, Line: target.Line, Table: table.QualifiedName,
					Message: fmt.Sprintf("%s has a rule on INSERT, which COPY would bypass and pgland cannot", table.QualifiedName),
					Hint:    "If the rule should apply, COPY into a temporary table and INSERT from it.",
				}
			}
		}
	}
	return nil
}
