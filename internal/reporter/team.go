package reporter

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/seal"
)

// Why a source cannot be taken or handed over.
var (
	ErrOvertaken   = errors.New("a colleague has just changed who has this source, so look again")
	ErrNoColleague = errors.New("the invitation that you last checked has no such colleague")
	ErrRevoked     = errors.New("the newsroom has revoked that colleague's key. If they have a new one, run `lanternpost reporter check` on the new invitation, and open the page again")
)

// noteTip counts an opened tip into who shares the stream.
func (t *Thread) noteTip(envelope string, key []byte, readers []seal.CardID) {
	t.keys[envelope], t.tips[envelope], t.weighed = key, readers, nil
	if slices.ContainsFunc(t.everyoneIDs()[:len(t.desk.Colleagues)], func(id seal.CardID) bool { return !slices.Contains(readers, id) }) {
		t.desk.changeIf(func() bool { return t.desk.addPrivate(t.stream, readership{envelope: readers}) })
	}
}

// standing goes by the tips that the Thread has opened, and by the private ones that the desk remembers.
func (t *Thread) standing() *standing {
	if t.weighed == nil {
		tips := t.desk.private(t.stream)
		maps.Copy(tips, t.tips)
		t.weighed = weigh(t.stream, tips, t.keys, t.notes)
	}
	return t.weighed
}

// sharers returns the colleagues who can read some of the source's tips, and those who can read all of them.
// Only the latter get its replies and notes, which may speak of any.
func (t *Thread) sharers() (some, all seal.Cards) {
	readers := t.standing().readers
	for _, card := range t.desk.Colleagues {
		if tips := readers.count(card.ID()); tips > 0 && card.ID() != t.desk.me {
			if some = append(some, card); tips == len(readers) {
				all = append(all, card)
			}
		}
	}
	return some, all
}

// audience returns those who share all of the tips, and whom the reporter was shown.
// It returns none if a tip could not be read, since that may be for this reporter alone.
func (t *Thread) audience() seal.Cards {
	if t.lacksTips {
		return nil
	}
	_, all := t.sharers()
	if named := t.desk.shown.Readers; named != nil {
		return all.Named(named...)
	}
	return all
}

// Readers returns the colleagues who would get a reply or a note now. With an error, they are the most that it could have.
func (t *Thread) Readers(ctx context.Context) ([]string, error) {
	readers, err := t.desk.unrevoked(ctx, t.audience())
	if err != nil {
		return t.audience().Names(), err
	}
	return readers.Names(), nil
}

// Withheld counts the opened tips that each colleague cannot read, and that a hand-over would open for them.
func (t *Thread) Withheld() map[string]int {
	withheld := map[string]int{}
	for _, card := range t.desk.Colleagues {
		for envelope := range t.tips {
			if card.ID() != t.desk.me && !slices.Contains(t.standing().readers[envelope], card.ID()) {
				withheld[card.Name]++
			}
		}
	}
	return withheld
}

// Turn returns the count of the source's changes of hands, and who has it now, if anyone. Open its tips first.
func (t *Thread) Turn() (turn uint64, owner string) {
	return t.standing().turns, t.standing().last.Owner
}

// begin opens all of a stream, and returns the start of a note about it.
func (d *Desk) begin(ctx context.Context, id inbox.StreamID) (*Thread, Said, error) {
	t, history, err := d.look(ctx, id)
	if err != nil {
		return nil, Said{}, err
	} else if len(t.tips) == 0 {
		return nil, Said{}, ErrNoTip
	}
	said := Said{About: id, StreamProof: t.proof, Written: time.Now().UTC().Truncate(time.Second)}
	for _, e := range history.Entries {
		if said.After = max(said.After, e.after); e.Kind == KindReply {
			said.AfterReply = e.Reply.Number
		}
	}
	return t, said, nil
}

// WriteNote tells the colleagues who share all of a source's tips. The source never gets it. Under the same key, it is saved only once.
func (d *Desk) WriteNote(ctx context.Context, id inbox.StreamID, key, text string) error {
	t, said, err := d.begin(ctx, id)
	if err != nil {
		return err
	}
	said.Text = text
	return t.post(ctx, key, said, t.audience())
}

// Assign says who has a source: this reporter, nobody, or a colleague, who is handed the keys of all that this reporter can
// read of it. It fails with ErrOvertaken unless turn is still the Thread's. A turn that fails is retracted.
func (d *Desk) Assign(ctx context.Context, id inbox.StreamID, turn uint64, owner string) error {
	heir := d.Colleagues.Named(owner)
	if owner != "" && len(heir) == 0 {
		return fmt.Errorf("%w: %.40q", ErrNoColleague, owner)
	}
	t, said, err := d.begin(ctx, id)
	if err != nil {
		return err
	} else if present, _ := t.Turn(); present != turn {
		return ErrOvertaken
	} else if err := t.checkUnclaimed(); err != nil {
		return err
	}
	readers, _ := t.sharers()
	overtaken := ErrOvertaken
	if owner != "" && owner != d.Name() {
		if err := t.handKeys(ctx, said, heir); err != nil {
			return err
		}
		readers, said.Handed = append(without(readers, heir), heir...), slices.Sorted(maps.Keys(t.standing().readers))
		overtaken = fmt.Errorf("%s can now read it, but %w", owner, ErrOvertaken)
	}
	said.Turn, said.Owner = t.standing().highest+1, owner
	if readers, err = d.mayGet(ctx, readers); err != nil {
		return err
	}
	posted, err := t.postFor(ctx, rand.Text(), said, readers)
	if err != nil {
		return err
	} else if err = t.checkTurn(ctx, owner, overtaken); err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releasePatience)
	defer cancel()
	retraction := Said{About: id, Written: said.Written, Retracts: posted.Envelope}
	if _, failure := t.postFor(ctx, rand.Text(), retraction, readers); failure != nil {
		return fmt.Errorf("%w. Your change may stand all the same, since it could not be taken back: %w", err, failure)
	}
	return err
}

// checkTurn fails if the turn that was just posted has lost to another, or to a deletion.
func (t *Thread) checkTurn(ctx context.Context, owner string, overtaken error) error {
	if err := t.desk.ReadNotes(ctx); err != nil {
		return err
	}
	now := t.desk.Thread(t.stream)
	t.notes, t.unopened, t.weighed = now.notes, now.unopened, nil
	if _, present := t.Turn(); present != owner {
		return overtaken
	} else if err := t.checkUnclaimed(); err != nil {
		return err
	}
	return t.checkTipsStay(ctx) // last, since a deletion withdraws its claim only once they are gone
}

// handKeys sends them in a note of their own, since those who hear of a hand-over may not read every tip.
func (t *Thread) handKeys(ctx context.Context, said Said, heir seal.Cards) error {
	if current, err := t.desk.unrevoked(ctx, heir); err != nil {
		return err
	} else if len(current) == 0 {
		return ErrRevoked
	}
	said.Keys, said.Writers = maps.Clone(t.keys), maps.Clone(t.formerWriters)
	for _, note := range t.standing().notes {
		if note.Keys != nil {
			continue
		} else if said.Keys[note.Envelope] = note.FileKey; note.counts && !t.isColleague(note.Signer) {
			said.Writers[note.Envelope] = note.by
		}
	}
	return t.post(ctx, rand.Text(), said, heir)
}
