package store

import (
	"iter"

	"lanternpost/internal/message"
)

const (
	// MaxAnnouncement is the most bytes that Announce takes.
	MaxAnnouncement = 300
	// maxOwed is the most notices that are kept for commits whose outcome is unknown.
	maxOwed = 4 * maxGroup
)

// EventKind says what an Event reports.
type EventKind string

// The kinds of Event.
const (
	// Connected means that a source has opened a connection for its messages and replies.
	Connected EventKind = "connected"
	// Taken means that a source's application has stored the replies up to Number.
	Taken EventKind = "taken"
	// Fetched means that it has stored all of the file in reply Number.
	Fetched EventKind = "fetched"
	// Missed means that events may have gone unreported.
	Missed EventKind = "missed"
)

// Event is something that a source has just done. Events are never stored.
type Event struct {
	Kind   EventKind        `json:"kind"`
	Stream message.StreamID `json:"stream,omitzero"`
	Number uint64           `json:"number,omitzero"`
}

// A notice tells every process of a commit. A process skips the kinds that it does not know.
type notice struct {
	kind   uint8
	stream message.StreamID
	number uint64 // in noticeLog and noticeText, the head of the shard's log
	text   []byte
}

const (
	noticeUnknown = iota // anything may have happened
	noticeLog
	noticeReply
	noticeChange
	noticeText
	noticeMissed
	noticeConnected
	noticeTaken
	noticeFetched
	_ // not to be used again
	noticeWatches
	noticeRevoked
)

var eventKinds = map[uint8]EventKind{noticeMissed: Missed, noticeConnected: Connected, noticeTaken: Taken, noticeFetched: Fetched}

func (n *notice) fields(c *codec) {
	c.byte(&n.kind)
	c.array(n.stream[:])
	size := uint64(len(n.text))
	numbers(c, &n.number, &size)
	c.slice(&n.text, int(min(size, MaxAnnouncement)))
}

func (t *txn) announce(kind uint8, s *stream, number uint64) {
	t.notices = append(t.notices, notice{kind: kind, stream: s.id, number: number})
}

// inDoubt returns what is safe to say of commits that may or may not have taken effect.
func inDoubt(notices []notice) (safe []notice) {
	if len(notices) > maxOwed {
		return []notice{{kind: noticeUnknown}}
	}
	missed := false
	for _, n := range notices {
		if eventKinds[n.kind] != "" {
			missed = true
		} else if n.kind != noticeText {
			safe = append(safe, n)
		}
	}
	if missed {
		safe = append(safe, notice{kind: noticeMissed})
	}
	return safe
}

// noticesIn stops at any damage.
func noticesIn(news []byte) iter.Seq[notice] {
	return func(yield func(notice) bool) {
		for c := (codec{data: news, reading: true}); len(c.data) > 0; {
			var n notice
			if n.fields(&c); c.damaged || !yield(n) {
				return
			}
		}
	}
}

func tell[T any](listener func(T), news T) {
	if listener != nil {
		listener(news)
	}
}

func (s *shard) heard(n notice) { s.passOn(&s.Options, int(s.ordinal.Index), n) }

// passOn tells this process's listeners of a shard's notice.
func (c *common) passOn(to *Options, shard int, n notice) {
	switch n.kind {
	case noticeUnknown:
		if c.replicas != nil {
			tell(to.OnMissed, shard)
		} else {
			tell(to.OnReply, message.StreamID{})
		}
		tell(to.OnEvent, Event{Kind: Missed})
		c.hasGrown(shard)
		c.revocations.raise()
	case noticeRevoked:
		c.revocations.raise()
	case noticeLog:
		c.hasIssued(Place(n.number))
		c.hasGrown(shard)
	case noticeReply:
		tell(to.OnReply, n.stream)
	case noticeChange:
		tell(to.OnChange, n.stream)
	case noticeText:
		if c.hasIssued(Place(n.number)); to.OnAnnounce != nil {
			to.OnAnnounce(shard, string(n.text))
		}
	case noticeMissed, noticeConnected, noticeTaken, noticeFetched:
		tell(to.OnEvent, Event{eventKinds[n.kind], n.stream, n.number})
	}
}
