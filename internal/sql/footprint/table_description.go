package footprint

import (
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// DescribeTable returns the description of the table with this OID, which tables must have.
func DescribeTable(tables *catalog.Catalog, oid uint32) Table {
	table := tables.GetTable(oid)
	description := Table{Name: table.QualifiedName, RootOID: table.RootOID, IsCovered: true}
	for index, leaf := range tables.ListLeaves(oid) {
		description.Leaves = append(description.Leaves, leaf.OID)
		description.IsCovered = description.IsCovered && leaf.IsCovered()
		identity := slices.Sorted(slices.Values(leaf.ReplicaIdentity))
		if index == 0 {
			description.Identity = identity
		}
		if !slices.Equal(identity, description.Identity) || leaf.HasFullIdentity || mayPrintUnlikeFeed(leaf, identity) {
			description.Identity = nil
		}
	}
	return description
}

// mayPrintUnlikeFeed reports whether the text of one of the named columns can depend on search_path or lc_monetary,
// which a probe does not share with the change feed. The elements of a container can have any type.
func mayPrintUnlikeFeed(table *catalog.Table, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		output := table.Columns[table.FindColumn(name)].OutputFunction
		return strings.HasPrefix(output, "reg") || slices.Contains([]string{"cash_out", "array_out", "record_out"}, output)
	})
}
