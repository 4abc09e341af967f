package proposal

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	directivePrefix    = "pgland"
	directiveTitle     = "title"
	directiveChange    = "change"
	directiveCheck     = "check"
	directiveEffect    = "effect"
	directiveDrift     = "drift"
	directiveOverwrite = "overwrite"
	directiveBatch     = "batch"
	directiveTarget    = "target"
	directiveReverts   = "reverts"
	directiveErasure   = "erasure"
	directiveAccept    = "accept"
	directiveMigration = "migration"

	directiveSkipTrigger     = "skip-trigger"
	directiveLockIndependent = "lock-independent"
	// LockIndependentDirective is the line that sets [File.IsLockIndependent].
	LockIndependentDirective = "-- pgland:" + directiveLockIndependent
)

var directiveNames = []string{
	directiveTitle, directiveChange, directiveCheck, directiveEffect, directiveDrift, directiveOverwrite, directiveBatch, directiveTarget,
	directiveReverts, directiveAccept, directiveLockIndependent, directiveSkipTrigger, directiveErasure, directiveMigration,
}

// directive is a parsed directive. An ordinary comment has an empty name.
type directive struct {
	name, argument string
	line           int
}

func parseComment(comment string, line int) (directive, error) {
	if text, isLineComment := strings.CutPrefix(comment, "--"); isLineComment {
		prefix, rest, hasColon := strings.Cut(text, ":")
		if hasColon && strings.EqualFold(strings.TrimSpace(prefix), directivePrefix) {
			rest = strings.TrimSpace(rest) + " "
			end := strings.IndexFunc(rest, unicode.IsSpace)
			name := strings.ToLower(rest[:end])
			if !slices.Contains(directiveNames, name) {
				return directive{}, newError(line, "unknown directive %.60q; the directives are %s",
					"pgland:"+name, strings.Join(directiveNames, ", "))
			}
			return directive{name: name, argument: strings.TrimSpace(rest[end:]), line: line}, nil
		}
	}
	for index, text := range splitLines(comment) {
		if resemblesDirective(text) {
			return directive{}, newError(line+index,
				"the comment %.60q resembles a directive; write it as \"-- pgland:NAME\" in a line comment, or reword it",
				strings.TrimSpace(text))
		}
	}
	return directive{}, nil
}

// resemblesDirective reports whether a comment line is probably a mistyped
// directive. Ignoring it would turn a check into a statement of the change.
func resemblesDirective(text string) bool {
	text = strings.ToLower(text)
	isSeparator := func(r rune) bool { return !unicode.IsLetter(r) }
	if strings.HasPrefix(strings.TrimLeftFunc(text, isSeparator), directivePrefix+":") {
		return true
	}
	words := append(strings.FieldsFunc(text, isSeparator), "", "", "")
	if words[0] == "pg" {
		words = append([]string{words[0] + words[1]}, words[2:4]...)
	}
	for _, name := range directiveNames {
		// Without a colon, "pgland checks" is prose.
		resemblesName := strings.Contains(text, ":"+words[1]) && isWithinDistance(words[1], name, 2) ||
			words[1] != name+"s" && isWithinDistance(words[1], name, 1)
		if words[0] == directivePrefix+name || resemblesName && isWithinDistance(words[0], directivePrefix, 2) ||
			strings.Contains(text, directivePrefix+":"+name) {
			return true
		}
	}
	return false
}

// isWithinDistance reports whether the Levenshtein distance of two strings is at most limit.
func isWithinDistance(left, right string, limit int) bool {
	switch {
	case limit < 0:
		return false
	case left == "" || right == "":
		return len(left)+len(right) <= limit
	case left[0] == right[0]:
		return isWithinDistance(left[1:], right[1:], limit)
	}
	return isWithinDistance(left[1:], right, limit-1) || isWithinDistance(left, right[1:], limit-1) ||
		isWithinDistance(left[1:], right[1:], limit-1)
}

func parseName(found directive) (string, error) {
	isInvalid := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("_-.", r)
	}
	name := strings.ToLower(found.argument)
	if name == "" || utf8.RuneCountInString(name) > MaxNameLength || strings.ContainsFunc(name, isInvalid) {
		return "", newError(found.line, "pgland:%s needs one name of at most %d letters, digits, \"_\", \"-\" and \".\", found %.80q",
			found.name, MaxNameLength, found.argument)
	}
	return name, nil
}

func (p *fileParser) setTitle(found directive) error {
	title := strings.Join(strings.Fields(found.argument), " ")
	switch {
	case p.file.Title != "":
		return newError(found.line, "duplicate pgland:title")
	case title == "" || utf8.RuneCountInString(title) > MaxTitleLength || strings.ContainsFunc(title, unicode.IsControl):
		return newError(found.line, "pgland:title needs 1 to %d characters and no control character", MaxTitleLength)
	}
	p.file.Title = title
	return nil
}

