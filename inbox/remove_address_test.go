package inbox

import (
	"errors"
	"net"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestTheAPIRefusesChangesThatCutSourcesOrPeersOff(t *testing.T) {
	t.Parallel()
	var first runningPeer
	for i, c := range copiesOfPeers(t) {
		if i > 0 {
			c.Address = first.Listen
		}
		if p := runPeer(t, c); i == 0 {
			first = p
		} else if i == 2 {
			service := must(ConnectHere(p.Config))
			defer service.Close()
			awaitSettled(t.Context(), t, service)
			check(service.AddPeer(t.Context(), testkit.ServerAddress(), ""))
			if err := service.RemovePeer(t.Context(), first.Peers[0]); !errors.Is(err, errBadRequest) || !strings.Contains(err.Error(), "sources know the inbox as") {
				t.Errorf("removing it gave %v", err)
			}
			_, port, _ := net.SplitHostPort(first.Peers[1])
			for _, odd := range []string{"0.0.0.0", "127.0.0.1:0" + port, "127.0.0.1:+" + port} {
				if !errors.Is(service.AddPeer(t.Context(), odd, ""), errBadRequest) || !errors.Is(service.SetPeerAddress(t.Context(), first.Peers[0], odd), errBadRequest) {
					t.Errorf("%s is taken for a machine", odd)
				}
			}
		}
	}
}
