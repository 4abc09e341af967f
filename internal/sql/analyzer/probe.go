package analyzer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// The budgets of one footprint.
const (
	maxBaselineBytes = 6 << 20
	maxFilterBytes   = 6 << 20
	// maxObservedBytes limits both the baselines and the filters of a trace.
	maxObservedBytes = 3 << 20
	// MaxBytes is the approximate limit of a footprint's JSON form. A trace can add half as much.
	MaxBytes = 16 << 20
	// maxSourceValueBytes limits the values that one join takes from one column.
	maxSourceValueBytes = 2 << 20
)

// Limits bounds the queries of [Analysis.RecordBaseline]. A read whose probe
// exceeds a limit gets no baseline, which makes the seal coarser, never wrong.
type Limits struct {
	// MaxProbeRows limits the rows of one probe.
	MaxProbeRows int
	// ProbeTimeout limits one probe. No probe starts after TotalTimeout.
	ProbeTimeout, TotalTimeout time.Duration
}

// DefaultLimits covers a change of medium size.
func DefaultLimits() Limits {
	return Limits{MaxProbeRows: 150_000, ProbeTimeout: 2 * time.Second, TotalTimeout: 5 * time.Second}
}

// probe is the result of one query for the rows of a filter.
type probe struct {
	rowCount int
	columns  []string
	// hashes holds, for each row, the hash of the key and of each of columns.
	hashes []uint64
	// sourceValues holds the distinct canonical values of the joined columns.
	sourceValues map[string][]string
	// isUnfiltered is true if no condition but the residual has excluded a row.
	isUnfiltered bool
}

type queryResult struct {
	class  filter.Class
	values []string
	// isWider is true for a bound that more rows satisfy than the comparison itself.
	isWider bool
}

// RecordBaseline evaluates the constants of the predicates, follows joins, and
// records the rows that each read matches. Call it at most once, inside the
// transaction that executes the proposal and before its first statement. It
// leaves the transaction's settings unchanged.
//
// It is optional: without it, [Analysis.Complete] returns a coarser footprint.
func (a *Analysis) RecordBaseline(ctx context.Context, querier Session) error {
	if a.isPlanned {
		return errors.New("RecordBaseline was called twice or after Complete")
	}
	return a.runProbes(&prober{ctx: ctx, querier: querier, remainingBytes: maxBaselineBytes})
}

func (a *Analysis) runProbes(p *prober) error {
	p.limits = a.Limits
	p.deadline = time.Now().Add(a.Limits.TotalTimeout)
	p.queryResults = map[string]queryResult{}
	p.isLivePart = a.IsLivePart
	p.start()
	for _, current := range a.accesses {
		current.getCondition().visit(func(comparison *term) { p.evaluateQueries(comparison, a.hasSessionSettings(current)) })
	}
	p.queueSettings(changefeed.GetOutputSettings())
	a.plan(p)
	p.recordBaselines(a.reads)
	for _, read := range a.reads {
		if a.IsLivePart != nil && slices.ContainsFunc(read.Origins, a.IsLivePart) && a.canRecordTuples(read) {
			p.recordTuples(read)
		}
	}
	if p.finish(); p.err != nil {
		return fmt.Errorf("record the baseline: %w", p.err)
	}
	return nil
}

// hasSessionSettings reports whether current runs under the settings that the session has now.
func (a *Analysis) hasSessionSettings(current *access) bool {
	return !a.changesSettings && (!a.hasFunctionSettings || !current.site.isShared)
}

func (a *Analysis) plan(p *prober) {
	if !a.isPlanned {
		a.isPlanned = true
		resolver{Analysis: a, prober: p}.resolveAccesses()
		a.planReads()
	}
}

// evaluateQueries runs under the session's own settings, which give a literal
// such as '2027-01-06' the meaning that it has in the proposal.
func (p *prober) evaluateQueries(comparison *term, hasSessionSettings bool) {
	if comparison.query == "" {
		return
	}
	class := comparison.attribute.class
	if hasSessionSettings && p.evaluateQuery(comparison.query, comparison.attribute).class == class {
		comparison.result = new(p.queryResults[comparison.query])
		return
	}
	query := comparison.buildBoundQuery(hasSessionSettings)
	if query != "" && p.evaluateQuery(query, comparison.attribute).class == class {
		comparison.result = &queryResult{class: class, values: p.queryResults[query].values, isWider: true}
	}
}

// evaluateQuery returns a result without a class unless the values have the type of target.
func (p *prober) evaluateQuery(query string, target *attribute) queryResult {
	result, isKnown := p.queryResults[query]
	if isKnown {
		return result
	}
	result.class = target.class
	isValid := true
	failure := p.tryQuery(query, func(rows pgx.Rows) bool {
		typeOID := rows.FieldDescriptions()[0].DataTypeOID
		text := rows.RawValues()[0]
		isValid = typeOID == target.BaseTypeOID || filter.GetClass(typeOID) == result.class
		if text != nil && isValid {
			text, isValid = result.class.Canonicalize(text)
			result.values = append(result.values, string(text))
		}
		return isValid
	})
	if failure != "" || !isValid {
		result = queryResult{}
	}
	p.queryResults[query] = result
	return result
}

