// Package updatequeue lets loops, functions and triggers run without locking the rows
// that they update. journal/update-queue.md has the alternatives.
//
// Each UPDATE of a queued table in such code is rewritten to
//
//  1. copy the matching rows into a temporary table, unless they are there already;
//  2. add an entry with each matching row of that copy to a queue;
//  3. run unchanged on the copy, which gives the code its FOUND, ROW_COUNT and RETURNING.
//
// A SELECT that locks those rows, or reads an updated column, is rewritten likewise. One
// added statement for each table then replays the queue on the real rows. It can be divided
// by key, so a landing locks busy rows last.
//
// Invariants, besides those of analyzer/queue.go:
//
//  1. The entries of one key are replayed in their order.
//  2. An entry fails unless the real row has, in the columns that its statement read, the
//     values of the copy. It leaves that row locked, as the statement would have.
//  3. A sum adds its operand to the real value, so it is no read.
//  4. No error shows that the file is invalid. Only the file as written can do that.
//  5. The replay fails if an EXCEPTION clause has undone an entry, because the real row
//     might have raised another error first.
package updatequeue

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// Queue is the rewrite of one file.
type Queue struct {
	// The statements from FirstIndex to LastIndex fill the queue. One that replays it for each of Tables follows them.
	FirstIndex int     `json:"first_index"`
	LastIndex  int     `json:"last_index"`
	Tables     []Table `json:"tables"`
	// SetupSQL is one statement that creates the temporary objects.
	SetupSQL string `json:"setup_sql"`
	// Blocks has the rewritten DO statements by their index.
	Blocks map[int]string `json:"blocks"`
	// Functions has the bodies that are replaced while those statements run, by the function's OID.
	Functions map[uint32]Body `json:"functions"`
	// CatchesErrors is true if CheckSQL must precede and follow each batch of those statements.
	CatchesErrors bool `json:"catches_errors,omitempty"`
	// HasIndependentDeferredCode is that of [analyzer.QueueRange].
	HasIndependentDeferredCode bool `json:"has_independent_deferred_code,omitempty"`
}

// CheckSQL enforces invariant 5. Its parameter is false before a batch and true after it.
const CheckSQL = `SELECT pg_temp.pgland_check_marks($1)`

// CutCopyDigest separates the message of a stale copy's error from its digest of the copied key and read columns.
func CutCopyDigest(message string) (text, digest string) {
	text, digest, _ = strings.Cut(message, ": digest ")
	return text, digest
}

// Body is the source of a function.
type Body struct {
	Original  string `json:"original"`
	Rewritten string `json:"rewritten"`
}

// Table is a table whose updates are queued.
type Table struct {
	OID uint32 `json:"oid"`
	// EquivalentSQL is an UPDATE that assigns the same columns as the replay, for analyses.
	EquivalentSQL string `json:"equivalent_sql"`
	// WriterIndexes is that of [analyzer.QueuedTable].
	WriterIndexes []int `json:"writer_indexes"`
}

// Build returns the queue for as many of the root tables rootOIDs as possible, or nil.
// restriction says why one of them is omitted. querier is the session that executes file.
func Build(
	ctx context.Context, querier catalog.Querier, file *proposal.File, tables *catalog.Catalog, rootOIDs []uint32, rangedSequences []string,
) (queue *Queue, restriction string, err error) {
	analysis, err := analyzer.AnalyzeQueue(ctx, querier, file, tables)
	if err != nil {
		return nil, "", err
	}
	for {
		found, err := analysis.FindRange(rootOIDs, rangedSequences)
		if err == nil && len(found.Tables) > 0 {
			queue, err = newQueue(found)
		}
		rejection, isRejection := errors.AsType[*analyzer.QueueError](err)
		if !isRejection {
			return queue, restriction, err
		}
		restriction = rejection.Error()
		rootOIDs = slices.DeleteFunc(slices.Clone(rootOIDs), func(oid uint32) bool { return oid == rejection.Table.OID })
	}
}

