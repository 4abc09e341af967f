// Package parserprocess runs libpg_query in child processes.
//
// A failed assertion, a stack overflow or a failed allocation in C code ends its process, and Go
// cannot recover from that. Each child is this program again, with limits on its memory and CPU
// time, so such an input fails one call. No other package may call libpg_query's functions.
//
// The result of a call depends only on its input, because callers ignore the errors of text that
// has been parsed before. A child that was killed is replaced, and the call is repeated. If no
// child can be started, the call panics.
package parserprocess

import (
	"errors"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// ErrCrashed means that the input ends the parser's process each time.
var ErrCrashed = errors.New("the SQL parser failed on this text, or exceeded its limit of stack, memory (2 GiB) or CPU time (60 s); simplify or split the statement")

// Scan is [pg.Scan].
func Scan(sql string) (*pg.ScanResult, error) {
	result := &pg.ScanResult{}
	return result, callAndDecode(request{Operation: operationScan, Input: sql}, result)
}

// Parse is [pg.Parse].
func Parse(sql string) (*pg.ParseResult, error) {
	result := &pg.ParseResult{}
	return result, callAndDecode(request{Operation: operationParse, Input: sql}, result)
}

// ParsePLpgSQL is [pg.ParsePlPgSqlToJSON].
func ParsePLpgSQL(definition string) (string, error) {
	output, err := callParser(request{Operation: operationParsePLpgSQL, Input: definition})
	return string(output), err
}

// getTreeVersion returns the version that the deparser requires of a tree.
var getTreeVersion = sync.OnceValue(func() int32 {
	tree, _ := pg.Parse("") // This text cannot make the parser fail.
	return tree.GetVersion()
})

// Deparse is [pg.Deparse] for one statement.
func Deparse(statement *pg.Node) (string, error) {
	input, err := proto.Marshal(&pg.ParseResult{Version: getTreeVersion(), Stmts: []*pg.RawStmt{{Stmt: statement}}})
	if err != nil {
		return "", err
	}
	output, err := callParser(request{Operation: operationDeparse, Input: string(input)})
	return string(output), err
}

func callAndDecode(call request, result proto.Message) error {
	output, err := callParser(call)
	if err != nil {
		return err
	}
	return proto.Unmarshal(output, result)
}
