package proposal

import (
	"fmt"
	"strings"

	"github.com/pgland/pgland/internal/sql/proposal/psql"
)

// displayCommands holds patterns for the meta-commands that only affect what psql prints.
var displayCommands = []string{
	"echo", "qecho", "warn", "timing", "x", "pset", "a", "t", "f", "C", "H", "T", "o", "out", "p", "print",
	"conninfo", "d*", "l", "list", "sf", "sv", "z", "restrict", "unrestrict",
}

// commandRemedies has advice for the meta-commands that change what a script does.
var commandRemedies = map[string]string{
	"gexec":   "use EXECUTE in a DO block",
	"i":       "put the file's content in its place",
	"ir":      "put the file's content in its place",
	"include": "put the file's content in its place",
	"c":       "a proposal runs in the server's database, so delete it",
	"connect": "a proposal runs in the server's database, so delete it",
	"prompt":  "pass the value with --set NAME=VALUE",
	"getenv":  "pass the value with --set NAME=VALUE",
}

// extractSQL sets p.text to script without its meta-commands and the data of COPY.
func (p *fileParser) extractSQL(script string) error {
	var text strings.Builder
	hasPendingSQL := false
	scriptLength := 0
	omittedLineCount := 0
	for segment := range psql.NewScanner(script).ListSegments {
		switch segment.Kind {
		case psql.SegmentData:
			p.dataSegments = append(p.dataSegments, segment)
			omittedLineCount += psql.CountLineEndings(segment.Text)
			p.omittedLines = append(p.omittedLines, omittedLines{offset: text.Len() - 1, totalCount: omittedLineCount})
		case psql.SegmentCommand:
			replacement := p.translateCommand(segment, hasPendingSQL, text.Len())
			p.results.tracker.AddSQL(replacement)
			hasPendingSQL = hasPendingSQL && replacement != ";"
			text.WriteString(replacement)
		default:
			if content := strings.TrimSpace(segment.Text); content != "" && !strings.HasPrefix(content, "--") && !strings.HasPrefix(content, "/*") {
				hasPendingSQL = content != ";"
			}
			text.WriteString(p.results.translateSegment(segment, text.Len()))
		}
		scriptLength += len(segment.Text)
		p.migration.trackOffsets(text.Len(), scriptLength)
		if text.Len() > MaxSQLBytes {
			return &Error{IsTooLarge: true, Message: fmt.Sprintf("the file's SQL is larger than the limit of %d bytes; load rows with COPY, whose data does not count", MaxSQLBytes)}
		}
	}
	p.text = text.String()
	p.newlineOffsets = listNewlineOffsets(p.text)
	return nil
}

// translateCommand returns the SQL that replaces a meta-command at offset. hasPendingSQL is true inside a statement.
func (p *fileParser) translateCommand(command psql.Segment, hasPendingSQL bool, offset int) string {
	switch name, arguments := command.GetCommand(); {
	case name == "set" || name == "unset": // psql.Resolve has applied them.
		p.transactions.trackAutocommit(command.Line, arguments)
	case name == "gset":
		p.addError(p.results.addAssignment(command, offset))
		return ";"
	case (name == "g" || name == "gx") && arguments == "":
		if !hasPendingSQL {
			p.addError(newError(command.Line, `\%s after a semicolon would repeat the previous statement; delete one of them, or write the statement again`, name))
		}
		return ";"
	case matchesAny(displayCommands, name), name == "encoding" && isUTF8(arguments):
		p.addNote(command.Line, fmt.Sprintf(`\%.20s is ignored: it affects only psql.`, name))
	case commandRemedies[name] != "":
		p.addError(newError(command.Line, `the meta-command \%s is not supported; %s`, name, commandRemedies[name]))
		return ";"
	default:
		p.addError(newError(command.Line, `the meta-command \%.20s is not supported`, name))
		return ";"
	}
	return " "
}
