package tunnel

import (
	"bytes"
	"errors"
	"net"
	"testing"
)

func TestACrowdBehindOneAddressGetsHalfThePlacesAndThenTheReason(t *testing.T) {
	const places = 2*maxPerSource + 20
	server, addr := startEntry(t, places)
	dial := new(net.Dialer).DialContext
	for range places / 2 {
		defer must(connect(t.Context(), dial, addr)).NetConn().Close()
	}
	if err := Check(t.Context(), dial, addr); !errors.Is(err, ErrCrowded) || server.Stats().RefusedCrowded != 1 {
		t.Errorf("one more: %v, %+v", err, server.Stats())
	}
}

func TestAFrameOfALaterKindIsSkipped(t *testing.T) {
	input := appendFrame([]byte{kindDatagram + 1, 0, 3, 'n', 'e', 'w'}, []byte("known"))
	if datagram, err := readFrame(newFrameReader(bytes.NewReader(input))); string(datagram) != "known" {
		t.Errorf("read %q, %v", datagram, err)
	}
}
