package store

import (
	"cmp"
	"context"
	"errors"

	"lanternpost/inbox/internal/store/route"
)

// A change of the service's is made only if its caller still waits once the change has its lane's turn. So whatever
// a caller does after it has given up comes after the change, or else the change is never made.

var errCallerLeft = errors.New("the caller has closed its connection, or its deadline has passed")

type (
	callerKey    struct{}
	forwardedKey struct{} // for the *route.Call by which another machine has passed a call on
)

// WithCaller returns a context for the calls of one connection. left must answer at once, and from
// the connection itself, since a process that has hung may commit before it notices anything else. Any earlier sign of leaving counts too.
func WithCaller(ctx context.Context, left func() bool) context.Context {
	if earlier, known := ctx.Value(callerKey{}).(func() bool); known {
		return context.WithValue(ctx, callerKey{}, func() bool { return left() || earlier() })
	}
	return context.WithValue(ctx, callerKey{}, left)
}

// needsCaller reports whether the operation could do harm after its caller has left.
func (op *operation) needsCaller() bool { return !op.fromSource && !op.looks && !op.harmless }

// abandoned returns why an operation is no longer wanted. It is asked in the operation's turn.
func (op *operation) abandoned(ctx context.Context) error {
	if op.fromSource && ctx.Err() != nil { // it would only add to the wait that made its source leave
		return context.Cause(ctx)
	} else if !op.needsCaller() {
		return nil
	} else if op.forwarded != nil {
		return cmp.Or(op.forwarded.Unwanted(), context.Cause(ctx))
	}
	return callerGone(ctx)
}

// confirmCallers asks other machines about their callers, once a group has its turn.
func confirmCallers(ctx context.Context, group []*operation) {
	var calls []*route.Call
	for _, op := range group {
		if op.forwarded != nil {
			calls = append(calls, op.forwarded)
		}
	}
	if calls != nil {
		route.Confirm(ctx, calls)
	}
}

func callerGone(ctx context.Context) error {
	// A context that cannot end is for a call's own tidying.
	if left, known := ctx.Value(callerKey{}).(func() bool); known && ctx.Done() != nil && left() {
		return errCallerLeft
	}
	return context.Cause(ctx)
}
