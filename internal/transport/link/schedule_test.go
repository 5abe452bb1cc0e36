package link

import (
	"testing"
	"time"
)

func TestLinksShareTheirNodesLineByCircuits(t *testing.T) {
	measuring := relayPolicy
	measuring.Measuring = true
	for name, test := range map[string]struct {
		policy      Policy
		class       Class
		circuits    int
		least, most float64 // the link's rate over that of a user with one circuit
	}{
		"two legs are half a circuit": {relayPolicy, Bulk, 2, 0.4, 0.6},
		"eight are two":               {relayPolicy, Bulk, 8, 1.7, 2.3},
		"a user gets two at most":     {userPolicy, Bulk, 8, 1.7, 2.3},
		"chat takes only one leg":     {relayPolicy, Chat, 15, 3, 15},
		"measuring goes first":        {measuring, Bulk, 1, 100, 1e9},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				r.server.setMbit(4)
				a, b := r.star(1, test.policy)[0], r.star(1, userPolicy)[0]
				many, one := r.flood(a.out, test.class, test.circuits), r.flood(b.out, test.class, 1)
				r.pass(3 * time.Second)
				within(t, "the ratio", many.mbit(2*time.Second)/(one.mbit(2*time.Second)+0.001), test.least, test.most)
				within(t, "the total", append(many, one...).mbit(2*time.Second), 3.4, 4)
			})
		})
	}
}

func TestChatPassesOtherLinksBulk(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(2)
		spokes := r.star(4, userPolicy)
		for _, s := range spokes[1:] {
			r.flood(s.out, Bulk, 1)
		}
		r.pass(time.Second)
		within(t, "the cells that took only the wire's time", r.burst(spokes[0].out, Chat, 3, onTime[0]+ms), 3, 3)
	})
}

func TestChatLeavesBulkEnoughToLiveOn(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		spokes := r.star(6, relayPolicy)
		r.from(r.server, (&bottleneck{mbit: 3, buffer: time.Second}).carry)
		var chat, bulk feeds
		for _, s := range spokes {
			chat, bulk = append(chat, r.flood(s.out, Chat, 1)...), append(bulk, r.flood(s.out, Bulk, 1)...)
		}
		r.pass(12 * time.Second)
		within(t, "chat", chat.mbit(6*time.Second), 2, 3)
		within(t, "bulk", bulk.mbit(6*time.Second), 0.15, 0.6)
	})
}

func TestAcknowledgementsComeOutOfChatsPartOfTheLine(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(1)
		spokes := r.star(2, userPolicy)
		r.flood(spokes[0].out, Chat, 1)
		r.pass(time.Second)
		var before, after uint64
		r.server.do(func() { before = r.server.Counters.BytesOut })
		for range 200 {
			r.server.do(func() {
				for range 4 {
					spokes[1].out.sendOnce(spokes[1].out.addr, nil)
				}
			})
			r.pass(10 * ms)
		}
		r.server.do(func() { after = r.server.Counters.BytesOut })
		within(t, "the Mbit/s sent", float64(after-before)*8/2e6, 0.8, 1)
	})
}

func TestChatsLimitEndsAnOverloadAndLeavesTheLineToBulk(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.server.setMbit(4)
		s := r.star(1, relayPolicy)[0]
		overloaded := func() (yes bool) {
			r.server.do(func() { yes = r.server.Overloaded() })
			return yes
		}
		bulk := r.flood(s.out, Bulk, 1)
		if r.pass(2 * time.Second); overloaded() {
			t.Error("bulk is an overload")
		}
		chat := r.flood(s.out, Chat, 1)
		if r.pass(30 * time.Second); !overloaded() {
			t.Error("a line full of chat is no overload")
		}
		r.server.do(func() { r.server.LimitChat(1e6/8, r.server.Now()+time.Minute) })
		r.pass(500 * ms)
		within(t, "bulk at once", bulk.mbit(500*ms), 2.3, 3.2)
		if r.pass(2 * time.Second); overloaded() {
			t.Error("the limit is an overload")
		}
		within(t, "chat", chat.mbit(time.Second), 0.9, 1.1)
	})
}
