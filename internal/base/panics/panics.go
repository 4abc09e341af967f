// Package panics confines a panic to the proposal that caused it.
//
// A job runs under [Call]. The goroutines that it waits for run in a [Group] or a [WaitGroup],
// which repeat their panic in the waiting goroutine, so partial work never looks complete.
package panics

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Error is a recovered panic.
type Error struct {
	Value any
	// Stack is that of the goroutine that panicked first.
	Stack string
}

func (e *Error) Error() string { return fmt.Sprintf("panic: %v", e.Value) }

// Call returns the result of function, or an *Error if it panics.
func Call(function func() error) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *Error:
			err = value
		default:
			err = &Error{Value: value, Stack: string(debug.Stack())}
		}
	}()
	return function()
}

// Find returns the *Error in the tree of err, or nil.
func Find(err error) *Error {
	recovered, _ := errors.AsType[*Error](err)
	return recovered
}

// Resume panics again if err has an *Error.
func Resume(err error) {
	if recovered := Find(err); recovered != nil {
		panic(recovered)
	}
}

// Group is an errgroup.Group whose Wait panics if one of its functions has. The zero value is ready to use.
type Group struct {
	group     *errgroup.Group
	recovered atomic.Pointer[Error]
}

// NewGroup returns a Group and a context that ends at its first error or panic, or with Wait.
func NewGroup(ctx context.Context) (*Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return &Group{group: group}, ctx
}

func (g *Group) getGroup() *errgroup.Group {
	if g.group == nil {
		g.group = &errgroup.Group{}
	}
	return g.group
}

// SetLimit limits the number of functions that run at once.
func (g *Group) SetLimit(limit int) { g.getGroup().SetLimit(limit) }

// Go calls function in a new goroutine.
func (g *Group) Go(function func() error) {
	g.getGroup().Go(func() error {
		err := Call(function)
		g.recovered.CompareAndSwap(nil, Find(err))
		return err
	})
}

// Wait returns the first error, once all functions have returned.
func (g *Group) Wait() error {
	err := g.getGroup().Wait()
	if recovered := g.recovered.Load(); recovered != nil {
		panic(recovered)
	}
	return err
}

// WaitGroup is a [Group] for functions without a result.
type WaitGroup struct{ group Group }

// Go calls function in a new goroutine.
func (g *WaitGroup) Go(function func()) {
	g.group.Go(func() error {
		function()
		return nil
	})
}

// Wait returns once all functions have.
func (g *WaitGroup) Wait() { _ = g.group.Wait() } // Its only errors are panics.
