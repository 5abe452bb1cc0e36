package conversation

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/conversation/folder"
	"lanternpost/internal/message"
)

const (
	// repliesJob is the turn at handing over new replies. A call has it from before it asks about one until it has stored the outcome.
	repliesJob = "replies"
	// downloadJob is the turn at saving their files.
	downloadJob = "download"
)

// keeper makes the replies of one pass count as received.
type keeper struct {
	// record stores what note does to the conversation.
	record  func(ctx context.Context, handled []*arrival, note func(*Conversation)) error
	confirm func(context.Context, []Confirmation) error
}

// batch is some replies that are saved together, and then committed together.
type batch struct {
	*reader
	looks   bool // its replies are ones that the state has passed, and it has nothing to store unless they change the book
	line    Line
	folder  *folder.Folder // nil if there is nothing to save
	endTurn func()         // nil until it has the turn
	handed  bool           // the handler has had one, which Commit must follow
	noted   []noted
}

// noted is a reply that has become doubtful in this batch.
type noted struct {
	entry bookEntry
	id    string
}

// handOver gives the handler what it is to have of some replies, and postpones those whose files would keep a text waiting.
func (r *reader) handOver(ctx context.Context, l Line, replies []*arrival, p pass, keep keeper) error {
	if len(replies) == 0 {
		return nil
	}
	for _, reply := range replies {
		reply.pass, reply.passed = p, p.again
	}
	b := &batch{reader: r, looks: p.again, line: l}
	handled, failure := b.takeAll(ctx, replies)
	if err := b.end(ctx, replies[:handled], failure, keep); err != nil {
		return err
	}
	return r.awaitDownloads(ctx, mostPostponed)
}

// end has the handled replies count as received: first for the application, then in the conversation's file, and only then at the inbox.
func (b *batch) end(ctx context.Context, handled []*arrival, failure error, keep keeper) error {
	due, err := b.conclude(ctx, handled, keep)
	if b.endTurn != nil {
		b.endTurn()
	}
	switch {
	case err != nil && (failure == nil || readsAgainAfter(failure)):
		return err
	case failure == nil:
		return keep.confirm(ctx, due)
	case err == nil:
		brief, cancel := context.WithTimeout(ctx, lastWordTime)
		defer cancel()
		_ = keep.confirm(brief, due)
	}
	return failure
}

func (b *batch) refresh() error {
	if err := b.File.Reload(); err != nil {
		return err
	}
	return b.book.refresh(&b.File.Conversation)
}

// identifyAll names the replies by the book as it now is. One that was postponed counts as not yet passed.
func (b *batch) identifyAll(replies []*arrival) error {
	if err := b.refresh(); err != nil {
		return err
	}
	for _, reply := range replies {
		if b.isPostponed(reply) && (!reply.Withdrawn || !reply.untaken) {
			reply.again, reply.untaken = false, false
		}
		if err := b.identify(reply); err != nil {
			return err
		}
	}
	return nil
}

// takeAll returns how many of the replies are handled or postponed, and why no more are.
func (b *batch) takeAll(ctx context.Context, replies []*arrival) (handled int, err error) {
	if err := b.identifyAll(replies); err != nil {
		return 0, err
	}
	wanted := slices.DeleteFunc(slices.Clone(replies), func(reply *arrival) bool { return b.Into == "" || !b.wantsFile(reply) })
	if done := b.turnInPlace(wanted); done != nil {
		defer done()
		if b.folder, err = folder.Open(b.Into); err != nil {
			return 0, err
		} else if err := b.claimLeftovers(wanted); err != nil {
			return 0, err
		}
		wanted = nil
	}
	jobs := make([]job, len(replies))
	for i, reply := range replies {
		move, take := b.downloadOf(reply, b.progressOf(reply)), b.takeFetched
		if slices.Contains(wanted, reply) {
			move, take = func(context.Context) error { return nil }, b.postpone
		}
		jobs[i] = job{move, func(err error) error {
			if err = take(ctx, reply, err); err == nil {
				handled++
			}
			return err
		}}
	}
	err = runJobs(ctx, jobs)
	return handled, err
}

