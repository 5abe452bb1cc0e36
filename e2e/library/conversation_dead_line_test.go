package library_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// The line dies just after the inbox has answered, so the circuit holds the letter, and delivers it ahead of any news.
func TestALineThatDiesInMidLetterMissesNoRevocation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		text      string
		reporters []*seal.Key
		want      error
	}{
		"a text":             {"secret", []*seal.Key{bob}, lanternpost.ErrUnreadable},
		"a file":             {"", []*seal.Key{bob}, lanternpost.ErrUnreadable},
		"a renewal's text":   {"secret", []*seal.Key{alice, bob}, nil},
		"a renewal's upload": {"", []*seal.Key{alice, bob}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, e, phone, ctx := newPost(t), newEditor(), new(radio), testkit.Context(t)
			p.client = newClient(t, phone.attach)
			p.invite(e.sign(time.Hour, alice, bob))
			setOffline := func(offline bool) { phone.noUDP.Store(offline); phone.noTCP.Store(offline) }
			comeBack := sync.OnceFunc(func() {
				p.publish(e.sign(time.Hour, test.reporters...))
				setOffline(false)
			})
			p.cfg.OnHoldup = func(holdup lanternpost.Holdup) {
				if holdup.Awaits != lanternpost.AwaitsNothing && phone.noUDP.Load() {
					comeBack()
				}
			}
			talk, second := p.open(), letter("2", test.text)
			if test.text == "" {
				second = letter("2", "", "secret")
			}
			testkit.Must(talk.Queue(letter("1", "", "first")))
			testkit.Must(0, talk.Flush(ctx))
			setOffline(true)
			testkit.Must(talk.Queue(second))
			if err := talk.Flush(ctx); !errors.Is(err, test.want) {
				t.Errorf("Flush gave %v", err)
			}
			if saved := len(p.held()) == 2; saved != (test.want == nil) {
				t.Errorf("the inbox has %d parts", len(p.held()))
			}
		})
	}
}
