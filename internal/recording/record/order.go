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

// canPinClock reports whether entry can be written so that it does not read the landing's clock.
func (g *generatedValues) canPinClock(entry *Entry) bool {
	root, trial := parseEntry(entry), *entry
	if root == nil {
		return false
	}
	trial.CopyRows = nil
	for _, pinned := range g.listPins(entry, root.GetInsertStmt()) {
		if g.schema.assignColumn(root.GetInsertStmt(), pinned.column, pinned.values) != nil {
			return false
		}
	}
	g.schema.pinClock(&trial, root)
	sql, err := formatWrite(root)
	return err == nil && g.findClockReader(entry, g.schema.listReachedCode(entry, root, sql)) == ""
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
	isChanged := hasFixedClock && g.schema.pinClock(entry, root)
	hasNewKeys, problem := g.assignKeys(entry, root, pinnedCounts)
	if isChanged || hasNewKeys {
		if sql, err = formatWrite(root); err != nil {
			return "", nil, err
		}
	}
	if !hasFixedClock && len(g.orderedColumns) == 0 {
		return sql, problem, nil
	}
	reached := g.schema.listReachedCode(entry, root, sql)
	if reader := g.findClockReader(entry, reached); reader != "" && hasFixedClock {
		g.addTimes(entry)
		problem = fmt.Errorf("%s can read the landing's time, but the file inserts the earlier time that statement %d returned; leave that column out of RETURNING", reader, g.lastTimeNumber)
	}
	return sql, cmp.Or(problem, g.checkOrderedIdentifiers(entry, root, reached)), nil
}

func formatWrite(root *pg.Node) (string, error) {
	if statement := root.GetCopyStmt(); statement != nil {
		return FormatTextCopy(statement), nil
	}
	return formatStatement(root)
}
