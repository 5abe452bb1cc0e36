package tunnel

import (
	"bufio"
	"context"
	"errors"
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
