package wire

import (
	"bytes"
	"errors"
	"io"
	"net/netip"
	"reflect"
	"testing"

	"lanternpost/internal/transport/frame"
)

func readAll(input []byte) (all []Datagram, _ error) {
	for r := NewReader(bytes.NewReader(input)); ; {
		d, err := r.Next()
		if err != nil {
			return all, err
		}
		all = append(all, Datagram{d.Entry, bytes.Clone(d.Data)})
	}
}

const sample = "\x02\x00\x06\xc0\x00\x02\x01\x01\xbb" + "\x01\x00\x01a" + "\x0f\x00\x03new" + "\x01\x00\x02bc"

func TestTheFormatSkipsWhatItDoesNotKnow(t *testing.T) {
	entry := netip.MustParseAddrPort("192.0.2.1:443")
	if all, err := readAll([]byte(sample)); !errors.Is(err, io.EOF) || !reflect.DeepEqual(all, []Datagram{{entry, []byte("a")}, {entry, []byte("bc")}}) {
		t.Errorf("%v, %v", all, err)
	}
	for _, bad := range []string{"\x01\x00\x01a", "\x02\x00\x01a", "GET / HTTP/1.1"} {
		if _, err := readAll([]byte(bad)); !errors.Is(err, frame.ErrBad) {
			t.Errorf("%q: %v", bad, err)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte(sample))
	f.Add([]byte("\x02\x00\x120123456789abcdefpp\x01\x00\x01a" + sample))
	f.Fuzz(func(t *testing.T, input []byte) {
		read, _ := readAll(input)
		var out encoder
		for _, d := range read {
			out.add(d)
		}
		if again, err := readAll(out.frames); !errors.Is(err, io.EOF) || !reflect.DeepEqual(again, read) {
			t.Errorf("%v came back as %v, %v", read, again, err)
		}
	})
}
