package tunnel

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"lanternpost/internal/transport/tcp"
)

// addressStagger is the head start that each of an entry's addresses has on the next (RFC 8305).
const addressStagger = 250 * time.Millisecond

// ErrCrowded means that the entry refused a tunnel because of its source address.
var ErrCrowded = errors.New("the entry relay has too many TLS connections from this address, which many people share")

// crowdedAlert is a TLS record with the fatal alert access_denied. It tells a client why it
// is refused, and costs the entry no handshake.
var crowdedAlert = []byte{21, 3, 3, 0, 2, 2, accessDenied}

const accessDenied = 49

func isCrowdedAlert(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" && alert.Err.Error() == tls.AlertError(accessDenied).Error()
}

// DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Check reports why a client could not open a tunnel to addr, or nil if it could.
func Check(ctx context.Context, dial DialFunc, addr netip.AddrPort) error {
	conn, err := connect(ctx, dial, addr, handshakeTimeout)
	if err == nil {
		_ = conn.NetConn().Close() // the handshake was the test
	}
	return err
}

// connect has the same patience with TCP's handshake and with that of TLS, since each takes a round trip.
func connect(ctx context.Context, dial DialFunc, addr netip.AddrPort, patience time.Duration) (*tls.Conn, error) {
	dialling, stopDial := context.WithTimeout(ctx, patience)
	defer stopDial()
	raw, err := dial(dialling, "tcp", addr.String())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	tcp.StopKeepAlives(raw)
	// See the package comment for why the certificate goes unchecked.
	conn := tls.Client(raw, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true})
	if err := conn.HandshakeContext(ctx); err != nil {
		if isCrowdedAlert(err) {
			err = ErrCrowded
		}
		return nil, errors.Join(err, raw.Close())
	}
	return conn, nil
}

// connectAny returns the first tunnel that opens, or the first address's error.
func connectAny(ctx context.Context, dial DialFunc, addrs []netip.AddrPort, patience time.Duration) (*tls.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		dialling sync.WaitGroup
		opened   = make(chan *tls.Conn, 1)
		errs     = make([]error, len(addrs))
	)
	for i, addr := range addrs {
		dialling.Go(func() {
			select {
			case <-time.After(time.Duration(i) * addressStagger):
			case <-ctx.Done():
				errs[i] = ctx.Err()
				return
			}
			var conn *tls.Conn
			if conn, errs[i] = connect(ctx, dial, addr, patience); conn == nil {
				return
			}
			select {
			case opened <- conn:
				cancel()
			default:
				_ = conn.NetConn().Close()
			}
		})
	}
	dialling.Wait()
	if len(opened) == 0 {
		if errors.Is(errors.Join(errs...), ErrCrowded) {
			return nil, ErrCrowded
		}
		return nil, errs[0]
	}
	return <-opened, nil
}
