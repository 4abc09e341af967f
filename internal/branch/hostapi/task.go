package hostapi

import (
	"context"
	"encoding/json"
)

// TaskRunner executes tasks, which are rehearsals, in the process of a branch host.
type TaskRunner interface {
	// GetBuildID identifies the program. A client sends tasks only to a host with its own build ID.
	GetBuildID() string
	// Run does the background work of all tasks until ctx ends.
	Run(ctx context.Context)
	// RunTask returns the body of the response. ctx ends when the branch is dropped.
	RunTask(ctx context.Context, task *Task) (any, error)
}

// Task is a request of POST /v1/branches/{id}/task. The host closes the branch when its task ends, and
// until then ignores the branch's lease and DELETE requests.
type Task struct {
	// Request is the body of the request.
	Request json.RawMessage
	// TokenSeed identifies the host's process in pgland.branch_hosts.
	TokenSeed string
	// Dial connects to the branch's server.
	Dial DialFunc
	// Detach lets the task continue after its client has disconnected.
	Detach func()
	// IdleSession is nil, or a session that an earlier task left on this server. RunTask may use or
	// close it, and sets the field to the session that it leaves. The host closes that one with the server.
	IdleSession IdleSession
}

// IdleSession is a session of a branch's server that is outside a transaction.
type IdleSession interface {
	GetPID() uint32
	Close()
}
