package store

import (
	"context"
	"errors"
	"reflect"
	"time"

	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// A call is one operation on one shard, with its arguments and its results. Unless it has a ticket, a repeat
// must touch nothing that has come since its first attempt.
type call interface {
	// request and answer list the arguments and the results. A later version may add to their ends.
	request(*codec)
	answer(*codec)
	shape() route.Shape
	// on sets the results. What it leaves with a commit must not refer to the call, which may be repeated meanwhile.
	on(context.Context, *shard) error
}

// callTypes are numbered on the wire by their places, so new ones go at the end.
var callTypes = typesOf(
	&appendCall{}, &pendingCall{}, &replyPieceCall{}, &discardCall{}, &announceCall{}, &voidCall{},
	&nextCall{}, &skipCall{}, &dropConsumerCall{}, &readStreamCall{}, &entryCall{}, &pieceCall{}, &streamsCall{}, &statusCall{},
	&deleteCall{}, &emptyStreamCall{}, &banCall{}, &repliesCall{}, &draftsCall{}, &withdrawCall{},
	&beginFileCall{}, &partCall{}, &endFileCall{}, &originalCall{}, &usedKeysCall{}, &alikeCall{}, &openCopyCall{},
	&backupCall{}, &appendAllCall{}, &renewCall{}, &tokensCall{}, &spoilCall{}, &streamNowCall{}, &consumerNowCall{}, &carryCall{},
	&listCall{}, &holdCall{}, &resumeCall{}, &chartCall{}, &keepCall{}, &mastheadCall{},
)

func typesOf(calls ...call) (types []reflect.Type) {
	for _, c := range calls {
		types = append(types, reflect.TypeOf(c).Elem())
	}
	return types
}

// Calls embed these for what they have in common.
type (
	smallCall struct{}
	plainCall struct{ smallCall } // with no results
	pageCall  struct{}
)

func (plainCall) answer(*codec)      {}
func (smallCall) shape() route.Shape { return route.Shape{Class: route.Chat} }
func (pageCall) shape() route.Shape  { return route.Shape{Class: route.Pages, Answer: kv.ScanBytes} }

var errUnknownCall = errors.New("the inbox's machines do not understand each other: upgrade them all")

// do makes a call on a shard, wherever that is.
func (store *Store) do(ctx context.Context, index int, c call) error {
	if store.replicas == nil {
		return c.on(ctx, store.shards[index])
	}
	if ticketed, ok := c.(interface{ ownTicket() *ticket }); ok {
		own := ticketed.ownTicket()
		*own = store.replicas.tickets[index].issue()
		defer store.replicas.tickets[index].retire(*own)
	}
	noteWish(ctx, c)
	deadline := time.Now().Add(route.Patience)
	for last := (*route.Lead)(nil); ; {
		lead, err := store.replicas.Router.Await(ctx, index, deadline)
		if err != nil {
			return err
		} else if err = callAt(ctx, lead, c); !isInterruption(err) {
			return err
		} else if lead == last && lead == store.replicas.Router.Lead(index) && time.Now().After(deadline) {
			return err
		} else if err := lead.Pause(ctx); err != nil {
			return err
		}
		if lead != last { // each failover has its own time, however long the call has waited before
			last, deadline = lead, time.Now().Add(route.Patience)
		}
		if aware, ok := c.(interface{ repeat() }); ok {
			aware.repeat()
		}
	}
}

// isInterruption reports whether a call's leader has ceased to lead, or gone out of reach.
func isInterruption(err error) bool {
	return errors.Is(err, kv.ErrUnavailable) || errors.Is(err, ErrClosed)
}

func callAt(ctx context.Context, lead *route.Lead, c call) error {
	if s, here := lead.Local.(*shard); here {
		if ctx.Done() == nil { // a call's own tidying, for which no caller is asked
			return c.on(ctx, s)
		}
		return lead.Run(ctx, func(ctx context.Context) error { return c.on(ctx, s) })
	} else if err := callerGone(ctx); err != nil {
		return err
	}
	out := writers.Get().(*codec)
	defer writers.Put(out)
	if writeRequest(out, c); len(out.data) > route.MaxBody {
		return message.ErrTooLarge
	}
	answer, err := lead.Call(ctx, c.shape(), out.data, func() bool { return callerGone(ctx) != nil })
	if err != nil {
		return err
	}
	return readAnswer(answer, c)
}
