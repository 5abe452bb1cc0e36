package conversation

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lanternpost/internal/message"
)

// lookBack goes over the replies that the state has passed, if one is postponed, and once in a call if All wants them or a file is owed.
func (r *reader) lookBack(ctx context.Context, state message.State) (err error) {
	switch {
	case !r.lookedAgain && r.All:
		_, err = r.lookAgain(ctx, state, pass{all: true})
	case !r.lookedAgain && r.Into != "":
		err = r.seek(ctx, state, postponed, sought, owed, missed)
	default:
		err = r.seek(ctx, state, postponed, sought)
	}
	r.lookedAgain = r.lookedAgain || err == nil
	return err
}

// givenUp is what a standing becomes once a look at all replies has not settled it.
var givenUp = map[standing]standing{owed: missed, postponed: sought}

// seek looks for the replies with some standings among the untaken ones first, which are few. It goes through
// them all only once for each that is not there, since another copy of the conversation may have taken that.
func (r *reader) seek(ctx context.Context, state message.State, wanted ...standing) error {
	if r.book.withStanding(wanted...) == nil {
		return nil
	} else if _, err := r.lookAgain(ctx, state, pass{untaken: true}); err != nil {
		return err
	}
	isSettled := func(name message.Print) bool { return givenUp[r.book.standings[name]] == unseen || r.later.names[name] }
	unfound := slices.DeleteFunc(r.book.withStanding(wanted...), isSettled)
	if len(unfound) == 0 {
		return nil
	} else if _, err := r.lookAgain(ctx, state, pass{}); err != nil {
		return err
	}
	return r.File.Try(func(c *Conversation) error {
		err := r.book.refresh(c)
		for _, name := range slices.DeleteFunc(unfound, isSettled) {
			r.book.set(bookEntry{name: name, standing: givenUp[r.book.standings[name]]})
		}
		r.book.storeIn(c)
		return err
	})
}

// lookAgain fetches on a line of its own the replies that state has passed, and reports whether each came with its ID.
// The inbox has accepted state.
func (r *reader) lookAgain(ctx context.Context, state message.State, p pass) (complete bool, _ error) {
	through, rewound := max(state.Taken.Number, state.Skip), state.Rewound()
	if through == 0 && !p.ahead {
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
	if complete = true; p.ahead || through > welcome.Replies {
		through = welcome.Replies
	}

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
		if r.chosen != nil {
			replies = slices.DeleteFunc(replies, func(reply *arrival) bool { return !r.isChosen(reply, p) })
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
