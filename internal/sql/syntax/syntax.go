// Package syntax wraps PostgreSQL's own scanner and parser (libpg_query).
//
// It adds what every caller needs before it can hand untrusted text to a C
// library: a process of its own, limits on the text's size and the tree's depth, byte
// offsets in errors, and the PostgreSQL 18 syntax that the PostgreSQL 17 grammar lacks.
package syntax

import (
	"errors"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"

	"github.com/pgland/pgland/internal/sql/syntax/parserprocess"
)

// MaxNestingDepth limits the estimated depth of a statement's parse tree.
// libpg_query serializes trees recursively on the C stack.
const MaxNestingDepth = 1000

// Error is a lexical or syntax error.
type Error struct {
	// Offset is the byte offset of the error in the parsed text.
	Offset  int
	Message string
	// ExceedsLimit means that the text may be valid, but is beyond a limit of this package.
	ExceedsLimit bool
	cause        error
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error { return e.cause }

// panicAfterCrash fails the request or job if err is a crash of the parser, for callers that take an error for "no SQL".
func panicAfterCrash(err error) {
	if errors.Is(err, parserprocess.ErrCrashed) {
		panic(err)
	}
}

// Token is a lexical token. Start and End are byte offsets.
type Token = pg.ScanToken

// IsComment reports whether token is a line comment or a block comment.
func IsComment(token *Token) bool {
	return token.Token == pg.Token_SQL_COMMENT || token.Token == pg.Token_C_COMMENT
}

// ScanWithComments returns all tokens of sql.
func ScanWithComments(sql string) ([]*Token, error) {
	if err := checkTextSize(sql); err != nil {
		return nil, err
	}
	if err := checkOperatorRuns(sql); err != nil {
		return nil, err
	}
	result, err := parserprocess.Scan(sql)
	panicAfterCrash(err) // No text within the limits is a cause.
	if err != nil {
		return nil, convertError(sql, err)
	}
	return result.Tokens, nil
}

// Scan returns the tokens of sql without its comments.
func Scan(sql string) ([]*Token, error) {
	tokens, _, err := scanSeparately(sql)
	return tokens, err
}

func scanSeparately(sql string) (tokens, comments []*Token, err error) {
	all, err := ScanWithComments(sql)
	for _, token := range all {
		if IsComment(token) {
			comments = append(comments, token)
		} else {
			tokens = append(tokens, token)
		}
	}
	return tokens, comments, err
}

// Statement is one parsed statement. Start and End are the byte offsets of its
// first and last token in the parsed text, without the semicolon.
type Statement struct {
	Node       *pg.Node
	Start, End int
}

// Parse parses zero or more statements. Its errors are of type *Error.
func Parse(sql string) ([]Statement, error) {
	tokens, comments, err := scanSeparately(sql)
	if err != nil {
		return nil, err
	}
	if err := checkNestingDepth(tokens); err != nil {
		return nil, err
	}
	sql = blankUnparsedText(sql, tokens, comments)
	tree, err := parserprocess.Parse(sql)
	if err != nil {
		return nil, convertError(sql, err)
	}
	statements := make([]Statement, 0, len(tree.Stmts))
	index := 0
	for _, raw := range tree.Stmts {
		end := int32(len(sql))
		if raw.StmtLen > 0 {
			end = raw.StmtLocation + raw.StmtLen
		}
		for tokens[index].Start < raw.StmtLocation || tokens[index].Token == pg.Token_ASCII_59 {
			index++
		}
		start := tokens[index].Start
		for index < len(tokens) && tokens[index].Start < end {
			index++
		}
		// The scanner reports no reliable end offset for Unicode escape tokens.
		if last := tokens[index-1]; last.Token != pg.Token_USCONST && last.Token != pg.Token_UIDENT {
			end = last.End
		}
		statements = append(statements, Statement{Node: raw.Stmt, Start: int(start), End: int(end)})
	}
	return statements, nil
}

// ParseExpression returns the tree of an expression, or nil if sql is empty or invalid.
func ParseExpression(sql string) *pg.Node {
	statements, err := Parse("SELECT WHERE " + sql)
	panicAfterCrash(err)
	if err != nil || len(statements) != 1 {
		return nil
	}
	return statements[0].Node.GetSelectStmt().GetWhereClause()
}

// FormatStatement returns the SQL of a statement's tree.
func FormatStatement(statement *pg.Node) (string, error) {
	return parserprocess.Deparse(statement)
}

// blankUnparsedText replaces two things by spaces, so that offsets are preserved:
// PostgreSQL 18's "WITH (OLD AS o, NEW AS n)" after RETURNING, and comments,
// which libpg_query's lookahead does not skip, as in "NOT /* c */ IN".
func blankUnparsedText(sql string, tokens, comments []*Token) string {
	text := []byte(sql)
	blankRange := func(start, end int32) { copy(text[start:end], strings.Repeat(" ", int(end-start))) }
	for _, comment := range comments {
		blankRange(comment.Start, comment.End)
	}
	for index := 0; index+2 < len(tokens); index++ {
		if tokens[index].Token != pg.Token_RETURNING || tokens[index+1].Token != pg.Token_WITH ||
			tokens[index+2].Token != pg.Token_ASCII_40 {
			continue
		}
		for last := index + 3; last+3 < len(tokens) && tokens[last+1].Token == pg.Token_AS; last += 4 {
			if tokens[last+3].Token == pg.Token_ASCII_41 {
				blankRange(tokens[index+1].Start, tokens[last+3].End)
				break
			}
		}
	}
	return string(text)
}

func convertError(sql string, err error) error {
	var parseError *parser.Error
	if !errors.As(err, &parseError) {
		return &Error{Message: err.Error(), ExceedsLimit: errors.Is(err, parserprocess.ErrCrashed), cause: err}
	}
	offset, position := len(strings.TrimRight(sql, " \t\r\n")), 0
	for index := range sql {
		if position++; position >= parseError.Cursorpos {
			offset = index
			break
		}
	}
	// The message quotes the offending token, which can be the rest of the file.
	const maxMessageLength = 200
	message, _, isCut := strings.Cut(parseError.Message, "\n")
	if isCut || len(message) > maxMessageLength {
		message = fmt.Sprintf("%.*s...", maxMessageLength, message)
	}
	return &Error{Offset: offset, Message: message}
}

// nestingLevel estimates the tree depth inside one pair of brackets.
type nestingLevel struct {
	chainLength      int // set operations and joins, which nest across separators
	operatorCount    int // operators in the current list element
	childDepth       int // deepest bracket in the current list element
	deepestElement   int
	isBetweenPending bool
	isCase           bool // opened by CASE, not by a bracket
}

func (l *nestingLevel) getDepth() int {
	return 1 + l.chainLength + max(l.deepestElement, l.operatorCount+l.childDepth)
}

func (l *nestingLevel) endElement() {
	l.deepestElement = max(l.deepestElement, l.operatorCount+l.childDepth)
	l.operatorCount, l.childDepth = 0, 0
}

func closeLevel(levels []nestingLevel) []nestingLevel {
	if len(levels) == 1 {
		return levels
	}
	parent := &levels[len(levels)-2]
	parent.childDepth = max(parent.childDepth, levels[len(levels)-1].getDepth())
	return levels[:len(levels)-1]
}

// checkNestingDepth bounds the tree depth from the tokens alone. Counting
// brackets is not enough: "1+1+...+1" nests once per operator.
func checkNestingDepth(tokens []*Token) error {
	levels := []nestingLevel{{}}
	for index, token := range tokens {
		level := &levels[len(levels)-1]
		kind := token.Token
		if token.KeywordKind != pg.KeywordKind_NO_KEYWORD && index > 0 && tokens[index-1].Token == pg.Token_ASCII_46 {
			kind = pg.Token_IDENT
		}
		switch kind {
		case pg.Token_ASCII_40, pg.Token_ASCII_91:
			levels = append(levels, nestingLevel{})
		case pg.Token_CASE:
			levels = append(levels, nestingLevel{isCase: true})
		case pg.Token_END_P: // It can also be a column's label.
			if level.isCase {
				levels = closeLevel(levels)
			}
		case pg.Token_ASCII_41, pg.Token_ASCII_93:
			for levels[len(levels)-1].isCase { // CASE was a column's label.
				levels = closeLevel(levels)
			}
			levels = closeLevel(levels)
		case pg.Token_ASCII_59:
			levels = append(levels[:0], nestingLevel{})
		case pg.Token_UNION, pg.Token_INTERSECT, pg.Token_EXCEPT, pg.Token_JOIN:
			level.chainLength++
			level.endElement()
		case pg.Token_BETWEEN:
			level.isBetweenPending = true
			level.operatorCount++
		case pg.Token_AND:
			if !level.isBetweenPending {
				level.endElement()
			}
			level.isBetweenPending = false
		case pg.Token_ASCII_44, pg.Token_OR, pg.Token_WHEN:
			level.endElement()
		case pg.Token_IDENT, pg.Token_ICONST, pg.Token_FCONST, pg.Token_SCONST, pg.Token_ASCII_46:
		default:
			level.operatorCount++
		}
		if len(levels)+levels[len(levels)-1].getDepth() > MaxNestingDepth {
			return &Error{Offset: int(token.Start), ExceedsLimit: true, Message: fmt.Sprintf(
				"statement nests more than %d levels of brackets, operators, joins and set operations", MaxNestingDepth)}
		}
	}
	return nil
}
