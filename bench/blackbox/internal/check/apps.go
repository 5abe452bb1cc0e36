package check

import (
	"slices"
	"time"

	"lanternpost/lab/journal"
)

// These name counts.
const (
	Apps     = "apps' conversations"
	AppParts = "apps' texts and files saved and read"
)

// letter is all that was written under one key.
type letter struct {
	parts             []*part
	written, queued   time.Time // for the first time
	direct, cancelled bool
}

// part is a letter's text, or one of its files.
type part struct {
	journal.Event // its first writing
	saved         bool
	numbers       []uint64 // on its receipts
	reading       *journal.Event
}

// app is one conversation with an inbox that never loses its store.
type app struct {
	Verdict
	letters  map[string]*letter // by key
	ids      map[string]*letter
	inOrder  []*letter
	parts    map[string]*part         // by digest
	programs map[string]journal.Event // the last word of each on its outbox
	offered  map[string]journal.Event // by digest
	handed   map[string]journal.Event // by ID
	stored   map[string]bool
}

// apps checks the events of apps' conversations, and returns the others.
func (v Verdict) apps(events []journal.Event) (others []journal.Event) {
	all := map[string]*app{}
	for _, e := range events {
		if e.Kind == journal.Written && all[e.Stream] == nil {
			all[e.Stream] = &app{
				Verdict: v, letters: map[string]*letter{}, ids: map[string]*letter{}, parts: map[string]*part{},
				programs: map[string]journal.Event{}, offered: map[string]journal.Event{}, handed: map[string]journal.Event{}, stored: map[string]bool{},
			}
			v.Counts[Apps]++
		}
		if a := all[e.Stream]; a != nil {
			a.declare(e)
		}
	}
	for _, e := range events {
		if a := all[e.Stream]; a != nil {
			a.applyToLetters(e)
			a.applyToReplies(e)
		} else if e.Kind == journal.AppStruck {
			v.Counts["faults: an app's "+e.Text]++
		} else {
			others = append(others, e)
		}
	}
	for _, a := range all {
		a.settle()
	}
	return others
}

// declare comes first, since another program may hear of a letter before its own has recorded its ID.
func (a *app) declare(e journal.Event) {
	switch l := a.letters[e.Key]; {
	case e.Kind == journal.Written && a.parts[e.Digest] == nil:
		if l == nil {
			l = &letter{written: e.Time, direct: e.Text == journal.Directly}
			a.letters[e.Key], a.inOrder = l, append(a.inOrder, l)
		}
		a.parts[e.Digest] = &part{Event: e}
		l.parts = append(l.parts, a.parts[e.Digest])
	case e.Kind == journal.Queued:
		if a.ids[e.Name] = l; l.queued.IsZero() {
			l.queued = e.Time
		}
	}
}

func (l *letter) save() {
	for _, p := range l.parts {
		p.saved = true
	}
}

func (a *app) applyToLetters(e journal.Event) {
	switch named := a.ids[e.Name]; {
	case e.Kind == journal.Written, e.Kind == journal.Emptied:
		a.programs[e.Host] = e
	case e.Kind == journal.Cancelling && named != nil:
		named.cancelled = true
	case e.Kind == journal.Delivered:
		a.letters[e.Key].save()
	case e.Kind == journal.Flushed:
		for _, l := range a.inOrder {
			if !l.queued.IsZero() && l.queued.Before(e.Began) && !l.cancelled {
				l.save()
			}
		}
	case e.Kind == journal.PartSaved && named != nil:
		if i := slices.IndexFunc(named.parts, func(p *part) bool { return p.Name == e.Text }); i < 0 {
			a.broke(FalseReceipt, e, "letter %s has no part %q", e.Name, e.Text)
		} else if p := named.parts[i]; e.Text == "" {
			p.saved, p.numbers = true, append(p.numbers, e.Number)
		} else {
			p.saved = true
		}
	case e.Kind == journal.Read:
		a.read(e)
	case e.Kind == journal.ToldLost:
		a.broke(FalseAlarm, e, "%s", e.Text)
	case e.Kind == journal.AppFailed:
		a.broke(Failed, e, "%s", e.Text)
	}
}

func (a *app) read(e journal.Event) {
	switch p := a.parts[e.Digest]; {
	case p == nil || p.Name != e.Name:
		a.broke(Invented, e, "no letter has %s", e.Key)
	case p.reading == nil:
		p.reading = &e
	case p.reading.Key != e.Key:
		a.broke(Duplicate, e, "a part of letter %s has the IDs %s and %s", p.Key, p.reading.Key, e.Key)
	case p.reading.Number != e.Number:
		a.broke(Duplicate, e, "the text of letter %s is messages %d and %d", p.Key, p.reading.Number, e.Number)
	}
}

func (a *app) applyToReplies(e journal.Event) {
	_, wasHanded := a.handed[e.Key]
	switch e.Kind {
	case journal.Offered:
		a.offered[e.Digest] = e
	case journal.Handed:
		if _, offered := a.offered[e.Digest]; !offered {
			a.broke(Reply, e, "reply %s is not what the service posted", e.Key)
		} else if a.stored[e.Key] {
			a.broke(Reply, e, "reply %s came as new, though the app had stored it", e.Key)
		}
		a.handed[e.Key] = e
	case journal.HandedAgain:
		if !wasHanded {
			a.broke(Reply, e, "reply %s is called seen, and the app has never had it", e.Key)
		}
	case journal.Stored:
		a.stored[e.Key] = true
	case journal.Taken:
		if !a.stored[e.Key] {
			a.broke(FalseTaken, e, "reply %s is called taken before the app has stored it", e.Key)
		}
	}
}

func (a *app) settle() {
	for _, last := range a.programs {
		if last.Kind != journal.Emptied {
			a.broke(Stuck, last, "its outbox is not empty")
		}
	}
	for _, p := range a.parts {
		switch {
		case !p.saved:
		case p.reading == nil:
			a.broke(Lost, p.Event, "part %q of letter %s was called saved, and never read", p.Name, p.Key)
		case slices.ContainsFunc(p.numbers, func(number uint64) bool { return number != p.reading.Number }):
			a.broke(FalseReceipt, p.Event, "the text of letter %s is message %d, and its receipts say %v", p.Key, p.reading.Number, p.numbers)
		default:
			a.Counts[AppParts]++
		}
	}
	a.settleOrder()
	a.settleReplies()
}

// settleOrder demands that a text comes after each that was in the outbox before it was written.
func (a *app) settleOrder() {
	var texts []*letter
	for _, l := range a.inOrder {
		text := l.parts[0]
		if l.direct || l.cancelled || text.Name != "" || text.reading == nil {
			continue
		}
		for _, earlier := range texts {
			if number := earlier.parts[0].reading.Number; earlier.queued.Before(l.written) && number > text.reading.Number {
				a.broke(Disorder, text.Event, "message %d was queued after message %d", text.reading.Number, number)
			}
		}
		if !l.queued.IsZero() {
			texts = append(texts, l)
		}
	}
}

func (a *app) settleReplies() {
	copies := map[string]int{}
	for id := range a.stored {
		copies[a.handed[id].Digest]++
	}
	for digest, offer := range a.offered {
		if a.Counts["apps' replies stored"] += copies[digest]; copies[digest] == 0 {
			a.broke(Lost, offer, "a reply was never stored")
		} else if copies[digest] > 1 {
			a.broke(Reply, offer, "a reply was stored under %d IDs", copies[digest])
		}
	}
}