// probeSource sets the probe of an access from whose columns joined others take values.
func (p *prober) probeSource(source *access, joined []string) {
	source.columns = sliceset.Add(source.columns, joined...)
	source.probe, source.probeFailure = p.probeRows(source.table, source.rows, source.residual, source.columns, joined)
}

// probeRows probes the rows of a filter. Only those that satisfy residual, which
// may be nil, give values. In a live execution the others are left out altogether.
func (p *prober) probeRows(table *tableDefinition, rows filter.Filter, residual *footprint.Residual, columns, joined []string) (*probe, string) {
	identity := table.description.Identity
	rowLimit := min(p.limits.MaxProbeRows, p.remainingBytes/footprint.HashBytes)
	tooManyRows := fmt.Sprintf("it matches more than %d rows", rowLimit)
	condition := rows.FormatSQL()
	isSource := "true"
	query := p.readRows
	switch {
	case residual != nil && p.isLivePart != nil:
		condition += " AND " + residual.Condition
		query = p.readRowsInSession
	case rows.IsAll() && table.EstimatedRowCount > float64(rowLimit):
		return nil, tooManyRows
	case residual != nil && len(joined) > 0:
		isSource = residual.Condition
		query = p.readRowsInSession
	}
	selected := []string{"tableoid"}
	for _, name := range slices.Concat(identity, columns) {
		selected = append(selected, syntax.QuoteIdentifier(name))
	}
	keyIndexes := make([]int, len(identity))
	for index := range keyIndexes {
		keyIndexes[index] = index + 1
	}
	result, tuple := &probe{columns: columns, isUnfiltered: rows.IsAll()}, make(changefeed.Tuple, len(selected))
	collectors := make([]valueCollector, len(joined))
	for index, name := range joined {
		collectors[index] = valueCollector{
			index: 1 + len(identity) + slices.Index(columns, name), class: table.Attributes[name].class, values: map[string]bool{},
		}
	}
	if p.cursorNames != nil && p.isLivePart != nil {
		omitLargeValues(selected, table, slices.Concat(identity, columns))
	}
	hasLargeRow := false
	sql := fmt.Sprintf("SELECT %s, %s FROM %s WHERE %s LIMIT %d", strings.Join(selected, ", "), isSource, table.QualifiedName, condition, rowLimit+1)
	failure := query(sql, func(values [][]byte) {
		hasLargeRow = hasLargeRow || values[0] == nil
		for index, text := range values[:len(tuple)] {
			if tuple[index] = (changefeed.Value{Kind: changefeed.ValueText, Text: text}); text == nil {
				tuple[index].Kind = changefeed.ValueNull
			}
		}
		leafOID, _ := strconv.ParseUint(string(tuple[0].Text), 10, 32)
		result.hashes = append(result.hashes, footprint.HashKey(uint32(leafOID), tuple, keyIndexes))
		for _, value := range tuple[1+len(identity):] {
			result.hashes = append(result.hashes, footprint.HashValue(value))
		}
		for index := 0; index < len(collectors) && string(values[len(tuple)]) == "t"; index++ {
			collectors[index].addValue(tuple)
		}
		result.rowCount++
	})
	switch {
	case failure != "":
		return nil, failure
	case hasLargeRow:
		return nil, fmt.Sprintf("it reads a value of over %d bytes", maxLockedProbeValueBytes)
	case result.rowCount > rowLimit:
		return nil, tooManyRows
	}
	result.sourceValues = map[string][]string{}
	for index, collector := range collectors {
		if collector.values != nil {
			result.sourceValues[joined[index]] = slices.Collect(maps.Keys(collector.values))
		}
	}
	return result, ""
}

// maxLockedProbeValueBytes takes PostgreSQL up to about 5 ms to print, during which it cannot be interrupted.
const maxLockedProbeValueBytes = 256 << 10

// omitLargeValues rewrites selected, which has tableoid and then columns of table, for a probe that runs
// under a landing's row locks. A large value becomes NULL, and so does the tableoid of its row.
func omitLargeValues(selected []string, table *tableDefinition, columns []string) {
	conditions := []string{"false"}
	for index, name := range columns {
		isLarge := fmt.Sprintf("%s(%s) OPERATOR(pg_catalog.>) %d", getSizeFunction(table.Attributes[name]), selected[index+1], maxLockedProbeValueBytes)
		conditions = append(conditions, isLarge)
		selected[index+1] = "CASE WHEN " + isLarge + " THEN NULL ELSE " + selected[index+1] + " END"
	}
	selected[0] = "CASE WHEN " + strings.Join(conditions, " OR ") + " THEN NULL ELSE tableoid END"
}

