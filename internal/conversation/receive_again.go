package conversation

import (
	"cmp"
	"context"
	"errors"

	"lanternpost/internal/message"
)

// lookBack goes over the replies that the state has passed, once in a call, if All wants them or a file is owed.
func (r *reader) lookBack(ctx context.Context, state message.State) (err error) {
	if r.lookedAgain {
		return nil
	} else if r.All {
		_, err = r.lookAgain(ctx, state, pass{all: true})
	} else if r.Into != "" {
		err = r.saveOwed(ctx, state)
	}
	r.lookedAgain = err == nil
	return err
}

// saveOwed looks among the untaken replies first, which are few. It goes through them all only once for
// each file that is not there, since another copy of the conversation may have taken that.
func (r *reader) saveOwed(ctx context.Context, state message.State) error {
	if r.book.withStanding(owed) == nil && r.book.withStanding(missed) == nil {
		return nil
	} else if _, err := r.lookAgain(ctx, state, pass{untaken: true}); err != nil {
		return err
	}
	unfound := r.book.withStanding(owed)
	if unfound == nil {
		return nil
	} else if _, err := r.lookAgain(ctx, state, pass{}); err != nil {
		return err
	}
	for _, name := range unfound {
		if r.book.standings[name] == owed {
			r.book.set(bookEntry{name: name, standing: missed})
		}
	}
	return r.File.Update(r.book.storeIn)
}

// lookAgain fetches on a line of its own the replies that state has passed, and reports whether each came with its ID.
// The inbox has accepted state.
func (r *reader) lookAgain(ctx context.Context, state message.State, p pass) (complete bool, _ error) {
	through, rewound := max(state.Taken.Number, state.Skip), state.Rewound()
	if through == 0 {
		return true, nil
	} else if p.again, p.losses = true, state.Losses; p.untaken {
		rewound.Skip = through
	}
	l, err := r.Open(rewound)
	if err != nil {
		return false, err
	}
	defer l.Close()
	l.Stream().OnlyLooks()
	if _, err := l.Waiting(ctx); err != nil {
		return false, err
	}
	welcome, err := l.Stream().Welcome(ctx)
	through, complete = min(through, welcome.Replies), true

	var confirmed []Confirmation
	keep := keeper{
		record: func(_ context.Context, _ []*arrival, note func(*Conversation)) error { return r.File.Update(note) },
		confirm: func(ctx context.Context, due []Confirmation) error {
			done, err := confirm(ctx, l, due)
			confirmed = append(confirmed, done...)
			return err
		},
	}
	for reached := uint64(0); reached < through && err == nil; {
		replies, receiveErr := receiveSome(ctx, l, l.Await, func(_ int, last uint64) bool { return last >= through })
		for _, reply := range replies {
			reached, complete = reply.held.Reply.Number, complete && !reply.forgotten
		}
		if errors.Is(receiveErr, message.ErrDamaged) { // the new replies need not wait for that text
			r.damaged, receiveErr, reached, complete = errors.Join(r.damaged, receiveErr), nil, through, false
		}
		err = cmp.Or(r.handOver(ctx, l, replies, p, keep), receiveErr)
	}
	if r.Into == "" && confirmed == nil {
		return complete, err
	}
	return complete, errors.Join(err, l.Store(func(c *Conversation, began, now message.State) error {
		if c.State.Losses == began.Losses && now.Losses == began.Losses { // or else its marks may be among those that were lost
			c.State.LearnRewound(state, now)
			c.noteConfirmed(confirmed)
		}
		return nil
	}))
}
