package message

import (
	"context"
	"fmt"
	"slices"
)

// maxListed bounds the memory that an inbox can make a source use.
const maxListed = 1 << 22

// List is what an inbox has had of a stream, in no order. An entry may be in it more than once.
type List struct {
	Entries []Entry
	Scope
}

// Scope is the body of a KindListed.
type Scope struct {
	Tally Tally // nothing that this counts is left out, but for what is forgotten
	// Forgotten counts the first texts, of which an earlier format of the store has kept nothing unless it held them.
	Forgotten uint64
}

// ListRequest is the body of a KindList. It leaves out the texts and the files up to these numbers.
type ListRequest struct {
	AfterMessage, AfterFile uint64
	// Places asks for one more entry for each of the chain's last places, with only a Was. An earlier release's program knows no other print of a text.
	Places bool
}

// Wants reports whether an entry belongs in the answer.
func (r ListRequest) Wants(e Entry) bool {
	return e.Kind == ItemMessage && e.Number > r.AfterMessage || e.Kind == ItemFile && e.Number > r.AfterFile
}

// listCall is one call of List. It is under the stream's lock.
type listCall struct {
	ListRequest
	List
	names  []Name // see PrintsOf
	prints []Print
	done   bool
}

// List asks the inbox for all that it has had beyond a tally. The stream's marks then vouch for every entry. A loss that it meets stays untold.
func (s *Stream) List(ctx context.Context, after Tally) (List, error) {
	return s.listEntries(ctx, ListRequest{AfterMessage: after.LastMessage, AfterFile: after.Files})
}

// ListWithPlaces is List for all, with the request's Places. The answer is not for a Ledger.
func (s *Stream) ListWithPlaces(ctx context.Context) (List, error) {
	return s.listEntries(ctx, ListRequest{Places: true})
}

func (s *Stream) listEntries(ctx context.Context, request ListRequest) (List, error) {
	call := &listCall{ListRequest: request}
	if err := s.list(ctx, call); err != nil {
		return List{}, err
	}
	return call.List, nil
}

func (s *Stream) list(ctx context.Context, own *listCall) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.await(ctx, func() bool { return s.listing == nil }); err != nil {
		return err
	}
	s.listing = own
	s.announce() // for a stream that sleeps
	s.wakeWriter()
	err := s.await(ctx, func() bool { return own.done })
	s.listing = nil
	s.announce()
	s.doze()
	return err
}

// Quiet reports whether nothing that the stream has sent is without its answer.
func (s *Stream) Quiet() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.queue) == 0 && !slices.ContainsFunc(s.transfers, func(t *transfer) bool { return !t.fetches && len(t.jobs) > 0 })
}

// askForList is called with the lock held, as is what follows. A connection has one question out at a time, and each new one asks for all again.
func (s *Stream) askForList(c *connection, frames []Frame) []Frame {
	if s.listing == nil || s.listing.done || c.listing != nil {
		return frames
	}
	c.listing, c.listed = s.listing, nil
	return append(frames, Frame{Kind: KindList, Fields: s.listing.ListRequest, Payload: withEach(nil, tagPrintsOf, s.listing.names)})
}

func (s *Stream) onEntries(c *connection, body []byte) (err error) {
	if c.listing == nil {
		return outOfPlace(KindEntries)
	} else if len(c.listed) >= maxListed {
		err = fmt.Errorf("the inbox lists more than %d messages and files of this stream", maxListed)
		s.end(err, nil)
		return err
	}
	c.listed, err = AppendEntries(c.listed, body)
	c.listFrames++
	s.steps.Add(1)
	return err
}

func (s *Stream) onListed(c *connection, body []byte) error {
	scope, additions, err := DecodeWithAdditions[Scope](body)
	if err != nil || c.listing == nil {
		return outOfPlace(KindListed)
	} else if c.listing.prints, err = decodeEach[Print](additions.Get(tagPrintsOf)); err != nil {
		return err
	}
	c.listing.List, c.listing.done = List{c.listed, scope}, true
	c.listing, c.listed = nil, nil
	s.wakeWriter() // for a later call
	return nil
}