func newQueue(found *analyzer.QueueRange) (*Queue, error) {
	queue := &Queue{FirstIndex: found.FirstIndex, LastIndex: found.LastIndex, CatchesErrors: found.CatchesErrors, Blocks: map[int]string{}, Functions: map[uint32]Body{}}
	queue.HasIndependentDeferredCode = found.HasIndependentDeferredCode
	editors := map[*syntax.Procedure]*editor{}
	var objects []tableObjects
	for _, table := range found.Tables {
		for shape, statement := range table.Statements {
			if editors[statement.Body] == nil {
				editors[statement.Body] = &editor{statement: statement}
			}
			err := editors[statement.Body].rewriteStatement(table, shape, found.CatchesErrors)
			if err != nil {
				return nil, &analyzer.QueueError{Table: table.Table, Reason: err.Error()}
			}
		}
		objects = append(objects, newTableObjects(table))
		queue.Tables = append(queue.Tables, Table{OID: table.OID, EquivalentSQL: formatEquivalentUpdate(table), WriterIndexes: table.WriterIndexes})
	}
	for body, edited := range editors {
		if edited.statement.IsInFile {
			queue.Blocks[edited.statement.StatementIndex] = "DO " + syntax.QuoteLiteral(edited.formatSource())
		} else {
			queue.Functions[edited.statement.FunctionOID] = Body{Original: body.Source, Rewritten: edited.formatSource()}
		}
	}
	setup, err := formatObjects(objects)
	queue.SetupSQL = "DO " + setup
	return queue, err
}

func formatEquivalentUpdate(table *analyzer.QueuedTable) string {
	var assignments []string
	for _, statement := range table.Statements {
		for _, name := range listAssignedColumns(statement) {
			assignments = append(assignments, syntax.QuoteIdentifier(name)+" = "+syntax.QuoteIdentifier(name))
		}
	}
	slices.Sort(assignments)
	return "UPDATE " + table.QualifiedName + " SET " + strings.Join(slices.Compact(assignments), ", ")
}

// ExtendFile returns file with each table's EquivalentSQL after the statement at q.LastIndex.
func (q *Queue) ExtendFile(file *proposal.File) *proposal.File {
	extended := *file
	extended.Statements = slices.Clone(file.Statements[:q.LastIndex+1])
	for _, table := range q.Tables {
		extended.Statements = append(extended.Statements, proposal.Statement{SQL: table.EquivalentSQL, Line: file.Statements[q.LastIndex].Line})
	}
	extended.Statements = append(extended.Statements, file.Statements[q.LastIndex+1:]...)
	return &extended
}

// EncodeFunctions returns q.Functions as JSON.
func (q *Queue) EncodeFunctions() string {
	encoded, _ := json.Marshal(q.Functions) // Strings always encode.
	return string(encoded)
}

// IsFilledBy reports whether the statement at index runs with the rewritten code. q may be nil.
func (q *Queue) IsFilledBy(index int) bool {
	return q != nil && q.FirstIndex <= index && index <= q.LastIndex
}

// GetReplayedOID returns the table whose queue the statement at index of the extended file replays, or 0. q may be nil.
func (q *Queue) GetReplayedOID(index int) uint32 {
	if q == nil || index <= q.LastIndex || index > q.LastIndex+len(q.Tables) {
		return 0
	}
	return q.Tables[index-q.LastIndex-1].OID
}

// FormatReplay returns a statement that replays the entries of keys or, with isComplement,
// of all other keys. The latter must run first, and once. The statement returns the number
// of updates that it has summed into others.
func FormatReplay[Key ~[]*string](tableOID uint32, keys []Key, isComplement bool) string {
	encoded, _ := json.Marshal(append([]Key{}, keys...)) // Strings always encode.
	return fmt.Sprintf("SELECT pg_temp.pgland_replay_%d(%s, %t)", tableOID, syntax.QuoteLiteral(string(encoded)), isComplement)
}
