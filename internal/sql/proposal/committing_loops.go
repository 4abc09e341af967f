package proposal

// PostgreSQL reads all remaining rows of a FOR loop's query at the loop's first COMMIT. Without that
// COMMIT it reads them in batches, and a volatile function of the query sees what the loop has written.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// CommittingLoop is a FOR loop over a query, whose COMMIT is omitted.
type CommittingLoop struct {
	// Line is that of the COMMIT.
	Line int
	// Words has the tokens of the query in lower case. For a cursor or a dynamic query, it has those of the whole block.
	Words []string
}

func (p *fileParser) addCommittingLoop(loop CommittingLoop) {
	if !slices.ContainsFunc(p.file.CommittingLoops, func(earlier CommittingLoop) bool { return slices.Equal(earlier.Words, loop.Words) }) {
		p.file.CommittingLoops = append(p.file.CommittingLoops, loop)
	}
}

// listLoopQueries returns [CommittingLoop.Words] for each loop over a query that contains the token at commitIndex.
func listLoopQueries(words []string, isStart []bool, commitIndex int) (queries [][]string) {
	headerStart := -1
	for index, word := range words[:commitIndex] {
		switch {
		case word == "for" && headerStart < 0 && index > 0 && (isStart[index] || words[index-1] == ">>"):
			headerStart = index
		case word == ";":
			headerStart = -1
		case word == "loop" && index > 0 && words[index-1] == "end" && index > 1 && words[index-2] == ";":
			queries = queries[:max(len(queries)-1, 0)]
		case word == "loop" && headerStart < 0:
			queries = append(queries, nil)
		case word == "loop":
			queries = append(queries, selectQueryWords(words[headerStart:index], words))
			headerStart = -1
		}
	}
	return slices.DeleteFunc(queries, func(query []string) bool { return query == nil })
}

// selectQueryWords returns nil for the header of a loop over integers.
func selectQueryWords(header, block []string) (selected []string) {
	isQuery := slices.ContainsFunc(header, func(word string) bool { return slices.Contains([]string{"select", "table", "values"}, word) })
	switch {
	case slices.Contains(header, ".."):
		return nil
	case !isQuery || slices.Contains(header, "execute"):
		header = block
	}
	for _, word := range header {
		selected = append(selected, strings.Trim(word, `"`))
		if slices.Contains(header, "execute") && strings.ContainsAny(word, "'$") {
			selected = append(selected, strings.FieldsFunc(word, isNameSeparator)...)
		}
	}
	return selected
}

func isNameSeparator(character rune) bool {
	return character < 0x80 && character != '_' && (character < '0' || character > '9') && (character < 'a' || character > 'z')
}

// TemporaryCode is a function or a view that the file defines.
type TemporaryCode struct {
	Name, SQL  string
	IsVolatile bool
}

// ListTemporaryCode omits procedures, which no query can call.
func (f *File) ListTemporaryCode() (definitions []TemporaryCode) {
	for _, statement := range f.Statements {
		if !strings.Contains(strings.ToLower(statement.SQL), "create") {
			continue
		}
		parsed, _ := syntax.Parse(statement.SQL) // The file's parser has reported an error.
		for _, current := range parsed {
			if view := current.Node.GetViewStmt(); view != nil {
				definitions = append(definitions, TemporaryCode{Name: view.View.Relname, SQL: statement.SQL})
			}
			if function := current.Node.GetCreateFunctionStmt(); function != nil && !function.IsProcedure {
				_, name := syntax.SplitName(function.Funcname)
				isVolatile := !slices.ContainsFunc(function.Options, func(option *pg.Node) bool {
					return option.GetDefElem().Defname == "volatility" && option.GetDefElem().Arg.GetString_().GetSval() != "volatile"
				})
				definitions = append(definitions, TemporaryCode{Name: name, SQL: statement.SQL, IsVolatile: isVolatile})
			}
		}
	}
	return definitions
}
