package mesh

import (
	"errors"
	"net"
	"testing"

	"lanternpost/internal/testkit"
)

// runElsewhere runs a second process with a machine's settings, at another address.
func runElsewhere(t *testing.T, c machine) (*Mesh, <-chan error) {
	m, ended, ctx := c.listenAt("127.0.0.1:0"), make(chan error, 1), testkit.Context(t)
	go func() { ended <- m.Run(ctx) }()
	return m, ended
}

func TestAProcessThatClaimsAnothersPlaceEnds(t *testing.T) {
	t.Parallel()
	a, b, _ := pair()
	a.Claimed = true
	run(t, b)
	second, ended := runElsewhere(t, a)
	testkit.Eventually(t, "a link while the first is down", func() bool { return second.Trouble(1) == nil })
	first, _ := run(t, a)
	if err := <-ended; !errors.Is(err, ErrTaken) {
		t.Errorf("once the first is back: %v", err)
	}
	if _, ended = runElsewhere(t, a); !errors.Is(<-ended, ErrTaken) {
		t.Error("it runs beside the first")
	}
	testkit.Eventually(t, "the first's link", func() bool { return first.Trouble(1) == nil })
}

func TestASecondCallerDoesNotTakeALiveLink(t *testing.T) {
	t.Parallel()
	a, b, _ := pair()
	acceptor, _ := run(t, b)
	near, far := net.Pipe()
	defer far.Close()
	p := &acceptor.peers[0]
	p.mu.Lock()
	p.link, p.trouble = newLink(newSocket(near), near), nil
	p.mu.Unlock()
	a.OnLink = func(int) { t.Fatal("it has the link") }
	second := a.listenAt("127.0.0.1:0")
	defer second.Listener.Close()
	if second.call(t.Context(), a.addresses[1], second.helloTo(1)) == nil {
		t.Error("it is answered")
	}
}
