package host

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/pgland/pgland/internal/branch/hostapi"
)

// maxTaskBytes allows for the largest proposal, with JSON's escapes.
const maxTaskBytes = 512 << 20

func (h *host) handleTask(writer http.ResponseWriter, request *http.Request) error {
	if h.tasks == nil {
		return hostapi.NewError(http.StatusUnprocessableEntity, "this host runs no tasks")
	}
	if err := clearDeadlines(writer); err != nil {
		return err
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxTaskBytes))
	if err != nil {
		return hostapi.NewError(http.StatusUnprocessableEntity, "invalid request body: %v", err)
	}
	target, err := h.branches.startTask(request.PathValue("id"))
	if err != nil {
		return err
	}
	defer h.branches.runningTasks.Done()
	ctx, cancel := context.WithCancel(target.lifetime)
	defer cancel()
	detach := context.AfterFunc(request.Context(), cancel)
	defer detach()
	task := &hostapi.Task{
		Request: body, TokenSeed: h.tokenSeed, Dial: target.server.Dial, Detach: func() { detach() }, IdleSession: target.server.swapIdleSession(nil),
	}
	result, err := h.tasks.RunTask(ctx, task)
	closeIdleSession(target.server.swapIdleSession(task.IdleSession))
	if cause, reason := h.findDropCause(h.branches.copyBranch(target)); cause != "" {
		h.branches.drop(target.id, cause, reason)
	}
	if dropErr := h.branches.renewLease(target.id); dropErr != nil {
		return dropErr
	}
	if err == nil {
		writeJSON(writer, http.StatusOK, result)
		_ = http.NewResponseController(writer).Flush() // The client has gone.
	}
	h.branches.drop(target.id, causeClosed, "its task ended")
	return err
}

// clearDeadlines exempts a request from the HTTP server's timeouts.
func clearDeadlines(writer http.ResponseWriter) error {
	controller := http.NewResponseController(writer)
	return errors.Join(controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{}))
}

// startTask reserves a branch for a task. The caller calls s.runningTasks.Done.
func (s *branchSet) startTask(id string) (*branch, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found, err := s.find(id)
	if err != nil {
		return nil, err
	}
	if found.hasTask {
		return nil, hostapi.NewError(http.StatusUnprocessableEntity, "the branch already has a task")
	}
	found.hasTask = true
	s.runningTasks.Add(1)
	return found, nil
}

// closeForClient drops a branch, unless its task will.
func (s *branchSet) closeForClient(id string) {
	s.mutex.Lock()
	found := s.branches[id]
	hasTask := found != nil && found.hasTask
	if found != nil {
		found.hasTask = true // No task can start on a server that is being recycled.
	}
	s.mutex.Unlock()
	if !hasTask {
		s.drop(id, causeClosed, "its client closed it")
	}
}

func (s *branchSet) copyBranch(original *branch) branch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *original
}

// swapIdleSession stores session, which may be nil, and returns the previous one. A destroyed server returns session itself.
func (s *server) swapIdleSession(session hostapi.IdleSession) hostapi.IdleSession {
	s.sessionMutex.Lock()
	defer s.sessionMutex.Unlock()
	if s.isDestroyed {
		return session
	}
	previous := s.idleSession
	s.idleSession = session
	return previous
}

// getIdleSessionPID returns 0 if the server has no idle session.
func (s *server) getIdleSessionPID() uint32 {
	s.sessionMutex.Lock()
	defer s.sessionMutex.Unlock()
	if s.idleSession == nil {
		return 0
	}
	return s.idleSession.GetPID()
}

func closeIdleSession(session hostapi.IdleSession) {
	if session != nil {
		session.Close()
	}
}
