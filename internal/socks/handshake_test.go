package socks

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
)

func shake(input string) (req request, answer, rest string, err error) {
	in, out := strings.NewReader(input), new(bytes.Buffer)
	req, err = handshake(struct {
		io.Reader
		io.Writer
	}{in, out})
	return req, out.String(), input[len(input)-in.Len():], err
}

const (
	anonymous = "\x05\x01\x00"
	alice     = "\x05\x02\x00\x02" + "\x01\x05alice\x02pw"
	toName    = "\x05\x01\x00\x03\x09localhost\x01\xbb"
)

func TestHandshake(t *testing.T) {
	for input, want := range map[string]request{
		anonymous + "\x05\x01\x00\x01\x7f\x00\x00\x01\x00\x50":                       {address: "127.0.0.1:80"},
		anonymous + "\x05\x01\x00\x04" + strings.Repeat("\x00", 15) + "\x01\x00\x50": {address: "[::1]:80"},
		alice + toName: {"alice", "pw", "localhost:443"},
	} {
		if got, _, rest, err := shake(input + "early"); err != nil || got != want || rest != "early" {
			t.Errorf("%q: got %v and then %q, %v", input, got, rest, err)
		}
		for cut := range len(input) {
			if got, _, _, err := shake(input[:cut]); err == nil {
				t.Errorf("%q: got %v", input[:cut], got)
			}
		}
	}
	for input, want := range map[string]string{
		"GET / HTTP/1.1\r\n": "",
		"\x05\x01\x02\x05":   "\x05\x02\x01\x01",
		"\x05\x01\x01":       "\x05\xff",
		anonymous + "\x05\x03\x00\x01\x7f\x00\x00\x01\x00\x50": "\x05\x00\x05\x07",
		anonymous + "\x05\x01\x00\x09":                         "\x05\x00\x05\x08",
		anonymous + "\x05\x01\x00\x03\x00\x00\x50":             "\x05\x00\x05\x01",
	} {
		if _, answer, _, err := shake(input); err == nil || answer[:min(4, len(answer))] != want {
			t.Errorf("%q: answered %q, %v", input, answer, err)
		}
	}
}

func FuzzHandshake(f *testing.F) {
	f.Add(alice + toName)
	f.Fuzz(func(t *testing.T, input string) {
		req, answer, _, err := shake(input)
		if len(answer) > 14 || err == nil && (len(req.address) > 263 || req.address == net.JoinHostPort("", "0")) {
			t.Errorf("%q gave %v, and the answer %q", input, req, answer)
		}
	})
}
