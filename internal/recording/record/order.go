package record

// Pinned values are from the time of the recording, and all others from that of the landing.
// The file must still keep their order, and one value of now() in each transaction.

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// locatePins finds the last statements among writes that pin a time and a value of each column. entries is the whole record.
func (g *generatedValues) locatePins(entries, writes []*Entry) {
	for _, entry := range entries {
		g.spareKeys = append(g.spareKeys, entry.SpareKeys...)
	}
	for index, entry := range writes {
		root := parseEntry(entry)
		for _, pinned := range g.listPins(entry, root.GetInsertStmt()) {
			g.lastPinNumbers[pinned.column.Column] = entry.Number
			if pinned.isOrderedIdentifier && !slices.Contains(g.orderedColumns, pinned.column) {
				g.orderedColumns = append(g.orderedColumns, pinned.column)
			}
			if !pinned.isTime || g.lastTimeNumber == entry.Number || g.unpinnedTimeNumber == entry.Number {
				continue
			}
			previousNumber := g.lastTimeNumber
			g.setLastTime(entries, entry.Number)
			// No write can depend on what the last one returned, so it can get the landing's time like the others.
			if index == len(writes)-1 && slices.ContainsFunc(writes, func(write *Entry) bool { return write.Number > previousNumber && !g.canPinClock(write) }) {
				g.unpinnedTimeNumber = entry.Number
				g.setLastTime(entries, previousNumber)
			}
		}
	}
	// It cannot if an earlier statement of its transaction has pinned the time.
	if g.unpinnedTimeNumber > 0 && g.unpinnedTimeNumber <= g.lastClockNumber {
		g.setLastTime(entries, g.unpinnedTimeNumber)
		g.unpinnedTimeNumber = 0
	}
}

func (g *generatedValues) setLastTime(entries []*Entry, number int) {
	g.lastTimeNumber = number
	g.lastClockNumber = number
	for _, entry := range entries[number:] {
		if number > 0 && entry.Now == entries[number-1].Now {
			g.lastClockNumber = entry.Number
		}
	}
}

// parseEntry returns nil unless entry's SQL is one statement.
func parseEntry(entry *Entry) *pg.Node {
	parsed, _ := syntax.Parse(entry.SQL)
	if len(parsed) != 1 {
		return nil
	}
	return parsed[0].Node
}

// tryPins returns a new tree of entry with its values and its clock pinned, or nil, and the names of the tables that get a time of the branch.
func (g *generatedValues) tryPins(entry *Entry) (root *pg.Node, tables []string) {
	root, trial := parseEntry(entry), *entry
	if root == nil {
		return nil, nil
	}
	trial.CopyRows = nil
	for _, pinned := range g.listPins(entry, root.GetInsertStmt()) {
		if g.schema.assignColumn(root.GetInsertStmt(), pinned.column, pinned.values) != nil {
			return nil, nil
		}
		if pinned.isTime {
			tables = append(tables, pinned.column.table)
		}
	}
	return root, append(tables, g.pinClock(&trial, root)...)
}

// canPinClock reports whether entry can be written so that it does not read the landing's clock.
func (g *generatedValues) canPinClock(entry *Entry) bool {
	root, _ := g.tryPins(entry)
	if root == nil {
		return false
	}
	sql, err := formatWrite(root)
	return err == nil && g.listClockReaders(entry, g.schema.listReachedCode(entry, root, sql)) == nil
}

// locatePinnedTimes follows locatePins. It finds the rows that writes insert, and the tables that get a time of the branch.
func (g *generatedValues) locatePinnedTimes(writes []*Entry) {
	g.storedTimes = &storedTimes{
		schema: g.schema, writes: writes, pinnedTables: map[string]bool{},
		followedColumns: map[*columnDefinition]bool{}, landingColumns: map[*columnDefinition]bool{},
	}
	for _, entry := range writes {
		if entry.Number > g.lastClockNumber {
			break
		}
		root, tables := g.tryPins(entry)
		g.addOwnKeys(entry, root.GetInsertStmt())
		for _, table := range tables {
			g.storedTimes.pinnedTables[table] = true
		}
	}
}

// keepReadTime returns sql, which is the read root, changed so that it finds the rows that have the time of its transaction.
func (g *generatedValues) keepReadTime(entry *Entry, root *pg.Node, sql string) (string, error) {
	if entry.Number > g.lastClockNumber || !pinClockEqualities(entry, root) {
		return sql, nil
	}
	return formatStatement(root)
}

// keepOrder returns sql, which is the committed write root with its values pinned, changed so that its generated values keep
// their relations to those of other statements. problem says why they do not. It modifies root and the rows of a COPY.
func (g *generatedValues) keepOrder(entry *Entry, root *pg.Node, sql string, pins []pinnedColumn) (result string, problem, err error) {
	pinnedCounts := map[*columnDefinition]int{}
	for _, pinned := range pins {
		for _, value := range pinned.values {
			if value != nil {
				pinnedCounts[pinned.column]++
			}
		}
	}
	hasFixedClock := entry.Number <= g.lastClockNumber
	isChanged := hasFixedClock && g.pinClock(entry, root) != nil
	hasNewKeys, problem := g.assignKeys(entry, root, pinnedCounts)
	problem = joinProblems(problem, g.checkCachedKeys(entry))
	if isChanged || hasNewKeys {
		if sql, err = formatWrite(root); err != nil {
			return "", nil, err
		}
	}
	if !hasFixedClock && len(g.orderedColumns) == 0 {
		return sql, problem, nil
	}
	reached := g.schema.listReachedCode(entry, root, sql)
	if readers := g.listClockReaders(entry, reached); readers != nil && hasFixedClock {
		g.addTimes(entry)
		problem = joinProblems(problem, g.storedTimes.checkReaders(entry, reached, readers, g.lastTimeNumber))
		hasProposedTimes, upsertProblem := g.pinProposedTimes(entry, root)
		problem = joinProblems(problem, upsertProblem)
		if hasProposedTimes {
			if sql, err = formatWrite(root); err != nil {
				return "", nil, err
			}
		}
	}
	return sql, joinProblems(problem, g.checkOrderedIdentifiers(entry, root, reached)), nil
}

// joinProblems keeps both, because declaring a statement as literal accepts all of its problems. Each may be nil.
func joinProblems(first, second error) error {
	if first == nil || second == nil {
		return cmp.Or(first, second)
	}
	return fmt.Errorf("%w; also, %w", first, second)
}

func formatWrite(root *pg.Node) (string, error) {
	if statement := root.GetCopyStmt(); statement != nil {
		return FormatTextCopy(statement), nil
	}
	return formatStatement(root)
}