// takeFetched deals with one reply, once any download of it has had that outcome.
func (b *batch) takeFetched(ctx context.Context, reply *arrival, outcome error) error {
	if reply.spoilt = errors.Is(outcome, message.ErrDamaged); reply.spoilt {
		b.noteSpoilt(reply, outcome)
	} else if outcome != nil {
		return outcome
	}
	err := b.take(ctx, reply)
	if err == nil && b.isPostponed(reply) {
		b.endPostponement(reply)
	}
	return err
}

// noteSpoilt has the call tell of a spoilt file, unless an earlier call has.
func (b *batch) noteSpoilt(reply *arrival, cause error) {
	if b.spoilt[reply.print()] = true; reply.all || b.book.standings[reply.name] != missed {
		b.damaged = errors.Join(b.damaged, fmt.Errorf("reply %s was not saved: %w", folder.Code(reply.idOf(reply.name)), cause))
	}
}

func (b *batch) take(ctx context.Context, reply *arrival) error {
	if err := b.openFile(reply); err != nil {
		return err
	} else if reply.Withdrawn && reply.withdrawn && (reply.untaken || reply.again && reply.forgotten) { // the first only ends the untaken ones
		return nil
	}
	b.recall(reply, reply.pass)
	if b.mayBeNew(reply) {
		if err := b.takeTurn(ctx); err != nil {
			return err
		} else if reply.Withdrawn && reply.withdrawn {
			reply.name = b.book.nameOf(reply.print())
		}
	}
	var err error
	if b.mayBeNew(reply) {
		err = b.takeUnsettled(reply)
	} else {
		err = b.takeHandled(reply)
	}
	if err != nil {
		return err
	}
	b.Moved()
	return b.noteEnvelope(reply)
}

func (b *batch) mayBeNew(reply *arrival) bool {
	if reply.withdrawn && (reply.again || b.book.standings[wordOf(reply.name)].handled()) {
		return false
	}
	return !b.book.standings[reply.name].handled()
}

func (b *batch) takeTurn(ctx context.Context) (err error) {
	if b.endTurn != nil {
		return nil
	} else if b.endTurn, err = b.TakeTurn(ctx, repliesJob); err != nil {
		return err
	}
	return b.refresh()
}

// takeUnsettled hands over a reply as new, unless it is doubtful and the application turns out to have it.
func (b *batch) takeUnsettled(reply *arrival) error {
	entry, names := reply.entry(reply.outcome()), []message.Print{reply.name}
	if reply.withdrawn {
		entry = bookEntry{name: wordOf(reply.name), standing: listed}
		names = append(names, entry.name)
	}
	inDoubt := false
	for _, name := range names {
		was := b.book.standings[name]
		if was&doubtful == 0 {
			continue
		} else if has, err := b.Has(reply.idOf(name)); errors.Is(err, ErrCannotTell) {
			inDoubt = true
		} else if err != nil {
			return err
		} else if has {
			b.book.set(bookEntry{name: name, standing: was &^ doubtful})
			b.handed = true // the application may have it only in the system's cache
			reply.confirms = was&^doubtful == whole && b.needsConfirming(reply)
			return b.takeHandled(reply)
		}
	}
	note := func(s standing) error {
		return b.File.Update(func(c *Conversation) { c.addToBook(bookEntry{entry.held, entry.name, s}) })
	}
	if err := note(entry.standing | doubtful); err != nil {
		return err
	}
	public := reply.public(entry.name, b.File.Reporters != nil)
	public.Doubtful = inDoubt
	if err := b.give(reply, public); err != nil {
		if !inDoubt {
			_ = note(unseen) // or else the next call asks
		}
		return err
	} else if !inDoubt {
		b.noted = append(b.noted, noted{entry, public.ID})
	}
	if b.hasFile(public) {
		entry.standing = whole
	}
	b.gaveNew, reply.confirms = true, entry.standing == whole && b.needsConfirming(reply)
	b.book.set(entry)
	return nil
}

