package flow

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
)

func TestOnlyATransferThatIsYoungOrHasFallenBehindClaimsMore(t *testing.T) {
	p := newPath()
	expect := func(when string, s *Stream, want cell.Precedence) {
		t.Helper()
		if got := s.WritePrecedence(p.now); got != want {
			t.Errorf("%s its precedence is %d, want %d", when, got, want)
		}
	}
	p.cellTime, p.unwritten = 2*ms, 1e6
	p.run(100 * ms)
	expect("after its first window", &p.from, 1)
	p.run(time.Second)
	expect("after a second", &p.from, 0)
	p.run(19 * time.Second)
	expect("while it is long and quick", &p.from, 0)

	p.cellTime = 20 * ms
	p.run(15 * time.Second)
	expect("once it has been slow for long", &p.from, cell.Highest)
	expect("then in the other direction too", &p.to, cell.Highest)

	p.cellTime = ms / 2
	p.run(20 * time.Second)
	expect("once it has caught up", &p.from, 0)

	p.cellTime = 20 * ms
	p.run(15 * time.Second)
	p.cellTime, p.unwritten = 2*ms, 0
	p.run(15 * time.Second)
	p.unwritten = 1e6
	p.run(100 * ms)
	expect("after a rest and a first window", &p.from, 1)
}

func TestABusyConversationKeepsUpWithTransfersThatHaveWaited(t *testing.T) {
	for gap, want := range map[time.Duration]cell.Precedence{100 * ms: cell.Highest, 3 * time.Second: youngSteps} {
		p := newPath()
		for range 30 * time.Second / gap {
			p.run(gap)
			p.say()
		}
		p.run(50 * ms)
		if sends, reads := p.to.WritePrecedence(p.now), p.to.ReadPrecedence(); sends != want || reads != want {
			t.Errorf("with a message every %v the exit's precedences are %d and %d, want %d", gap, sends, reads, want)
		}
	}
}

func TestAConversationThatBacksUpKeepsItsClaimForAWhile(t *testing.T) {
	for messages, want := range map[int]cell.Precedence{4: youngSteps, 40: cell.Highest} {
		p := newPath()
		for range messages {
			p.say()
			p.run(20 * ms)
		}
		p.unwritten = 100
		p.run(10 * ms)
		if got := p.from.WritePrecedence(p.now); !p.from.WritesBulk() || got != want {
			t.Errorf("a backlog after %d messages has the precedence %d, want %d", messages, got, want)
		}
		p.unwritten = 1000
		p.run(time.Second)
		if got := p.from.WritePrecedence(p.now); got != 0 {
			t.Errorf("a file after %d messages has the precedence %d", messages, got)
		}
	}
}
