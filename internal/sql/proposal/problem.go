package proposal

import "github.com/pgland/pgland/model"

// ToProblem returns the error as the API and the command line report it, without an HTTP status.
func (e *Error) ToProblem() model.Problem {
	if e.IsTooLarge {
		return model.Problem{Code: model.ErrorFileTooLarge, Detail: e.Message}
	}
	problem := model.Problem{Code: model.ErrorInvalidFile, Detail: e.Message, Line: e.Line}
	for _, other := range e.Others {
		problem.OtherErrors = append(problem.OtherErrors, model.LineMessage{Line: other.Line, Message: other.Message})
	}
	return problem
}
