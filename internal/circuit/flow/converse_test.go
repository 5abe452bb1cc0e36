package flow

import (
	"testing"
	"time"

	"lanternpost/internal/circuit/split"
)

type hop bool

func (short hop) ShortOfCPU() bool { return bool(short) }

func (hop) Sheds() bool { return false }

func TestAConversationCatchesUpAsChatButCannotFlood(t *testing.T) {
	p := newPath()
	p.from.Converses, p.from.FirstHop = true, hop(true)
	write := func(records int) int {
		before := len(p.sent)
		for range records {
			p.from.Write(p.now, make([]byte, transferRun))
			p.run(50 * ms)
		}
		p.run(time.Second)
		return sendings(p.sent[before:]).count(func(s sending) bool { return s.bulk })
	}
	within(t, "of 20 s of gathered chat, the cells that went as bulk", write(6), 0, 0)
	within(t, "of the 730 cells of a flood", write(60), 550, 730)
}

// Twenty messages of 800 bytes a second meet a wait of 600 ms that is none of their making.
func TestABusyConversationKeepsUpBehindANodeThatIsShortOfCPU(t *testing.T) {
	for name, c := range map[string]struct{ entry, exit, keepsUp bool }{
		"a full line": {}, "the entry": {entry: true, keepsUp: true}, "the exit": {exit: true, keepsUp: true},
	} {
		p := newPath()
		p.from.Converses, p.from.FirstHop, p.to.FirstHop = true, hop(c.entry), hop(c.exit)
		p.queues = [split.Legs]time.Duration{600 * ms, 600 * ms, 600 * ms, 600 * ms}
		for range 400 {
			p.from.Write(p.now, make([]byte, 800))
			p.run(50 * ms)
		}
		behind, bulk := p.from.Unacknowledged(), sendings(p.sent).count(func(s sending) bool { return s.bulk })
		if keptUp := behind <= 20 && bulk == 0; keptUp != c.keepsUp {
			t.Errorf("%s: %d cells are behind, and %d went as bulk", name, behind, bulk)
		}
	}
}

func TestAnExitIsNotToldThatTheEntryIsShortOfCPU(t *testing.T) {
	p := newPath()
	p.from.FirstHop = hop(true)
	p.to.Write(p.now, make([]byte, 300))
	if p.run(time.Second); p.to.Unacknowledged() != 0 || p.to.waitsForCPU() {
		t.Errorf("%d cells are unacknowledged; the exit knows: %v", p.to.Unacknowledged(), p.to.waitsForCPU())
	}
}

func TestAConversationKeepsToItsWindowInALongJamWhateverTheCPU(t *testing.T) {
	p := newPath()
	p.from.Converses, p.from.FirstHop = true, hop(true)
	for step := range 1200 {
		queue := min(time.Duration(step)*25*ms, 10*time.Second)
		p.queues = [split.Legs]time.Duration{queue, queue, queue, queue}
		if p.from.Drained() {
			p.from.Write(p.now, make([]byte, 800))
		}
		p.run(50 * ms)
	}
	within(t, "the cells on their way", p.from.send.inNetwork(), 0, 10)
}
