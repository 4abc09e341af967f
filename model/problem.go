package model

// ErrorCode is the machine-readable cause of a failed request. It is not a
// [Reason]: a refusal is a verdict, and a successful response carries it.
type ErrorCode string

// The causes of a failed request.
const (
	// ErrorInvalidFile means that the proposal file was rejected. No proposal exists.
	ErrorInvalidFile ErrorCode = "invalid_file"
	// ErrorFileTooLarge means that the proposal file exceeds the server's limit.
	ErrorFileTooLarge ErrorCode = "file_too_large"
	// ErrorInvalidRequest means that a parameter or header is malformed.
	ErrorInvalidRequest ErrorCode = "invalid_request"
	// ErrorUnauthenticated means that the token is missing, unknown, expired or revoked.
	ErrorUnauthenticated ErrorCode = "unauthenticated"
	// ErrorForbidden means that the principal's role, kind or scopes do not allow the operation.
	ErrorForbidden ErrorCode = "forbidden"
	// ErrorNotFound means that no such record exists.
	ErrorNotFound ErrorCode = "not_found"
	// ErrorIdempotencyConflict means that the idempotency key belongs to another submission.
	ErrorIdempotencyConflict ErrorCode = "idempotency_conflict"
	// ErrorInvalidState means that the record's state does not allow the operation.
	ErrorInvalidState ErrorCode = "invalid_state"
	// ErrorLimitExceeded means that too many proposals are open.
	ErrorLimitExceeded ErrorCode = "limit_exceeded"
	// ErrorUnavailable means that no server or no primary answered. A retry is safe.
	ErrorUnavailable ErrorCode = "unavailable"
	// ErrorInternal means that the server failed. Its log has the cause.
	ErrorInternal ErrorCode = "internal"
)

// Problem is the body of an error response, in the format of RFC 9457.
type Problem struct {
	// Status is the HTTP status code, or 0 if no server answered.
	Status int       `json:"status,omitempty"`
	Code   ErrorCode `json:"code"`
	Detail string    `json:"detail"`
	// Hint says what the caller can do.
	Hint string `json:"hint,omitempty"`
	// Line is the line of the proposal file at fault, counted from 1.
	Line int `json:"line,omitempty"`
	// OtherErrors lists the later defects of an invalid file.
	OtherErrors []LineMessage `json:"other_errors,omitempty"`
}

// LineMessage is a message about one line of a proposal file.
type LineMessage struct {
	// Line is counted from 1.
	Line    int    `json:"line"`
	Message string `json:"message"`
}

func (p *Problem) Error() string { return p.Detail }
