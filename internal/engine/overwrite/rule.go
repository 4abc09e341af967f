package overwrite

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// Analysis is what the rule knows about a file before its execution.
type Analysis struct {
	// HasHiddenWrites is true if the file can also update or delete rows of any other table and column.
	HasHiddenWrites bool `json:"has_hidden_writes,omitempty"`
	// Inserts is by the qualified name of each root table into which visible code inserts.
	Inserts map[string]InsertAnalysis `json:"inserts,omitempty"`
	// ReadTables names the root tables whose rows the change can read or collide with. With HasHiddenReads, that can be any.
	ReadTables     []string `json:"read_tables,omitempty"`
	HasHiddenReads bool     `json:"has_hidden_reads,omitempty"`
	// GeneratesValues is true if two executions on equal data can compute different values, apart from the time. Only a rehearsal needs it.
	GeneratesValues bool `json:"-"`
	// Tables is by the qualified name of each root table in which the file can update or delete.
	Tables map[string]TableAnalysis `json:"tables,omitempty"`
}

// TableAnalysis describes the updates and deletes of one root table.
type TableAnalysis struct {
	// ComparedColumns lists the columns that a write without an exemption can change or delete.
	ComparedColumns []string `json:"compared_columns,omitempty"`
	// ReplacedColumns lists the columns whose new value can be a constant: a top-level statement assigns
	// them without an exemption, or other code does not compute them from themselves.
	ReplacedColumns []string `json:"replaced_columns,omitempty"`
	// SelectedColumns lists those of them that can get a copy of a stored value, or one of several constants, and that no write computes from themselves.
	SelectedColumns []string `json:"selected_columns,omitempty"`
	// Exemptions is by the index of a top-level statement that updates the table.
	Exemptions map[int]Exemption `json:"exemptions,omitempty"`
}

// Exemption has the columns whose changes by one statement need no comparison. See [Update.IsExempt].
type Exemption struct {
	Columns []string `json:"columns,omitempty"`
	// CoversMoves is true if the statement deletes or inserts a row only to move it to another partition.
	CoversMoves bool `json:"covers_moves,omitempty"`
}

// InsertStatements returns a for a file with count further statements after lastIndex.
func (a Analysis) InsertStatements(lastIndex, count int) Analysis {
	shifted := a
	shifted.Tables = map[string]TableAnalysis{}
	for name, table := range a.Tables {
		exemptions := map[int]Exemption{}
		for index, exemption := range table.Exemptions {
			if index > lastIndex {
				index += count
			}
			exemptions[index] = exemption
		}
		table.Exemptions = exemptions
		shifted.Tables[name] = table
	}
	return shifted
}

// Limits bounds the memory of a [Recorder] and the size of a [Baseline].
type Limits struct {
	// TrackedBytes is for the rows that an execution may write again.
	TrackedBytes  int
	BaselineRows  int
	BaselineBytes int
	// DeletedBytes is the share of BaselineBytes for deleted rows. Their age says nearly as much as their values.
	DeletedBytes int
	// KeyCount is for each list of the values of a unique key.
	KeyCount int
}

// DefaultLimits returns the limits of a new [Rule].
func DefaultLimits() Limits {
	return Limits{TrackedBytes: 256 << 20, BaselineRows: 2_000_000, BaselineBytes: 128 << 20, DeletedBytes: 16 << 20, KeyCount: 2_000_000}
}

// Rule is the overwrite rule for one file and one version of the schema.
type Rule struct {
	Analysis Analysis
	// Baseline is that of the first rehearsal. If it is nil, a [Recorder] builds one.
	Baseline Baseline
	Limits   Limits
	// OmitsValues is true if the capture replaces some wide values by a placeholder.
	OmitsValues bool

	catalog      *catalog.Catalog
	allowed      map[allowedColumn]bool
	declarations declaration.Set
	// isSeriesPart is true if Baseline is that of a whole series, of which the file is one part.
	isSeriesPart bool
}

// allowedColumn has an empty name for all columns of the table.
type allowedColumn struct {
	tableOID uint32
	name     string
}

// NewRule resolves the allowed columns of file. Every error is a *model.Refusal.
func NewRule(file *proposal.File, tables *catalog.Catalog) (Rule, error) {
	rule := Rule{Limits: DefaultLimits(), catalog: tables, allowed: map[allowedColumn]bool{}, isSeriesPart: file.Drift.Series != nil}
	for _, directive := range file.Overwrites {
		table := tables.FindTable(directive.Schema, directive.Table)
		if table == nil && directive.Schema == "" {
			table, _ = tables.ResolveImageTable(directive.Table)
		}
		if table == nil {
			return rule, &model.Refusal{Reason: model.ReasonSQLError, Line: directive.Line, Message: fmt.Sprintf(
				"pgland:overwrite names %q, which is not a table or needs a schema", directive.Table)}
		}
		if directive.Column != "" && table.FindColumn(directive.Column) < 0 {
			return rule, &model.Refusal{Reason: model.ReasonSQLError, Line: directive.Line, Message: fmt.Sprintf(
				"pgland:overwrite names the column %q, which %s does not have", directive.Column, table.QualifiedName)}
		}
		rule.allowColumn(table, directive.Column)
	}
	return rule, nil
}

