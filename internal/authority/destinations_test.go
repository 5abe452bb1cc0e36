package authority

import (
	"context"
	"net"
	"testing"
)

func TestOnlyAPrivateNetworksAuthorityDialsAPrivateDestination(t *testing.T) {
	for _, private := range []bool{false, true} {
		dialled := false
		dial := Rules{PrivateNetwork: private}.destinationDialer(func(context.Context, string, string) (net.Conn, error) {
			dialled = true
			return nil, net.ErrClosed
		})
		if _, err := dial(t.Context(), "tcp", "localhost:7400"); err == nil || dialled != private {
			t.Errorf("with private_network = %v, dialled is %v: %v", private, dialled, err)
		}
	}
}
