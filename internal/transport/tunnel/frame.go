// Package tunnel carries a client's datagrams to its entry over TLS on TCP, for
// networks that block UDP. The entry listens on the same port number for both.
//
// The datagrams are link packets, already encrypted and authenticated against
// the entry's identity. TLS only gets them past firewalls, so the entry's
// certificate is a throwaway and the client does not check it.
package tunnel

import (
	"bufio"
	"time"

	"lanternpost/internal/transport/frame"
)

const handshakeTimeout, idleTimeout = 10 * time.Second, frame.IdleTimeout

func appendFrame(frames, datagram []byte) []byte {
	return frame.Append(frames, frame.Datagram, datagram)
}

// readFrame returns a datagram that is valid until r's next use.
func readFrame(r *bufio.Reader, onPadding func([]byte)) ([]byte, error) {
	for {
		if kind, body, err := frame.Read(r); err != nil || kind == frame.Datagram {
			return body, err
		} else if kind == frame.Padding {
			onPadding(body)
		}
	}
}
