package record

import (
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/proposal"
)

// Step is a part of a proposal file, in the form in which a plain session can run it inside a transaction.
type Step struct {
	// Entry is nil for a step that belongs to no recorded statement.
	Entry *Entry
	SQL   string
	// CopyData is not empty if SQL is a COPY FROM STDIN.
	CopyData string
	// IsWrite is true if the step is the statement of a committed write.
	IsWrite bool
	// InitialKeys and FinalKeys have, by the OID of each sequence from which Entry drew, its next
	// key before and after the step. With them, the step generates the keys of the session.
	InitialKeys, FinalKeys map[uint32]int64
}

// newStatementStep returns the step for sql, which is entry's statement with pins and assertions.
func newStatementStep(entry *Entry, sql string, pins []pinnedColumn) Step {
	step := Step{Entry: entry, SQL: sql, IsWrite: entry.IsCommittedWrite(), InitialKeys: map[uint32]int64{}, FinalKeys: map[uint32]int64{}}
	if step.IsWrite && Analyze(entry.SQL).MayCommit {
		step.SQL = removeInnerCommits(sql)
	}
	for _, draw := range entry.Draws {
		step.InitialKeys[draw.SequenceOID] = draw.Last - (draw.Count-1)*draw.Increment
		step.FinalKeys[draw.SequenceOID] = draw.Last + draw.Increment
	}
	for _, draw := range entry.Draws {
		isPinned := slices.ContainsFunc(pins, func(pinned pinnedColumn) bool { return pinned.column.Column == draw.Column })
		for _, keys := range entry.ReservedKeys {
			if isPinned && keys.SequenceOID == draw.SequenceOID {
				step.InitialKeys[draw.SequenceOID] = keys.Last + draw.Increment
			}
		}
	}
	return step
}

// removeInnerCommits returns sql as a landing runs it. It returns sql itself if no file may contain that.
func removeInnerCommits(sql string) string {
	file, err := proposal.Parse([]byte(sql))
	if err != nil || file.InnerCommitLine == 0 {
		return sql
	}
	var statements strings.Builder
	for _, statement := range file.Statements {
		statements.WriteString(statement.SQL + "\n;\n")
	}
	return statements.String()
}
