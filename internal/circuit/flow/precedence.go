package flow

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
)

// If a full line were shared equally, whoever has several attachments to send would wait for
// the longest by far. So a stream whose bulk has fallen behind claims a growing share.
const (
	// A stream is behind by the time that its bulk has taken, less what it would have taken at ampleRate.
	ampleRate = 500e3 // bytes a second
	// Until it is this far behind, it has an ordinary share.
	grace = 6500 * time.Millisecond
	// mostBehind brings the highest precedence, and a stream that is then served amply soon gives that up.
	mostBehind = 2 * (grace + time.Duration(cell.Highest)*cell.PrecedenceStep)
	// Most files are small, and most bytes are of large ones. So a spell starts some steps up, and loses one for each youngBytes.
	youngSteps, youngBytes = 2, 250_000
	// A spell ends after this long without data.
	spellGap = time.Second
	// A conversation that backs up is written as bulk, and would then starve behind others that have not.
	// So each short write earns talkBytes of bulk with the highest precedence, beyond leastTalk and up to mostTalk.
	talkBytes, leastTalk, mostTalk = 16 << 10, 8 * talkBytes, 128 * talkBytes
)

// spell is a period in which a stream has kept moving data. Both directions count together, since a request
// waits behind an upload, and a receipt behind a download. Chat counts too: a full relay sends a busy
// conversation as bulk, and it must not then starve behind transfers that have waited.
type spell struct {
	activeAt clock.Time
	// servedTo is how far the bytes so far would have reached at ampleRate. It is never ahead of the clock.
	servedTo clock.Time
	talk     int // bytes
	moved    int // bytes, while it is young
}

func (s *Stream) inSpell(now clock.Time) bool {
	return s.spell.activeAt != 0 && (now-s.spell.activeAt <= spellGap || s.WritesBulk() || len(s.recv.cache)+s.recv.ready.Len() > 0)
}

// countMoved takes bytes that are about to be written, or have arrived.
func (s *Stream) countMoved(now clock.Time, n int) {
	p := &s.spell
	if !s.inSpell(now) {
		p.servedTo, p.talk, p.moved = now, 0, 0
	}
	p.moved = min(p.moved+n, youngSteps*youngBytes)
	served := time.Duration(float64(n) / ampleRate * float64(time.Second))
	p.activeAt, p.servedTo = now, min(max(p.servedTo, now-mostBehind)+served, now)
}

// countTalk takes a write.
func (p *spell) countTalk(n int, bulk bool) {
	if bulk {
		p.talk = max(p.talk-n, 0)
	} else if 0 < n && n < transferWrite {
		p.talk = min(p.talk+talkBytes, mostTalk)
	}
}

// WritePrecedence returns the claim of the stream's bulk on a full line.
func (s *Stream) WritePrecedence(now clock.Time) cell.Precedence {
	if s.spell.talk > leastTalk && s.inSpell(now) {
		return cell.Highest
	}
	return s.behind(now)
}

// behind returns the precedence that the stream has for its youth, or has gained by waiting.
func (s *Stream) behind(now clock.Time) cell.Precedence {
	if !s.inSpell(now) {
		return 0
	}
	steps := int(max(now-s.spell.servedTo-grace, 0) / cell.PrecedenceStep)
	return cell.Precedence(min(max(steps, youngSteps-s.spell.moved/youngBytes), int(cell.Highest)))
}

// ReadPrecedence returns the claim of what has arrived. It is this end's own finding, not the peer's word.
func (s *Stream) ReadPrecedence() cell.Precedence { return s.behind(s.spell.activeAt) }
