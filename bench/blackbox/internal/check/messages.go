package check

import (
	"maps"
	"slices"
	"time"

	"lanternpost/internal/lab/journal"
)

// clockError is how far the machines' clocks may be apart.
const clockError = 50 * time.Millisecond

// What a source is told if its stream has expired, or if its own state is an old copy.
const expired = "the stream has expired"

var oldState = []string{
	"the inbox holds a different message under this number",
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

type fate struct {
	firstSent, lastSent time.Time
	firstKept           time.Time // its first receipt or reading
	settled             time.Time // its first receipt since it was last sent, after which nothing saves it anew
	sends, refusals     int
	readings            int
	receipt, reading    *journal.Event
}

type stream struct {
	inbox     string
	opened    time.Time
	resumed   time.Time // its latest opening
	fates     map[version]*fate
	lastRead  map[place]journal.Event
	redoneBy  map[place]int // how many of the inbox's losses can explain no further repeat of it
	turnedBy  int           // and no further step back in the numbers
	readIn    map[place]int // how often the inbox had been rewound, plus one, when it was read
	last      uint64
	lastIn    int // the same for last, without the one
	finished  bool
	told      []loss
	owed      map[uint64]journal.Event // the receipts of messages that have been neither read nor told lost
	savedSent time.Time                // when the message with its latest receipt was first sent

	taken    uint64
	offered  map[string]time.Time // when each reply first was
	posted   map[uint64]string
	numbered map[string]uint64
	received []journal.Event
	shown    []journal.Event // those of received that the source has not gone back behind
	repeats  []repeat
	warned   bool              // by its latest loss, that replies may repeat
	disks    map[string][2]int // the first and last of the inbox's disks that each reply was offered to
}

// repeat is a reply that has come under several numbers.
type repeat struct {
	journal.Event
	times  int
	warned bool
}

// loss is what a source was told, on the connection that it had begun at asked.
type loss struct {
	first, last uint64
	asked, at   time.Time
}

func (l loss) covers(number uint64) bool { return l.first <= number && number <= l.last }

// maySkip reports whether each number between the last that was read and another has been told lost or read, and has had no
// receipt since that its source remembers. A restore can bring back a gap that is older than such a receipt, before the source can be told.
func (c conversations) maySkip(s *stream, next journal.Event) bool {
	kept := s.fates[version{place{number: next.Number}, next.Digest}].firstKept
	for n := s.last + 1; n < next.Number; n++ {
		receipt, owed := s.owed[n]
		if owed && kept.Add(clockError).Before(receipt.Time) {
			owed = c.inboxes[s.inbox].keptDiskSince(s.fates[version{place{number: n}, receipt.Digest}].firstSent)
		}
		told := slices.ContainsFunc(s.told, func(l loss) bool { return l.covers(n) })
		if owed && c.inboxes[receipt.Host].keptDiskSince(receipt.Time) || !told && s.readIn[place{number: n}] == 0 {
			return false
		}
	}
	return true
}

type inbox struct {
	diskLost time.Time
	losses   []time.Time // of each disk
	spread   bool        // over several databases, of which each loss took one
	rewinds  int
}

// keptDiskSince reports whether the inbox surely kept its disk since a time on another machine's clock.
func (b inbox) keptDiskSince(t time.Time) bool { return b.diskLost.Before(t.Add(-clockError)) }

// explains reports whether one of several databases was lost since a time, leaving out the first few, and then how many to leave out next.
// The loss of a whole store explains nothing, since a service that has read what it took must be sent back.
func (b inbox) explains(since time.Time, used int) (int, bool) {
	if !b.spread {
		return used, false
	}
	at := slices.IndexFunc(b.losses[used:], func(loss time.Time) bool { return !(inbox{diskLost: loss}).keptDiskSince(since) })
	return used + at + 1, at >= 0
}

type conversations struct {
	Verdict
	streams   map[string]*stream
	inboxes   map[string]inbox
	latest    map[string]journal.Event // each user's last Opened
	mended    map[string]time.Time     // when each host's last fault ended
	powerless map[string]bool
}

func (v Verdict) messages(events []journal.Event) {
	c := conversations{v, map[string]*stream{}, map[string]inbox{}, map[string]journal.Event{}, map[string]time.Time{}, map[string]bool{}}
	for _, e := range events {
		c.declare(e)
	}
	for _, e := range events {
		c.apply(e)
	}
	for _, s := range c.streams {
		c.settleMessages(s)
		c.settleReplies(s)
	}
	for _, e := range c.latest {
		s := c.streams[e.Stream]
		if !s.finished {
			v.broke(Stuck, e, "its sends have no outcome")
		} else if c.intact(s) && s.taken < uint64(len(s.posted)) {
			v.broke(Lost, e, "%d of %d replies arrived", s.taken, len(s.posted))
		} else {
			c.settleRepliesSinceLoss(s, e)
		}
	}
	v.Counts["streams"] = len(c.streams)
}

// intact reports whether the stream's inbox has kept its disk since the stream began.
func (c conversations) intact(s *stream) bool { return c.inboxes[s.inbox].keptDiskSince(s.opened) }

// declare collects the streams and what was sent on them.
func (c conversations) declare(e journal.Event) {
	switch s := c.streams[e.Stream]; {
	case e.Kind == journal.Opened && s == nil:
		c.streams[e.Stream] = &stream{
			inbox: e.Peer, opened: e.Time, fates: map[version]*fate{}, readIn: map[place]int{}, lastRead: map[place]journal.Event{}, redoneBy: map[place]int{}, owed: map[uint64]journal.Event{},
			offered: map[string]time.Time{}, posted: map[uint64]string{}, numbered: map[string]uint64{}, disks: map[string][2]int{},
		}
	case e.Kind == journal.Sent:
		content := version{place{e.Number, e.Name}, e.Digest}
		if s.fates[content] == nil {
			s.fates[content] = &fate{firstSent: e.Time}
		}
		s.fates[content].sends++
		s.fates[content].lastSent = e.Time
	}
}

func (c conversations) apply(e journal.Event) {
	switch box := c.inboxes[e.Host]; e.Kind {
	case journal.DiskLost:
		box.diskLost, box.losses, box.spread = e.Time, append(box.losses, e.Time), e.Text == journal.OneDatabase
		c.inboxes[e.Host] = box
	case journal.Rewound:
		if box.diskLost.IsZero() {
			c.broke(FalseAlarm, e, "the inbox forgot a cursor, though it kept its disk")
		}
		box.rewinds++
		c.inboxes[e.Host] = box
	case journal.Struck:
		c.powerless[e.Host] = e.Text == "power cut"
	case journal.Mended, journal.Rebooted:
		c.mended[e.Host], c.powerless[e.Host] = e.Time, false
	case journal.Opened:
		c.latest[e.Host+" "+e.Name] = e
	}
	if s := c.streams[e.Stream]; s != nil {
		c.applyToStream(s, e)
	} else if e.Kind == journal.Read {
		c.broke(Invented, e, "nobody opened this stream")
	}
}

func (c conversations) applyToStream(s *stream, e journal.Event) {
	content := version{place{e.Number, e.Name}, e.Digest}
	f := s.fates[content]
	if f != nil && f.firstKept.IsZero() && (e.Kind == journal.Saved || e.Kind == journal.Read) {
		f.firstKept = e.Time
	}
	switch e.Kind {
	case journal.Opened:
		s.taken, s.finished, s.resumed = e.Number, false, e.Time
		s.shown = slices.DeleteFunc(s.shown, func(r journal.Event) bool { return r.Number > e.Number })
	case journal.Finished:
		s.finished = true
	case journal.Saved:
		if f == nil {
			c.broke(FalseReceipt, e, "%v was never sent", content)
			return
		}
		f.receipt, s.savedSent = &e, f.firstSent
		if f.settled.IsZero() && !e.Time.Before(f.lastSent) {
			f.settled = e.Time
		}
		if f.reading == nil && e.Name == "" {
			s.owed[e.Number] = e
		}
	case journal.Refused:
		if f != nil {
			f.refusals++
		}
	case journal.Ended:
		c.Counts["streams ended: "+e.Text]++
		c.end(e)
	case journal.ToldLost:
		c.tell(s, e)
	case journal.Read:
		if f == nil {
			c.broke(Invented, e, "%v was never sent", content)
			return
		}
		f.reading, f.readings = &e, f.readings+1
		delete(s.owed, e.Number)
		c.Counts["message and attachment bytes checked"] += int(e.Size)
		c.read(s, e)
	case journal.Offered:
		if s.offered[e.Digest].IsZero() {
			s.offered[e.Digest] = e.Time
		}
		c.noteDisk(s, e.Digest)
	case journal.Posted:
		c.noteDisk(s, e.Digest)
		c.post(s, e)
	case journal.Received, journal.Withdrawn:
		if e.Number != s.taken+1 {
			c.broke(Reply, e, "reply %d came after %d", e.Number, s.taken)
		}
		s.taken = e.Number
		s.show(e)
		if e.Kind == journal.Received {
			s.received = append(s.received, e)
		} else if !c.hadBefore(s, e) {
			c.broke(Reply, e, "reply %d was withdrawn before its source had it", e.Number)
		}
	}
}

// hadBefore reports whether a withdrawn reply can be one that a source with an old disk had kept, and the service has
// deleted. After a loss at the inbox it may have another number, so all that was shown must be no more than all that was received.
func (c conversations) hadBefore(s *stream, withdrawn journal.Event) bool {
	if c.intact(s) {
		return slices.ContainsFunc(s.received, func(r journal.Event) bool { return r.Number == withdrawn.Number })
	}
	return len(s.shown) <= len(s.received)
}

// end demands a cause for each error that ends a stream. No run is long enough for one to expire.
func (c conversations) end(e journal.Event) {
	switch {
	case e.Name != "" && c.powerless[e.Host]: // its disk fails a moment before its program has stopped
	case e.Name != "": // which is set for an error that neither a lost disk nor a limit explains
		c.broke(Failed, e, "%s", e.Name)
	case e.Text == expired, slices.Contains(oldState, e.Text) && len(c.inboxes[e.Host].losses) == 0:
		c.broke(Failed, e, "%s", e.Text)
	}
}

func (c conversations) noteDisk(s *stream, reply string) {
	disk := len(c.inboxes[s.inbox].losses)
	disks, known := s.disks[reply]
	if !known {
		disks[0] = disk
	}
	s.disks[reply] = [2]int{disks[0], disk}
}

func (s *stream) show(e journal.Event) {
	times := 1
	for _, earlier := range s.shown {
		if e.Kind == journal.Received && earlier.Digest == e.Digest && earlier.Number != e.Number {
			times++
		}
	}
	if s.shown = append(s.shown, e); times > 1 {
		s.repeats = append(s.repeats, repeat{e, times, s.warned})
	}
}

// tell allows one telling for each loss, unless the source has had a fault that could make it forget.
func (c conversations) tell(s *stream, e journal.Event) {
	c.Counts["losses told to a source"]++
	if c.intact(s) {
		c.broke(FalseAlarm, e, "the inbox claims a loss, though it kept its disk")
	} else if len(s.told) > 0 {
		if asked := s.told[len(s.told)-1].asked; c.inboxes[s.inbox].keptDiskSince(asked) && c.mended[e.Host].Before(asked) {
			c.broke(FalseAlarm, e, "it is told of one loss twice")
		}
	}
	told := loss{first: e.Number, last: e.Size, asked: s.resumed, at: e.Time}
	s.told, s.warned = append(s.told, told), e.Text != ""
	maps.DeleteFunc(s.owed, func(number uint64, _ journal.Event) bool { return told.covers(number) })
}

// read allows a repeat only after the inbox has said that it lost the service's cursor, or of what was
// saved anew, and a gap only where maySkip does.
func (c conversations) read(s *stream, e journal.Event) {
	at, rewinds := place{e.Number, e.Name}, c.inboxes[s.inbox].rewinds
	again := s.readIn[at] == rewinds+1
	repeated := again && !c.savedAnew(s, e)
	lastRead := s.lastRead[place{number: s.last}]
	s.readIn[at], s.lastRead[at] = rewinds+1, e
	if repeated {
		c.broke(Duplicate, e, "%v was read again", at)
	}
	if repeated || e.Name != "" {
		return
	}
	switch {
	case e.Number > s.last+1 && !c.intact(s) && c.maySkip(s, e):
		c.Counts["streams that went on past a loss"]++
	case e.Number > s.last+1 && !c.intact(s):
		c.broke(SilentLoss, e, "%d was read after %d", e.Number, s.last)
	case e.Number > s.last+1, e.Number <= s.last && s.lastIn == rewinds && !c.startedOver(s, lastRead, e):
		c.broke(Disorder, e, "%d was read after %d", e.Number, s.last)
	}
	s.last, s.lastIn = e.Number, rewinds
}

// savedAnew reports whether a message has a later cursor than at its last reading, and a restore may have taken the earlier
// while its source was still sending it.
// A service whose own cursor is another database's is not sent back for that. A restore explains it only once.
func (c conversations) savedAnew(s *stream, e journal.Event) (anew bool) {
	at := place{e.Number, e.Name}
	earlier := s.lastRead[at]
	if fate := s.fates[version{at, earlier.Digest}]; fate != nil && e.Cursor > earlier.Cursor {
		box := c.inboxes[s.inbox]
		s.redoneBy[at], anew = box.explains(fate.firstSent, s.redoneBy[at])
		anew = anew && (e.Digest != earlier.Digest || fate.settled.IsZero() || box.losses[s.redoneBy[at]-1].Before(fate.settled.Add(clockError)))
	}
	return anew
}

// startedOver reports whether a restore may have taken the last message that was read, and its source has then sent one with no
// higher number. That was either read before, or sent after the last. A restore explains only one such step back.
func (c conversations) startedOver(s *stream, last, e journal.Event) (explained bool) {
	earlier, later := s.fates[version{place{number: last.Number}, last.Digest}], s.fates[version{place{number: e.Number}, e.Digest}]
	if earlier != nil && e.Cursor > last.Cursor && (later.readings > 1 || later.lastSent.After(earlier.firstSent)) {
		s.turnedBy, explained = c.inboxes[s.inbox].explains(earlier.firstSent, s.turnedBy)
	}
	return explained
}

func (c conversations) post(s *stream, e journal.Event) {
	if digest, used := s.posted[e.Number]; used && digest != e.Digest && c.intact(s) {
		c.broke(Reply, e, "two replies have number %d", e.Number)
	}
	if number, known := s.numbered[e.Digest]; known && number != e.Number && c.intact(s) {
		c.broke(Reply, e, "one key made replies %d and %d", number, e.Number)
	}
	s.posted[e.Number], s.numbered[e.Digest] = e.Digest, e.Number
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
		switch {
		case f.receipt == nil:
		case f.reading != nil:
			c.Counts[what+" saved and read"]++
		case !c.inboxes[s.inbox].keptDiskSince(f.firstSent):
			c.Counts[what+" saved on a disk that was then lost"]++
			if c.hidden(s, f) {
				c.broke(SilentLoss, *f.receipt, "%v is gone, and its source went on without being told", content)
			}
		case s.readIn[content.place] > 0:
			c.broke(FalseReceipt, *f.receipt, "%v was stored with other content", content)
		default:
			c.broke(Lost, *f.receipt, "%v has a receipt, and was never read", content)
		}
	}
}

