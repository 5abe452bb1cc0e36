package bridge

import (
	"fmt"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const torLine = "obfs4 192.0.2.7:443 0123456789ABCDEF0123456789ABCDEF01234567 cert=a+b/c iat-mode=0"

var goodLines = map[string][3]string{
	"wss://example.org/Secret":                           {"example.org:443"},
	" WSS://Example.ORG:8443/Secret\r\n":                 {"example.org:8443"},
	"wss://[2001:db8::1]/Secret":                         {"[2001:db8::1]:443"},
	"wss://example.org/Secret\u00a0address=192.0.2.7:44": {"192.0.2.7:44"},
	torLine:                                {"192.0.2.7:443", "obfs4", "cert=a+b/c;iat-mode=0"},
	"Bridge\tOBFS4  [2001:db8::7]:1":       {"[2001:db8::7]:1", "obfs4"},
	`meek_lite 192.0.2.7:80 url=a=b;c\ d=`: {"192.0.2.7:80", "meek_lite", `url=a\=b\;c\\;d=`},
}

var badLines = []string{
	"", "Bridge", "hidden", "ws://hidden.org/s", "https://hidden.org/s", "wss://hidden.org", "wss://hidden.org/", "wss:///hidden", "wss://a@hidden.org/s",
	"wss://hidden.org:0/s", "wss://hidden.org:65536/s", "wss://hidden.org/s#t", "wss://hidden.org/%zz", "wss://hidden.org/s\x1b", "wss://hidden.örg/s",
	"wss://a.org/s address=hidden.org:443", "wss://a.org/s hidden=1", "wss://a.org/s\nwss://hidden.org/s", "wss://hidden.org/" + strings.Repeat("s", maxLineBytes),
	"obfs4 hidden.org:443", "obfs4 192.0.2.7", "obfs4 [fe80::1%hidden]:1", "obfs4 192.0.2.7:1 hidden", "obfs4 192.0.2.7:1 =hidden", "obfs4 192.0.2.7:1 a=" + strings.Repeat(";", 255),
	"/bin/hidden 192.0.2.7:1", "./hidden 192.0.2.7:1", "hidden,obfs4 192.0.2.7:1", "192.0.2.7:1 hidden",
}

func TestParse(t *testing.T) {
	for text, want := range goodLines {
		line, err := Parse(text)
		if got := [3]string{line.address, line.transport, line.arguments}; err != nil || got != want || line.site != nil && line.site.Path != "/Secret" {
			t.Errorf("%q: %q, %v", text, got, err)
		}
		if shown := fmt.Sprintf("%+v", line); shown != "[bridge]" {
			t.Errorf("it prints as %s", shown)
		}
	}
	for _, text := range badLines {
		if _, err := Parse(text); err == nil || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestListsAsPeopleSaveThem(t *testing.T) {
	lines, err := ParseList("\ufeff# from a friend\r\n\r\nwss://example.org/s\n# a spare\r  " + torLine)
	if err != nil || !slices.Equal(lines, []string{"wss://example.org/s", torLine}) {
		t.Errorf("%q, %v", lines, err)
	}
	for text, want := range map[string]string{"": "no bridge", "# wss://example.org/s\n": "no bridge", torLine + "\n\ncert=a": "line 3"} {
		if _, err := ParseList(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
	transports, err := ParseTransports([]string{"", `OBFS4 = C:\Tor Browser\a=b.exe` + "\r"})
	if err != nil || len(transports) != 1 || transports["obfs4"] != `C:\Tor Browser\a=b.exe` {
		t.Errorf("%q, %v", transports, err)
	}
	if _, err := ParseTransports([]string{"/usr/bin/obfs4proxy"}); err == nil {
		t.Error("a transport without a name was taken")
	}
}

func FuzzParse(f *testing.F) {
	for text := range goodLines {
		f.Add(text)
	}
	for _, text := range badLines {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		listed, listErr := ParseList(text)
		line, err := Parse(text)
		if err != nil {
			return
		}
		if listErr != nil || len(listed) != 1 {
			t.Fatalf("as a list: %q, %v", listed, listErr)
		}
		if again, err := Parse(listed[0]); err != nil || !reflect.DeepEqual(again, line) {
			t.Errorf("it is another bridge in a list: %v", err)
		}
		if host, _, err := net.SplitHostPort(line.address); err != nil || !isAddress(line.address) && (line.site == nil || !hostName().MatchString(host)) {
			t.Errorf("the address %q", line.address)
		}
		if (line.site == nil) != transportName().MatchString(line.transport) || len(line.arguments) > maxArguments {
			t.Errorf("the transport %q, with %q", line.transport, line.arguments)
		}
	})
}