// setFlag applies a directive without an argument.
func setFlag(flag *bool, found directive) error {
	if found.argument != "" {
		return newError(found.line, "pgland:%s takes no argument, found %.80q", found.name, found.argument)
	}
	*flag = true
	return nil
}

func (p *fileParser) setDrift(found directive) error {
	if p.hasDrift {
		return newError(found.line, "duplicate pgland:drift")
	}
	p.hasDrift = true
	if strings.EqualFold(found.argument, "none") {
		p.file.Drift = Drift{None: true}
		return nil
	}
	if count, isMax := strings.CutPrefix(strings.ToLower(found.argument), "max"); isMax {
		maxCount, err := strconv.ParseInt(strings.TrimSpace(count), 10, 64)
		if err != nil || maxCount < 1 {
			return newError(found.line, "pgland:drift max needs a positive integer, found %.60q", strings.TrimSpace(count))
		}
		p.file.Drift = Drift{MaxCount: maxCount}
		return nil
	}
	number, hasPercentSign := strings.CutSuffix(found.argument, "%")
	percent, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if !hasPercentSign || err != nil || percent < 0 || math.IsNaN(percent) || math.IsInf(percent, 0) {
		return newError(found.line, "pgland:drift needs \"none\", \"max N\" or a percentage such as \"25%%\", found %.60q", found.argument)
	}
	p.file.Drift = Drift{Percent: percent}
	return nil
}

// parseQualifiedName returns an empty string followed by the identifiers in text, or nil if text is not one dotted name.
func parseQualifiedName(text string) []string {
	// After a dot, the grammar accepts reserved words as identifiers.
	statements, err := syntax.Parse("SELECT qualifier." + text)
	if err != nil || len(statements) != 1 {
		return nil
	}
	targets := statements[0].Node.GetSelectStmt().GetTargetList()
	if len(targets) != 1 {
		return nil
	}
	tokens, _ := syntax.Scan(text)
	names := syntax.GetNames(targets[0].GetResTarget().GetVal().GetColumnRef().GetFields())
	if len(tokens) != 2*len(names)-3 || names[len(names)-1] == "*" {
		return nil
	}
	names[0] = ""
	return names
}

func (p *fileParser) addOverwrite(found directive) error {
	names := parseQualifiedName(found.argument)
	qualifier, hasStar := strings.CutSuffix(found.argument, "*")
	tableName, hasDot := strings.CutSuffix(strings.TrimSpace(qualifier), ".")
	if hasStar && hasDot {
		names = append(parseQualifiedName(tableName), "")
	}
	count := len(names)
	if count != 3 && count != 4 {
		return newError(found.line, "pgland:overwrite needs one TABLE.COLUMN or SCHEMA.TABLE.COLUMN, with * for all columns, found %.80q", found.argument)
	}
	p.file.Overwrites = append(p.file.Overwrites, Overwrite{Schema: names[count-3], Table: names[count-2], Column: names[count-1], Line: found.line})
	return nil
}

func (p *fileParser) setBatch(found directive) error {
	names := parseQualifiedName(found.argument)
	count := len(names)
	switch {
	case p.file.Batch != nil:
		return newError(found.line, "duplicate pgland:batch")
	case count != 2 && count != 3:
		return newError(found.line, "pgland:batch needs one TABLE or SCHEMA.TABLE, found %.80q", found.argument)
	}
	p.file.Batch = &Batch{Schema: names[count-2], Table: names[count-1], Line: found.line}
	return nil
}

func (p *fileParser) addTarget(found directive) error {
	name := found.argument
	index := strings.LastIndexFunc(name, unicode.IsSpace)
	isAppendOnly := index >= 0 && strings.EqualFold(strings.TrimSpace(name[index:]), AppendOnlyOption)
	if isAppendOnly {
		name = name[:index]
	}
	names := parseQualifiedName(name)
	count := len(names)
	if count != 2 && count != 3 {
		return newError(found.line, "pgland:target needs one TABLE or SCHEMA.TABLE, optionally followed by %q, found %.80q", AppendOnlyOption, found.argument)
	}
	if slices.ContainsFunc(p.file.Targets, func(target Target) bool { return target.Schema == names[count-2] && target.Table == names[count-1] }) {
		return newError(found.line, "duplicate pgland:target %.80q", name)
	}
	p.file.Targets = append(p.file.Targets, Target{Schema: names[count-2], Table: names[count-1], IsAppendOnly: isAppendOnly, Line: found.line})
	return nil
}
