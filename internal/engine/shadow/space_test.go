package shadow

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

func TestEmptyIndexesDoNotCountForEachInsertedRow(t *testing.T) {
	t.Parallel()
	root := &catalog.Table{OID: 1, QualifiedName: "public.archive"}
	archive := &table{Table: root, leaves: []*catalog.Table{root}, fragments: []*fragment{{}}, facts: tableFacts{Leaves: map[uint32]leafFacts{1: {ByteCount: 16384}}}}
	byteCount := (&plan{tables: []*table{archive}}).estimateCopyBytes(model.Result{Tables: []model.TableResult{{Table: root.QualifiedName, Inserted: 10_000_000}}})
	assert.InDelta(t, 1e9, byteCount, 1e8)
}
