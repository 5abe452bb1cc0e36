package inbox

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// A search of a model of the rules found that each of these histories breaks a simpler rule.

// That rule acknowledges by place alone, or keeps acknowledgements outside the store.
func TestAnAcknowledgementNeverPassesTheNextMessageInItsPlace(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		r := newRestorable(t)
		r.backUp()
		first := r.source()
		check(errors.Join(r.send(first, "first"), first.Close()))
		acted := must(r.Next(r.ctx, "service", Step{}))[0].Ref
		ack := Step{Ack: []Ref{acted}, Delete: true}
		if !late {
			must(r.Next(r.ctx, "service", ack))
			ack = Step{}
		}
		r.restore()
		check(r.send(r.source(), "other"))
		if page := must(r.Next(r.ctx, "service", ack)); len(page) != 1 || string(page[0].Body) != "other" || page[0].Ref.Place() != acted.Place() {
			t.Errorf("after %v, with a late acknowledgement: %t, the service got %+v", acted, late, page)
		}
	}
}

// That rule acknowledges all up to a ref.
func TestALateAcknowledgementPassesNoMessageThatARestoreBroughtBack(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	check(r.send(r.source(), "deleted", "read"))
	r.backUp()
	check(r.Delete(r.ctx, r.all()[0].Ref))
	acted := must(r.Next(r.ctx, "service", Step{}))[0].Ref
	r.restore()
	if page := must(r.Next(r.ctx, "service", Step{Ack: []Ref{acted}})); len(page) != 1 || string(page[0].Body) != "deleted" {
		t.Errorf("the service got %+v", page)
	}
}

// That rule makes a reply's ID from its key alone.
func TestOtherContentUnderALostRepliesKeyIsDelivered(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.source()
	id := source.State().ID()
	check(r.send(source, "hello"))
	r.backUp()
	must(r.Reply(r.ctx, id, []byte("gate A"), "key"))
	source.Keep(must(source.Receive(r.ctx)).Number)
	check(errors.Join(source.Flush(r.ctx), source.Close()))
	r.restore()
	must(r.Reply(r.ctx, id, []byte("gate B"), "key"))
	source, _ = r.comeBack(stored(source))
	if reply := must(source.Receive(r.ctx)); string(reply.Body) != "gate B" || must(r.Replies(r.ctx, id, 0, 1))[0].Taken {
		t.Errorf("got %q, or it was called taken before it was kept", reply.Body)
	}
}

// holdUp keeps back what the inbox sends on one connection, while it is locked.
type holdUp struct{ sync.Mutex }

func (h *holdUp) pass([]byte) error {
	h.Lock()
	defer h.Unlock()
	return nil
}

// That rule keeps one mark, the last that came.
func TestALateMarkHidesNoLaterFile(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	var own holdUp
	var dials atomic.Int64
	source := r.resumeVia(r.newState(), func(ctx context.Context) (net.Conn, error) {
		if dials.Add(1) == 1 {
			return r.via(own.pass, nil)(ctx)
		}
		return r.dial(ctx)
	})
	check(r.send(source, "one"))
	own.Lock()
	must(source.Send(r.ctx, []byte("two")))
	r.eventually("the inbox has the message", func() bool { return len(r.all()) == 2 })
	r.backUp()
	check(source.Attach(r.ctx, file("lost.pdf", noise(10), "")))
	own.Unlock()
	check(errors.Join(source.Flush(r.ctx), source.Close()))
	r.restore()
	if _, loss := r.comeBack(stored(source)); loss != (lossTold{Files: 1}) {
		t.Errorf("the source was told %+v", loss)
	}
}
