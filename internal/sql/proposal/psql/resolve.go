package psql

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxVariableDepth limits references inside the values of variables.
const maxVariableDepth = 20

// Options has what a script may refer to.
type Options struct {
	// Assignments sets variables as psql's option --set does: NAME=VALUE.
	Assignments []string
	// ReadFile returns the text of a file that \copy names. If it is nil, that is an error.
	// encoding is the value of the option ENCODING, or empty.
	ReadFile func(path, encoding string) (string, error)
}

// Error is a defect in a script.
type Error struct {
	// Line is counted from 1. It is 0 for an error in Options.Assignments.
	Line  int
	Cause error
}

func (e *Error) Error() string { return e.Cause.Error() }

// Script is the result of Resolve.
type Script struct {
	Text string
	// insertions is in the order of the script.
	insertions []insertion
}

// insertion is the lines that follow one line of the original script in Script.Text.
type insertion struct {
	line, lineCount int
	// path is the file that they come from, or empty for a variable.
	path string
}

// LocateLine converts a line of Text to a line of the original script, for which
// path is empty, or of a file that \copy read.
func (s *Script) LocateLine(line int) (path string, originalLine int) {
	for _, inserted := range s.insertions {
		switch {
		case line <= inserted.line:
			return "", line
		case line > inserted.line+inserted.lineCount:
			line -= inserted.lineCount
		case inserted.path == "":
			return "", inserted.line
		default:
			return inserted.path, line - inserted.line
		}
	}
	return "", line
}

// condition is an open \if.
type condition struct {
	line     int
	isActive bool
	// isDecided means that no later branch can be active.
	isDecided, hasElse bool
}

type resolver struct {
	options    Options
	variables  variables
	results    ResultTracker
	output     strings.Builder
	insertions []insertion
	conditions []condition
	// expandedBytes counts toward maxValueBytes.
	expandedBytes int
	hasQuit       bool
}

// Resolve substitutes the variables of source, keeps only the active branches of
// its \if commands, and replaces each \copy by COPY with the file's rows. It leaves
// other meta-commands in the text. Every error is an *[Error].
func Resolve(source string, options Options) (*Script, error) {
	assigned, err := parseAssignments(options.Assignments)
	if err != nil {
		return nil, &Error{Cause: err}
	}
	r := &resolver{options: options, variables: assigned}
	for segment := range NewScanner(source).ListSegments {
		if err := r.addSegment(segment, 0); err != nil {
			return nil, &Error{Line: segment.Line, Cause: err}
		}
	}
	if len(r.conditions) > 0 {
		return nil, &Error{Line: r.conditions[0].line, Cause: errors.New(`\if has no \endif`)}
	}
	return &Script{Text: r.output.String(), insertions: r.insertions}, nil
}

func (r *resolver) isActive() bool {
	return !r.hasQuit && (len(r.conditions) == 0 || r.conditions[len(r.conditions)-1].isActive)
}

func (r *resolver) addSegment(segment Segment, variableDepth int) error {
	if segment.Kind == SegmentCommand {
		name, arguments := segment.GetCommand()
		if slices.Contains([]string{"if", "elif", "else", "endif"}, name) {
			return r.applyCondition(name, arguments, segment.Line)
		}
	}
	switch {
	case r.hasQuit && strings.HasPrefix(segment.Text, "--") && strings.Contains(strings.ToLower(segment.Text), "pgland"):
		return errors.New(`this comment follows \quit, which would skip a check or an effect; delete one of them`)
	case !r.isActive() && segment.Text != "\r":
		r.output.WriteString(strings.Repeat("\n", CountLineEndings(segment.Text)))
	case segment.Kind == SegmentCommand:
		return r.addCommand(segment)
	case segment.Kind == SegmentVariable:
		return r.addVariable(segment, variableDepth)
	case segment.Kind == SegmentData:
		r.output.WriteString(segment.Text)
	default:
		r.results.AddSQL(segment.Text)
		r.output.WriteString(segment.Text)
	}
	return nil
}

// addResultReference leaves a reference to a variable of \gset in the text.
func (r *resolver) addResultReference(reference string) error {
	if reference[1] == '{' {
		return fmt.Errorf(`%.70s cannot test a variable that \gset computes again in the landing; use SQL or a DO block`, reference)
	}
	r.results.AddSQL(FormatPlaceholder(reference))
	r.output.WriteString(reference)
	return nil
}

