package check

import (
	"slices"
	"time"

	"lanternpost/lab/journal"
)

// What a source is told if its stream has expired, or if its own state is an old copy.
const (
	expired = "the stream has expired"
	forked  = "the inbox holds a different message under this number"
)

var oldState = []string{
	forked,
	"the message's number is too far back for the inbox to tell whether it is a repeat",
}

// place is a message's number or an attachment's name.
type place struct {
	number uint64
	name   string
}

// version is one content at a place. A source with an old disk sends several.
type version struct {
	place
	digest string
}

func versionOf(e journal.Event) version { return version{place{e.Number, e.Name}, e.Digest} }

type fate struct {
	firstSent, lastSent time.Time
	sentAgain           time.Time // its latest sending so far
	firstKept           time.Time // its first receipt or reading
	settled             time.Time // its first receipt since it was last sent, after which nothing saves it anew
	sends, refusals     int
	twins               []*fate // the same message under other numbers, as a keyed one is after a fork
	held, deleted       []span  // within each of which the store had it, or may have had it deleted unread
	receipt, reading    *journal.Event
	shown               *journal.Event // by its stream's page
	asRepeat            *journal.Event // its latest receipt that bore a twin's number
}

// saving is when any store that has the message must have saved it.
func (f *fate) saving() span {
	if f.settled.IsZero() {
		return span{f.firstSent, never}
	}
	return span{f.firstSent, f.settled}
}

// takeReceipt ends the latest sending of the message, under whichever number that was. A repeat's receipt has the first one's number.
func (f *fate) takeReceipt(e journal.Event) {
	f.receipt, f.held = &e, append(f.held, span{f.sentAgain, e.Time})
	f.settle(e.Time)
	latest := slices.MaxFunc(append([]*fate{f}, f.twins...), func(a, b *fate) int { return a.sentAgain.Compare(b.sentAgain) })
	if latest != f {
		latest.asRepeat = &e
		latest.settle(e.Time)
	}
}

func (f *fate) settle(answered time.Time) {
	if f.settled.IsZero() && !answered.Before(f.lastSent) {
		f.settled = answered
	}
}

// isDue reports whether a store surely holds the message, and the service has never been given it.
func (f *fate) isDue(in view) bool {
	return f.reading == nil && in.has(f.held...) && !in.mayHave(f.deleted...)
}

type stream struct {
	store, source *store
	opened        time.Time
	resumed       time.Time // its latest opening
	fates         map[version]*fate
	at            map[place][]*fate
	texts         map[string][]*fate // by digest
	highest       uint64             // of the numbers that it has sent
	saved         uint64             // the number of its latest receipt
	savedSent     time.Time          // when that with its latest receipt was first sent
	finished      bool
	progress
	losses
	replies
}

func (s *stream) pair(f *fate, digest string) {
	for _, twin := range s.texts[digest] {
		twin.twins, f.twins = append(twin.twins, f), append(f.twins, twin)
	}
	s.texts[digest] = append(s.texts[digest], f)
}

// mayHaveTwin reports whether the store may by now have a message under another number. It is then not lost.
func (s *stream) mayHaveTwin(f *fate) bool { return slices.ContainsFunc(f.twins, s.mayHold) }

func (s *stream) mayHold(f *fate) bool {
	return !f.sentAgain.IsZero() && f.refusals < f.sends && s.store.now().mayHave(f.saving())
}

// endsWithTwin is mayHaveTwin for the end of a run, when the service has seen all that the store has.
func (s *stream) endsWithTwin(f *fate) bool {
	return slices.ContainsFunc(f.twins, func(twin *fate) bool { return s.mayHold(twin) && len(twin.held)+len(twin.deleted) > 0 })
}

// intact reports whether the stream's database has kept its disk since the stream began.
func (s *stream) intact() bool { return s.store.keptSince(s.opened) }

type conversations struct {
	Verdict
	streams   map[string]*stream
	stores    stores
	latest    map[string]journal.Event // each user's last Opened
	mended    map[string]time.Time     // when each host's last fault ended
	powerless map[string]bool
	unacked   map[shard][]*reading
}

func (v Verdict) messages(events []journal.Event) {
	c := conversations{v, map[string]*stream{}, stores{}, map[string]journal.Event{}, map[string]time.Time{}, map[string]bool{}, map[shard][]*reading{}}
	for _, e := range events {
		c.declare(e)
	}
	for _, e := range events {
		c.apply(e)
	}
	for _, s := range c.streams {
		c.settleMessages(s)
		c.settleFiles(s)
		c.settleReplies(s)
	}
	for _, e := range c.latest {
		if s := c.streams[e.Stream]; s.finished {
			c.demandReplies(s, e)
		} else {
			v.broke(Stuck, e, "its sends have no outcome")
		}
	}
	v.Counts["streams"] = len(c.streams)
}

