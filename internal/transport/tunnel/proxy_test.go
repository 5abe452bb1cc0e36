package tunnel

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProxysURLIsReadOneWayOrRefused(t *testing.T) {
	for text, want := range map[string]string{
		`http://OFFICE\desk:one^two@gate.test:3128`: `OFFICE\desk one^two gate.test:3128`,
		"me@corp.test:p@ss w:rd@gate.test/":         "me@corp.test p@ss w:rd gate.test:80",
		"SOCKS5://desk:a%2Fb%25@[::1]":              "desk a/b% [::1]:1080",
		"http://desk:x@hidden/9@gate.test:3128":     "",
		"http://desk:123/hidden@gate.test":          "",
		"http://desk:123?hidden@gate.test":          "",
		"http://desk:123#hidden@gate.test":          "",
		"desk:hidden://x@gate.test":                 "",
		"http://desk:50%hidden@gate.test":           "",
		"http://desk:hidden":                        "",
	} {
		via, err := ParseProxy(text)
		if err != nil {
			if want != "" || !strings.Contains(err.Error(), "percent-encode") || strings.Contains(err.Error(), "hidden") {
				t.Errorf("%s: %v", text, err)
			}
			continue
		}
		password, _ := via.User.Password()
		if got := via.User.Username() + " " + password + " " + via.Host; got != want {
			t.Errorf("%s was read as %q", text, got)
		}
	}
}

func FuzzProxyURL(f *testing.F) {
	f.Add("desk:x@hidden/9")
	f.Fuzz(func(t *testing.T, account string) {
		if via, err := ParseProxy("http://" + account + "@gate.test:3128"); err == nil && via.Host != "gate.test:3128" {
			t.Errorf("with the account %q, the proxy is at %s", account, via.Host)
		}
	})
}

// answering is an HTTP proxy that gives one answer to every request, and counts them.
func answering(answer string, requests *atomic.Int64) DialFunc {
	return func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			must(http.ReadRequest(bufio.NewReader(far)))
			requests.Add(1)
			time.Sleep(50 * time.Millisecond)
			_, _ = io.WriteString(far, answer)
		}()
		return near, nil
	}
}

func TestAnInterimAnswerToConnectIsSkipped(t *testing.T) {
	dial := Through(must(ParseProxy("gate.test")), answering("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 200 OK\r\n\r\n", new(atomic.Int64)))
	must(dial(t.Context(), "tcp", "192.0.2.1:443")).Close()
}

func TestAProxysFailureIsCalledWhatItIs(t *testing.T) {
	for answer, want := range map[string]string{
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: identity\r\n\r\n": "",
		"HTTP/1.0 200\nContent-Length: many\n\n":                 "",
		"":                                                       "hung up without an answer",
		"HTTP/1.1 2":                                             "in the middle",
		"HTTP/1.1 200 OK\r\nVia: gate\r\n":                       "in the middle",
		"HTTP/1.1 200 OK\r\n" + strings.Repeat("Via: gate\r\n", 2000) + "\r\n": "too long",
		"HTTP/1.1 200 OK\r\nno way to 192.0.2.1\r\n\r\n":                       "malformed header",
		"\x05\xff":  "socks5://",
		"Hello\r\n": "socks5://",
		"HTTP/1.1 407 No\r\nProxy-Authenticate: NTLM\r\n\r\n": "the proxy does not offer basic",
		"HTTP/1.1 403 Forbidden\r\n\r\n":                      "port 443",
		"HTTP/1.1 503 Service Unavailable\r\n\r\n":            "could not reach the entry",
	} {
		conn, err := Through(must(ParseProxy("gate.test")), answering(answer, new(atomic.Int64)))(t.Context(), "tcp", "192.0.2.1:8443")
		if err == nil {
			conn.Close()
		}
		if (err == nil) != (want == "") || err != nil && (!strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "192.0")) {
			t.Errorf("the answer %.60q gave %v, want %q", answer, err, want)
		}
	}
}

func TestASOCKSProxysFailureIsCalledWhatItIs(t *testing.T) {
	for answers, want := range map[string]string{
		"\x05\x00|\x05\x04\x00\x01": "connection: host unreachable",
		"\x05\xff":                  "wants a user name",
		"HT":                        "http://",
	} {
		dial := Through(must(ParseProxy("socks5://authentication.test")), func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				for answer := range strings.SplitSeq(answers, "|") {
					_, _ = far.Read(make([]byte, 100))
					_, _ = io.WriteString(far, answer)
				}
			}()
			return near, nil
		})
		if _, err := dial(t.Context(), "tcp", "192.0.2.1:443"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the answers %q gave %v, want %q", answers, err, want)
		}
	}
}

func FuzzAnswerToConnect(f *testing.F) {
	f.Add("HTTP/1.1 407 No\r\nProxy-Authenticate: NTLM\r\n\r\n")
	f.Fuzz(func(t *testing.T, answer string) {
		status, _, err := readHead(bufio.NewReader(strings.NewReader(answer)))
		if err == nil && (!strings.HasPrefix(answer, "HTTP/") || !strings.Contains(answer, fmt.Sprintf(" %03d", status))) {
			t.Errorf("%q was read as status %d", answer, status)
		}
	})
}

func TestARefusedPasswordIsSeldomTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logins atomic.Int64
		dial := Through(must(ParseProxy("desk:old@gate.test")), answering("HTTP/1.1 407 Log in\r\n\r\n", &logins))
		var entries sync.WaitGroup
		for range 8 {
			entries.Go(func() {
				for range 300 {
					if _, err := dial(t.Context(), "tcp", "192.0.2.1:443"); !errors.Is(err, ErrProxy) || !strings.Contains(err.Error(), "refused") {
						t.Errorf("the error is %v", err)
					}
					time.Sleep(time.Second)
				}
			})
		}
		entries.Wait()
		if logins.Load() != 3 { // at once, and after 15 and 75 s
			t.Errorf("%d logins in five minutes", logins.Load())
		}
	})
}
