package authority

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestProbesSpareAServerThatIsNoInbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inbox, ssh = "inbox.example:7400", "ssh.example:22"
		server := testkit.Must(message.NewServer(keys.Generate(), time.Now))
		defer server.Close()
		var inboxIsUp atomic.Bool
		visits := map[string]int{}
		dial := func(_ context.Context, _, destination string) (net.Conn, error) {
			visits[destination]++
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				if destination == inbox && inboxIsUp.Load() {
					_, _ = server.Accept(far)
				}
			}()
			return near, nil
		}
		var finder inboxFinder
		askFor := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Minute) {
				_, _ = finder.fetchPrekey(t.Context(), dial, inbox, time.Now())
				_, _ = finder.fetchPrekey(t.Context(), dial, ssh, time.Now())
			}
		}
		doc := &consensus.Document{Destinations: []string{ssh, inbox, "*:443"}}

		askFor(3 * time.Minute) // a proxy takes the inbox's connections, and drops them
		if got := finder.pick(doc); got != inbox && got != ssh {
			t.Errorf("with no inbox known, a probe goes to %q", got)
		}
		inboxIsUp.Store(true)
		askFor(10 * time.Minute)
		inboxIsUp.Store(false)
		askFor(24 * time.Hour)
		if visits[ssh] > 12 || visits[inbox] < 24*60 {
			t.Errorf("connections in a day: %v", visits)
		}
		for range 100 {
			if got := finder.pick(doc); got != inbox {
				t.Fatalf("a probe goes to %q", got)
			}
		}
		if _, err := finder.onlyInboxes(dial)(t.Context(), "tcp", ssh); !errors.Is(err, errNoInbox) {
			t.Errorf("a probe's handshake with the other server gave %v", err)
		}
	})
}
