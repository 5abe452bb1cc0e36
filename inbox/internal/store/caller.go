package store

import (
	"context"
	"errors"
)

var errCallerLeft = errors.New("the caller has closed its connection")

type callerKey struct{}

// WithCaller returns a context for the calls of one connection. left must answer at once, and from
// the connection itself, since a process that has hung may commit before it notices anything else.
func WithCaller(ctx context.Context, left func() bool) context.Context {
	return context.WithValue(ctx, callerKey{}, left)
}

// abandoned returns why a change of the service's is no longer wanted. It is asked in the change's turn.
// A caller that has given up may have had it made by another process, and so long ago that its key is forgotten.
func (op *operation) abandoned(ctx context.Context) error {
	if op.fromSource || op.looks || ctx.Done() == nil { // the last is a call's own tidying
		return nil
	}
	return callerGone(ctx)
}

func callerGone(ctx context.Context) error {
	if left, known := ctx.Value(callerKey{}).(func() bool); known && left() {
		return errCallerLeft
	}
	return context.Cause(ctx)
}
