package parserprocess

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/jackc/puddle/v2"
)

const (
	// largeInputBytes selects the pool, so that slow calls delay no quick one.
	largeInputBytes = 256 << 10
	// retryTimeout bounds the attempts to get a child that starts and is not killed.
	retryTimeout = 5 * time.Minute
	// maxCrashCount is the number of crashes after which the input counts as their cause.
	maxCrashCount = 2
)

var (
	smallInputPool = newPool(min(max(runtime.GOMAXPROCS(0), 4), 16))
	largeInputPool = newPool(min(max(runtime.GOMAXPROCS(0)/4, 1), 4))
)

type child struct {
	command *exec.Cmd
	encoder *gob.Encoder
	decoder *gob.Decoder
}

func newPool(maxSize int) *puddle.Pool[*child] {
	pool, err := puddle.NewPool(&puddle.Config[*child]{Constructor: startChild, Destructor: func(*child) {}, MaxSize: int32(maxSize)})
	if err != nil {
		panic(err)
	}
	return pool
}

// startChild runs /proc/self/exe, which is this program even after an upgrade has replaced its file.
func startChild(context.Context) (*child, error) {
	command := &exec.Cmd{Path: "/proc/self/exe", Args: []string{childName}, Env: []string{"GOMAXPROCS=2"}}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, errors.Join(err, input.Close())
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	started := &child{command: command, encoder: gob.NewEncoder(input), decoder: gob.NewDecoder(output)}
	if err := started.decoder.Decode(&response{}); err != nil {
		started.stop()
		return nil, fmt.Errorf("%s did not start: %s", childName, command.ProcessState)
	}
	return started, nil
}

// stop ends the process, and reports whether it had crashed before. A SIGKILL is no crash.
func (c *child) stop() (hasCrashed bool) {
	_ = c.command.Process.Kill() // It may have ended.
	_ = c.command.Wait()         // ProcessState has the result.
	status, _ := c.command.ProcessState.Sys().(syscall.WaitStatus)
	return !status.Signaled() || status.Signal() != syscall.SIGKILL
}

func (c *child) sendRequest(call request) (result response, err error) {
	if err := c.encoder.Encode(call); err != nil {
		return result, err
	}
	err = c.decoder.Decode(&result)
	return result, err
}

// callParser returns the output of call, a *parser.Error or ErrCrashed.
func callParser(call request) ([]byte, error) {
	pool := smallInputPool
	if len(call.Input) >= largeInputBytes {
		pool = largeInputPool
	}
	crashCount := 0
	result, err := backoff.Retry(context.Background(), func() (response, error) {
		resource, err := pool.Acquire(context.Background())
		if err != nil {
			return response{}, err
		}
		result, err := resource.Value().sendRequest(call)
		// A child keeps the memory of a large input, so it is not used again.
		if err == nil && pool == smallInputPool {
			resource.Release()
			return result, nil
		}
		hasCrashed := resource.Value().stop()
		resource.Destroy()
		if err != nil && hasCrashed {
			crashCount++
		}
		if crashCount == maxCrashCount {
			return response{}, backoff.Permanent(ErrCrashed)
		}
		return result, err
	}, backoff.WithMaxElapsedTime(retryTimeout), backoff.WithBackOff(backoff.NewConstantBackOff(10*time.Millisecond)))
	switch {
	case errors.Is(err, ErrCrashed):
		return nil, ErrCrashed
	case err != nil:
		panic(fmt.Errorf("run the SQL parser: %w", err))
	case result.Error != nil:
		return nil, result.Error
	}
	return result.Output, nil
}