func (r *resolver) addVariable(reference Segment, depth int) error {
	if _, isResult := r.results.FindVariable(reference.Text); isResult {
		return r.addResultReference(reference.Text)
	}
	text, isRaw := r.variables.substitute(reference.Text)
	if err := cmp.Or(r.variables.checkReference(reference.Text), r.countExpansion(text)); err != nil {
		return err
	}
	if lineCount := CountLineEndings(text); lineCount > 0 {
		r.insertions = append(r.insertions, insertion{line: reference.Line, lineCount: lineCount})
	}
	if !isRaw {
		r.results.AddSQL(text)
		r.output.WriteString(text)
		return nil
	}
	if depth == maxVariableDepth {
		return fmt.Errorf("the variable %.60s refers to itself, or through more than %d others", reference.Text, maxVariableDepth)
	}
	for segment := range NewScanner(text).ListSegments {
		segment.Line = reference.Line
		if err := r.addSegment(segment, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (r *resolver) countExpansion(text string) error {
	r.expandedBytes += len(text)
	if r.expandedBytes > maxValueBytes {
		return errLongValue
	}
	return nil
}

func (r *resolver) addCommand(command Segment) error {
	name, text := command.GetCommand()
	if err := r.results.addCommand(name, text); err != nil {
		return err
	}
	if strings.EqualFold(name, "copy") {
		return r.addCopy(command, text)
	}
	arguments, err := r.variables.splitArguments(text)
	if name != "set" && errors.Is(err, errSessionVariable) {
		err = nil // The command only displays it, or is rejected later.
	} else if err != nil {
		return err
	}
	switch {
	case name == "q" || name == "quit":
		r.hasQuit = true
		return nil
	case (name == "set" || name == "unset") && len(arguments) > 0 && arguments[0] == "AUTOCOMMIT" && strings.ReplaceAll(strings.Fields(text)[0], "'", "") != "AUTOCOMMIT":
		return errors.New("the name AUTOCOMMIT cannot be computed; write it in the meta-command") // The parser follows it in the text.
	case name == "unset" && len(arguments) > 0:
		r.variables.unsetValue(arguments[0])
	case name == "set" && len(arguments) > 0:
		value := strings.Join(arguments[1:], "")
		err = errors.Join(r.countExpansion(value), r.variables.setValue(arguments[0], value))
		if len(r.options.Assignments) > 0 && !isValidWithoutVariables(text) { // The output is resolved again, without the assignments.
			command.Text = `\set ` + arguments[0] + " '" + argumentEscaper.Replace(value) + "'"
		}
	}
	r.output.WriteString(command.Text)
	return err
}

var argumentEscaper = strings.NewReplacer(`'`, `''`, `\`, `\\`, "\n", `\n`, "\r", `\r`)

// isValidWithoutVariables reports whether \set accepts the arguments in text at the start of a script without assignments.
func isValidWithoutVariables(text string) bool {
	initial := maps.Clone(controlDefaults)
	arguments, err := initial.splitArguments(text)
	return err == nil && initial.setValue(arguments[0], strings.Join(arguments[1:], "")) == nil
}

func (r *resolver) addCopy(command Segment, arguments string) error {
	target, source, options := splitCopyArguments(arguments)
	if source == "" || strings.EqualFold(source, "program") || strings.EqualFold(source, "pstdin") {
		return errors.New(`\copy can only read rows, FROM 'file' or FROM STDIN`)
	}
	isInline := strings.EqualFold(source, "stdin")
	r.output.WriteString("COPY " + target + "FROM STDIN")
	encoding := r.addCopyOptions(options, isInline)
	if isInline {
		return nil
	}
	if r.options.ReadFile == nil {
		return errors.New("\\copy reads a file, which only `pgland submit` and `pgland run` can do; put the rows after COPY ... FROM STDIN instead")
	}
	path := source
	if quoted, isQuoted := strings.CutPrefix(source, "'"); isQuoted {
		path = strings.ReplaceAll(strings.TrimSuffix(quoted, "'"), "''", "'")
	}
	text, err := r.options.ReadFile(path, encoding)
	if err != nil {
		return err
	}
	// What follows that line would otherwise become SQL. In CSV, it is a row since PostgreSQL 18.
	dataLength, length := measureData(text)
	if length < len(text) || dataLength < length && strings.Contains(strings.ToLower(options), "csv") {
		return fmt.Errorf(`line %d of %s is \., which would end the data; delete that line, or in CSV put it in quotes`, CountLineEndings(text[:dataLength])+1, path)
	}
	data := text[:dataLength]
	if trailingCount := len(data) - len(strings.TrimRight(data, `\`)); trailingCount%2 == 1 && !strings.Contains(strings.ToLower(options), "csv") {
		return fmt.Errorf(`%s ends in a backslash that escapes nothing; delete or double it`, path)
	}
	if data != "" && !strings.HasSuffix(data, "\n") {
		data += "\n"
	}
	r.output.WriteString("\n" + data + endOfDataMarker)
	r.insertions = append(r.insertions, insertion{line: command.Line, lineCount: CountLineEndings(data) + 1, path: path})
	return nil
}

// addCopyOptions ends a COPY statement. It returns the ENCODING of a file, and writes UTF8 instead.
func (r *resolver) addCopyOptions(options string, isInline bool) (encoding string) {
	var previous string
	for segment := range NewScanner(options).ListSegments {
		text := segment.Text
		if text == ";" || strings.HasPrefix(text, "--") {
			break
		}
		if !isInline && strings.EqualFold(previous, "encoding") && len(strings.TrimSpace(text)) > 1 {
			encoding = strings.Trim(text, `'"`)
			text = "'UTF8'"
		}
		previous = cmp.Or(strings.TrimSpace(text), previous)
		r.output.WriteString(text)
	}
	r.output.WriteString(";")
	return encoding
}

func (r *resolver) applyCondition(name, text string, line int) error {
	arguments, err := r.variables.splitArguments(text)
	if err = cmp.Or(r.results.checkCommand(name, text), err); err != nil {
		return err
	}
	if name == "if" {
		r.conditions = append(r.conditions, condition{line: line, isDecided: !r.isActive()})
	}
	lastIndex := len(r.conditions) - 1
	if lastIndex < 0 || name != "endif" && r.conditions[lastIndex].hasElse {
		return fmt.Errorf(`\%s has no matching \if`, name)
	}
	current := &r.conditions[lastIndex]
	switch {
	case name == "endif":
		r.conditions = r.conditions[:lastIndex]
	case name == "else" || current.isDecided:
		current.isActive = !current.isDecided
	default:
		current.isActive, err = parseCondition(strings.Join(arguments, " "))
	}
	current.isDecided = current.isDecided || current.isActive
	current.hasElse = name == "else"
	return err
}