// declare collects the streams, their databases and what was sent on them.
func (c conversations) declare(e journal.Event) {
	switch s := c.streams[e.Stream]; {
	case e.Kind == journal.Opened && s == nil:
		c.streams[e.Stream] = &stream{
			store: c.stores.of(e.Peer, 0), source: c.stores.of(e.Host, 0), opened: e.Time, fates: map[version]*fate{}, at: map[place][]*fate{}, texts: map[string][]*fate{},
			progress: progress{readings: map[place][]*reading{}, passed: map[place]bool{}},
			losses:   losses{owed: map[uint64]*fate{}, untold: map[uint64]*fate{}},
			replies:  replies{offered: map[string]bool{}, posted: map[uint64]string{}, numbered: map[string]uint64{}, ids: map[string]string{}, had: map[string]time.Time{}},
		}
	case e.Kind == journal.Read && s != nil:
		s.store = c.stores.of(e.Host, e.Shard)
	case e.Kind == journal.Sent:
		content := versionOf(e)
		if s.fates[content] == nil {
			s.fates[content] = &fate{firstSent: e.Time}
			s.at[content.place] = append(s.at[content.place], s.fates[content])
			if content.name == "" {
				s.pair(s.fates[content], content.digest)
			}
		}
		s.fates[content].sends++
		s.fates[content].lastSent = e.Time
	}
}

func (c conversations) apply(e journal.Event) {
	switch c.stores.apply(e); e.Kind {
	case journal.Acknowledged:
		c.acknowledge(e)
	case journal.Struck:
		c.powerless[e.Host] = e.Text == "power cut"
	case journal.Mended, journal.Rebooted:
		c.mended[e.Host], c.powerless[e.Host] = e.Time, false
	case journal.Opened:
		c.latest[e.Host+" "+e.Name] = e
	}
	if s := c.streams[e.Stream]; s != nil {
		c.applyToStream(s, e)
		c.applyToReplies(s, e)
	} else if e.Kind == journal.Read || e.Kind == journal.Held {
		c.broke(Invented, e, "nobody opened this stream")
	}
}

func (c conversations) applyToStream(s *stream, e journal.Event) {
	f := s.fates[versionOf(e)]
	if f != nil && f.firstKept.IsZero() && (e.Kind == journal.Saved || e.Kind == journal.Read) {
		f.firstKept = e.Time
	}
	switch e.Kind {
	case journal.Opened:
		s.finished, s.resumed, s.heard = false, e.Time, e.Time
		s.resume(e.Size)
	case journal.Finished:
		s.finished = true
	case journal.Sent:
		f.sentAgain, s.highest = e.Time, max(s.highest, e.Number)
	case journal.Saved:
		if f == nil {
			c.broke(FalseReceipt, e, "%v was never sent", versionOf(e))
			return
		}
		f.takeReceipt(e)
		s.savedSent = f.firstSent
		c.goOn(s, f, e)
	case journal.Refused:
		if f != nil {
			f.refusals++
		}
	case journal.Ended:
		c.Counts["streams ended: "+e.Text]++
		c.end(s, e)
	case journal.ToldLost:
		c.tell(s, e)
	case journal.Read, journal.Held, journal.Deleted:
		if f == nil {
			c.broke(Invented, e, "%v was never sent", versionOf(e))
			return
		}
		c.serve(s, f, e)
	}
}

// end demands a cause for each error that ends a stream. No run is long enough for one to expire.
func (c conversations) end(s *stream, e journal.Event) {
	switch {
	case e.Name != "" && c.powerless[e.Host]: // its disk fails a moment before its program has stopped
	case e.Name != "": // which is set for an error that neither a lost disk nor a limit explains
		c.broke(Failed, e, "%s", e.Name)
	case e.Text == expired, slices.Contains(oldState, e.Text) && s.source.losses() == 0 && !s.inAGap:
		c.broke(Failed, e, "%s", e.Text)
	}
}

func (c conversations) settleMessages(s *stream) {
	for content, f := range s.fates {
		what := "messages"
		if content.name != "" {
			what = "attachments"
		}
		c.Counts[what+" sent"]++
		if f.reading != nil && f.refusals == f.sends {
			c.broke(FalseRefusal, *f.reading, "%v was refused, and stored", content)
		}
		switch due := f.isDue(s.store.now()); {
		case due && f.shown != nil:
			c.broke(Lost, *f.shown, "the store holds %v, and its consumer was never given it", content)
		case f.receipt == nil:
		case f.reading != nil:
			c.Counts[what+" saved and read"]++
		case s.store.now().mayHave(f.deleted...):
			c.Counts[what+" deleted unread"]++
		case !due:
			c.Counts[what+" saved on a disk that was then lost"]++
			if s.hides(f) {
				c.broke(SilentLoss, *f.receipt, "%v is gone, and its source went on without being told", content)
			}
		case len(s.readings[content.place]) > 0:
			c.broke(FalseReceipt, *f.receipt, "%v was stored with other content", content)
		default:
			c.broke(Lost, *f.receipt, "%v has a receipt, and was never read", content)
		}
	}
}
