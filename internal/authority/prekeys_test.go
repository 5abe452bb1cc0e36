package authority

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

func TestAnInboxThatStartsLateIsAskedWhateverOtherDestinationsDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity, start := keys.Generate(), time.Now()
		server := testkit.Must(message.NewServer(identity, time.Now))
		defer server.Close()
		dial := func(_ context.Context, _, address string) (net.Conn, error) {
			near, far := net.Pipe()
			switch {
			case address == "garbled:1":
				go func() {
					_, _ = far.Read(make([]byte, 1))
					_, _ = far.Write(make([]byte, 4096))
				}()
			case address == "inbox:1" && time.Since(start) < time.Second:
				return nil, errors.New("refused")
			case address == "inbox:1":
				go func() { _, _ = server.Accept(far) }()
			}
			return near, nil
		}
		var c prekeyCollector
		go c.run(t.Context(), []string{"garbled:1", "inbox:1", "silent:1"}, dial, time.Now, func() time.Duration { return time.Second })
		time.Sleep(prekeyTimeout / 2)
		if prekeys := c.value(); len(prekeys) != 1 || message.FindPrekey(prekeys, identity.ID(), time.Now()) == nil {
			t.Errorf("collected %d prekeys", len(prekeys))
		}
	})
}