// hasFile reports whether the application has a file from an interrupted call, though this one has not saved it.
func (b *batch) hasFile(reply Reply) bool {
	return reply.File != nil && reply.Path == "" && !reply.Withdrawn && b.HasFile(reply)
}

// needsConfirming reports whether passing the reply is not enough for the inbox to count it as taken.
func (b *batch) needsConfirming(reply *arrival) bool {
	first := b.book.standings[reply.print()]
	return reply.File != nil || reply.isText() && reply.name != reply.print() && (first == rejected || first == listed)
}

// takeHandled gives the handler a reply that it has had, if there is news of its file or All wants it.
func (b *batch) takeHandled(reply *arrival) error {
	name := reply.name
	if !b.book.standings[name].handled() {
		if name = wordOf(name); !b.book.standings[name].handled() { // neither was ever the source's
			return nil
		}
	}
	was := b.book.standings[name]
	now := b.nextStanding(reply, was)
	public := reply.public(name, b.File.Reporters != nil)
	public.Seen = true
	isNews := now != was && !reply.isText() && (now == whole || reply.rejection != nil || reply.withdrawn)
	if isNews || reply.all && !b.wasGiven(reply) {
		if err := b.give(reply, public); err != nil {
			return err
		} else if now != whole && b.hasFile(public) {
			now = whole
		}
	}
	// A file that comes among the new ones is untaken, as after a restore.
	reply.confirms = reply.confirms || reply.File != nil && !reply.withdrawn && !reply.isWithheld() && now == whole && (was != whole || !reply.again || reply.untaken)
	if name == reply.name {
		b.book.set(reply.entry(now))
	}
	return nil
}

// nextStanding never takes back that the source has had a reply's content.
func (b *batch) nextStanding(reply *arrival, was standing) standing {
	switch now := reply.outcome(); {
	case was == whole, reply.withdrawn && !was.wantsSaving():
		return was
	case reply.withdrawn && b.Into == "": // a copy of it may yet be found in the folder
		return was
	case now == owed && (was != listed || reply.again && !reply.untaken): // an earlier release may have saved a file that is taken
		return was
	default:
		return now
	}
}

func (b *batch) wasGiven(reply *arrival) bool {
	return b.given[reply.name] || slices.ContainsFunc(reply.aliases, func(name message.Print) bool { return b.given[name] })
}

func (b *batch) give(reply *arrival, public Reply) error {
	b.File.noteOffered(public.ID, reply.File)
	if err := b.Handle(public); err != nil {
		return err
	}
	if b.handed = true; b.All && !reply.withdrawn {
		for _, name := range append(reply.aliases, reply.name) {
			b.given[name] = true
		}
	}
	return nil
}

// conclude commits and stores the replies that were handled, and returns what the inbox is to hear.
func (b *batch) conclude(ctx context.Context, handled []*arrival, keep keeper) (due []Confirmation, _ error) {
	for _, reply := range handled {
		if reply.confirms {
			due = append(due, reply.held)
		}
	}
	if len(handled) == 0 || b.looks && due == nil && b.book.unstored == nil {
		return nil, nil
	}
	if b.handed && b.Commit != nil {
		if err := b.Commit(); err != nil {
			b.dropDoubts()
			return nil, err
		}
	}
	return due, keep.record(ctx, handled, func(c *Conversation) {
		b.book.storeIn(c)
		c.noteUnconfirmed(due)
	})
}

// dropDoubts follows a failed Commit, while the application may still know which replies it has not stored.
func (b *batch) dropDoubts() {
	var lacking []bookEntry
	for _, reply := range b.noted {
		if has, err := b.Has(reply.id); !has && err == nil {
			lacking = append(lacking, bookEntry{reply.entry.held, reply.entry.name, unseen})
		}
	}
	if lacking != nil {
		_ = b.File.Update(func(c *Conversation) { c.addToBook(lacking...) }) // or else the next call asks
	}
}