// getSizeFunction returns the function that pgland.format_row_size has for column, which may be nil.
func getSizeFunction(column *attribute) string {
	switch {
	case column == nil:
	case slices.Contains([]uint32{pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.ByteaOID}, column.BaseTypeOID):
		return "pg_catalog.octet_length"
	case column.BaseTypeOID == pgtype.JSONOID:
		return "pgland.get_json_size"
	case column.BaseTypeOID == pgtype.JSONBOID:
		return "pgland.get_jsonb_size"
	case column.BaseTypeOID == pgtype.XMLOID:
		return "pgland.get_xml_size"
	case strings.HasSuffix(column.BaseTypeName, "[]"):
		return "pgland.get_array_size"
	}
	return "pg_catalog.pg_column_size"
}

// valueCollector collects the distinct values of a column. values is nil after a failure.
type valueCollector struct {
	index     int
	class     filter.Class
	values    map[string]bool
	byteCount int
}

func (c *valueCollector) addValue(tuple changefeed.Tuple) {
	if c.values == nil || tuple[c.index].Kind == changefeed.ValueNull {
		return
	}
	canonical, ok := c.class.Canonicalize(tuple[c.index].Text)
	if !c.values[string(canonical)] {
		c.values[string(canonical)] = true
		c.byteCount += len(canonical) + 1
	}
	if !ok || c.byteCount > maxSourceValueBytes {
		c.values = nil
	}
}

// recordBaselines runs one probe for all reads with the same rows, starting with
// those that are bounded by key, which are the cheapest.
func (p *prober) recordBaselines(reads []*plannedRead) {
	groups, keys := map[string][]*plannedRead{}, make([][]string, 2)
	for _, read := range reads {
		if !read.needsBaseline() || p.isLivePart != nil && (read.IsLocked || !slices.ContainsFunc(read.Origins, p.isLivePart)) {
			continue
		}
		if read.isEmpty && read.first.probe == nil {
			read.Baseline = &footprint.Baseline{}
			continue
		}
		// A slow scan for a few rows would take as long again as a probe.
		isScan := read.isLockedOnMatch && read.Residual != nil && !read.first.hasOtherCondition && !read.first.isWidened &&
			read.first.table.EstimatedRowCount > float64(p.limits.MaxProbeRows)
		if read.first.probe != nil || read.first.probeFailure != "" || isScan {
			p.attachBaseline(read, read.first.probe, read.first.probeFailure)
			continue
		}
		key, rank := fmt.Sprintf("%d %p %s", read.Table, read.Residual, read.Filter.FormatSQL()), 1
		if isBoundedByKey(read.Filter, read.first.table) {
			rank = 0
		}
		if groups[key] == nil {
			keys[rank] = append(keys[rank], key)
		}
		groups[key] = append(groups[key], read)
	}
	for _, key := range slices.Concat(keys...) {
		var columns []string
		for _, read := range groups[key] {
			columns = sliceset.Add(columns, read.listValueColumns()...)
		}
		first := groups[key][0]
		result, failure := p.probeRows(first.first.table, first.Filter, first.Residual, columns, nil)
		for _, read := range groups[key] {
			p.attachBaseline(read, result, failure)
		}
	}
}

// attachBaseline gives read the baseline from result, which is nil after a failure.
func (p *prober) attachBaseline(read *plannedRead, result *probe, failure string) {
	if read.FallbackReason = failure; result == nil && read.isLockedOnMatch {
		// A row that matched is locked, and one that was not written has had no effect.
		// So only a version that matches can conflict, as if no row had been recorded.
		read.Baseline = &footprint.Baseline{}
	}
	if result == nil {
		return
	}
	baseline := &footprint.Baseline{Columns: read.listValueColumns(), CoversResidual: result.isUnfiltered}
	stride := len(result.columns) + 1
	size := result.rowCount * baseline.GetRowBytes()
	if size > p.remainingBytes {
		p.attachBaseline(read, nil, "the proposal reads too many rows to record them all")
		return
	}
	p.remainingBytes -= size
	offsets := []int{0}
	for _, name := range baseline.Columns {
		offsets = append(offsets, 1+slices.Index(result.columns, name))
	}
	type keyedRow struct {
		keyHash uint64
		start   int
	}
	order := make([]keyedRow, result.rowCount)
	for index := range order {
		order[index] = keyedRow{result.hashes[index*stride], index * stride}
	}
	slices.SortFunc(order, func(left, right keyedRow) int { return cmp.Compare(left.keyHash, right.keyHash) })
	baseline.Rows = make([]byte, 0, size)
	for _, row := range order {
		for _, offset := range offsets {
			baseline.Rows = binary.BigEndian.AppendUint64(baseline.Rows, result.hashes[row.start+offset])
		}
	}
	read.Baseline = baseline
}