// Prepare sets r.Analysis and r.Baseline, and loads the columns that administrators have allowed.
func (r *Rule) Prepare(ctx context.Context, querier catalog.Querier, analysis Analysis, baseline Baseline) (err error) {
	r.Analysis = analysis
	r.Baseline = baseline
	if len(analysis.Inserts) > 0 || len(r.SelectWrites().ComparedLeaves) > 0 {
		r.declarations, err = declaration.Load(ctx, querier)
	}
	return err
}

// allowColumn covers table, its partitions and the tables that inherit from it.
func (r *Rule) allowColumn(table *catalog.Table, name string) {
	r.allowed[allowedColumn{table.OID, name}] = true
	for _, leaf := range r.catalog.ListLeaves(table.OID) {
		r.allowed[allowedColumn{leaf.OID, name}] = true
	}
}

// hasDirective reports whether a directive allows the column with this name in every row of table.
func (r *Rule) hasDirective(table *catalog.Table, name string) bool {
	return r.allowed[allowedColumn{table.OID, ""}] || r.allowed[allowedColumn{table.OID, name}]
}

// HasPartitionDirective reports whether a directive covers only some partitions of root. It applies only if [Write.Table] is a leaf.
func (r *Rule) HasPartitionDirective(root *catalog.Table) bool {
	for allowed := range r.allowed {
		if r.catalog.GetRoot(allowed.tableOID).OID == root.OID && !r.hasDirective(root, allowed.name) {
			return true
		}
	}
	return false
}

func (r *Rule) allowsTable(root *catalog.Table) bool {
	return r.hasDirective(root, "") || r.declarations.HasTable(declaration.Overwrite, root.QualifiedName)
}

// IsProtected reports whether the rule applies to a column of a root table.
func (r *Rule) IsProtected(root *catalog.Table, column catalog.Column) bool {
	return !column.IsGenerated && !r.allowsTable(root) && !r.hasDirective(root, column.Name) &&
		!r.declarations.HasColumn(declaration.Overwrite, root.QualifiedName, column.Name)
}

// isCompared reports whether a baseline needs the values of column.
func (r *Rule) isCompared(root *catalog.Table, column catalog.Column) bool {
	return r.IsProtected(root, column) &&
		(r.Analysis.HasHiddenWrites || slices.Contains(r.Analysis.Tables[root.QualifiedName].ComparedColumns, column.Name))
}

// ComparesTable reports whether a [Recorder] needs every write to root to compare its updates and deletes.
func (r *Rule) ComparesTable(root *catalog.Table) bool {
	return slices.ContainsFunc(root.Columns, func(column catalog.Column) bool { return r.isCompared(root, column) })
}

// Selection says which writes a [Recorder] needs: none to AllowedLeaves, all to ComparedLeaves,
// and otherwise each update or delete that is not a direct write of one of ExemptStatements.
type Selection struct {
	AllowedLeaves    []uint32
	ComparedLeaves   []uint32
	ExemptStatements []int
	// TimeColumns has, by root OID, the compared columns of the tables in which all of those are modification times. Of
	// the updates that only set them to the current time, a new [Baseline] needs just one.
	TimeColumns map[uint32][]string
}

// SelectWrites returns no nil slice.
func (r *Rule) SelectWrites() Selection {
	selection := Selection{AllowedLeaves: []uint32{}, ComparedLeaves: []uint32{}, ExemptStatements: []int{}, TimeColumns: map[uint32][]string{}}
	comparesInserts := map[uint32]bool{}
	for _, table := range r.catalog.Tables {
		if table.OID == table.RootOID && r.ComparesInserts(table) {
			comparesInserts[table.OID] = true
		}
	}
	for _, table := range r.catalog.Tables {
		root := r.catalog.GetRoot(table.OID)
		_, isAnalyzed := r.Analysis.Tables[root.QualifiedName]
		switch {
		case r.allowsTable(root):
			selection.AllowedLeaves = append(selection.AllowedLeaves, table.OID)
		case comparesInserts[root.OID]:
			selection.ComparedLeaves = append(selection.ComparedLeaves, table.OID)
		case (isAnalyzed || r.Analysis.HasHiddenWrites) && r.ComparesTable(root):
			selection.ComparedLeaves = append(selection.ComparedLeaves, table.OID)
			r.addTimeColumns(selection.TimeColumns, root)
		}
	}
	for _, table := range r.Analysis.Tables {
		selection.ExemptStatements = slices.AppendSeq(selection.ExemptStatements, maps.Keys(table.Exemptions))
	}
	return selection
}

func (r *Rule) addTimeColumns(timeColumns map[uint32][]string, root *catalog.Table) {
	var names []string
	for _, column := range root.Columns {
		if !r.isCompared(root, column) {
			continue
		}
		kind := getValueKind(column)
		if r.Baseline != nil || kind != kindTimestamp && kind != kindTimestampWithZone || !isModificationTime(column.Name) {
			return
		}
		names = append(names, column.Name)
	}
	timeColumns[root.OID] = names
}

// SkipsUnchangedRows reports whether every write to root with [Write.IsUnchanged] passes.
func (r *Rule) SkipsUnchangedRows(root *catalog.Table) bool {
	rehearsed := r.Baseline.findTable(root)
	return rehearsed == nil || rehearsed.IsTruncated || len(rehearsed.Rows) == 0
}
