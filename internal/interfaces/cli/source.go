package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/proposal/psql"
	"github.com/pgland/pgland/model"
)

// sourceFile is a proposal file with its variables and data files resolved.
type sourceFile struct {
	name   string
	script *psql.Script
}

// loadSource reads the file at path, or stdin if path is "-".
func loadSource(path string, stdin io.Reader, assignments []string) (*sourceFile, error) {
	source := &sourceFile{name: path}
	var content []byte
	var err error
	if path == "-" {
		source.name = "<stdin>"
		content, err = readLimited(source.name, stdin)
	} else {
		content, err = readFile(path)
	}
	if err != nil {
		return nil, err
	}
	totalBytes := len(content)
	source.script, err = proposal.Resolve(content, psql.Options{Assignments: assignments, ReadFile: func(path, encoding string) (string, error) {
		text, err := readDataFile(path, encoding)
		totalBytes += len(text)
		if totalBytes > proposal.MaxFileBytes {
			return "", fmt.Errorf("with %s, the proposal has more than %d bytes", path, proposal.MaxFileBytes)
		}
		return text, err
	}})
	if fileError, ok := errors.AsType[*proposal.Error](err); ok {
		return nil, &model.Problem{Code: model.ErrorInvalidFile, Line: fileError.Line, Detail: formatLocation(source.name, fileError.Line) + fileError.Message}
	}
	return source, err
}

func readDataFile(path, encoding string) (string, error) {
	content, err := readFile(path)
	if err != nil {
		return "", err
	}
	text, err := proposal.DecodeData(content, encoding)
	if fileError, ok := errors.AsType[*proposal.Error](err); ok {
		return "", errors.New(formatLocation(path, fileError.Line) + fileError.Message)
	}
	return text, err
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, &model.Problem{Code: model.ErrorInvalidFile, Detail: err.Error()}
	}
	defer file.Close()
	return readLimited(path, file)
}

func readLimited(name string, input io.Reader) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(input, proposal.MaxFileBytes+1))
	if err != nil {
		return nil, &model.Problem{Code: model.ErrorInvalidFile, Detail: err.Error()}
	}
	if len(content) > proposal.MaxFileBytes {
		return nil, &model.Problem{Code: model.ErrorFileTooLarge, Detail: fmt.Sprintf("%s is too large for a proposal file: it has more than %d bytes", name, proposal.MaxFileBytes)}
	}
	return content, nil
}

func formatLocation(path string, line int) string {
	if line == 0 {
		return path + ": "
	}
	return fmt.Sprintf("%s:%d: ", path, line)
}

// locateErrors prefixes each error of an invalid file with "path:line". For a
// terminal, Detail also quotes the lines and includes the other errors.
func (s *sourceFile) locateErrors(problem *model.Problem, isForTerminal bool) {
	if problem.Code != model.ErrorInvalidFile && problem.Code != model.ErrorFileTooLarge {
		return
	}
	problem.Line, problem.Detail = s.locateError(problem.Line, problem.Detail, isForTerminal)
	for index := range problem.OtherErrors {
		other := &problem.OtherErrors[index]
		other.Line, other.Message = s.locateError(other.Line, other.Message, isForTerminal)
		if isForTerminal {
			problem.Detail += "\n" + other.Message
		}
	}
}

func (s *sourceFile) locateError(resolvedLine int, message string, quotesLine bool) (int, string) {
	path, line := s.script.LocateLine(resolvedLine)
	message = formatLocation(cmp.Or(path, s.name), line) + message
	if text := report.GetSourceLine(s.script.Text, resolvedLine); text != "" && quotesLine {
		message += fmt.Sprintf("\n%d | %s", line, text)
	}
	return line, message
}