// hidden reports whether a source that remembers a lost message's receipt has had another from
// the inbox's last disk, without being told of any loss in between.
func (c conversations) hidden(s *stream, f *fate) bool {
	told := len(s.told) > 0 && !s.told[len(s.told)-1].at.Before(f.receipt.Time)
	return !told && c.inboxes[f.receipt.Host].keptDiskSince(f.firstSent) && c.inboxes[s.inbox].keptDiskSince(s.savedSent)
}

func (c conversations) settleReplies(s *stream) {
	// A service that posts a reply again, to a disk that lacks its key, has made two.
	for _, r := range s.repeats {
		if disks := s.disks[r.Digest]; r.times > 1+disks[1]-disks[0] {
			c.broke(Reply, r.Event, "reply %d had come under another number (its source was warned: %v)", r.Number, r.warned)
		}
	}
	for _, e := range s.received {
		c.Counts["replies received"]++
		if s.offered[e.Digest].IsZero() || c.intact(s) && s.posted[e.Number] != e.Digest {
			c.broke(Reply, e, "reply %d is not what the service posted", e.Number)
		}
	}
}

// settleRepliesSinceLoss demands each reply that the inbox took after it last lost its disk.
// The source's numbers for those need not be the service's.
func (c conversations) settleRepliesSinceLoss(s *stream, opened journal.Event) {
	got := map[string]bool{}
	for _, e := range s.received {
		got[e.Digest] = true
	}
	for digest, number := range s.numbered {
		if !c.intact(s) && c.inboxes[s.inbox].keptDiskSince(s.offered[digest]) && !got[digest] {
			c.broke(Lost, opened, "reply %d was made after the inbox's loss, and never arrived", number)
		}
	}
}
